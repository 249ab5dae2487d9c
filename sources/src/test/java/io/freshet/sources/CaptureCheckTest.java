package io.freshet.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.freshet.sources.capture.CaptureCheck;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.capture.Objection;
import io.freshet.sources.capture.UsedColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a connector's settings show without its database. */
class CaptureCheckTest {
  private static final String TOPIC = "db.public.videos";
  private static final String SOUND =
      """
      connector.class=io.debezium.connector.postgresql.PostgresConnector topic.prefix=db
      plugin.name=pgoutput skipped.operations=none value.converter.replace.null.with.default=false
      value.converter=org.apache.kafka.connect.json.JsonConverter
      """;
  private static final String FLAT =
      " transforms=t transforms.t.type=io.debezium.transforms.ExtractNewRecordState";
  private static final String BY_TOPIC =
      " transforms.t.predicate=p predicates=p predicates.p.type=org.apache.kafka.connect.transforms.predicates.TopicNameMatches";
  private static final String ROUTER =
      " transforms=r transforms.r.type=org.apache.kafka.connect.transforms.RegexRouter transforms.r.regex=.*_[0-9] transforms.r.replacement="
          + TOPIC;

  /** Each harms the table that {@code @} stands for, and no other. */
  private static final List<String> FOR_ONE_TABLE =
      List.of(
          "table.exclude.list=public.@",
          "snapshot.select.statement.overrides=public.@",
          "column.exclude.list=public.@.title",
          "column.mask.with.4.chars=public[.]@[.].*",
          "column.truncate.to.9.chars=public.@.id",
          "message.key.columns=public.other:a;public.@:slug",
          FLAT + BY_TOPIC + " predicates.p.pattern=.*[.]@");

  private static List<Objection> check(String topic, String settings) {
    Map<String, String> all = new HashMap<>();
    for (String each : Splitter.onPattern("\\s+").omitEmptyStrings().split(SOUND + settings)) {
      all.put(each.substring(0, each.indexOf('=')), each.substring(each.indexOf('=') + 1));
    }
    UsedColumns columns = new UsedColumns("id", Set.of("id", "title"), Set.of("id"), true);
    return new CaptureCheck(columns, List.of(), List.of(), false)
        .ofConnectors(Map.of(topic, List.of(new ConnectorSettings("db", all))));
  }

  @Test
  void onlyWhatConcernsTheSourcesOwnTableCounts() {
    Random random = new Random(1);
    List<String> others = List.of("orders", "videos_old", "my_videos", "video");
    for (int round = 0; round < 2000; round++) {
      StringBuilder settings = new StringBuilder();
      int harmful = 0;
      for (String setting : FOR_ONE_TABLE) {
        boolean isOwn = random.nextInt(8) == 0;
        if (isOwn || random.nextBoolean()) {
          String table = isOwn ? "videos" : others.get(random.nextInt(others.size()));
          settings.append(' ').append(setting.replace("@", table));
        }
        harmful += isOwn ? 1 : 0;
      }
      List<Objection> found = check(TOPIC, settings.toString());
      assertThat(found.isEmpty()).as("%s: %s", settings, found).isEqualTo(harmful == 0);
      assertThat(found).hasSizeGreaterThanOrEqualTo(harmful);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "LOSS | table.include.list=public.orders",
        "LOSS | schema.exclude.list=public",
        "LOSS | topic.prefix=other",
        "LOSS |" + FLAT,
        "LOSS |" + FLAT + BY_TOPIC + " predicates.p.pattern=.*orders transforms.t.negate=true",
        "UNLISTED |" + FLAT + " transforms.t.predicate=p predicates.p.type=com.example.Own",
        "UNLISTED | transforms=t transforms.t.type=com.example.Own table.include.list=public.a",
        "UNLISTED | plugin.name=decoderbufs",
        "UNLISTED | gtid.source.excludes=abc",
        "UNLISTED | converters=own own.type=com.example.Own own.selector=.*",
        "UNLISTED | connector.class=io.debezium.connector.sqlserver.SqlServerConnector a=b",
        "UNLISTED | connector.class=io.debezium.connector.mongodb.MongoDbConnector",
        "| connector.class=Postgres table.include.list=PUBLIC\\.Videos,public.orders",
        "| table.include.list=${file:/lists:tables}",
        "| table.include.list=public.videos_.*" + ROUTER,
        "| transforms=t transforms.t.type=io.debezium.transforms.Filter transforms.t.topic.regex=.*orders"
      })
  void aGapIsOnlyForWhatIsKnownToLoseChanges(Objection.Kind expected, String settings) {
    assertThat(check(TOPIC, settings))
        .map(Objection::kind)
        .isEqualTo(expected == null ? List.of() : List.of(expected));
  }

  @ParameterizedTest
  @CsvSource({"public.my\\$videos", "public.myßvideos", "public.my\\svideos"})
  void tableWhoseNameItsTopicCannotSpellIsNotTakenForDropped(String listed) {
    assertThat(check("db.public.my_videos", "table.include.list=" + listed)).isEmpty();
  }

  @Test
  void noSecretIsQuoted() {
    List<Objection> found =
        check(TOPIC, "own.token=hush column.mask.hash.SHA-256.with.salt.hush=public.videos.title");

    assertThat(found).hasSize(2);
    assertThat(found.toString()).doesNotContain("hush");
  }

  @Test
  void settingsOfSecuredAndManagedDeploymentsAreListed() {
    String settings =
        """
        database.sslmode=verify-full database.sslrootcert=/ca database.ssl.truststore.password=x
        producer.override.sasl.jaas.config=x producer.override.security.protocol=SASL_SSL
        schema.history.internal.producer.sasl.mechanism=PLAIN heartbeat.action.query=x
        signal.kafka.topic=x topic.creation.groups=a topic.creation.a.cleanup.policy=compact
        value.converter=io.confluent.connect.avro.AvroConverter key.converter.schema.registry.url=x
        value.converter.ignore.default.for.nullables=true value.converter.basic.auth.user.info=x
        slot.failover=true snapshot.mode=no_data database.server.name=old
        """;

    assertThat(check(TOPIC, settings)).isEmpty();
  }
}
