package io.freshet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  private int run(String... args) {
    return Main.commandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(args);
  }

  @Test
  void helpStartsWithAnExample() {
    assertThat(run("--help")).isZero();
    assertThat(out.toString()).startsWith("Example: freshet cluster start").contains("cluster");
  }

  @Test
  void aSubcommandsHelpStartsWithItsOwnExample() {
    assertThat(run("cluster", "stop", "--help")).isZero();
    assertThat(out.toString().lines().limit(2))
        .contains("Example: freshet cluster stop --dir data");
  }

  @Test
  void aMisspeltCommandGetsASuggestion() {
    assertThat(run("clustre")).isEqualTo(2);
    assertThat(err.toString()).startsWith("freshet: ").contains("did you mean 'cluster'?");
  }

  @Test
  void refusedInputIsNamedWithoutAStackTrace(@TempDir Path dir) {
    assertThat(run("cluster", "stop", "--dir", dir.toString())).isEqualTo(2);
    assertThat(err.toString().lines())
        .containsExactly("freshet: " + dir + " holds no cluster: it has no cluster.json");
  }

  @Test
  void aClusterFileOfAnUnknownFormatIsRefused(@TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("cluster.json"), "{\"format\": 9}");
    assertThat(run("cluster", "stop", "--dir", dir.toString())).isEqualTo(2);
    assertThat(err.toString()).contains("cluster.json is not in format 1");
  }

  private int credentials(Path dir) {
    return run("credentials", "--dir", dir.toString(), "--host", "localhost");
  }

  @Test
  void renewalMakesANodeFolderWholeThatWasMovedAway(@TempDir Path dir) throws IOException {
    assertThat(credentials(dir)).isZero();
    Path moved = Files.move(dir.resolve("node"), dir.resolve("moved"));
    Files.writeString(dir.resolve("admin.key"), "a key that was made later\n");
    assertThat(credentials(dir)).isZero();
    assertThat(dir.resolve("node/admin.sha256"))
        .hasSameBinaryContentAs(moved.resolve("admin.sha256"));

    Files.move(dir.resolve("node"), dir.resolve("moved again"));
    Files.delete(dir.resolve("admin.sha256"));
    assertThat(credentials(dir)).isEqualTo(2);
    assertThat(err.toString()).contains("admin.sha256");
    assertThat(dir.resolve("node")).doesNotExist();

    Files.copy(moved.resolve("admin.sha256"), dir.resolve("admin.sha256"));
    assertThat(credentials(dir)).isZero();
    for (String name : new String[] {"ca.pem", "admin.sha256"}) {
      assertThat(dir.resolve("node").resolve(name)).hasSameBinaryContentAs(moved.resolve(name));
    }
    Files.delete(dir.resolve("admin.key"));
    assertThat(credentials(dir)).isZero();
  }

  @Test
  void renewalMakesNoSecondAuthority(@TempDir Path dir) throws IOException {
    assertThat(credentials(dir)).isZero();
    String authority = Files.readString(dir.resolve("ca.pem"));
    for (String name : new String[] {"ca.pem", "ca.key", "admin.key"}) {
      Files.delete(dir.resolve(name));
    }
    assertThat(credentials(dir)).isEqualTo(2);
    assertThat(dir.resolve("node/ca.pem")).hasContent(authority);
  }

  @Test
  void swappedLettersLeadToTheRightCommand() {
    assertThat(run("stauts")).isEqualTo(2);
    assertThat(err.toString()).contains("did you mean 'status'?");
  }

  @Test
  void everyCommandsHelpStartsWithAnExample() {
    assertThat(Main.commandLine().getSubcommands())
        .allSatisfy((_, command) -> assertThat(command.getUsageMessage()).startsWith("Example: "));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup s3:/bucket/x",
        "restore gs://bucket/x",
        "import https://me:secret@files.example/a.csv --group g",
        "init dbfs:/a.csv",
        "config apply file:///a.yaml",
        "node --data s3://bucket/x",
        "cluster stop --dir=hdfs://x"
      })
  void aUrlIsNeverTakenForAPath(String command) {
    assertThat(run(command.split(" "))).isEqualTo(2);
    assertThat(err.toString()).contains("begins a URL").doesNotContain("secret");
  }

  @Test
  void aNodeNamesATemporaryFolderThatItCannotUse(@TempDir Path dir) {
    String usual = System.setProperty("java.io.tmpdir", dir.resolve("absent").toString());
    try {
      assertThat(run("node", "--data", dir.toString(), "--rehearse=-1")).isEqualTo(2);
    } finally {
      System.setProperty("java.io.tmpdir", usual);
    }
    assertThat(err.toString()).contains("absent cannot be written", "-Djava.io.tmpdir=DIR");
  }

  @Test
  void argumentThatTheLocaleGarbledIsRefused() {
    assertThat(run("explain", "--url=none", "caf\uFFFD")).isEqualTo(2);
    assertThat(err.toString()).contains("LC_ALL=C.UTF-8");
  }
}
