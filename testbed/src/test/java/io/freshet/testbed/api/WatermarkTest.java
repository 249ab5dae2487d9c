package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.testbed.sources.JsonServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each stage has a process of its own, which is frozen, so that it fails nothing and says nothing.
 */
@Timeout(300)
class WatermarkTest {
  private static final List<String> ROLES =
      List.of("control,staging", "control,assembler", "control,search", "source");
  private static final Duration STALL = Duration.ofSeconds(2);

  private static JsonServer service;
  private static LocalCluster cluster;
  private static Caller node;
  private static volatile long served;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    service =
        new JsonServer(_ ->
            new JsonServer.Reply(
                200, Map.of("version", served, "fields", Map.of("state", "fine"))));
    LocalClusterBuilder builder =
        LocalCluster.builder(folder)
            .nodes(ROLES.size())
            .jvmOptions("-Xmx256m")
            .yaml(
                """
                owner: catalog
                groups:
                  catalog: {fields: {title: text, creator: keyword}}
                  creator: {link: catalog.creator, fields: {name: text}}
                  tokens: {derive: {from: [catalog.title], builtin: tokens}, fields: {words: keyword}}
                  moderation: {fields: {state: keyword}, lookup: {url: '%s/{id}', audit_per_second: 0}}
                """
                    .formatted(service.url()));
    for (int i = 0; i < ROLES.size(); i++) {
      builder.flagsOf(i, "--roles", ROLES.get(i) + ",gateway");
    }
    cluster = builder.start();
    node = new Caller(cluster.url(0));
    node.write(put("a", "catalog", 1, "{'title':'first','creator':'ada'}"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
    service.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1 | catalog    | unserved | {'id':'b','group':'catalog','version':1,'fields':{}}
          2 | creator    | unserved | {'id':'ada','group':'creator','version':1,'fields':{'name':'Ada'}}
          3 | tokens     | owed     | {'id':'c','group':'catalog','version':1,'fields':{'title':'new'}}
          3 | moderation | owed     | {'id':'a','group':'moderation','announce':5}
          """)
  void itGrowsWhileAStageIsFrozenAndReturnsToZero(
      int stage, String group, String mark, String line) {
    String inStatus = "/groups/" + group + "/" + mark + "_ms";
    awaitZero(inStatus);
    served = 0;
    cluster.pause(stage);
    try {
      assertThat(node.write(line).outcomes()).containsExactly("applied");
      await().atMost(Duration.ofMinutes(1)).until(() -> status(inStatus) > STALL.toMillis());
      Matcher gauge =
          Pattern.compile("freshet_group_%s_seconds\\{group=\"%s\"} (.*)".formatted(mark, group))
              .matcher(node.get("/metrics").body());
      assertThat(gauge.find()).isTrue();
      assertThat(Double.parseDouble(gauge.group(1))).isGreaterThan((double) STALL.toSeconds());
    } finally {
      served = 5;
      cluster.resume(stage);
    }
    awaitZero(inStatus);
  }

  private static void awaitZero(String pointer) {
    await().atMost(Duration.ofMinutes(1)).until(() -> status(pointer) == 0);
  }

  private static long status(String pointer) {
    return node.get("/v1/status").json().at(pointer).asLong(-1);
  }
}
