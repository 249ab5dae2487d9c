package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.Statements;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class RowValuesTest {
  private static final JsonNode NO_SCHEMA = Json.MAPPER.missingNode();

  private final Configuration configuration =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog:
              fields: {state: keyword, brand: keyword, day: timestamp, body: text, price: double}
              hide_when: {state: [down, "7", t]}
            brands: {link: catalog.brand, fields: {name: text}}
          """);
  private final GroupSpec group = configuration.group("catalog");
  private final RowValues values = under("{fields: .}");

  @ParameterizedTest
  @ValueSource(strings = {"down  ", "DOWN", "\"down\"", "[\"spam\", \"Down\"]", "[7]", "spam,down"})
  void takedownHidesHoweverItsColumnSpellsIt(String state) {
    JsonNode row = Json.MAPPER.createObjectNode().put("state", state);
    assertThat(group.hides(values.ofEnvelope(row, NO_SCHEMA))).isTrue();
    assertThat(group.hides(values.ofPlain(row, NO_SCHEMA, true))).isTrue();
    assertThat(group.hides(values.ofPlain(row, NO_SCHEMA, false))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "7.0", "true", "[1, null, 7]", "' Down '"})
  void takedownHidesInAnEventAndInALookupsReply(String state) {
    JsonNode row = json("{'state':" + state + "}");
    assertThat(group.hides(values.ofPlain(row, NO_SCHEMA, false))).isTrue();
    assertThat(group.hides(values.mapping().fieldsOf(row))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"downtown", "up, down", "a,b", "[down]", "Fine"})
  void otherKeywordStaysAsWritten(String state) {
    JsonNode row = Json.MAPPER.createObjectNode().put("state", state);
    assertThat(get(values.ofEnvelope(row, NO_SCHEMA), "state")).isEqualTo(state);
  }

  @Test
  void textAndLinksKeepTheirTrailingSpaces() {
    Fields row = values.ofEnvelope(json("{'state':'a ','brand':'b ','body':'c '}"), NO_SCHEMA);
    assertThat(get(row, "state")).isEqualTo("a");
    assertThat(get(row, "brand")).isEqualTo("b ");
    assertThat(get(row, "body")).isEqualTo("c ");
  }

  @ParameterizedTest
  @CsvSource({"20513, false", "20513, true", "1772357400, true", "170000000000000, true"})
  void countOfAnUnknownUnitIsRefused(long day, boolean fromDebezium) {
    JsonNode row = json("{'day':" + day + "}");
    assertThatThrownBy(() -> values.ofPlain(row, NO_SCHEMA, fromDebezium))
        .hasMessageContaining("isostring");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9999", "+123", "12e3", "98765432"})
  void stringThatMayBeADecimalInBase64FillsNoNumber(String price) {
    JsonNode row = Json.MAPPER.createObjectNode().put("price", price);
    assertThatThrownBy(() -> values.ofEnvelope(row, NO_SCHEMA)).hasMessageContaining("base64");
    assertThatThrownBy(() -> values.ofPlain(row, NO_SCHEMA, true)).hasMessageContaining("base64");
    assertThat(get(values.ofEnvelope(json("{'price':'9.99'}"), NO_SCHEMA), "price"))
        .isEqualTo(9.99);
  }

  @Test
  void placeholderIsNeverAValue() {
    JsonNode row = json("{'body':'__debezium_unavailable_value'}");
    assertThatThrownBy(() -> values.ofPlain(row, NO_SCHEMA, false))
        .hasMessageContaining("REPLICA IDENTITY FULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{fields: .}",
        "{fields: payload}",
        "{version: payload.v, fields: {day: payload.day}, ignore: [schema]}"
      })
  void pathsMayNameThePayloadOrStartInIt(String paths) {
    JsonNode event =
        json(
            """
            {'schema':{'fields':[{'field':'day','type':'int32','name':'io.debezium.time.Date'}]},
             'payload':{'day':20513,'state':null,'v':1}}
            """);
    RowValues reader = under(paths);
    assertThat(get(reader.ofPlain(reader.plainDocument(event), event.path("schema"), false), "day"))
        .isEqualTo(Instant.parse("2026-03-01T00:00:00Z"));
  }

  private RowValues under(String paths) {
    return new RowValues(
        configuration,
        JsonMapping.read(
            Setting.root(paths),
            group,
            Statements.read(Setting.root(paths), configuration, group, () -> true)));
  }

  private Object get(Fields row, String field) {
    return row.get(group.field(field).id());
  }

  private static JsonNode json(String text) {
    return Json.readExactTree(text.replace('\'', '"').getBytes(UTF_8));
  }
}
