package io.freshet.testbed.faults.strike;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives each node's process a wall clock of its own, through libfaketime.
 *
 * @param dir holds a file for each node, which says how wrong its clock is
 */
public record Clocks(Path dir) {
  public static boolean canBeSet() {
    return library().isPresent();
  }

  private static Optional<Path> library() {
    return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib", "local/lib")
        .map(folder -> Path.of("/usr", folder, "faketime/libfaketimeMT.so.1"))
        .filter(Files::exists)
        .findFirst();
  }

  /** What goes before the node's command. */
  List<String> wrapper(int node) throws IOException {
    if (Files.notExists(file(node))) {
      set(node, Duration.ZERO);
    }
    return List.of(
        "env",
        "LD_PRELOAD=" + library().orElseThrow(),
        "FAKETIME_TIMESTAMP_FILE=" + file(node),
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        // With that fix, a JVM's timed waits return at once.
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1");
  }

  /** The node's clock jumps within two seconds. */
  void set(int node, Duration ahead) throws IOException {
    Path next = dir.resolve("next-clock");
    Files.writeString(next, String.format(Locale.ROOT, "%+d\n", ahead.toSeconds()));
    Files.move(next, file(node), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path file(int node) {
    return dir.resolve("clock" + node);
  }
}
