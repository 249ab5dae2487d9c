package io.freshet.search.index.records;

import io.freshet.search.index.upkeep.SharedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Log files that nothing refers to any more, kept a little while to be written over. That costs a
 * third of what a new file does, since its pages and its blocks are there already. A restart sweeps
 * them away. Any thread may call.
 */
final class SpareFiles {
  /** Files come free together, at a checkpoint, and a busy log uses them up before the next. */
  private static final Duration KEPT = Duration.ofSeconds(12);

  private record Spare(Path file, long sinceNanos) {}

  private final Deque<Spare> spares = new ConcurrentLinkedDeque<>();
  private volatile long nowNanos;

  void add(Path file) throws IOException {
    if (SharedFiles.isShared(file)) {
      Files.delete(file);
    } else if (Files.exists(file)) {
      spares.add(new Spare(file, nowNanos));
    }
  }

  /** Puts a spare file at this path, if there is one. */
  void moveOneTo(Path path) throws IOException {
    // The newest, so that any surplus expires.
    Spare spare = spares.pollLast();
    if (spare != null) {
      Files.move(spare.file(), path);
    }
  }

  /** Hands over the files that were not needed in time. */
  List<Path> takeExpired(long now) {
    nowNanos = now;
    List<Path> expired = new ArrayList<>();
    for (Spare spare : List.copyOf(spares)) {
      if (now - spare.sinceNanos() > KEPT.toNanos() && spares.remove(spare)) {
        expired.add(spare.file());
      }
    }
    return expired;
  }
}
