package io.freshet.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class LineBytesTest {
  private static final List<String> PIECES =
      List.of("a", "word ", "é", "日本", "😀", "#", "]", "},", ":", "\\n", "\\\"", "\\\\", "\\u00e9");
  private static final int PLAIN_PIECES = 9;

  private final ChangeReader reader =
      new ChangeReader(
          Configuration.parse("{owner: g, groups: {g: {fields: {title: text, body: text}}}}"));

  @Test
  void textIsStoredAsJacksonReadsItWhereverItLies() {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      String fields =
          "{~\"body\"~:~\"%s\"~,~\"title\"~:~\"%s\"~}".formatted(text(random), text(random));
      String space = " \t\r".substring(random.nextInt(4));
      String line =
          random.nextBoolean()
              ? "~{\"id\":\"é\",\"group\":\"g\",\"version\":1,\"fields\":" + fields + "}"
              : "~{\"fields\":" + fields + ",\"id\":\"é\",\"group\":\"g\",\"version\":1}";
      JsonNode tree = Json.readTree(fields.replace("~", space).getBytes(UTF_8));

      assertThat(read(line.replace("~", space), random.nextInt(50)))
          .isEqualTo(Fields.of(tree.get("title").asString(), tree.get("body").asString()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a\ttab\"}}", "\"never ends}}", "\"bad \\x\"}}"})
  void malformedTextIsRefused(String rest) {
    String line = "{\"id\":\"a\",\"group\":\"g\",\"version\":1,\"fields\":{\"title\":" + rest;

    assertThatThrownBy(() -> read(line, 9))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("malformed JSON");
  }

  private Fields read(String line, int margin) {
    byte[] bytes = ("\"".repeat(margin) + line + "\"".repeat(margin)).getBytes(UTF_8);
    return ((Change.Put) reader.read(bytes, margin, bytes.length - 2 * margin)).fields();
  }

  private static String text(Random random) {
    return random
        .ints(random.nextInt(20), 0, random.nextBoolean() ? PLAIN_PIECES : PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }
}
