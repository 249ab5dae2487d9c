package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.server.Server;
import io.freshet.server.ServerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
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

  /** A node keeps its name for its folder's life. A lone node never dials it. */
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
      try (Server _ = serve(unpack(fixture))) {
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
    Files.createDirectories(FIXTURES);
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(fixture));
        Stream<Path> files = Files.walk(data)) {
      // RocksDB's LOG files are only its diary.
      for (Path file :
          files
              .filter(Files::isRegularFile)
              .filter(file -> !file.getFileName().toString().startsWith("LOG"))
              .sorted()
              .toList()) {
        zip.putNextEntry(new ZipEntry(data.relativize(file).toString()));
        Files.copy(file, zip);
      }
    }
  }

  private Path unpack(Path fixture) throws IOException {
    Path data = dir.resolve(fixture.getFileName());
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = data.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
    return data;
  }

  private Server serve(Path data) throws Exception {
    int[] ports = SecureClusterTest.freePorts(2);
    String url = "http://127.0.0.1:" + ports[1];
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Server server =
        Server.start(
            new ServerSettings(
                data,
                NAME,
                new InetSocketAddress(loopback, ports[0]),
                new InetSocketAddress(loopback, ports[1]),
                new NodeSettings(EnumSet.allOf(Role.class), "", url, List.of()),
                ClusterSettings.of(1).withConfiguration(Configuration.parse(Caller.YAML)),
                null,
                Duration.ZERO));
    node = new Caller(url);
    while (node.send("POST", "/v1/search", "{}").status() != 200) {
      Thread.sleep(50);
    }
    return server;
  }
}
