package io.freshet.sources.kafka;

import static io.freshet.sources.kafka.client.KafkaClients.BROKER_PATIENCE;

import com.google.protobuf.ByteString;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.sources.audit.Check;
import io.freshet.sources.children.ChildCopier;
import io.freshet.sources.children.StrayCopies;
import io.freshet.sources.compare.ComparisonCheck;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ChildEvents;
import io.freshet.sources.kafka.position.Checkpoint;
import io.freshet.sources.kafka.proof.FirstRead;
import io.freshet.sources.kafka.read.PartitionErrands;
import io.freshet.sources.kafka.read.TopicReader;
import io.freshet.sources.kafka.rows.FirstReadings;
import io.freshet.sources.kafka.rows.LetterReader;
import io.freshet.sources.kafka.rows.OldItemsRows;
import io.freshet.sources.kafka.rows.OldSpellings;
import io.freshet.sources.kafka.rows.OtherWritersValues;
import io.freshet.sources.kafka.rows.ReplayedDeletes;
import io.freshet.sources.kafka.rows.ReuseOfIds;
import io.freshet.sources.kafka.rows.RowChecks;
import io.freshet.sources.kafka.rows.StoredCheck;
import io.freshet.sources.kafka.rows.StoredPaddedIds;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Epochs;
import io.freshet.sources.kafka.snapshot.Failovers;
import io.freshet.sources.kafka.sweep.Gaps;
import io.freshet.sources.kafka.sweep.Sweeper;
import io.freshet.sources.kafka.watch.ConnectWatch;
import io.freshet.sources.kafka.watch.DatabaseWatch;
import io.freshet.sources.kafka.watch.TaskWatch;
import io.freshet.sources.kafka.watch.TopicCheck;
import io.freshet.sources.resolve.LaterItems;
import io.freshet.sources.rows.GroupWriters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Source;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A source of {@code type: kafka}. */
public final class KafkaSource implements Source {
  private static final Pattern NO_VERSION =
      Pattern.compile("source\\.(file|pos|row|gtid|thread|server_id|txId|xmin|sequence)|ts_[mun]s");

  private final KafkaSettings source;
  private final PartitionErrands lent;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public KafkaSource(String name, Setting block, Configuration ofItems, BooleanSupplier isSince07) {
    source = new KafkaSettings(name, block, ofItems, isSince07);
    lent = new PartitionErrands(source);
  }

  @Override
  public String kind() {
    return KafkaSettings.KIND;
  }

  @Override
  public List<GroupSpec> groups() {
    return List.of(source.filled);
  }

  @Override
  public void requireSoundAfter(JsonNode earlier) {
    Setting version = source.block.get("paths").get("version");
    if (source.isDebezium
        && version.isGiven()
        && NO_VERSION.matcher(version.text()).matches()
        && !version.json().equals(earlier.at("/paths/version"))) {
      throw version.error(
          version.text()
              + " does not order a row's changes; leave the version out, and the database's log orders them");
    }
    if (!source.block.json().equals(earlier)) {
      // Settings that are in force have been judged by the running source, and perhaps vouched for.
      requireDecidable(
          !source.topics.equals(Topics.namedIn(earlier))
              || !source.block.get("connect").json().equals(earlier.path("connect")));
    }
  }

  @Override
  public void requireSoundBeside(@Nullable Configuration present) {
    List<String> read = ReuseOfIds.topicsAtRiskIn(present, source.name);
    List<String> added = source.topics.stream().filter(topic -> !read.contains(topic)).toList();
    List<String> compacted =
        source.mayMissLives && !added.isEmpty()
            ? ReuseOfIds.compactedAmong(added, source)
            : List.of();
    if (!compacted.isEmpty()) {
      throw source
          .block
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
      source.upstream.requireLosslessConnectors();
    }
  }

  @Override
  public void succeed(Source earlier) {
    if (earlier instanceof KafkaSource kafka) {
      source.framing.succeed(kafka.source.framing);
    }
  }

  @Override
  public Future<Boolean> mayIgnoreCaseOfIds(GroupSpec group) {
    return CompletableFuture.completedFuture(source.isDebezium && !source.hasExactIds);
  }

  @Override
  public Context viewOf(Context cluster, Activity activity) {
    Context view = rowsIn(cluster, activity);
    return source.comparisons == null ? view : source.lateEvents.guarding(view);
  }

  private Context rowsIn(Context cluster, Activity activity) {
    ChildEvents children = source.reader.children;
    if (children != null) {
      return new ChildCopier(cluster, source.filled, activity, children::itemOfUnfit).ofChildRows();
    }
    return source.isDebezium
        ? OldItemsRows.watch(OtherWritersValues.watch(cluster, source), source.filled.id())
        : cluster;
  }

  @Override
  public Running start(Context cluster, Activity activity, Errands errands) {
    Running taskWatch = TaskWatch.start(source, activity);
    Context view = viewOf(cluster, activity);
    Epochs epochs = Epochs.watch(view, source);
    Context context = epochs.before(view);
    Failovers failovers = new Failovers(source, context, epochs);
    Gaps gaps = new Gaps(context, activity, source.group.id());
    Sweeper sweeper = new Sweeper(source, context, activity, gaps, epochs);
    LaterItems laterItems = new LaterItems(cluster, source.filled, activity);
    activity.isBusyWhile(() -> sweeper.work() != null || laterItems.areUnasked());
    Task asking = Task.light("kafka-later-" + source.name, activity, laterItems::follow);
    Checkpoint checkpoint = new Checkpoint(context, activity);
    Task gapWatch = Task.light("kafka-gaps-" + source.name, activity, gaps::watch);
    Task sweeps =
        Task.heavy(
            "kafka-sweep-" + source.name,
            activity,
            () -> {
              source.reader.times.settle(cluster, source.filled);
              sweeper.run();
            });
    StoredPaddedIds stored = new StoredPaddedIds(context, source.name, source.group.id());
    Task idWatch =
        Task.heavy(
            "kafka-ids-" + source.name, activity, () -> stored.watch(source.refusesPaddedIds));
    Task respelling =
        Task.heavy(
            "kafka-spellings-" + source.name,
            activity,
            new OldSpellings(source, cluster, activity)::withhold);
    StrayCopies strays = new StrayCopies(cluster, source.filled, activity);
    Task mending = Task.heavy("kafka-children-" + source.name, activity, strays::removeOnce);
    FirstRead first = FirstRead.start(source, source.filled, cluster, context, activity, sweeper);
    Task topicReader =
        Task.heavy(
            "kafka-" + source.name,
            activity,
            () -> {
              source.reader.times.settle(cluster, source.filled);
              strays.removeIfRestoring();
              first.awaitTurn();
              while (true) {
                new TopicReader(
                        source, context, activity, checkpoint, sweeper, gaps, failovers, errands)
                    .run();
              }
            });
    Task connectWatch =
        Task.light(
            "kafka-connect-" + source.name,
            activity,
            () -> new ConnectWatch(source, cluster).run(failovers, activity));
    Task databaseWatch =
        Task.light(
            "kafka-database-" + source.name,
            activity,
            new DatabaseWatch(source, cluster, activity)::run);
    Task firstRead =
        Task.heavy("kafka-first-" + source.name, activity, () -> first.follow(sweeper));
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
    return source.comparisons == null || audited.lookup() != null
        ? Optional.empty()
        : Optional.of(new ComparisonCheck(context, source.name, audited));
  }

  @Override
  public Object runErrand(
      Context context, Activity activity, ByteString order, Errands.Sender sender)
      throws InterruptedException {
    source.reader.times.settle(context, source.filled);
    return lent.run(
        viewOf(context, activity),
        activity,
        Stored.decode("an errand", order, PartitionErrands.Order.class));
  }

  @Override
  public List<Problem> check(Secrets secrets, Set<String> planned) {
    List<Problem> problems = new ArrayList<>(new TopicCheck(source, secrets).missingTopics());
    source.framing.check(secrets).ifPresent(problems::add);
    if (problems.isEmpty()) {
      problems.addAll(new TopicCheck(source, secrets).misfits());
      problems.addAll(closingStarts(secrets));
    }
    source.faults.forEach(fault -> problems.add(fault.problem()));
    problems.addAll(source.upstream.check(secrets));
    return problems;
  }

  @Override
  public Optional<Problem> unchecked() {
    return source.upstream.unchecked();
  }

  @Override
  public boolean isWaived() {
    return source.upstream.isWaived();
  }

  @Override
  public void requireCheckedAfter(@Nullable Source earlier, boolean mayAsk) {
    source.upstream.requireCheckedAfter(
        earlier instanceof KafkaSource kafka ? kafka.source.upstream : null, mayAsk);
  }

  @Override
  public List<Problem> obstaclesToNewDefaults(Context context) throws InterruptedException {
    List<Problem> obstacles = new ArrayList<>(closingStarts(new Secrets()));
    source.faults.stream()
        .filter(fault -> fault.kind() == GroupWriters.Kind.NO_LIVES)
        .limit(1)
        .forEach(fault -> obstacles.add(fault.problem()));
    if (source.closesForAGap && source.isDebezium && source.connectCheck != null) {
      new ConnectWatch(source, context).unreported().ifPresent(obstacles::add);
    }
    return obstacles;
  }

  private List<Problem> closingStarts(Secrets secrets) {
    return source.closesForAGap && source.connectCheck != null
        ? source.connectCheck.startingOver(secrets, source.topics)
        : List.of();
  }

  /** Reads the group's offsets and one event. It neither joins the group nor commits. */
  @Override
  public void practise(Context context, Secrets secrets) throws InterruptedException {
    KafkaConsumer<byte[], byte[]> consumer =
        source.clients.connect(
            secrets, Map.of("group.id", source.groupId(context), "max.poll.records", "1"));
    try {
      Admin admin = source.clients.admin(secrets);
      try {
        Task.await(admin.describeTopics(source.topics).allTopicNames());
        Task.await(admin.listConsumerGroupOffsets(consumer.groupMetadata().groupId()).all());
      } finally {
        admin.close(Duration.ZERO);
      }
      List<TopicPartition> first = source.partitions(consumer).stream().limit(1).toList();
      consumer.assign(first);
      consumer.committed(Set.copyOf(first), BROKER_PATIENCE);
      consumer.seekToBeginning(first);
      consumer.poll(Duration.ofSeconds(1));
    } finally {
      KafkaClients.close(consumer);
    }
  }

  @Override
  public List<Reading> reread(Context context, List<Letter> letters) throws InterruptedException {
    return new LetterReader(source).reread(context, letters);
  }

  @Override
  public List<Reading> rereadToReplay(Context context, Activity activity, List<Letter> letters)
      throws InterruptedException {
    List<Reading> readings = reread(context, letters);
    return source.isDebezium
        ? new FirstReadings(source, context, activity).completed(letters, readings)
        : readings;
  }

  @Override
  public boolean mayBeHalfOfAnUpdate(Reading reading) {
    return new ReplayedDeletes(source).mayBeHalf(reading);
  }

  @Override
  public List<Reading> completed(Context context, List<Reading> readings)
      throws InterruptedException {
    // A tombstone that would need a sweep was never kept as a letter.
    return new RowChecks(source, context)
        .replayed(
            new StoredCheck(context, source.group, () -> {}, null, null)
                .passed(new ReplayedDeletes(source).passed(context, readings)));
  }

  @Override
  public void resume(Context context) throws InterruptedException {
    Resumption.resume(source, source.filled, context);
  }
}
