package io.freshet.sources.capture;

import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The settings of a connector that are known to give right answers, whatever its tables. */
final class ListedSettings {
  static final String POSTGRESQL = "PostgresConnector";
  static final Set<String> CONNECTORS = Set.of(POSTGRESQL, "MySqlConnector", "MariaDbConnector");

  /** These may have any value. A star stands for any text. */
  private static final Pattern WITH_ANY_VALUE =
      keys(
          // Kafka Connect's own.
          """
          name connector.class *plugin.version tasks.max* config.action.reload errors.retry.*
          errors.log.* errors.max.retries errors.deadletterqueue.* topic.creation.* header.converter*
          exactly.once.support transaction.boundary* offsets.storage.topic admin.override.*
          consumer.override.* producer.override.bootstrap.servers producer.override.client.id
          producer.override.security.* producer.override.sasl.* producer.override.ssl.*
          producer.override.compression.* producer.override.*.size producer.override.*.ms
          producer.override.buffer.memory
          """,
          // How events are encoded.
          """
          *.converter.schemas.enable *.converter.schemas.cache.size *.converter.decimal.format
          *.converter.schema.registry.* *.converter.basic.auth.* *.converter.bearer.auth.*
          *.converter.auto.register.schemas *.converter.normalize.schemas
          *.converter.*subject.name.strategy *.converter.wrapper.for.nullables
          key.converter.replace.null.with.default key.converter.*.for.nullables
          decimal.handling.mode binary.handling.mode bigint.unsigned.handling.mode
          interval.handling.mode include.unknown.datatypes *.name.adjustment.mode
          *.propagate.source.type tombstones.on.delete provide.transaction.metadata include.query
          include.schema.* extended.headers.enabled skip.messages.without.change
          event.converting.failure.handling.mode
          """,
          // How the database is reached.
          """
          database.hostname database.port database.user database.password database.dbname
          database.server.id* database.protocol database.jdbc.driver database.*ssl* driver.*ssl*
          database.useSSL database.requireSSL database.tcpKeepAlive database.*Timeout driver.*Timeout
          *.allowPublicKeyRetrieval *.connectionTimeZone *.serverTimezone *.ApplicationName
          connect.keep.alive* binlog.net.* use.nongraceful.disconnect slot.name slot.failover
          slot.max.retries publication.name publication.autocreate.mode publish.via.partition.root
          replica.identity.autoset.values flush.lsn.source lsn.flush.timeout.action read.only
          """,
          // Sizes, times, topics, signals and metrics.
          """
          *.ms max.batch.size max.queue.size* *.fetch.size min.row.count.to.stream.results
          snapshot.max.threads* snapshot.tables.order.by.row.count incremental.snapshot.chunk.size
          incremental.snapshot.watermarking.strategy topic.prefix topic.delimiter topic.cache.size
          topic.heartbeat.* topic.transaction heartbeat.* signal.* notification.* message.prefix.*
          schema.history.internal schema.history.internal.kafka.* schema.history.internal.file.*
          schema.history.internal.producer.* schema.history.internal.consumer.*
          schema.history.internal.store.only.* custom.metric.tags custom.sanitize.pattern
          *.metrics.enable* openlineage.* guardrail.* table.ignore.builtin
          """,
          // Debezium has ignored these since its release 2.0.
          "database.server.name database.history*");

  /** {@link TableSettings} judges these, for the tables that they name. */
  private static final Pattern BY_TABLE =
      keys(
          """
          transforms transforms.* predicates predicates.* table.*clude.list schema.*clude.list
          database.*clude.list snapshot.include.collection.list snapshot.select.statement.overrides*
          column.*clude.list column.mask.* column.truncate.* message.key.columns
          """);

  /** These need one of their values. The first is the one to advise. */
  private static final Map<String, List<String>> WITH_VALUES =
      Map.ofEntries(
          entry("plugin.name", List.of("pgoutput")),
          entry(
              "key.converter",
              List.of(LossySettings.JSON, LossySettings.AVRO, LossySettings.PROTOBUF)),
          entry("value.converter.connect.meta.data", List.of("true")),
          entry("producer.override.enable.idempotence", List.of("true")),
          entry(
              "snapshot.mode",
              words(
                  "initial always when_needed no_data never schema_only recovery schema_only_recovery initial_only")),
          entry("snapshot.isolation.mode", words("serializable repeatable_read")),
          entry(
              "snapshot.locking.mode",
              words("minimal minimal_percona minimal_percona_no_table_locks extended shared none")),
          entry("snapshot.query.mode", List.of("select_all")),
          entry(
              "time.precision.mode",
              words(
                  "adaptive_time_microseconds adaptive connect isostring microseconds nanoseconds")),
          entry("hstore.handling.mode", List.of("json")),
          entry("money.fraction.digits", List.of("2")),
          entry("enable.time.adjuster", List.of("true")),
          entry("schema.refresh.mode", List.of("columns_diff")),
          entry("lsn.flush.mode", words("connector manual")),
          entry("offset.mismatch.strategy", words("trust_offset no_validation")),
          entry("binlog.buffer.size", List.of("0")),
          entry("incremental.snapshot.allow.schema.changes", List.of("false")),
          entry("schema.history.internal.skip.unparseable.ddl", List.of("false")),
          entry(
              "topic.naming.strategy",
              words(
                  "io.debezium.schema.SchemaTopicNamingStrategy io.debezium.schema.DefaultTopicNamingStrategy")));

  /** The one converter of columns that is listed. Its package depends on the release. */
  private static final Pattern TO_BOOLEANS =
      Pattern.compile("io\\.debezium\\..*\\.TinyIntOneToBooleanConverter");

  private ListedSettings() {}

  private static List<String> words(String text) {
    return List.of(text.strip().split("\\s+"));
  }

  private static Pattern keys(String... lists) {
    return Pattern.compile(
        words(String.join(" ", lists)).stream()
            .map(key -> key.replace(".", "\\.").replace("*", ".*"))
            .collect(Collectors.joining("|")));
  }

  /** Whether the connector names its topics by its prefix and its tables. */
  static boolean namesTopicsAsUsual(ConnectorSettings connector) {
    String key = "topic.naming.strategy";
    return CONNECTORS.contains(connector.kind())
        && (!connector.all().containsKey(key) || hasListedValue(connector, key));
  }

  private static boolean hasListedValue(ConnectorSettings connector, String key) {
    return WITH_VALUES.getOrDefault(key, List.of()).stream()
        .anyMatch(connector.get(key, "")::equalsIgnoreCase);
  }

  /** It quotes no value of an unknown key, since that may be a password. */
  static List<Objection> outside(ConnectorSettings connector) {
    if (!CONNECTORS.contains(connector.kind())) {
      return List.of(
          Objection.unlisted(
              connector.subject()
                  + " is not Debezium's for PostgreSQL, MySQL or MariaDB, and only those can be checked",
              connector.kind().startsWith("MongoDb")
                  ? "its events hold each document as a string, so flatten them with ExtractNewDocumentState and read them with `format: values`"
                  : "name a column that rises with each change as the source's `version`"));
    }
    Map<String, String> settings = new TreeMap<>(connector.all());
    if (connector.kind().equals(POSTGRESQL)) {
      settings.putIfAbsent("plugin.name", "decoderbufs");
    }
    List<Objection> objections = new ArrayList<>();
    for (String key : List.of("converters", "post.processors")) {
      settings.remove(key);
      for (String name : connector.list(key)) {
        settings.keySet().removeIf(it -> it.startsWith(name + ".") || it.startsWith(key + "."));
        if (!TO_BOOLEANS.matcher(connector.get(name + ".type", "")).matches()) {
          objections.add(
              Objection.unknown(
                  connector.subject() + " has " + name + " among its " + key, "take it out"));
        }
      }
    }
    settings.forEach((key, value) -> {
      List<String> listed = WITH_VALUES.get(key);
      if (listed != null) {
        if (!hasListedValue(connector, key)) {
          objections.add(
              Objection.unknown(
                  connector.subject() + " has " + key + "=" + value,
                  "set " + key + "=" + listed.getFirst()));
        }
      } else if (!value.isBlank()
          && !LossySettings.judges(key)
          && !BY_TABLE.matcher(key).matches()
          && !WITH_ANY_VALUE.matcher(key).matches()) {
        objections.add(Objection.unknown(connector.subject() + " sets " + key, "remove " + key));
      }
    });
    return objections;
  }
}
