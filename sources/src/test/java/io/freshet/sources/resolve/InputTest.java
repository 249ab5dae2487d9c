package io.freshet.sources.resolve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.LifeVersion;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.DerivationInputs;
import io.freshet.model.json.Json;
import io.freshet.staging.Staging;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InputTest {
  private static final String YAML =
      """
      owner: a
      groups:
        a: {fields: {x: text, y: long}}
        b: {fields: {x: keyword, y: text}}
        c: {many: true, fields: {x: long, y: text}}
        derived: {fields: {out: text}, derive: {from: %s, url: 'http://127.0.0.1:9'}}
      """;

  @Test
  void inputsKeepTheirNamesInWhateverOrderTheShardAndTheDeriverHaveThem() {
    List<String> from = Arrays.asList("a.x", "a.y", "b.x", "b.y", "c.x", "c.y");
    for (int seed = 0; seed < 50; seed++) {
      Configuration shards = Configuration.parse(YAML.formatted(from));
      Collections.shuffle(from, new Random(seed));
      Configuration derivers = shards.next(YAML.formatted(from)).next();
      List<Fields> values =
          List.of(
              Fields.of("ax", 1L),
              Fields.of(null, "by"),
              ChildList.write(
                  shards.group("c"),
                  ChildList.Header.NONE,
                  List.of(
                      child("1", Fields.of(null, 2L)), child("2", Fields.of(null, null, "cy")))));
      Staging.Debt debt =
          new Staging.Debt(
              ItemId.of("item"),
              new LifeVersion(null, Version.of(1)),
              new DerivationInputs(shards, shards.group("derived").derive()).pack(values::get));

      byte[] sent =
          Json.render(out -> {
            out.writeStartObject();
            Input.allOf(derivers.group("derived").derive(), derivers)
                .forEach(input -> input.write(out, debt));
            out.writeEndObject();
          });

      String expected = "{'a.x':'ax','a.y':1,'b.y':'by','c.x':[2,null],'c.y':[null,'cy']}";
      assertThat(Json.readTree(sent))
          .as("seed %d", seed)
          .isEqualTo(Json.readTree(expected.replace('\'', '"').getBytes(UTF_8)));
    }
  }

  private static Child child(String key, Fields fields) {
    return new Child(key, Version.of(1), Child.State.LIVE, fields);
  }
}
