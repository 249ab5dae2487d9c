package io.freshet.search.index.upkeep;

import io.freshet.search.index.column.Columns;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;

/**
 * Files that the index has stopped using, kept while an older view or checkpoint refers to them.
 */
public final class Retired implements Closeable {
  /** Every fsync on the disk waits while a file system frees and discards a file's blocks. */
  private static final long FREED_AT_ONCE = 32 << 20;

  /** A file that is open for reading. Closing it leaves it on the disk. */
  public interface Stored extends Closeable {
    Path path();

    /** Called in the background, after it was closed. */
    default void remove() throws IOException {
      if (SharedFiles.isShared(path())) {
        Files.delete(path());
        return;
      }
      try (FileChannel file = FileChannel.open(path(), StandardOpenOption.WRITE)) {
        for (long size = file.size() - FREED_AT_ONCE; size > 0; size -= FREED_AT_ONCE) {
          file.truncate(size).force(/* metaData= */ true);
        }
      } catch (NoSuchFileException _) {
        return;
      }
      Files.deleteIfExists(path());
    }
  }

  private record Entry(long firstSnapshotWithout, Stored stored) {}

  private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
  private final ArrayDeque<Job<IORunnable>> removals = new ArrayDeque<>();
  private final Columns columns;
  private final Executor background;
  private final OpenViews views;

  public Retired(Columns columns, Executor background) {
    this.columns = columns;
    this.background = background;
    views = new OpenViews(background);
  }

  public OpenViews views() {
    return views;
  }

  public void add(Stored stored) {
    waiting.add(new Entry(columns.nextSnapshot(), stored));
  }

  /** How many files a checkpoint taken now would free, beyond the one of this number. */
  public long waitingAfter(long snapshot) {
    return waiting.stream().filter(entry -> entry.firstSnapshotWithout() > snapshot).count();
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Removes what only snapshots below this number knew. */
  public void removeBefore(long snapshot) throws IOException {
    while (!waiting.isEmpty() && waiting.getFirst().firstSnapshotWithout() <= snapshot) {
      Stored stored = waiting.remove().stored();
      removeInBackground(() -> {
        stored.close();
        stored.remove();
      });
    }
    while (!removals.isEmpty() && removals.getFirst().isDone()) {
      removals.remove().await();
    }
  }

  /** For files that nothing refers to. */
  public void removeInBackground(IORunnable removal) {
    removals.add(
        Job.start(
            background,
            () -> {
              removal.run();
              return removal;
            }));
  }

  @Override
  public void close() throws IOException {
    List<Closeable> open = new ArrayList<>();
    removals.forEach(removal -> open.add(removal::await));
    open.add(() -> views.closeOnceUnread(waiting.stream().map(Entry::stored).toList()));
    IOUtils.close(open);
  }

  /** Makes the folder if need be, and removes what a crash left in it beside the kept files. */
  public static void sweep(Path folder, Collection<? extends Stored> kept) throws IOException {
    Set<Path> keep = kept.stream().map(Stored::path).collect(Collectors.toSet());
    try (Stream<Path> found = Files.list(Files.createDirectories(folder))) {
      IOUtils.rm(found.filter(path -> !keep.contains(path)).toArray(Path[]::new));
    }
  }
}
