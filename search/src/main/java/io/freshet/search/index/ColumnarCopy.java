package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.records.RecordStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/** It goes by records alone, so it holds for whatever structures an index has. */
final class ColumnarCopy implements ShardIndex.CleanCopy {
  /**
   * Holds the sequence at which the copy began. In a folder, it goes wherever the other files go.
   */
  static final String MARK = "clean/through";

  /** A generation waits behind at most so many records, or so many bytes of them. */
  private static final int RECORDS_AT_A_TIME = 256;

  private static final int BYTES_AT_A_TIME = 1 << 20;

  private final ColumnarIndex original;
  private final int lastHash;
  private final Path folder;
  private final ReceivedFiles files;
  private final ColumnarIndex copy;
  private final long begunAt;
  private int next;
  private boolean isOpen = true;

  ColumnarCopy(
      NodeResources node,
      Path originals,
      Configuration configuration,
      ColumnarIndex original,
      int lastHash)
      throws IOException {
    this.original = original;
    this.lastHash = lastHash;
    files = new ReceivedFiles(originals);
    folder = ReceivedFiles.incomingFor(originals);
    copy = new ColumnarIndex(node, folder, configuration);
    begunAt = original.progress().oldest();
  }

  /** 0 if it was never copied. */
  static long markOf(Path folder) {
    try {
      return Longs.fromByteArray(Files.readAllBytes(folder.resolve(MARK)));
    } catch (IOException | IllegalArgumentException _) {
      return 0;
    }
  }

  @Override
  public boolean copySome(Configuration configuration) {
    List<ItemRecord> page = new ArrayList<>();
    int end = Math.min(original.ordinalLimit(), next + RECORDS_AT_A_TIME);
    for (long bytes = 0; next < end && bytes < BYTES_AT_A_TIME; next++) {
      ItemRecord record = original.records().latestWhole(next);
      if (record != null && isOwn(record)) {
        page.add(record);
        bytes += record.row().bytes().length;
      }
    }
    copy.apply(configuration, page, original.progress());
    return next >= original.ordinalLimit();
  }

  /** A record may leave out a value that the copy lacks, so it gets the original's whole one. */
  @Override
  public void follow(Configuration configuration, List<ItemRecord> applied) {
    for (List<ItemRecord> some : Lists.partition(applied, RECORDS_AT_A_TIME)) {
      List<ItemRecord> own = some.stream().filter(this::isOwn).toList();
      RecordStore.Held[] held = original.records().findAll(own);
      List<ItemRecord> page = new ArrayList<>();
      long bytes = 0;
      for (int i = 0; i < held.length; i++) {
        ItemRecord record =
            held[i].isNew() ? own.get(i) : held[i].stored().record(own.get(i).id(), _ -> true);
        if (!held[i].isNew() || record.visibility() == ItemRecord.Visibility.DELETED) {
          page.add(record);
          bytes += record.row().bytes().length;
        }
        if (bytes > BYTES_AT_A_TIME || i == held.length - 1) {
          copy.apply(configuration, page, original.progress());
          page.clear();
          bytes = 0;
        }
      }
    }
  }

  private boolean isOwn(ItemRecord record) {
    return Integer.compareUnsigned(record.id().hash(), lastHash) <= 0;
  }

  @Override
  public void finish() {
    isOpen = false;
    copy.close();
    try {
      Files.createDirectories(requireNonNull(folder.resolve(MARK).getParent()));
      IOUtils.fsync(
          Files.write(folder.resolve(MARK), Longs.toByteArray(begunAt)), /* isDir= */ false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void install() {
    files.install();
  }

  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(isOpen ? copy::close : () -> {}, files::close);
    isOpen = false;
  }
}
