package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.Main;
import io.freshet.testbed.sources.ServerProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A node whose data folder is a file system in memory, which only it has mounted. */
final class SmallDiskNode implements AutoCloseable {
  /** It runs the node, and leaves free as many MiB as each line of its input says. */
  private static final String SCRIPT =
      """
      disk=$1; shift
      mount -t tmpfs -o size=1g disk "$disk" || exit
      "$@" >&2 &
      while read free; do
        until mount -o remount,size=$(($(df -k --output=used "$disk" | tail -1) + free * 1024))k "$disk"; do :; done
        echo done
      done
      kill -9 $!; wait
      """;

  private final Path data;
  private final String address = "127.0.0.1:" + ServerProcess.freePort();
  private final String peerAddress = "127.0.0.1:" + ServerProcess.freePort();
  private final Process shell;

  SmallDiskNode(Path dir, String yaml, int freeMib) throws IOException {
    this(dir, freeMib, "--config=" + Files.writeString(dir.resolve("first.yaml"), yaml));
  }

  /** It joins the other's cluster. */
  SmallDiskNode(Path dir, SmallDiskNode seed, int freeMib) throws IOException {
    this(dir, freeMib, "--seeds=" + seed.peerAddress);
  }

  private SmallDiskNode(Path dir, int freeMib, String flag) throws IOException {
    data = Files.createDirectories(dir.resolve("data"));
    ProcessBuilder command =
        ServerProcess.java(
            "-Xmx512m",
            Main.class.getName(),
            "node",
            "--shards=1",
            "--data=" + data,
            "--http=" + address,
            "--address=" + peerAddress,
            flag);
    command
        .command()
        .addAll(0, List.of("unshare", "-Urm", "sh", "-c", SCRIPT, "sh", data.toString()));
    shell = command.redirectError(dir.resolve("node.log").toFile()).start();
    leaveFree(freeMib);
  }

  static boolean canStart() throws InterruptedException {
    try {
      return new ProcessBuilder("unshare", "-Urm", "mount", "-t", "tmpfs", "disk", "/tmp")
              .start()
              .waitFor()
          == 0;
    } catch (IOException noSuchProgram) {
      return false;
    }
  }

  String url() {
    return "http://" + address;
  }

  void leaveFree(int mib) throws IOException {
    shell.outputWriter(UTF_8).append(mib + "\n").flush();
    assertThat(shell.inputReader(UTF_8).readLine()).isEqualTo("done");
  }

  /** Whether the data folder has this one, with something in it. */
  boolean has(String folder) {
    return !namesIn(folder).isEmpty();
  }

  List<String> namesIn(String folder) {
    String[] names = new File("/proc/" + shell.pid() + "/root" + data.resolve(folder)).list();
    return names == null ? List.of() : List.of(names);
  }

  @Override
  public void close() throws IOException {
    shell.outputWriter(UTF_8).close();
    shell.onExit().join();
    Files.copy(data.resolveSibling("node.log"), System.out);
  }
}
