package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.client.Change;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.client.Version;
import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.server.Server;
import io.freshet.server.ServerSettings;
import io.freshet.server.routes.Api;
import io.freshet.server.security.NodeCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/**
 * Clients from npm and generated ones, unchanged, against a node with TLS and a key that may only
 * search.
 */
@Timeout(300)
class OutsideClientsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text, description: text, category: keyword, duration: long}
        moderation:
          fields: {state: keyword}
          hide_when: {state: [taken_down]}
      """;

  @TempDir static Path dir;
  private static Server server;
  private static FreshetClient admin;
  private static Map<String, String> environment;

  @BeforeAll
  static void start() throws IOException {
    assertThat(
            Caller.freshet("credentials", "--dir", dir.toString(), "--host", "127.0.0.1")
                .exitCode())
        .isZero();
    int[] ports = SecureClusterTest.freePorts(2);
    NodeId self = new NodeId("127.0.0.1:" + ports[0]);
    String url = "https://127.0.0.1:" + ports[1];
    server =
        Server.start(
            new ServerSettings(
                dir.resolve("data"),
                self,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), ports[0]),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), ports[1]),
                new NodeSettings(EnumSet.allOf(Role.class), "", url, List.of(self)),
                ClusterSettings.of(1).withConfiguration(Configuration.parse(YAML)),
                new NodeCredentials(dir.resolve("node")),
                Duration.ZERO));
    String authority = dir.resolve("ca.pem").toString();
    Path adminKey = dir.resolve("admin.key");
    admin =
        FreshetClient.builder(url)
            .trust(Path.of(authority))
            .apiKey(Files.readString(adminKey).strip())
            .build();
    for (long i = 1; i <= 30; i++) {
      put(
          "v" + i,
          (i % 2 == 0 ? "Bread" : "Guitar") + " number " + i,
          i % 3 == 0 ? "music" : "food",
          10 * i);
    }
    put("hidden", "Bread that was taken down", "secret", 9000);
    moderate("hidden", 1, "taken_down");
    addAnotherCollection();
    Caller.Run key =
        Caller.freshet(
            "keys",
            "create",
            "page",
            "--role",
            "search",
            "--collection",
            "default,channels",
            "--url",
            url,
            "--ca",
            authority,
            "--key-file",
            adminKey.toString());
    assertThat(key.err()).isEmpty();
    environment =
        Map.of(
            "FRESHET_URL",
            url,
            "FRESHET_KEY",
            key.out().strip(),
            "NODE_EXTRA_CA_CERTS",
            authority,
            "PAGE_PORT",
            "0");
  }

  /** The key reaches it, and no client asks for it. */
  private static void addAnotherCollection() {
    FreshetClient channels = admin.collection("channels");
    channels.call(Request.of("PUT", "/v1/config").withBody(YAML.getBytes(UTF_8)));
    channels.awaitSearchable(
        channels
            .write(Change.put("c1", "catalog", Version.of(1), Map.of("title", "Bread channel")))
            .token());
  }

  private static void put(String id, String title, String category, long duration) {
    admin.awaitSearchable(
        admin
            .write(
                Change.put(
                    id,
                    "catalog",
                    Version.of(1),
                    Map.of("title", title, "category", category, "duration", duration)))
            .token());
  }

  private static void moderate(String id, long version, String state) {
    admin.awaitSearchable(
        admin
            .write(Change.put(id, "moderation", Version.of(version), Map.of("state", state)))
            .token());
  }

  @AfterAll
  static void stop() {
    admin.close();
    server.close();
  }

  @Test
  void theOfficialClientsAndAGeneratedOneSearch() throws Exception {
    Path folder = install(Path.of("src/test/resources/clients"));
    run(folder, "node", "official.js");

    try (InputStream file = Api.class.getResourceAsStream("openapi.yaml")) {
      Files.copy(file, folder.resolve("openapi.yaml"));
    }
    run(
        folder,
        "npx",
        "--no",
        "--",
        "openapi-typescript",
        "openapi.yaml",
        "--default-non-nullable=false",
        "-o",
        "freshet.ts");
    run(
        folder,
        "npx",
        "--no",
        "--",
        "tsc",
        "--strict",
        "--skipLibCheck",
        "--target",
        "es2022",
        "--module",
        "nodenext",
        "generated.ts");
    run(folder, "node", "generated.js");
  }

  @Test
  void aGeneratedJavaClientSearches() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("java"));
    try (InputStream file = Api.class.getResourceAsStream("openapi.yaml")) {
      Files.copy(file, folder.resolve("openapi.yaml"));
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    run(
        folder,
        java,
        "-XX:TieredStopAtLevel=1",
        "-jar",
        Path.of("target/tools/openapi-generator-cli.jar").toAbsolutePath().toString(),
        "generate",
        "--input-spec",
        "openapi.yaml",
        "--generator-name",
        "java",
        "--library",
        "native",
        "--additional-properties",
        "containerDefaultToNull=true,useJackson3=true,useJakartaEe=true,openApiNullable=false");
    // The launcher compiles what the program needs, from the folder that it lies in.
    Path program =
        Files.copy(
            Path.of("src/test/resources/generated/Searches.java"),
            folder.resolve("src/main/java/Searches.java"));
    run(
        folder,
        java,
        "-XX:TieredStopAtLevel=1",
        "-cp",
        System.getProperty("java.class.path"),
        program.toString());
  }

  @Test
  void theSearchkitPageWorksInABrowser() throws Exception {
    try (Browser browser = Browser.openOrSkip()) {
      Process page =
          command(install(Path.of("../examples/searchkit")), "node", "server.js").start();
      try {
        browser.visit(page.inputReader().readLine());
        use(browser);
      } finally {
        page.destroy();
        moderate("v30", 2, "ok");
      }
    }
  }

  private static void use(Browser browser) {
    browser.await("30 videos");
    assertThat(browser.texts("#category label")).containsExactly("food20", "music10");
    assertThat(browser.texts(".rheostat-tooltip")).containsExactly("10", "300");

    browser.type("#box input", "braed");
    // The page searches at each key, and the word's first letters find 15 videos too.
    browser.until(
        "ten marked words",
        () -> browser.texts("#hits mark").equals(Collections.nCopies(10, "Bread")));
    browser.await("15 videos");

    browser.click("#sort option[value=default_longest]");
    awaitFirstHits(browser, "Bread number 30", "Bread number 28", "Bread number 26");
    browser.click("#pages .ais-Pagination-item--nextPage a");
    awaitFirstHits(browser, "Bread number 10", "Bread number 8", "Bread number 6");

    browser.click("#category input[value=music]");
    awaitFirstHits(browser, "Bread number 30", "Bread number 24", "Bread number 18");
    assertThat(browser.texts("#category label")).containsExactlyInAnyOrder("food10", "music5");

    // The slider's lower handle stands on the shortest video, and one step leaves that out.
    browser.type(".rheostat-handle-lower", Keys.ARROW_RIGHT.toString());
    browser.await("4 videos");

    moderate("v30", 1, "taken_down");
    browser.run("page.refresh()");
    awaitFirstHits(browser, "Bread number 24", "Bread number 18", "Bread number 12");
  }

  private static void awaitFirstHits(Browser browser, String... titles) {
    browser.until(
        "hits " + List.of(titles),
        () -> Collections.indexOfSubList(browser.texts("#hits b"), List.of(titles)) == 0);
  }

  /** Gives a copy of a folder, with the packages that it needs. */
  private static Path install(Path source) throws Exception {
    assumeTrue(Browser.onPath("npm").isPresent(), "npm is not on the PATH");
    Path folder = Files.createDirectory(dir.resolve(source.getFileName()));
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, folder.resolve(file.getFileName()));
      }
    }
    run(
        folder,
        "npm",
        "install",
        "--ignore-scripts",
        "--no-audit",
        "--no-fund",
        "--prefer-offline");
    return folder;
  }

  private static ProcessBuilder command(Path folder, String... words) {
    ProcessBuilder command =
        new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true);
    command.environment().putAll(environment);
    return command;
  }

  private static void run(Path folder, String... words) throws Exception {
    Process process = command(folder, words).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", List.of(words), output).isZero();
  }
}
