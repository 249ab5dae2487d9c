package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.freshet.runtime.NodeId;
import io.freshet.server.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A data folder that an earlier build wrote must still open. To keep one of a new format, run this
 * test with {@code -Dfreshet.fixture=NAME}, which writes {@code NAME.zip} beside the others.
 */
@Timeout(180)
class DataFolderTest {
  private static final Path FIXTURES = Path.of("src/test/resources/data-folders");

  private static final NodeId NAME = new NodeId("fixture.invalid:7500");

  private static final String ADD =
      "{'id':'a','group':'engagement','add':{'views':5},'writer':'w','seq':1}";

  @TempDir Path dir;
  private Caller node;

  @Test
  void keptFoldersOpenWithAllTheyHeld() throws Exception {
    String wanted = System.getProperty("freshet.fixture");
    if (wanted != null) {
      write(FIXTURES.resolve(wanted + ".zip"));
    }
    List<Path> fixtures = MoreFiles.listFiles(FIXTURES);
    assertThat(fixtures).isNotEmpty();
    for (Path fixture : fixtures) {
      try (Server _ = serve(KeptFolders.unpack(fixture, dir))) {
        JsonNode hits =
            node.send("POST", "/v1/search", "{'q':'rye','timeout_ms':30000}").json().get("hits");
        assertThat(hits.findValuesAsString("id")).containsExactly("a");
        assertThat(hits.at("/0/groups/engagement/fields/views").asInt()).isEqualTo(5);
        assertThat(hits.at("/0/groups/quality/pending").asInt()).isEqualTo(3);
        assertThat(
                node.write(
                        ADD,
                        put("gone", "catalog", 9, "{}"),
                        put("a", "catalog", 6, "{}"),
                        put("a", "catalog", 8, "{}"))
                    .outcomes())
            .containsExactly("duplicate", "deleted", "superseded", "applied");
      }
    }
  }

  @Test
  void folderOfAnUnknownFormatIsRefused() throws IOException {
    Path data = Files.createDirectory(dir.resolve("future"));
    Files.writeString(data.resolve("FORMAT"), "freshet-data 999\n");
    assertThatThrownBy(() -> serve(data)).hasMessageContainingAll("format", "999");
  }

  private void write(Path fixture) throws Exception {
    Path data = dir.resolve("new");
    try (Server _ = serve(data)) {
      String token =
          node.write(
                  put(
                      "a",
                      "catalog",
                      7,
                      "{'title':'Rye, which is long enough to be stored apart from its row'}"),
                  ADD,
                  "{'id':'a','group':'quality','announce':3}",
                  put("hidden", "catalog", 1, "{'title':'Rye'}"),
                  put("hidden", "moderation", 1, "{'state':'taken_down'}"),
                  "{'id':'gone','delete':true,'version':2}")
              .token();
      assertThat(node.get("/v1/cut?wait_for=" + token).status()).isEqualTo(200);
    }
    KeptFolders.pack(data, fixture);
  }

  private Server serve(Path data) throws Exception {
    KeptFolders.Serving serving = KeptFolders.serve(data, NAME, Caller.YAML);
    node = serving.caller();
    return serving.server();
  }
}
