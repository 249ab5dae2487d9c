package io.freshet.sources.kafka;

import static io.freshet.sources.kafka.KafkaClients.BROKER_PATIENCE;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.sources.audit.Check;
import io.freshet.sources.children.ChildCopier;
import io.freshet.sources.children.StrayCopies;
import io.freshet.sources.compare.ComparisonCheck;
import io.freshet.sources.compare.LateEvents;
import io.freshet.sources.compare.Schedule;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.resolve.LaterItems;
import io.freshet.sources.rows.GroupWriters;
import io.freshet.sources.stream.ImportedRow;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Source;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import io.freshet.sources.support.Statements;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A source of {@code type: kafka}. */
public final class KafkaSource implements Source {
  private static final Pattern TOPIC = Pattern.compile("[a-zA-Z0-9._-]{1,249}");
  private static final Pattern NO_VERSION =
      Pattern.compile("source\\.(file|pos|row|gtid|thread|server_id|txId|xmin|sequence)|ts_[mun]s");

  final List<String> topics;

  /** The tables that share a topic; empty if each topic has one. */
  final List<String> tables;

  /** For a child table, the group as the children's own rows have it. */
  final GroupSpec group;

  private final GroupSpec filled;
  private final boolean closesForAGap;
  final Framing framing;
  final EventReader reader;
  final PaddedIds paddedIds;
  final boolean isOnlyWriter;
  final boolean reusesIdsWithoutLives;
  final boolean mayMissLives;

  /** The group of each source whose topics Debezium names alike, this one included. */
  final Map<String, Integer> ofItsDatabase = new TreeMap<>();

  /** What its configuration must say about it, and does not. */
  private final List<GroupWriters.Fault> faults;

  /** The fields that can hide an item, and that the delete of their row would empty. */
  final Set<Integer> liftedByRemoval;

  /** As {@link MovedRows} keeps them. */
  final Set<String> endedTransactions =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MovedRows.MOST_OVERFLOWN * 10L)
              .<String, Boolean>build()
              .asMap());

  private final boolean hasExactIds;
  final boolean namesLives;
  final boolean neverReusesIds;
  final boolean isDebezium;
  final @Nullable ConnectCheck connectCheck;
  final Upstream upstream;

  /** Null unless it is compared with its database. */
  final @Nullable Schedule comparisons;

  private final LateEvents lateEvents;

  final String name;

  /** The most that may read its partitions at once. */
  final int readers;

  /** Set once a poll of many records has unpacked to too much. */
  volatile boolean hasLargeEvents;

  private final PartitionErrands lent = new PartitionErrands(this);
  final KafkaClients clients;
  private final Setting block;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public KafkaSource(String name, Setting block, Configuration ofItems, BooleanSupplier isSince07) {
    this.name = name;
    block.allowOnly(
        "type",
        "on_gap",
        "brokers",
        "topic",
        "tables",
        "reuses_ids",
        "padded_ids",
        "exact_ids",
        "shared_ids",
        "group",
        "many",
        "format",
        "paths",
        "properties",
        "schema_registry",
        "readers",
        "connect",
        "database",
        "unchecked");
    filled = Settings.writtenGroup(block.get("group"), ofItems);
    if (filled.many()) {
      requireChildTable(block);
    } else {
      var _ = block.get("many").flagOr(false);
    }
    Configuration configuration = filled.many() ? ofItems.ofChildRows(filled) : ofItems;
    group = requireNonNull(configuration.group(filled.id()));
    isOnlyWriter =
        configuration.sources().values().stream()
                .filter(each -> each.path("group").equals(block.get("group").json()))
                .count()
            == 1;
    closesForAGap = ofItems.decidesWhatIsServed(filled) && !Gap.isAcceptedBeforehand(ofItems, name);
    topics = block.get("topic").values().stream().map(KafkaSource::topic).toList();
    reader = reader(block, group, configuration, isSince07);
    framing = new Framing(block.get("schema_registry"));
    readers = Settings.integer(block.get("readers"), 1, 256, 8);
    tables = tables(block);
    this.block = block;
    liftedByRemoval =
        (filled.id() == ofItems.owner() || filled.link() != null)
            ? Set.of()
            : ofItems.hidingFields(filled);
    namesLives = block.get("paths").get("life").isGiven();
    hasExactIds = flag(block.get("exact_ids"), false);
    var _ = flag(block.get("shared_ids"), false);
    neverReusesIds = !flag(block.get("reuses_ids"), true);
    reusesIdsWithoutLives = ReuseOfIds.mayGoUnnoticed(block, group, configuration);
    mayMissLives = reusesIdsWithoutLives && ReuseOfIds.couldPassOnValues(configuration);
    connectCheck = block.get("connect").isGiven() ? new ConnectCheck(block.get("connect")) : null;
    upstream =
        new Upstream(
            name,
            block,
            topics,
            connectCheck,
            Upstream.listFor(block, tables, reader.values.mapping(), filled, ofItems));
    lateEvents = new LateEvents(name);
    comparisons =
        upstream.login() != null && connectCheck != null
            ? Schedule.of(block.get("database"))
            : null;
    isDebezium = Settings.text(block.get("format"), "").equals("debezium");
    paddedIds = PaddedIds.of(name, block.get("padded_ids"), configuration, isDebezium);
    faults =
        GroupWriters.faultsOf(ofItems).stream().filter(it -> it.source().equals(name)).toList();
    ofItems
        .sources()
        .forEach((other, settings) -> {
          GroupSpec ofOther = ofItems.group(settings.path("group").asString(""));
          if (ofOther != null && databaseOf(settings).equals(databaseOf(block.json()))) {
            ofItsDatabase.put(other, ofOther.id());
          }
        });
    clients = new KafkaClients(block);
  }

  private static void requireChildTable(Setting block) {
    if (!Settings.text(block.get("format"), "").equals("debezium")
        || !block.get("many").flagOr(true)) {
      throw block.error(
          "the group holds children, so its source needs `format: debezium` and `many: true`");
    }
    for (String path : List.of("key", "life")) {
      if (block.get("paths").get(path).isGiven()) {
        throw block.get("paths").get(path).error("a child is known by its record's whole key");
      }
    }
  }

  static boolean flag(Setting setting, boolean unset) {
    if (setting.isGiven() && !setting.json().isBoolean()) {
      throw setting.error("expected true or false");
    }
    return setting.isGiven() ? setting.json().booleanValue() : unset;
  }

  private static List<String> tables(Setting block) {
    Setting tables = block.get("tables");
    if (!tables.isGiven()) {
      return List.of();
    }
    if (!block.get("format").isGiven() || !block.get("format").text().equals("debezium")) {
      throw tables.error("needs format: debezium");
    }
    return tables.values().stream().map(Setting::text).distinct().toList();
  }

  /** Debezium begins the name of each topic with its connector's prefix. */
  private static List<Object> databaseOf(JsonNode settings) {
    return List.of(
        settings.path("format"),
        settings.path("brokers"),
        topicsIn(settings).stream()
            .map(topic -> topic.replaceFirst("\\..*", ""))
            .collect(Collectors.toSet()));
  }

  /** The topics that a source's entry names. */
  static List<String> topicsIn(JsonNode settings) {
    JsonNode named = settings.path("topic");
    return Stream.concat(Stream.of(named), named.valueStream())
        .filter(JsonNode::isString)
        .map(Columns::text)
        .distinct()
        .toList();
  }

  private static String topic(Setting name) {
    if (!TOPIC.matcher(name.text()).matches()) {
      throw name.error(Names.quote(name.text()) + " is not a valid name for a topic");
    }
    return name.text();
  }

  private static EventReader reader(
      Setting block, GroupSpec group, Configuration configuration, BooleanSupplier isSince07) {
    Setting named = block.get("format");
    EventReader.Format format =
        named.isGiven()
            ? EventReader.Format.valueOf(
                named
                    .oneOf("format", List.of("values", "announcements", "debezium"))
                    .toUpperCase(Locale.ROOT))
            : EventReader.Format.VALUES;
    if (format == EventReader.Format.ANNOUNCEMENTS && group.lookup() == null) {
      throw named.error("announcements need a lookup in group " + group.name());
    }
    Setting paths =
        Settings.optionalBlock(
            block.get("paths"),
            "id",
            "version",
            "life",
            "fields",
            "deleted",
            "create",
            "key",
            RecordKeys.PATTERN,
            "ignore",
            Statements.ABSENT_IS_NULL);
    boolean debezium = format == EventReader.Format.DEBEZIUM;
    if (debezium && group.lookup() != null && !paths.get("version").isGiven()) {
      throw paths
          .get("version")
          .error("missing; name the column that the group's lookup gives as its version");
    }
    if (group.link() != null && paths.get("life").isGiven()) {
      throw paths.get("life").error("a parent has no life; only items have");
    }
    Statements hiding = Statements.read(paths, configuration, group, isSince07);
    JsonMapping mapping =
        debezium
            ? JsonMapping.read(paths, group, hiding, "after", "after.id")
            : JsonMapping.read(paths, group, hiding);
    if (debezium && paths.get(RecordKeys.PATTERN).isGiven()) {
      throw paths.get(RecordKeys.PATTERN).error("Debezium's keys are not text; use paths.key");
    }
    return new EventReader(configuration, format, mapping, RecordKeys.read(paths));
  }

  @Override
  public String kind() {
    return "kafka";
  }

  @Override
  public List<GroupSpec> groups() {
    return List.of(filled);
  }

  @Override
  public void requireSoundAfter(JsonNode earlier) {
    Setting version = block.get("paths").get("version");
    if (isDebezium
        && version.isGiven()
        && NO_VERSION.matcher(version.text()).matches()
        && !version.json().equals(earlier.at("/paths/version"))) {
      throw version.error(
          version.text()
              + " does not order a row's changes; leave the version out, and the database's log orders them");
    }
    if (!block.json().equals(earlier)) {
      // Settings that are in force have been judged by the running source, and perhaps vouched for.
      requireDecidable(
          !topics.equals(topicsIn(earlier))
              || !block.get("connect").json().equals(earlier.path("connect")));
    }
  }

  @Override
  public void requireSoundBeside(@Nullable Configuration present) {
    List<String> read = ReuseOfIds.topicsAtRiskIn(present, name);
    List<String> added = topics.stream().filter(topic -> !read.contains(topic)).toList();
    List<String> compacted =
        mayMissLives && !added.isEmpty() ? ReuseOfIds.compactedAmong(added, this) : List.of();
    if (!compacted.isEmpty()) {
      throw block
          .get("topic")
          .error(
              compacted.getFirst()
                  + " is compacted, so a new item could get the values of a deleted one with its id; "
                  + ReuseOfIds.REMEDY);
    }
  }

  @Override
  public void requireDecidable(boolean mayAsk) {
    if (mayAsk) {
      upstream.requireLosslessConnectors();
    }
  }

  @Override
  public void succeed(Source earlier) {
    if (earlier instanceof KafkaSource kafka) {
      framing.succeed(kafka.framing);
    }
  }

  @Override
  public Future<Boolean> mayIgnoreCaseOfIds(GroupSpec group) {
    return CompletableFuture.completedFuture(isDebezium && !hasExactIds);
  }

  @Override
  public Context viewOf(Context cluster, Activity activity) {
    Context view = rowsIn(cluster, activity);
    Context ofEvents = isDebezium ? ImagesBefore06.over(view) : view;
    return comparisons == null ? ofEvents : lateEvents.guarding(ofEvents);
  }

  private Context rowsIn(Context cluster, Activity activity) {
    ChildEvents children = reader.children;
    if (children != null) {
      return new ChildCopier(cluster, filled, activity, children::itemOfUnfit).ofChildRows();
    }
    return isDebezium
        ? OldItemsRows.watch(OtherWritersValues.watch(cluster, this), filled.id())
        : cluster;
  }

  @Override
  public Running start(Context cluster, Activity activity, Errands errands) {
    Running taskWatch = TaskWatch.start(this, activity);
    Context view = viewOf(cluster, activity);
    Epochs epochs = Epochs.watch(view, this);
    Context context = epochs.before(view);
    Failovers failovers = new Failovers(this, context, epochs);
    Gaps gaps = new Gaps(context, activity, group.id());
    Sweeper sweeper = new Sweeper(this, context, activity, gaps, epochs);
    LaterItems laterItems = new LaterItems(cluster, filled, activity);
    activity.isBusyWhile(() -> sweeper.work() != null || laterItems.areUnasked());
    Task asking = Task.light("kafka-later-" + name, activity, laterItems::follow);
    Checkpoint checkpoint = new Checkpoint(context, activity);
    Task gapWatch = Task.light("kafka-gaps-" + name, activity, gaps::watch);
    Task sweeps =
        Task.heavy(
            "kafka-sweep-" + name,
            activity,
            () -> {
              reader.times.settle(cluster, filled);
              sweeper.run();
            });
    StoredPaddedIds stored = new StoredPaddedIds(context, name, group.id());
    Task idWatch =
        Task.heavy("kafka-ids-" + name, activity, () -> stored.watch(paddedIds.areRefused()));
    Task respelling =
        Task.heavy(
            "kafka-spellings-" + name,
            activity,
            new OldSpellings(this, cluster, activity)::withhold);
    StrayCopies strays = new StrayCopies(cluster, filled, activity);
    Task mending = Task.heavy("kafka-children-" + name, activity, strays::removeOnce);
    FirstRead first = FirstRead.start(this, filled, cluster, context, activity, sweeper);
    Task topicReader =
        Task.heavy(
            "kafka-" + name,
            activity,
            () -> {
              reader.times.settle(cluster, filled);
              strays.removeIfRestoring();
              first.awaitTurn();
              while (true) {
                new TopicReader(
                        this, context, activity, checkpoint, sweeper, gaps, failovers, errands)
                    .run();
              }
            });
    Task connectWatch =
        Task.light(
            "kafka-connect-" + name,
            activity,
            () -> new ConnectWatch(this, cluster).run(failovers, activity));
    Task databaseWatch =
        Task.light(
            "kafka-database-" + name, activity, new DatabaseWatch(this, cluster, activity)::run);
    Task firstRead = Task.heavy("kafka-first-" + name, activity, () -> first.follow(sweeper));
    return () -> {
      firstRead.close();
      first.close();
      asking.close();
      connectWatch.close();
      taskWatch.close();
      databaseWatch.close();
      mending.close();
      respelling.close();
      sweeps.interrupt();
      idWatch.interrupt();
      topicReader.close();
      sweeps.close();
      gapWatch.close();
      idWatch.close();
    };
  }

  @Override
  public Optional<Check> audit(Context context, GroupSpec audited, Activity activity) {
    return comparisons == null || audited.lookup() != null
        ? Optional.empty()
        : Optional.of(new ComparisonCheck(context, name, audited));
  }

  @Override
  public Object runErrand(
      Context context, Activity activity, ByteString order, Errands.Sender sender)
      throws InterruptedException {
    reader.times.settle(context, filled);
    return lent.run(
        viewOf(context, activity),
        activity,
        Stored.decode("an errand", order, PartitionErrands.Order.class));
  }

  @Override
  public List<Problem> check(Secrets secrets, Set<String> planned) {
    List<Problem> problems = new ArrayList<>(new TopicCheck(this, secrets).missingTopics());
    framing.check(secrets).ifPresent(problems::add);
    if (problems.isEmpty()) {
      problems.addAll(new TopicCheck(this, secrets).misfits());
      problems.addAll(closingStarts(secrets));
    }
    faults.forEach(fault -> problems.add(fault.problem()));
    problems.addAll(upstream.check(secrets));
    return problems;
  }

  @Override
  public Optional<Problem> unchecked() {
    return upstream.unchecked();
  }

  @Override
  public boolean isWaived() {
    return upstream.isWaived();
  }

  @Override
  public void requireCheckedAfter(@Nullable Source earlier, boolean mayAsk) {
    upstream.requireCheckedAfter(
        earlier instanceof KafkaSource kafka ? kafka.upstream : null, mayAsk);
  }

  @Override
  public List<Problem> obstaclesToNewDefaults(Context context) throws InterruptedException {
    List<Problem> obstacles = new ArrayList<>(closingStarts(new Secrets()));
    faults.stream()
        .filter(fault -> fault.kind() == GroupWriters.Kind.NO_LIVES)
        .limit(1)
        .forEach(fault -> obstacles.add(fault.problem()));
    if (closesForAGap && isDebezium && connectCheck != null) {
      new ConnectWatch(this, context).unreported().ifPresent(obstacles::add);
    }
    return obstacles;
  }

  private List<Problem> closingStarts(Secrets secrets) {
    return closesForAGap && connectCheck != null
        ? connectCheck.startingOver(secrets, topics)
        : List.of();
  }

  /** Reads the group's offsets and one event. It neither joins the group nor commits. */
  @Override
  public void practise(Context context, Secrets secrets) throws InterruptedException {
    KafkaConsumer<byte[], byte[]> consumer =
        clients.connect(secrets, Map.of("group.id", groupId(context), "max.poll.records", "1"));
    try {
      Admin admin = clients.admin(secrets);
      try {
        Task.await(admin.describeTopics(topics).allTopicNames());
        Task.await(admin.listConsumerGroupOffsets(consumer.groupMetadata().groupId()).all());
      } finally {
        admin.close(Duration.ZERO);
      }
      List<TopicPartition> first = partitions(consumer).stream().limit(1).toList();
      consumer.assign(first);
      consumer.committed(Set.copyOf(first), BROKER_PATIENCE);
      consumer.seekToBeginning(first);
      consumer.poll(Duration.ofSeconds(1));
    } finally {
      KafkaClients.close(consumer);
    }
  }

  /** A record that is read apart from the stream. */
  KafkaEvent eventOf(ConsumerRecord<byte[], byte[]> record, Secrets secrets) {
    return framing.translated(
        KafkaEvent.of(record, KafkaEvent.Past.UNKNOWN, false), record.timestamp(), secrets);
  }

  /** Unless the user's properties name another. */
  String groupId(Context context) {
    return "freshet-" + context.clusterId() + "-" + name;
  }

  @Override
  public List<Reading> reread(Context context, List<Letter> letters) throws InterruptedException {
    reader.times.settle(context, filled);
    Map<TopicPartition, Long> streams = new HashMap<>();
    if (letters.stream().anyMatch(letter -> letter.stream() == null)) {
      new CheckpointStore(context.metadata(), name)
          .load(context.clusterId())
          .readBy(context.clusterId())
          .forEach((partition, at) ->
              streams.put(
                  partition,
                  Bookmark.streamOf(Bookmark.parse(at.metadata()).life(), partition.partition())));
    }
    Secrets secrets = new Secrets();
    List<Reading> readings = new ArrayList<>();
    for (Letter letter : letters) {
      KafkaEvent event = KafkaEvent.of(letter, streams, group.lookup() != null);
      readings.add(
          event == null
              ? ImportedRow.reread(context.configuration(), letter)
              : reader.read(framing.translated(event, 0, secrets)));
    }
    ChildKeys childKeys = ChildKeys.of(this, context, secrets);
    Iterator<Reading> found = (childKeys == null ? readings : childKeys.found(readings)).iterator();
    List<Reading> replayed = new ArrayList<>();
    for (Letter letter : letters) {
      Reading reading = found.next();
      replayed.add(
          reading.event() instanceof ReadEvent
              ? OutdatedLetters.replayed(letter, reading, Sweep.mayHide(context, group))
              : reading);
    }
    return replayed;
  }

  @Override
  public List<Reading> rereadToReplay(Context context, Activity activity, List<Letter> letters)
      throws InterruptedException {
    List<Reading> readings = reread(context, letters);
    return isDebezium
        ? new FirstReadings(this, context, activity).completed(letters, readings)
        : readings;
  }

  @Override
  public boolean mayBeHalfOfAnUpdate(Reading reading) {
    return new ReplayedDeletes(this).mayBeHalf(reading);
  }

  @Override
  public List<Reading> completed(Context context, List<Reading> readings)
      throws InterruptedException {
    // A tombstone that would need a sweep was never kept as a letter.
    return new RowChecks(this, context)
        .replayed(
            new StoredCheck(context, group, () -> {}, null, null)
                .passed(new ReplayedDeletes(this).passed(context, readings)));
  }

  @Override
  public void resume(Context context) throws InterruptedException {
    Resumption.resume(this, filled, context);
  }

  /** Whether its readers may poll {@linkplain PollLimit many records} at once. */
  boolean pollsMany() {
    return !hasLargeEvents && !clients.sets("max.poll.records");
  }

  List<TopicPartition> partitions(KafkaConsumer<byte[], byte[]> consumer) {
    return topics.stream()
        .flatMap(topic -> consumer.partitionsFor(topic, BROKER_PATIENCE).stream())
        .map(info -> new TopicPartition(info.topic(), info.partition()))
        .toList();
  }

  Topics topics(Activity activity) {
    return new Topics(clients.admin(activity.secrets()), topics, activity);
  }
}
