package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which key may run {@code freshet recover} on a node that cannot confirm its keys. */
@Timeout(300)
class RecoveryKeyTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path dir;

  @Test
  void aKeyThatWasRevokedWhileTheNodeWasAwayCannotRecover() throws IOException {
    Path secrets = dir.resolve("secrets");
    Caller.freshet("credentials", "--dir", secrets.toString(), "--host", "127.0.0.1");
    Path first = secrets.resolve("admin.key");
    try (LocalCluster cluster =
        LocalCluster.builder(dir.resolve("cluster"))
            .nodes(3)
            .yaml(Caller.YAML)
            .secrets(secrets)
            .start()) {
      String away = cluster.url(2);
      String made = run(away, first, "keys", "create", "ops", "--role", "admin").out();
      Path revoked = Files.writeString(dir.resolve("ops.key"), made);
      await()
          .atMost(PATIENCE)
          .until(() -> run(away, revoked, "recover").err().contains("needs no recovery"));
      assertThat(cluster.stopOne(2)).isTrue();
      await()
          .atMost(PATIENCE)
          .until(() -> run(cluster.url(0), first, "keys", "revoke", "ops").exitCode() == 0);
      cluster.killAll();

      // A node that starts alone is as one that has been cut off for five minutes.
      cluster.restart(2);
      await()
          .atMost(PATIENCE)
          .until(() -> run(away, revoked, "status").out().contains("does not answer"));

      assertThat(run(away, revoked, "recover", "--yes").err())
          .contains("only the admin key of this node's credentials");
      assertThat(run(away, first, "recover", "--yes").err()).contains("nothing was done, because");
    }
  }

  private Caller.Run run(String url, Path key, Object... arguments) {
    Stream<Object> flags = Stream.of("--ca", dir.resolve("secrets/ca.pem"), "--key-file", key);
    return new Caller(url).command(Stream.concat(Stream.of(arguments), flags).toArray());
  }
}
