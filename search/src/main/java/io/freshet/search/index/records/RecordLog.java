package io.freshet.search.index.records;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings by slot and ordinal. A file that has become mostly garbage is emptied by copying its
 * live entries to the end, a little for each byte appended.
 */
final class RecordLog implements Closeable {
  /** An address is a file's id, which starts from 1, followed by an offset of this many bits. */
  private static final int OFFSET_BITS = 24;

  private static final int MAX_UNSAVED_FILES = 3;
  private static final int BYTES_SCANNED_PER_BYTE_PUT = 4;

  private final Workspace space;
  private final String name;
  private final Path folder;
  private final double leastLiveShare;

  /** Retired files stay here until they are removed, since older views still read them. */
  private final Map<Long, LogFile> readable = new ConcurrentHashMap<>();

  private final List<LogFile> files = new ArrayList<>();
  private final ArrayDeque<Job<LogFile>> sealing = new ArrayDeque<>();
  private volatile Column[] addresses = new Column[0];
  private long nextId = 1;
  private @Nullable LogFile last;
  private @Nullable LogFile emptying;
  private int emptiedUpTo;
  private long scanCredit;

  /**
   * @param leastLiveShare a file is emptied once less of it than this is live
   */
  RecordLog(Workspace space, String name, double leastLiveShare) {
    verify(space.logFileBytes() <= 1 << OFFSET_BITS);
    this.space = space;
    this.name = name;
    this.folder = space.folder().resolve(name);
    this.leastLiveShare = leastLiveShare;
  }

  /** The latest entry, for the writer. Its payload follows {@link LogFile#HEADER_BYTES}. */
  byte[] get(int slot, int ordinal) {
    return entry(addresses[slot].get(ordinal));
  }

  /** The entry at a snapshot, for any thread; null if there was none. */
  byte @Nullable [] get(int slot, int ordinal, Snapshot snapshot) {
    long address = slot < addresses.length ? addresses[slot].at(snapshot).get(ordinal) : 0;
    return address == 0 ? null : entry(address);
  }

  /** The item's latest address, or 0. It changes whenever the item's entry does. */
  long addressOf(int slot, int ordinal) {
    return slot < addresses.length ? addresses[slot].get(ordinal) : 0;
  }

  /** Brings the start of an entry into the cache, and returns a sum of what it read. */
  int touch(long address) {
    return address == 0 ? 0 : file(address).touch(offset(address));
  }

  /** Stores a payload that is given in parts. */
  void put(int slot, int ordinal, byte[] start, byte[] rest) throws IOException {
    addSlots(slot + 1);
    byte[] entry = new byte[LogFile.HEADER_BYTES + start.length + rest.length];
    System.arraycopy(start, 0, entry, LogFile.HEADER_BYTES, start.length);
    System.arraycopy(rest, 0, entry, entry.length - rest.length, rest.length);
    LogFile.writeHeader(entry, slot, ordinal);
    scanCredit += (long) BYTES_SCANNED_PER_BYTE_PUT * entry.length;
    point(slot, ordinal, append(entry));
  }

  void remove(int slot, int ordinal) {
    if (slot < addresses.length) {
      point(slot, ordinal, 0);
    }
  }

  private byte[] entry(long address) {
    return file(address).read(offset(address));
  }

  private void point(int slot, int ordinal, long address) {
    long old = addresses[slot].get(ordinal);
    if (old != 0) {
      LogFile file = file(old);
      file.liveBytes -= file.length(offset(old));
    }
    addresses[slot].set(ordinal, address);
  }

  private long append(byte[] entry) throws IOException {
    if (last == null || !last.hasRoomFor(entry.length)) {
      if (last != null) {
        LogFile full = last;
        int size = full.size;
        sealing.add(Job.start(space.lanes().files(), () -> full.seal(size)));
        collectSealed();
      }
      last = LogFile.create(folder, nextId++, Math.max(space.logFileBytes(), entry.length));
      add(last);
    }
    return address(last, last.append(entry));
  }

  private void collectSealed() throws IOException {
    while (sealing.size() > MAX_UNSAVED_FILES
        || (!sealing.isEmpty() && sealing.getFirst().isDone())) {
      sealing.remove().await();
    }
  }

  /** Does the cleaning that the puts since the last call have paid for. */
  void upkeep() throws IOException {
    collectSealed();
    while (scanCredit > 0) {
      if (emptying == null) {
        emptying = sparsestFile();
        emptiedUpTo = 0;
      }
      if (emptying == null) {
        scanCredit = 0;
      } else if (emptying.liveBytes == 0) {
        retire(emptying);
        emptying = null;
      } else {
        moveNextEntry(emptying);
      }
    }
  }

  private @Nullable LogFile sparsestFile() {
    LogFile sparsest = null;
    double least = leastLiveShare;
    for (LogFile file : files) {
      if (file.liveBytes < least * file.size && !file.equals(last)) {
        sparsest = file;
        least = (double) file.liveBytes / file.size;
      }
    }
    return sparsest;
  }

  private void moveNextEntry(LogFile from) throws IOException {
    int offset = emptiedUpTo;
    if (offset >= from.size) {
      throw from.damaged(offset);
    }
    int length = from.length(offset);
    int slot = from.slot(offset);
    int ordinal = from.ordinal(offset);
    if (addresses[slot].get(ordinal) == address(from, offset)) {
      point(slot, ordinal, append(from.read(offset)));
    }
    emptiedUpTo += length;
    scanCredit -= length;
  }

  private void retire(LogFile file) {
    files.remove(file);
    space
        .retired()
        .add(
            new Retired.Stored() {
              @Override
              public Path path() {
                return file.path();
              }

              @Override
              public void close() {
                readable.remove(file.id);
                file.close();
              }
            });
  }

  /** Describes the log as it is, and gives a task that makes that much of it durable. */
  IORunnable checkpoint(ByteWriter out) {
    Map<LogFile, Integer> sizes = new LinkedHashMap<>();
    out.varint(addresses.length).varint(nextId).varint(files.size());
    for (LogFile file : files) {
      out.varint(file.id).varint(file.size).varint(file.liveBytes);
      sizes.put(file, file.size);
    }
    return () -> {
      for (Map.Entry<LogFile, Integer> file : sizes.entrySet()) {
        file.getKey().save(file.getValue());
      }
      IOUtils.fsync(folder, true);
    };
  }

  /** Opens what a checkpoint described, if there is one, and removes every other file. */
  void open(@Nullable ByteReader saved) throws IOException {
    if (saved != null) {
      addSlots(saved.varint32());
      nextId = saved.varint();
      for (int left = saved.varint32(); left > 0; left--) {
        add(LogFile.open(folder, saved.varint(), saved.varint32(), saved.varint32()));
      }
    }
    Retired.sweep(folder, files);
  }

  private void add(LogFile file) {
    files.add(file);
    readable.put(file.id, file);
  }

  private void addSlots(int count) {
    if (count > addresses.length) {
      Column[] grown = new Column[count];
      Arrays.setAll(grown, slot -> space.columns().column(name + " " + slot));
      addresses = grown;
    }
  }

  private LogFile file(long address) {
    return requireNonNull(readable.get(address >>> OFFSET_BITS), "an address without a file");
  }

  private static long address(LogFile file, int offset) {
    return (file.id << OFFSET_BITS) | offset;
  }

  private static int offset(long address) {
    return (int) (address & ((1 << OFFSET_BITS) - 1));
  }

  @Override
  public void close() throws IOException {
    sealing.forEach(Job::abandon);
    IOUtils.close(files);
  }
}
