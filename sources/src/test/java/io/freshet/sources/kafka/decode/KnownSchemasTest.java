package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class KnownSchemasTest {
  private static final List<String> PIECES =
      List.of("{", "}", ",", "1.50", "'a':", "'payload':", "},'payload':", "{'a':1}", " ", "null");

  @Test
  void eventReadsTheSameWithItsSchemaKnownAsWithout() {
    Random random = new Random(1);
    KnownSchemas schemas = new KnownSchemas();
    int shared = 0;
    for (int round = 0; round < 50_000; round++) {
      StringBuilder text =
          new StringBuilder(
              "{'schema':{'v':%d,'in':{}},'payload':{'id':%d}}"
                  .formatted(random.nextInt(80), round));
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        text.insert(random.nextInt(text.length() + 1), PIECES.get(random.nextInt(PIECES.size())));
      }
      byte[] event = text.toString().replace('\'', '"').getBytes(UTF_8);
      KnownSchemas.Schema schema = schemas.of(event);
      if (schema != null) {
        byte[] payload = schema.payloadOf(event);
        assertThat(schema.eventOf(payload)).isEqualTo(event);
        assertThat(outcome(() -> schema.parse(payload)))
            .isEqualTo(outcome(() -> Json.readExactTree(event)));
        shared++;
      }
    }
    assertThat(shared).isGreaterThan(10_000);
  }

  private static String outcome(Supplier<JsonNode> parsing) {
    try {
      return parsing.get().toString();
    } catch (InvalidInputException e) {
      return e.getMessage();
    }
  }
}
