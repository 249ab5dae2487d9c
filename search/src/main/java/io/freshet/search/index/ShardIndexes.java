package io.freshet.search.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Multimap;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultimap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.runtime.Disk;
import io.freshet.runtime.Environment;
import io.freshet.runtime.disk.PageCache;
import io.freshet.runtime.level.Release;
import io.freshet.runtime.system.MachineShare;
import io.freshet.search.IndexFiles;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.upkeep.DiskRoom;
import io.freshet.search.index.upkeep.Lanes;
import io.freshet.search.index.upkeep.PoliteThread;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A node's indexes, each in a folder of its own, and the background threads that they share. */
public final class ShardIndexes implements ShardIndex.Factory, AutoCloseable {
  /** Within the data folder. */
  public static final String FOLDER = "search";

  private static final Pattern FOLDER_NAME = Pattern.compile("shard-(\\d{1,9})-index-(\\d{1,18})");
  private static final long FREE_BYTES_BESIDE_A_COPY = 512 << 20;

  private final Path root;
  private final List<ExecutorService> threads = new ArrayList<>();
  private final NodeResources resources;
  private final Thread keeper;

  public ShardIndexes(Environment environment) {
    this(
        environment.disk().folder(FOLDER),
        environment.heapBytes(),
        NodeResources.IDLE_NODE_BYTES,
        environment.level()::current);
  }

  /** For indexes that run without a node. */
  public ShardIndexes(Path root, long heapBytes) {
    this(root, heapBytes, 0, Release.THIS::newestLevel);
  }

  private ShardIndexes(Path root, long heapBytes, long idleBytes, IntSupplier level) {
    this.root = root;
    Lanes lanes =
        new Lanes(
            lane(named("index-files")),
            lane(polite("index-drains")),
            lane(polite("index-merges")),
            lane(polite("index-checkpoints")),
            keep(Executors.newFixedThreadPool(2, named("index-urgent"))));
    resources =
        new NodeResources(
            lanes,
            System::nanoTime,
            heapBytes,
            idleBytes,
            PageCache::mostBytes,
            () -> MachineShare.freeDiskBytes(root),
            level);
    keeper = named("index-cache").newThread(resources.keeper::run);
    keeper.start();
  }

  /**
   * The indexes of another collection. They share these ones' threads and room, and need no
   * closing.
   */
  public ShardIndexes on(Disk folderOfCollection) {
    return new ShardIndexes(folderOfCollection.folder(FOLDER), resources, keeper);
  }

  private ShardIndexes(Path root, NodeResources resources, Thread keeper) {
    this.root = root;
    this.resources = resources;
    this.keeper = keeper;
  }

  private static ThreadFactory named(String name) {
    return Thread.ofPlatform().name(name).daemon().factory();
  }

  private ThreadFactory polite(String name) {
    return task -> new PoliteThread(name, task, resources.keeper::isKeepingAny);
  }

  private Executor lane(ThreadFactory thread) {
    return keep(Executors.newSingleThreadExecutor(thread));
  }

  private Executor keep(ExecutorService executor) {
    threads.add(executor);
    return executor;
  }

  @Override
  public ShardIndex open(int shard, Configuration configuration) {
    Path folder = folder(shard, configuration.index());
    try {
      ReceivedFiles.removeLeftovers(folder);
      return new ColumnarIndex(resources, folder, configuration);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the index in " + folder + ": " + e, e);
    }
  }

  @Override
  public void delete(int shard, long index) {
    try {
      IOUtils.rm(folder(shard, index));
      ReceivedFiles.removeLeftovers(folder(shard, index));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setAside(int shard, long index) {
    try {
      if (!hasSetAside(shard, index) && Files.exists(folder(shard, index))) {
        Files.move(folder(shard, index), aside(shard, index), ATOMIC_MOVE);
        IOUtils.fsync(root, /* isDir= */ true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    delete(shard, index);
  }

  @Override
  public boolean hasSetAside(int shard, long index) {
    return Files.exists(aside(shard, index));
  }

  @Override
  public void deleteSetAside(int shard, long index) {
    try {
      IOUtils.rm(aside(shard, index));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public IndexFiles.Target receiveFiles(int shard, long index) {
    return new ReceivedFiles(folder(shard, index), resources.heldBytes);
  }

  private boolean hasRoomFor(long bytes) {
    return resources.disk.spareBytes() + DiskRoom.KEPT_FREE_BYTES
        >= bytes + FREE_BYTES_BESIDE_A_COPY;
  }

  static long bytesIn(Path folder) {
    return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(folder.toFile()))
        .mapToLong(File::length)
        .sum();
  }

  @Override
  public void inherit(
      IndexFiles.Source from, IndexFiles.Target to, Configuration present, Configuration next) {
    ((ReceivedFiles) to).inherit((OfferedFiles) from, resources, present, next);
  }

  @Override
  public long cleanThrough(int shard, long index) {
    return hasSetAside(shard, index) ? 0 : ColumnarCopy.markOf(folder(shard, index));
  }

  @Override
  public void markClean(int shard, long index, long sequence) {
    ColumnarCopy.mark(folder(shard, index), sequence);
  }

  @Override
  public ShardIndex.@Nullable CleanCopy beginCleanCopy(
      int shard, Configuration configuration, ShardIndex original, int lastHash) {
    Path folder = folder(shard, configuration.index());

    try {
      return !hasRoomFor(bytesIn(folder))
          ? null
          : new ColumnarCopy(resources, folder, configuration, (ColumnarIndex) original, lastHash);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Multimap<Integer, Long> stored() {
    Multimap<Integer, Long> stored = TreeMultimap.create();
    for (String name : requireNonNullElse(root.toFile().list(), new String[0])) {
      Matcher parts = FOLDER_NAME.matcher(name);
      if (parts.lookingAt()) {
        stored.put(Integer.valueOf(parts.group(1)), Long.valueOf(parts.group(2)));
      }
    }
    return stored;
  }

  /** The disk that resting indexes will need beyond their files. Any thread may call. */
  public long reservedDiskBytes() {
    return resources.reservedDiskBytes.get();
  }

  @Override
  public long heldBytes() {
    return resources.heldBytes.get();
  }

  /**
   * What each field's index took a moment ago, in this collection's open indexes. Any thread may
   * call.
   */
  public Map<FieldRef, Long> bytesByField() {
    Map<FieldRef, Long> sums = new HashMap<>();
    resources.bytesByField.forEach((folder, index) -> {
      if (folder.startsWith(root)) {
        index.forEach((field, bytes) -> sums.merge(field, bytes, Long::sum));
      }
    });
    return sums;
  }

  /** Close the indexes first. */
  @Override
  public void close() {
    keeper.interrupt();
    threads.forEach(ExecutorService::close);
  }

  private Path folder(int shard, long index) {
    return root.resolve(prefix(shard) + index);
  }

  private Path aside(int shard, long index) {
    return root.resolve(prefix(shard) + index + ".differs");
  }

  private static String prefix(int shard) {
    return "shard-" + shard + "-index-";
  }
}
