package io.freshet.model.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonParser;

class ConversionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long      | 7                        | double    | 7
          long      | 7                        | keyword   | "7"
          long      | 1500                     | timestamp | "1970-01-01T00:00:01.5Z"
          double    | 7.0                      | long      | 7
          keyword   | "007"                    | long      | 7
          keyword   | ["one"]                  | text      | "one"
          keyword   | "true"                   | boolean   | true
          text      | "0.1"                    | double    | 0.1
          text      | "2026-03-01"             | timestamp | "2026-03-01T00:00:00Z"
          timestamp | "1970-01-01T00:00:01.5Z" | long      | 1500
          vector    | [1, 2]                   | {type: vector, dimensions: 2} | [1, 2]
          """)
  void aStoredValueReadsAsIfWrittenWithTheNewType(String from, String json, String to, String now) {
    assertThat(Conversions.misfit(group(to), value(from, json))).isNull();
    assertThat(Conversions.convert(group(to), value(from, json))).isEqualTo(value(to, now));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          long    | 9007199254740993 | double    | is '9007199254740993', which is no double
          double  | 7.5              | long      | is '7.5', which is no long
          keyword | "seven"          | long      | is 'seven', which is no long
          keyword | "1e999999999"    | long      | is '1e999999999', which is no long
          keyword | "1e999"          | double    | is '1e999', which is no double
          keyword | "9007199254740993" | double  | is '9007199254740993', which is no double
          text    | "1e-400"         | double    | is '1e-400', which is no double
          text    | "2026-03-01 09:30:00.0000001" | timestamp | is '2026-03-01 09:30:00.0000001', which is no timestamp
          keyword | ["a", "b"]       | text      | is '[a, b]', which is no text
          long    | 1                | boolean   | is '1', which is no boolean
          text    | "soon"           | timestamp | is 'soon', which is no timestamp
          vector  | [1, 2]           | {type: vector, dimensions: 3} | has 2 numbers, not 3
          """)
  void aValueThatWouldLoseSomethingIsNamed(String from, String json, String to, String why) {
    assertThat(Conversions.misfit(group(to), value(from, json))).isEqualTo("g.f " + why);
  }

  private static GroupSpec group(String type) {
    return Configuration.parse("{owner: g, groups: {g: {fields: {f: " + type + "}}}}")
        .groups()
        .getFirst();
  }

  private static Fields value(String type, String json) {
    try (JsonParser in = Json.parser(Json.MAPPER.readTree("{\"f\": " + json + "}"))) {
      return FieldsReader.read(in, group(type));
    }
  }
}
