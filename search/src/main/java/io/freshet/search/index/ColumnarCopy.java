package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.records.RecordStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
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

  /** 0 if it was never copied, or the mark is damaged. Release 0.5.0 wrote no complement. */
  static long markOf(Path folder) {
    try {
      ByteBuffer mark = ByteBuffer.wrap(Files.readAllBytes(folder.resolve(MARK)));
      long sequence = mark.getLong();
      return !mark.hasRemaining() || mark.getLong() == ~sequence ? sequence : 0;
    } catch (IOException | BufferUnderflowException _) {
      return 0;
    }
  }

  static void mark(Path folder, long sequence) {
    byte[] mark = ByteBuffer.allocate(2 * Long.BYTES).putLong(sequence).putLong(~sequence).array();
    try {
      Files.createDirectories(requireNonNull(folder.resolve(MARK).getParent()));
      IOUtils.fsync(Files.write(folder.resolve(MARK), mark), /* isDir= */ false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean copySome(Configuration configuration) {
    List<ItemRecord> page = new ArrayList<>();
    int end = Math.min(original.ordinalLimit(), next + RECORDS_AT_A_TIME);
    original.readRecords(records -> {
      for (long bytes = 0; next < end && bytes < BYTES_AT_A_TIME; next++) {
        ItemRecord record = records.latestWhole(next);
        if (record != null && isOwn(record)) {
          page.add(record);
          bytes += record.row().bytes().length;
        }
      }
    });
    copy.apply(configuration, page, original.progress());
    return next >= original.ordinalLimit();
  }

  /** A record may leave out a value that the copy lacks, so it gets the original's whole one. */
  @Override
  public void follow(Configuration configuration, List<ItemRecord> applied) {
    for (List<ItemRecord> some : Lists.partition(applied, RECORDS_AT_A_TIME)) {
      Queue<ItemRecord> own = new ArrayDeque<>(some.stream().filter(this::isOwn).toList());
      while (!own.isEmpty()) {
        List<ItemRecord> page = new ArrayList<>();
        original.readRecords(records -> takeWhole(own, records, page));
        copy.apply(configuration, page, original.progress());
      }
    }
  }

  private static void takeWhole(
      Queue<ItemRecord> applied, RecordStore records, List<ItemRecord> page) {
    RecordStore.Held[] held = records.findAll(List.copyOf(applied));
    long bytes = 0;
    for (int i = 0; i < held.length && bytes <= BYTES_AT_A_TIME; i++) {
      ItemRecord given = applied.remove();
      ItemRecord record = held[i].isNew() ? given : held[i].stored().record(given.id(), _ -> true);
      if (!held[i].isNew() || record.visibility() == ItemRecord.Visibility.DELETED) {
        page.add(record);
        bytes += record.row().bytes().length;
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
    mark(folder, begunAt);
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
