package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.freshet.cli.cluster.Ports;
import io.freshet.client.Change;
import io.freshet.client.ChangeWriter;
import io.freshet.client.ClientBuilder;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Item;
import io.freshet.client.Request;
import io.freshet.client.Version;
import io.freshet.client.WriteResult;
import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.server.Server;
import io.freshet.server.ServerSettings;
import io.freshet.server.security.NodeCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Two nodes with credentials, which speak TLS to each other and to their clients. */
@Timeout(180)
class SecureClusterTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final List<Server> SERVERS = new ArrayList<>();
  private static final List<String> URLS = new ArrayList<>();
  @TempDir static Path dir;
  private static FreshetClient admin;

  @BeforeAll
  static void start() throws IOException {
    assertThat(
            Caller.freshet("credentials", "--dir", dir.toString(), "--host", "elsewhere.example")
                .exitCode())
        .isZero();
    assertThat(
            Caller.freshet("credentials", "--dir", dir.toString(), "--host", "127.0.0.1")
                .exitCode())
        .isZero();
    int[] ports = freePorts(4);
    List<NodeId> seeds =
        List.of(new NodeId("127.0.0.1:" + ports[0]), new NodeId("127.0.0.1:" + ports[1]));
    for (int node = 0; node < 2; node++) {
      URLS.add("https://127.0.0.1:" + ports[2 + node]);
      SERVERS.add(
          Server.start(
              new ServerSettings(
                  dir.resolve("data" + node),
                  seeds.get(node),
                  new InetSocketAddress(LOOPBACK, ports[node]),
                  new InetSocketAddress(LOOPBACK, ports[2 + node]),
                  new NodeSettings(EnumSet.allOf(Role.class), "", URLS.get(node), seeds),
                  ClusterSettings.of(2).withConfiguration(Configuration.parse(Caller.YAML)),
                  new NodeCredentials(dir.resolve("node")),
                  Duration.ZERO)));
    }
    admin = client(Files.readString(dir.resolve("admin.key")).strip());
    admin.write(Change.put("banned", "catalog", Version.of(1), Map.of("title", "secret")));
    admin.awaitSearchable(
        admin
            .write(Change.put("banned", "moderation", Version.of(1), Map.of("state", "taken_down")))
            .token());
  }

  @AfterAll
  static void stop() {
    admin.close();
    SERVERS.forEach(Server::close);
  }

  @Test
  void nodeRefusesToListenBeyondLoopbackWithoutCredentials() {
    Caller.Run run =
        Caller.freshet("node", "--data", dir.resolve("open").toString(), "--bind", "0.0.0.0");
    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.err()).contains("freshet credentials");
    assertThat(dir.resolve("open")).doesNotExist();
  }

  @Test
  void secretFilesAreForTheirOwnerOnly() throws IOException {
    for (String secret : List.of("ca.key", "admin.key", "node/node.key")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(secret))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void callerNeedsTheAuthorityAndAKey() {
    assertThat(Caller.freshet("status", "--url", URLS.get(0)).err()).contains("--ca");
    assertThat(Caller.freshet("status", "--url", URLS.get(0).replace("https", "http")).err())
        .contains("use https://");
    try (FreshetClient anonymous = builder().build();
        FreshetClient guessing = client("freshet_guess")) {
      assertRefused(() -> anonymous.search(Map.of()), "unauthenticated");
      assertRefused(() -> anonymous.call(Request.of("GET", "/metrics")), "unauthenticated");
      assertRefused(
          () -> guessing.write(Change.delete("banned", Version.of(9))), "unauthenticated");
      assertThat(anonymous.call(Request.of("GET", "/health/live")).get("live").asBoolean())
          .isTrue();
    }
  }

  @Test
  void searchKeySeesNoHiddenItemStagingRowOrFeed() {
    try (FreshetClient viewer = client(createKey("viewer", "--role", "search"))) {
      assertThat(viewer.search(Map.of("q", "secret")).hits()).isEmpty();
      assertThat(viewer.item("banned")).isEmpty();
      assertRefused(() -> viewer.stagingRow("banned"), "forbidden");
      assertRefused(() -> viewer.records(null), "forbidden");
      assertRefused(() -> viewer.write(Change.delete("banned", Version.of(9))), "forbidden");
      assertRefused(() -> viewer.call(Request.of("GET", "/v1/keys")), "forbidden");
    }
  }

  @Test
  void cursorsAreSealedAndStillLeadOn() {
    admin.awaitSearchable(admin.fence());
    Map<String, Object> search = new HashMap<>(Map.of("include_hidden", true, "limit", 1));
    JsonNode first = admin.call(Request.of("POST", "/v1/search").withJson(search));
    search.put("after", first.path("next").asString());
    JsonNode second =
        admin.call(
            Request.of("POST", "/v1/searches").withJson(Map.of("searches", List.of(search))));

    assertThat(first.path("next").asString()).startsWith("s1");
    assertThat(second.at("/results/0/hits").isArray()).isTrue();
    assertThat(second.at("/results/0/hits/0/id").asString(""))
        .isNotEqualTo(first.at("/hits/0/id").asString());
  }

  @Test
  void aKeysFilterAndFieldsBindItsSearchesGetsAndFeed() {
    admin.write(
        Change.put("unrelated", "catalog", Version.of(1), Map.of("title", "another title")));
    admin.awaitSearchable(admin.fence());
    Map<String, Object> all = Map.of("include_hidden", true);
    try (FreshetClient viewer = client(createKey("plain", "--role", "search"));
        FreshetClient moderator =
            client(
                createKey(
                    "moderator",
                    "--role",
                    "search,hidden,feed",
                    "--filter",
                    "{\"moderation.state\":\"taken_down\"}",
                    "--field",
                    "catalog"))) {
      assertRefused(() -> viewer.search(all), "forbidden");
      assertRefused(() -> viewer.itemEvenIfHidden("banned"), "forbidden");

      assertThat(moderator.search(Map.of("q", "secret")).hits()).isEmpty();
      assertThat(moderator.item("banned")).isEmpty();
      assertThat(moderator.itemEvenIfHidden("unrelated")).isEmpty();
      assertThat(moderator.search(all).hits()).hasSize(1);
      for (Item item :
          List.of(
              moderator.search(all).hits().getFirst(),
              moderator.itemEvenIfHidden("banned").orElseThrow())) {
        assertThat(item.hidden()).isTrue();
        assertThat(item.groups()).containsOnlyKeys("catalog");
      }
      assertRefused(
          () -> moderator.search(Map.of("facets", List.of("moderation.state"))), "forbidden");
      assertRefused(() -> moderator.call(Request.of("GET", "/v1/feed/notices")), "forbidden");
      assertThat(moderator.call(Request.of("GET", "/v1/feed/records")).toString())
          .contains("banned", Hashing.sha256().hashString("unrelated", UTF_8).toString())
          .doesNotContain("unrelated", "another title", "taken_down");
    }
    for (Map<String, ?> key :
        List.<Map<String, ?>>of(
            Map.of("name", "k", "roles", List.of("admin"), "fields", List.of("catalog")),
            Map.of("name", "k", "roles", List.of("search"), "fields", List.of("catalog.titel")),
            Map.of("name", "k", "roles", List.of("search"), "filter", Map.of("catalog.title", "a")),
            Map.of("name", "k", "roles", List.of("hidden")))) {
      assertRefused(() -> admin.call(Request.of("POST", "/v1/keys").withJson(key)), "invalid");
    }
  }

  @Test
  void consoleAsksForAKeyAndKeepsToItsRole() {
    try (Browser browser = Browser.openOrSkip()) {
      browser.visit(URLS.get(0));
      browser.type("#key", createKey("watcher", "--role", "monitor") + "\n");
      browser.await("Freshness");
      browser.click("nav a[href='#search']");
      browser.await("lacks the role search");
    }
  }

  @Test
  void searchKeyLandsOnSearchAndStaysOutOfItsCurl() {
    try (Browser browser = Browser.openOrSkip()) {
      String key = createKey("searcher", "--role", "search");
      browser.visit(URLS.get(0));
      browser.type("#key", key + "\n");
      browser.await("This request as curl");
      assertThat(browser.texts("body").getFirst()).contains("$FRESHET_API_KEY").doesNotContain(key);
    }
  }

  @Test
  void writeKeyReachesOnlyItsGroups() {
    try (FreshetClient scorer =
        client(createKey("scorer", "--role", "write", "--group", "quality"))) {
      assertThat(
              scorer
                  .write(Change.put("banned", "quality", Version.of(1), Map.of("score", 1)))
                  .outcome())
          .isEqualTo(WriteResult.Outcome.APPLIED);
      assertThat(scorer.write(Change.put("banned", "moderation", Version.of(2), Map.of())).reason())
          .contains("may not write group moderation");
      assertThat(scorer.write(Change.delete("banned", Version.of(9))).outcome())
          .isEqualTo(WriteResult.Outcome.INVALID);
      assertThat(scorer.stagingRow("banned").orElseThrow().groups()).containsOnlyKeys("quality");
    }
  }

  @Test
  void revokedKeyIsRefusedByEveryNodeWithinTwoSeconds() throws InterruptedException {
    try (FreshetClient leaver = client(createKey("leaver", "--role", "search"))) {
      URLS.forEach(_ -> leaver.search(Map.of()));
      admin.call(Request.of("DELETE", "/v1/keys/leaver"));
      Thread.sleep(2000);
      URLS.forEach(_ -> assertRefused(() -> leaver.search(Map.of()), "unauthenticated"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredClusterKnowsTheKeysOfItsBackupOnlyWhenAsked(boolean asked, @TempDir Path other)
      throws IOException {
    String key = createKey("survivor-" + asked, "--role", "search");
    String backup = other.resolve("backup").toString();
    assertThat(asAdmin(URLS.get(0), "backup", backup).err()).isEmpty();
    int[] ports = freePorts(2);
    String url = "https://127.0.0.1:" + ports[1];
    ServerSettings settings =
        new ServerSettings(
            other.resolve("data"),
            new NodeId("127.0.0.1:" + ports[0]),
            new InetSocketAddress(LOOPBACK, ports[0]),
            new InetSocketAddress(LOOPBACK, ports[1]),
            new NodeSettings(EnumSet.allOf(Role.class), "", url, List.of()),
            ClusterSettings.of(1),
            new NodeCredentials(dir.resolve("node")),
            Duration.ZERO);
    try (Server _ = Server.start(settings);
        FreshetClient survivor =
            FreshetClient.builder(url).trust(dir.resolve("ca.pem")).apiKey(key).build()) {
      assertRefused(() -> survivor.search(Map.of()), "unauthenticated");
      if (!asked) {
        assertThat(asAdmin(url, "restore", backup).err()).contains("No API key was restored");
        assertThat(asAdmin(url, "keys", "list").out()).doesNotContain("survivor");
        assertRefused(() -> survivor.search(Map.of()), "unauthenticated");
        return;
      }
      assertThat(asAdmin(url, "restore", backup, "--keys").err()).isEmpty();
      assertThat(survivor.search(Map.of("q", "secret")).hits()).isEmpty();
      assertRefused(() -> survivor.stagingRow("banned"), "forbidden");
    }
  }

  @Test
  void revokedKeyNeitherWritesNorReadsThroughARequestThatItOpenedEarlier() throws Exception {
    String key = createKey("lingerer", "--role", "write", "--role", "feed", "--group", "quality");
    String fence = admin.call(Request.of("GET", "/v1/fence")).get("fence").asString();
    String line = "{\"id\":\"late\",\"group\":\"quality\",\"version\":1,\"fields\":{}}";
    try (Socket reader = open(key, "GET /v1/feed/notices?wait_ms=30000&cursor=" + fence, 0);
        Socket writer = open(key, "POST /v1/changes", line.length());
        FreshetClient later = client(key)) {
      // The node asks for the body once it has the head. The other request is older.
      assertThat(statusLine(writer)).contains("100");
      later.notices(fence);
      admin.call(Request.of("DELETE", "/v1/keys/lingerer"));
      // The time within which a revocation is promised to hold.
      Thread.sleep(2000);

      writer.getOutputStream().write(line.getBytes(UTF_8));
      assertThat(statusLine(writer)).contains("401");
      admin.write(Change.put("later", "quality", Version.of(1), Map.of()));
      assertThat(statusLine(reader)).contains("401");
      assertThat(admin.stagingRow("late")).isEmpty();
    }
  }

  @Test
  void monitorKeyLearnsWhyABuildWasGivenUpButNoStoredValue() throws IOException {
    // The check before a build looks at a shard's first 2,000 rows, so only the build finds the
    // last.
    List<ItemId> ids =
        IntStream.range(0, 20_000).mapToObj(i -> ItemId.of("v" + i)).sorted().toList();
    try (ChangeWriter writer = admin.newWriter("scores")) {
      ids.forEach(id ->
          writer.write(
              Change.put(
                  id.toString(),
                  "quality",
                  Version.of(1),
                  Map.of("score", id.equals(ids.getLast()) ? 0.125 : 1))));
    }
    Path whole =
        Files.writeString(
            dir.resolve("whole.yaml"), Caller.YAML.replace("score: double", "score: long"));
    assertThat(asAdmin(URLS.get(0), "config", "apply", whole.toString()).err())
        .contains("the change was not made", "0.125");

    try (FreshetClient monitor = client(createKey("onlooker", "--role", "monitor"))) {
      assertThat(monitor.call(Request.of("GET", "/v1/config/change")).get("abandoned").asString())
          .isEqualTo("stored values do not fit the new configuration");
    }
  }

  private static Socket open(String key, String request, int bodyBytes) throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream pem = Files.newInputStream(dir.resolve("ca.pem"))) {
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    Socket socket =
        tls.getSocketFactory().createSocket(LOOPBACK, URI.create(URLS.get(0)).getPort());
    String head =
        "%s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\n".formatted(request, key);
    String body =
        bodyBytes == 0 ? "" : "Expect: 100-continue\r\nContent-Length: " + bodyBytes + "\r\n";
    socket.getOutputStream().write((head + body + "\r\n").getBytes(UTF_8));
    return socket;
  }

  /** Reads the head of the next reply. */
  private static String statusLine(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append(Character.toChars(socket.getInputStream().read()));
    }
    return head.substring(0, head.indexOf("\r\n"));
  }

  private static String createKey(String... arguments) {
    Caller.Run run =
        asAdmin(
            URLS.get(0),
            Stream.concat(Stream.of("keys", "create"), Stream.of(arguments))
                .toArray(String[]::new));
    assertThat(run.err()).isEmpty();
    return run.out().strip();
  }

  private static Caller.Run asAdmin(String url, String... arguments) {
    Stream<Object> flags =
        Stream.of("--ca", dir.resolve("ca.pem"), "--key-file", dir.resolve("admin.key"));
    return new Caller(url).command(Stream.concat(Stream.of(arguments), flags).toArray());
  }

  private static ClientBuilder builder() {
    return FreshetClient.builder(URLS.toArray(String[]::new)).trust(dir.resolve("ca.pem"));
  }

  private static FreshetClient client(String key) {
    return builder().apiKey(key).build();
  }

  private static void assertRefused(Runnable call, String code) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            FreshetException.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }

  static int[] freePorts(int count) {
    return IntStream.range(0, count).map(Ports.free(count)::httpPort).toArray();
  }
}
