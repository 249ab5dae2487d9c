package io.freshet.search.index.records;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.runtime.disk.PageCache;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Byte strings by slot and ordinal, in files that a {@link LogCleaner} keeps dense. */
final class RecordLog implements Closeable {
  /**
   * An address is a file's id, which starts from 1, an offset, and the entry's length, so that
   * replacing an entry does not read it. An entry too long for that has its length cut short.
   */
  private static final int OFFSET_BITS = 22;

  private static final int LENGTH_BITS = 14;
  private static final int LONGEST_LENGTH = (1 << LENGTH_BITS) - 1;

  /** Ids then start again, and pass over those in use. */
  private static final long LAST_ID = -1L >>> (OFFSET_BITS + LENGTH_BITS);

  private static final int MAX_UNSAVED_FILES = 3;
  private static final int RECENT_FILES = 1024;

  private final Workspace space;
  private final String name;
  private final Path folder;
  private final LogCleaner cleaner;
  private final ColdReads coldReads;

  /** Retired files stay here until they are removed, since older views still read them. */
  private final Map<Long, LogFile> readable = new ConcurrentHashMap<>();

  /** By the low bits of their ids, the files that the writer last asked for. */
  private final @Nullable LogFile[] recent = new LogFile[RECENT_FILES];

  private final SpareFiles spares = new SpareFiles();
  private final List<LogFile> files = new ArrayList<>();
  private final ArrayDeque<Job<MemorySegment>> sealing = new ArrayDeque<>();
  private volatile Column[] addresses = new Column[0];
  private volatile boolean bypassesCache;
  private long nextId = 1;
  private @Nullable LogFile last;
  private final byte[] shortEntry = new byte[LONGEST_LENGTH];

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  RecordLog(Workspace space, String name, LogCleaner.Policy policy, ColdReads coldReads) {
    verify(space.logBuffers().bytes() <= 1 << OFFSET_BITS);
    verify(RecordLogs.FOLDERS.contains(name), "no copy would check the log %s", name);
    this.space = space;
    this.name = name;
    this.coldReads = coldReads;
    this.folder = space.folder().resolve(name);
    cleaner = new LogCleaner(this, policy, space.lanes().files());
  }

  /**
   * The entry, whose payload follows {@link LogFile#HEADER_BYTES}; null if there is none.
   *
   * @param snapshot any thread may give one, and the writer gives null for the latest entry
   */
  byte @Nullable [] get(int slot, int ordinal, @Nullable Snapshot snapshot) {
    long address = snapshot == null ? addressOf(slot, ordinal) : addressOf(slot, ordinal, snapshot);
    if (address == 0) {
      return null;
    }
    byte[] uncached = bypassesCache ? uncached(address) : null;
    if (uncached != null && LogFile.isSound(uncached, slot, ordinal)) {
      return uncached;
    }
    if (snapshot == null) {
      return recentFile(address).read(offset(address), slot, ordinal);
    }
    long start = System.nanoTime();
    byte[] entry = file(address).read(offset(address), slot, ordinal);
    coldReads.noteReadSince(start);
    return entry;
  }

  /** It is read by the file's path, which another index may take once this one has closed. */
  private byte @Nullable [] uncached(long address) {
    byte[] entry = UncachedEntries.ofThisThread().get(file(address), offset(address));
    return space.retired().views().isClosing() ? null : entry;
  }

  private boolean requestUncached(long address) {
    return bypassesCache
        && coldReads.requestUncached(file(address), offset(address), shortLength(address));
  }

  /** As {@link Column#touch}, for the item's address. */
  long touch(int slot, int ordinal) {
    return slot < addresses.length ? addresses[slot].touch(ordinal) : 0;
  }

  /** The same for the first so many pairs, whose cache misses overlap. */
  void touchAddresses(int[] slots, int[] ordinals, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += touch(slots[i], ordinals[i]);
    }
    touched = sum;
  }

  /** Likewise for what any change of these items reads. */
  void touchItems(int[] ordinals, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += space.columns().touch(ordinals[i]);
    }
    touched = sum;
  }

  long addressOf(int slot, int ordinal, Snapshot snapshot) {
    return slot < addresses.length ? addresses[slot].at(snapshot).get(ordinal) : 0;
  }

  /** Says that this thread will soon read an entry. False if there is none. */
  boolean request(int slot, int ordinal, Snapshot snapshot) {
    long address = addressOf(slot, ordinal, snapshot);
    if (address != 0 && !requestUncached(address)) {
      coldReads.request(file(address).content(), offset(address), shortLength(address));
    }
    return address != 0;
  }

  /** The item's latest address, or 0. It changes whenever the item's entry does. */
  long addressOf(int slot, int ordinal) {
    return slot < addresses.length ? addresses[slot].get(ordinal) : 0;
  }

  /** The items that have no entry in a slot. */
  BitSet lacking(int slot) {
    BitSet lacking = new BitSet();
    if (slot >= addresses.length) {
      lacking.set(0, space.columns().items());
      return lacking;
    }
    addresses[slot].forEachStretch((first, values, count) -> {
      for (int i = 0; i < count; i++) {
        if (values[i] == 0) {
          lacking.set(first + i);
        }
      }
    });
    return lacking;
  }

  /** Has the item's latest entry brought into the cache. False if it has none. */
  boolean willRead(int slot, int ordinal, Prefetcher prefetcher) {
    long address = addressOf(slot, ordinal);
    if (address != 0 && !requestUncached(address)) {
      prefetcher.add(recentFile(address), offset(address), shortLength(address));
    }
    return address != 0;
  }

  /** Notes that writing the item's entry anew would save so many bytes, here or elsewhere. */
  void noteOutdated(int slot, int ordinal, int bytes) {
    LogFile file = recentFile(addressOf(slot, ordinal));
    file.outdatedBytes = Math.min(file.size, file.outdatedBytes + bytes);
  }

  void put(int slot, int ordinal, byte[] payload) throws IOException {
    byte[] entry = entryFor(payload.length);
    System.arraycopy(payload, 0, entry, LogFile.HEADER_BYTES, payload.length);
    append(slot, ordinal, entry, LogFile.HEADER_BYTES + payload.length);
  }

  void put(int slot, int ordinal, ByteWriter payload) throws IOException {
    byte[] entry = entryFor(payload.size());
    payload.copyTo(entry, LogFile.HEADER_BYTES);
    append(slot, ordinal, entry, LogFile.HEADER_BYTES + payload.size());
  }

  private byte[] entryFor(int payloadBytes) {
    int length = LogFile.HEADER_BYTES + payloadBytes;
    return length <= shortEntry.length ? shortEntry : new byte[length];
  }

  private void append(int slot, int ordinal, byte[] entry, int length) throws IOException {
    addSlots(slot + 1);
    LogFile.writeHeader(entry, length, slot, ordinal);
    cleaner.creditPut(length);
    LogFile to = fileWithRoomFor(length);
    point(slot, ordinal, address(to, to.append(entry, length), length));
  }

  /** Copies the item's latest entry to the end of the log. */
  void move(int slot, int ordinal) throws IOException {
    long old = addresses[slot].get(ordinal);
    int length = length(old);
    LogFile to = fileWithRoomFor(length);
    point(slot, ordinal, address(to, to.appendFrom(recentFile(old), offset(old), length), length));
  }

  void remove(int slot, int ordinal) {
    if (addressOf(slot, ordinal) != 0) {
      point(slot, ordinal, 0);
    }
  }

  /** Every slot is below this. */
  int slots() {
    return addresses.length;
  }

  void removeAll(int ordinal) {
    for (int slot = 0; slot < addresses.length; slot++) {
      remove(slot, ordinal);
    }
  }

  private void point(int slot, int ordinal, long address) {
    long old = addresses[slot].set(ordinal, address);
    if (old != 0) {
      recentFile(old).liveBytes -= length(old);
    }
  }

  private LogFile fileWithRoomFor(int length) throws IOException {
    if (last == null || !last.hasRoomFor(length)) {
      if (last != null) {
        LogFile full = last;
        int size = full.size;
        boolean staysCached = fitsInCache();
        sealing.add(
            Job.start(
                space.lanes().files(),
                () -> {
                  MemorySegment buffer = full.seal(size, spares);
                  if (!staysCached) {
                    PageCache.release(full.path(), Long.MAX_VALUE);
                  }
                  return buffer;
                }));
        collectSealed();
      }
      last = LogFile.create(folder, takeId(), space.logBuffers().take(length));
      add(last);
    }
    return last;
  }

  private long takeId() {
    while (nextId > LAST_ID || readable.containsKey(nextId)) {
      nextId = nextId > LAST_ID ? 1 : nextId + 1;
    }
    return nextId++;
  }

  private void collectSealed() throws IOException {
    while (sealing.size() > MAX_UNSAVED_FILES
        || (!sealing.isEmpty() && sealing.getFirst().isDone())) {
      space.logBuffers().giveBack(sealing.remove().await());
    }
  }

  void upkeep(long nowNanos, boolean isFlooded) throws IOException {
    bypassesCache = coldReads.isCacheFull() && !fitsInCache();
    collectSealed();
    cleaner.run(nowNanos, isFlooded);
    for (Path unused : spares.takeExpired(nowNanos)) {
      space.retired().removeInBackground(() -> IOUtils.rm(unused));
    }
  }

  /** Of the full files of which less than this share counts; null if there is none. */
  @Nullable LogFile sparsestFile(double share, ToIntFunction<LogFile> bytesThatCount) {
    LogFile sparsest = null;
    double least = share;
    for (LogFile file : files) {
      int bytes = bytesThatCount.applyAsInt(file);
      if (bytes < least * file.size && !file.equals(last)) {
        sparsest = file;
        least = (double) bytes / file.size;
      }
    }
    return sparsest;
  }

  boolean hasRoomToClean() {
    return space.disk().allowsCleaning(!space.retired().isEmpty());
  }

  void retire(LogFile file) {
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
              public void close() throws IOException {
                readable.remove(file.id);
                file.close();
              }

              @Override
              public void remove() throws IOException {
                spares.add(file.path());
              }
            });
  }

  /** Describes the log as it is, and gives a task that makes that much of it durable. */
  IORunnable checkpoint(ByteWriter out) {
    Map<LogFile, Integer> sizes = new LinkedHashMap<>();
    out.varint(addresses.length).varint(nextId).varint(files.size());
    for (LogFile file : files) {
      out.varint(file.id).varint(file.size).varint(file.liveBytes).varint(file.outdatedBytes);
      sizes.put(file, file.size);
    }
    return () -> {
      for (Map.Entry<LogFile, Integer> file : sizes.entrySet()) {
        file.getKey().save(file.getValue(), spares);
      }
      IOUtils.fsync(folder, true);
    };
  }

  void nameFiles(NamedFiles named) {
    files.forEach(file -> named.add(file.path(), file.size));
  }

  /** Opens what a checkpoint described, if there is one, and removes every other file. */
  void open(@Nullable ByteReader saved) throws IOException {
    if (saved != null) {
      addSlots(saved.varint32());
      nextId = saved.varint();
      for (int left = saved.varint32(); left > 0; left--) {
        add(LogFile.open(folder, saved.varint(), saved.varint32(), saved.varint32()));
        files.getLast().outdatedBytes = saved.varint32();
      }
    }
    Retired.sweep(folder, files);
    // After a reboot each entry would be a read of the disk. A failure here costs only that.
    if (fitsInCache()) {
      files.reversed().forEach(file -> Job.start(space.lanes().merges(), file::load));
    }
  }

  private boolean fitsInCache() {
    return (long) files.size() * space.logBuffers().bytes() <= space.cachedLogBytes().getAsLong();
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
    return requireNonNull(readable.get(fileId(address)), "an address without a file");
  }

  private LogFile recentFile(long address) {
    long id = fileId(address);
    LogFile file = recent[(int) id & (RECENT_FILES - 1)];
    if (file == null || file.id != id) {
      file = file(address);
      recent[(int) id & (RECENT_FILES - 1)] = file;
    }
    return file;
  }

  static long address(LogFile file, int offset, int length) {
    return (((file.id << OFFSET_BITS) | offset) << LENGTH_BITS) | Math.min(length, LONGEST_LENGTH);
  }

  private static long fileId(long address) {
    return address >>> (OFFSET_BITS + LENGTH_BITS);
  }

  private static int offset(long address) {
    return (int) (address >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
  }

  private static int shortLength(long address) {
    return (int) address & LONGEST_LENGTH;
  }

  private int length(long address) {
    int length = shortLength(address);
    return length < LONGEST_LENGTH ? length : recentFile(address).length(offset(address));
  }

  @Override
  public void close() throws IOException {
    sealing.forEach(Job::abandon);
    space.retired().views().closeOnceUnread(files);
  }
}
