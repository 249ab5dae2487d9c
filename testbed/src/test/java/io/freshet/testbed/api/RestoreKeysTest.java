package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.server.Server;
import io.freshet.server.ServerSettings;
import io.freshet.server.security.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RestoreKeysTest {
  @TempDir Path dir;

  @Test
  void restoreSaysTrulyWhetherTheFirstAdminKeyStillWorks() throws IOException {
    Path backup = dir.resolve("backup");
    try (Secured old = start("old", "first")) {
      String root = old.run(old.firstKey(), "keys", "create", "root", "--role", "admin").out();
      Path key = Files.writeString(dir.resolve("root.key"), root);
      assertThat(old.run(key, "keys", "revoke", "admin").exitCode()).isZero();
      assertThat(old.run(key, "backup", backup).err()).isEmpty();
    }
    try (Secured same = start("same", "first")) {
      assertThat(same.run(same.firstKey(), "restore", backup, "--keys").err())
          .contains("revoked here too");
    }
    try (Secured late = start("late", "first")) {
      assertThat(late.run(late.firstKey(), "restore", backup).err()).contains("No API key");
      assertThat(late.run(late.firstKey(), "restore", backup, "--keys").out())
          .contains("had ended already");
      assertThat(late.run(dir.resolve("root.key"), "keys", "list").out()).contains("root");
    }
    try (Secured taken = start("taken", "first")) {
      taken.run(taken.firstKey(), "keys", "create", "root", "--role", "monitor");
      assertThat(taken.run(taken.firstKey(), "restore", backup, "--keys").err())
          .contains("The key root was not restored", "last admin key");
      taken.run(taken.firstKey(), "keys", "revoke", "root");
      assertThat(taken.run(taken.firstKey(), "restore", backup, "--keys").err())
          .contains("revoked here too")
          .doesNotContain("not restored");
    }
    try (Secured other = start("other", "second")) {
      assertThat(other.run(other.firstKey(), "restore", backup, "--keys").err())
          .contains("still works");
    }
  }

  @Test
  void laterRunDoesNotBringBackAKeyThatWasRevokedInTheRestoredCluster() throws IOException {
    Path backup = dir.resolve("backup");
    try (Secured old = start("old", "first")) {
      old.run(old.firstKey(), "keys", "create", "leaked", "--role", "admin");
      old.run(old.firstKey(), "keys", "create", "sound", "--role", "search");
      assertThat(old.run(old.firstKey(), "backup", backup).err()).isEmpty();
    }
    try (Secured fresh = start("new", "first")) {
      Path admin = fresh.firstKey();
      assertThat(fresh.run(admin, "restore", backup, "--keys", "--keep-closed").exitCode())
          .isZero();
      assertThat(fresh.run(admin, "keys", "revoke", "leaked").exitCode()).isZero();
      assertThat(fresh.run(admin, "restore", backup, "--keys").exitCode()).isZero();
      assertThat(fresh.run(admin, "keys", "list").out()).contains("sound").doesNotContain("leaked");
    }
  }

  @Test
  void keyReachesOnlyItsCollectionsAlsoAfterADropAndARestore() throws IOException {
    Path backup = dir.resolve("backup");
    Path yaml = Files.writeString(dir.resolve("other.yaml"), Caller.YAML);
    Path plain = dir.resolve("plain.key");
    Path both = dir.resolve("both.key");
    try (Secured old = start("old", "first")) {
      Path admin = old.firstKey();
      for (String name : List.of("a", "b", "c")) {
        assertThat(old.run(admin, "config", "apply", yaml, "--collection", name).exitCode())
            .isZero();
      }
      Files.writeString(plain, old.run(admin, "keys", "create", "plain", "--role", "search").out());
      Files.writeString(
          both,
          old.run(admin, "keys", "create", "both", "--role", "search", "--collection", "a,b,c")
              .out());
      assertThat(
              old.run(
                      admin,
                      "keys",
                      "create",
                      "bound",
                      "--role",
                      "search",
                      "--collection",
                      "a,b",
                      "--field",
                      "catalog")
                  .err())
          .contains("only one collection");
      assertThat(searchedBy(old, plain)).containsExactly("default");
      assertThat(searchedBy(old, both)).containsExactly("a", "b", "c");

      old.run(admin, "collections", "drop", "c", "--yes");
      old.run(admin, "config", "apply", yaml, "--collection", "c");

      assertThat(searchedBy(old, both)).containsExactly("a", "b");
      assertThat(old.run(both, "collections").out()).doesNotContain("default");
      assertThat(old.run(admin, "keys", "list").out()).contains("c (dropped)");
      assertThat(old.run(admin, "backup", backup).exitCode()).isZero();
    }
    try (Secured fresh = start("new", "first")) {
      Caller.Run restored = fresh.run(fresh.firstKey(), "restore", backup, "--keys");
      assertThat(restored.exitCode()).as(restored.err()).isZero();
      assertThat(searchedBy(fresh, plain)).containsExactly("default");
      assertThat(searchedBy(fresh, both)).containsExactly("a", "b");
    }
  }

  private static List<String> searchedBy(Secured node, Path key) {
    return Stream.of("default", "a", "b", "c")
        .filter(name -> {
          Caller.Run run = node.run(key, "search", "rye", "--collection", name);
          assertThat(run.exitCode() == 0 || run.err().contains("does not reach"))
              .as(run.err())
              .isTrue();
          return run.exitCode() == 0;
        })
        .toList();
  }

  private record Secured(Server server, String url, Path secrets) implements AutoCloseable {
    Path firstKey() {
      return secrets.resolve("admin.key");
    }

    Caller.Run run(Path key, Object... arguments) {
      Stream<Object> flags = Stream.of("--ca", secrets.resolve("ca.pem"), "--key-file", key);
      return new Caller(url).command(Stream.concat(Stream.of(arguments), flags).toArray());
    }

    @Override
    public void close() {
      server.close();
    }
  }

  private Secured start(String name, String credentials) throws IOException {
    Path secrets = dir.resolve(credentials);
    Caller.freshet("credentials", "--dir", secrets.toString(), "--host", "127.0.0.1");
    int[] ports = SecureClusterTest.freePorts(2);
    String url = "https://127.0.0.1:" + ports[1];
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Server server =
        Server.start(
            new ServerSettings(
                dir.resolve(name),
                new NodeId("127.0.0.1:" + ports[0]),
                new InetSocketAddress(loopback, ports[0]),
                new InetSocketAddress(loopback, ports[1]),
                new NodeSettings(EnumSet.allOf(Role.class), "", url, List.of()),
                ClusterSettings.of(1).withConfiguration(Configuration.parse(Caller.YAML)),
                new NodeCredentials(secrets.resolve("node")),
                Duration.ZERO));
    Secured node = new Secured(server, url, secrets);
    await()
        .atMost(Duration.ofSeconds(90))
        .until(() -> node.run(node.firstKey(), "status", "--check").exitCode() == 0);
    return node;
  }
}
