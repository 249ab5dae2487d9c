package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ChangeOfWeightsTest {
  private static final String YAML =
      "{owner: a, groups: {a: {fields: {title: {type: text, weight: %s}, body: text}}}}";

  @Test
  void newWeightsGiveNoUnmarkedAnswerAtACutThatTheOldOnesAnswered(@TempDir Path dir)
      throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(dir.resolve("cluster"))
            .nodes(1)
            .yaml(YAML.formatted(10))
            .jvmOptions("-Xmx256m")
            .start()) {
      Caller node = new Caller(cluster.url(0));
      String token =
          node.write(
                  put("titled", "a", 1, "{'title':'bread','body':'cake'}"),
                  put("described", "a", 1, "{'title':'cake','body':'bread'}"))
              .token();
      JsonNode before = unmarkedAnswer(node, token);

      Path file = Files.writeString(dir.resolve("next.yaml"), YAML.formatted(0.1));
      Run.of("config apply " + file + " --url " + cluster.url(0));
      JsonNode after = unmarkedAnswer(node, token);

      assertThat(before.findValuesAsString("id")).containsExactly("titled", "described");
      assertThat(after.findValuesAsString("id")).containsExactly("described", "titled");
      assertThat(after.get("cut")).isNotEqualTo(before.get("cut"));
    }
  }

  private static JsonNode unmarkedAnswer(Caller node, String token) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                node.send("POST", "/v1/search", "{'q':'bread','wait_for':'" + token + "'}").json(),
            reply -> reply.has("hits") && !reply.has("provisional_scores"));
  }
}
