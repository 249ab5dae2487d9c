package io.freshet.sources.kafka.settings;

import static io.freshet.sources.kafka.client.KafkaClients.BROKER_PATIENCE;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.sources.compare.LateEvents;
import io.freshet.sources.compare.Schedule;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.connect.Upstream;
import io.freshet.sources.kafka.decode.EventReader;
import io.freshet.sources.kafka.decode.Framing;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.RecordKeys;
import io.freshet.sources.rows.GroupWriters;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import io.freshet.sources.support.Statements;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The entry of one Kafka source, read and checked, with the clients and decoders that it names. */
public final class KafkaSettings {
  public static final String KIND = "kafka";

  /** So many transactions may have deletes that wait in the topic. */
  public static final int MOST_OVERFLOWN = 100;

  private static final Pattern TOPIC = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  public final List<String> topics;

  /** The tables that share a topic; empty if each topic has one. */
  public final List<String> tables;

  /** For a child table, the group as the children's own rows have it. */
  public final GroupSpec group;

  public final GroupSpec filled;
  public final boolean closesForAGap;
  public final Framing framing;
  public final EventReader reader;
  public final boolean refusesPaddedIds;
  public final boolean isOnlyWriter;
  final boolean reusesIdsWithoutLives;
  public final boolean mayMissLives;

  /** The group of each source whose topics Debezium names alike, this one included. */
  public final Map<String, Integer> ofItsDatabase = new TreeMap<>();

  /** What its configuration must say about it, and does not. */
  public final List<GroupWriters.Fault> faults;

  /** The fields that can hide an item, and that the delete of their row would empty. */
  public final Set<Integer> liftedByRemoval;

  /** As {@code MovedRows} keeps them. */
  public final Set<String> endedTransactions =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MOST_OVERFLOWN * 10L)
              .<String, Boolean>build()
              .asMap());

  public final boolean hasExactIds;
  public final boolean namesLives;
  public final boolean neverReusesIds;
  public final boolean isDebezium;
  public final @Nullable ConnectCheck connectCheck;
  public final Upstream upstream;

  /** Null unless it is compared with its database. */
  public final @Nullable Schedule comparisons;

  public final LateEvents lateEvents;

  public final String name;

  /** The most that may read its partitions at once. */
  public final int readers;

  /** Set once a poll of many records has unpacked to too much. */
  public volatile boolean hasLargeEvents;

  public final KafkaClients clients;
  public final Setting block;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public KafkaSettings(
      String name, Setting block, Configuration ofItems, BooleanSupplier isSince07) {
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
    topics = block.get("topic").values().stream().map(KafkaSettings::topic).toList();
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
    hasExactIds = Settings.flag(block.get("exact_ids"), false);
    var _ = Settings.flag(block.get("shared_ids"), false);
    neverReusesIds = !Settings.flag(block.get("reuses_ids"), true);
    reusesIdsWithoutLives = mayReuseIdsUnnoticed(block, group, configuration);
    mayMissLives = reusesIdsWithoutLives && couldPassOnValues(configuration);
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
    refusesPaddedIds =
        !Settings.flag(block.get("padded_ids"), false) && hasTakedowns(configuration);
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
        Topics.namedIn(settings).stream()
            .map(topic -> topic.replaceFirst("\\..*", ""))
            .collect(Collectors.toSet()));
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

  private static boolean mayReuseIdsUnnoticed(
      Setting block, GroupSpec group, Configuration configuration) {
    return Settings.flag(block.get("reuses_ids"), true)
        && group.id() == configuration.owner()
        && !block.get("paths").get("life").isGiven();
  }

  public static boolean couldPassOnValues(Configuration configuration) {
    return configuration.groups().stream().anyMatch(configuration::endsWithItsItem);
  }

  private static boolean hasTakedowns(Configuration configuration) {
    return configuration.groups().stream()
        .anyMatch(group ->
            group.id() != configuration.owner()
                && group.derive() == null
                && configuration.valueCanHide(group));
  }

  /** A record that is read apart from the stream. */
  public KafkaEvent eventOf(ConsumerRecord<byte[], byte[]> record, Secrets secrets) {
    return framing.translated(
        KafkaEvent.of(record, KafkaEvent.Past.UNKNOWN, false), record.timestamp(), secrets);
  }

  /** Unless the user's properties name another. */
  public String groupId(Context context) {
    return "freshet-" + context.clusterId() + "-" + name;
  }

  /** Whether its readers may poll many records at once. */
  public boolean pollsMany() {
    return !hasLargeEvents && !clients.sets("max.poll.records");
  }

  public List<TopicPartition> partitions(KafkaConsumer<byte[], byte[]> consumer) {
    return topics.stream()
        .flatMap(topic -> consumer.partitionsFor(topic, BROKER_PATIENCE).stream())
        .map(info -> new TopicPartition(info.topic(), info.partition()))
        .toList();
  }

  public Topics topics(Activity activity) {
    return new Topics(clients.admin(activity.secrets()), topics, activity);
  }
}
