package io.freshet.consensus;

import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes another store's files, and opens them once all are durable. */
final class FileIntake implements Intake {
  /** The log's fsyncs wait behind whatever this has left to be saved. */
  private static final long BYTES_BETWEEN_SYNCS = 8 << 20;

  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]*");

  private final Disk disk;
  private final Stores stores;
  private final DiskWorker writer;
  private final String group;
  private final long id;
  private final CompletableFuture<String> folder;
  private Stores.@Nullable Open opened;

  // Only the writer touches these.
  private Disk.@Nullable AppendFile file;
  private String name = "";
  private long size;
  private long unsynced;

  FileIntake(Disk disk, Stores stores, DiskWorker writer, String group, long id) {
    this.disk = disk;
    this.stores = stores;
    this.writer = writer;
    this.group = group;
    this.id = id;
    folder = stores.reserve(group, id);
  }

  @Override
  public CompletableFuture<Void> take(Pairs page, boolean isLast) {
    return folder.thenCompose(place ->
        writer.run(() -> {
          for (int i = 0; i < page.getKeysCount(); i++) {
            write(place, page, i);
          }
          if (isLast) {
            endFile();
          }
        }));
  }

  private void write(String place, Pairs page, int piece) {
    String wanted = StoreImage.OfFiles.nameIn(page.getKeys(piece));
    if (file == null || !wanted.equals(name)) {
      endFile();
      require(NAME.matcher(wanted).matches(), wanted);
      file = disk.create(place + "/" + wanted);
      name = wanted;
      size = 0;
    }
    require(StoreImage.OfFiles.offsetIn(page.getKeys(piece)) == size, wanted);
    file.append(page.getValues(piece).asReadOnlyByteBuffer());
    size += page.getValues(piece).size();
    unsynced += page.getValues(piece).size();
    if (unsynced >= BYTES_BETWEEN_SYNCS) {
      file.sync();
      // The page cache belongs to what ranking reads.
      file.uncache();
      unsynced = 0;
    }
  }

  private static void require(boolean isInPlace, String name) {
    if (!isInPlace) {
      throw new UncheckedIOException(new IOException("a piece of " + name + " is out of place"));
    }
  }

  private void endFile() {
    if (file != null) {
      file.sync();
    }
    closeFile();
  }

  private void closeFile() {
    Disk.AppendFile ended = file;
    file = null;
    if (ended != null) {
      ended.close();
    }
  }

  @Override
  public CompletableFuture<Stores.Open> finish() {
    return stores.openFiles(group, id).thenApply(store -> opened = store);
  }

  @Override
  public CompletableFuture<Void> discard() {
    return writer
        .run(this::closeFile)
        .exceptionally(_ -> null)
        .thenCompose(_ -> opened != null ? stores.discard(opened) : stores.unreserve(group, id));
  }
}
