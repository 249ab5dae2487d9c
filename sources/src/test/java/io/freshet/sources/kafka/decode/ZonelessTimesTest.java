package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.model.config.ZonedBounds;
import io.freshet.model.json.Json;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.Statements;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Each value spells 09:30 on 1 July 2026, or that day. */
class ZonelessTimesTest {
  private static final String IN_TOKYO = "{type: timestamp, time_zone: Asia/Tokyo}";

  private static Object read(String field, String name, String value, boolean fromDebezium) {
    Configuration configuration =
        ZonedBounds.notedIn(
            Configuration.parse(
                "{owner: c, groups: {c: {fields: {at: %s}}}, serve: {from: c.at}}"
                    .formatted(field)),
            null);
    GroupSpec group = configuration.group("c");
    Setting paths = Setting.root("{fields: .}");
    RowValues values =
        new RowValues(
            configuration,
            JsonMapping.read(
                paths, group, Statements.read(paths, configuration, group, () -> true)));
    JsonNode schema =
        name == null
            ? Json.MAPPER.missingNode()
            : json("{'fields':[{'field':'at','name':'%s'}]}".formatted(name));
    JsonNode row = json("{'at':" + value + "}");
    Fields fields =
        fromDebezium ? values.ofEnvelope(row, schema) : values.ofPlain(row, schema, false);
    return fields.get(0);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      textBlock =
          """
          io.debezium.time.MicroTimestamp,         1782898200000000,       true,  2026-07-01T00:30:00Z
          io.debezium.time.Timestamp,              1782898200000,          false, 2026-07-01T00:30:00Z
          io.debezium.time.IsoTimestamp,           '2026-07-01T09:30:00Z', true,  2026-07-01T00:30:00Z
          io.debezium.time.Date,                   20635,                  true,  2026-06-30T15:00:00Z
          org.apache.kafka.connect.data.Timestamp, 1782898200000,          true,  2026-07-01T00:30:00Z
          local.Timestamp,                         1782898200000,          false, 2026-07-01T00:30:00Z
          ,                                        '2026-07-01 09:30',     false, 2026-07-01T00:30:00Z
          """)
  void timeWithoutAZoneIsInTheFieldsOrIsRefused(
      String name, String value, boolean fromDebezium, Instant moment) {
    assertThat(read(IN_TOKYO, name, value, fromDebezium)).isEqualTo(moment);
    assertThatThrownBy(() -> read("timestamp", name, value, fromDebezium))
        .hasMessageContaining("time_zone");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      textBlock =
          """
          io.debezium.time.ZonedTimestamp,         '2026-07-01T09:30:00Z', true
          org.apache.kafka.connect.data.Timestamp, 1782898200000,          false
          ,                                        1782898200000,          false
          ,                                        '2026-07-01T09:30:00Z', false
          """)
  void momentStaysWhatItIs(String name, String value, boolean fromDebezium) {
    Instant moment = Instant.parse("2026-07-01T09:30:00Z");
    assertThat(read(IN_TOKYO, name, value, fromDebezium)).isEqualTo(moment);
    assertThat(read("timestamp", name, value, fromDebezium)).isEqualTo(moment);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1782898200000", "'2026-07-01T09:30:00Z'"})
  void debeziumsTimeWithoutASchemaIsTakenOnlyAsUtc(String value) {
    assertThatThrownBy(() -> read(IN_TOKYO, null, value, true)).hasMessageContaining("schemas");
    assertThatThrownBy(() -> read("timestamp", null, value, true))
        .hasMessageContaining("time_zone: UTC");
    assertThat(read("{type: timestamp, time_zone: UTC}", null, value, true))
        .isEqualTo(Instant.parse("2026-07-01T09:30:00Z"));
  }

  private static JsonNode json(String text) {
    return Json.readExactTree(text.replace('\'', '"').getBytes(UTF_8));
  }
}
