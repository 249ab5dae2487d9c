package io.freshet.server.resources;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import io.freshet.control.ClusterMap;
import io.freshet.control.wire.Usage;
import io.freshet.runtime.Environment;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.runtime.system.MachineShare;
import io.freshet.search.replica.Loading;
import io.freshet.server.CollectionServices;
import io.freshet.staging.room.Room;
import io.freshet.staging.wire.Claim;
import io.freshet.staging.wire.RoomReport;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the items' memory and the disk, and reports the node's room each second. */
public final class ResourceWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResourceWatch.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int SAMPLES_PER_FOLDER_WALK = 15;
  private static final double MARGIN = 1.05;

  /** One group's values, and a little besides, always fit in an item. */
  private static final long LEAST_ITEM_BYTES = 3 << 20;

  /** Half of what a message between nodes may hold. */
  private static final long MOST_ITEM_BYTES = 32 << 20;

  /** Twice what the log needs to go on. Compactions and merges need a share of the data besides. */
  private static final long DISK_RESERVE_BYTES = 256 << 20;

  /** A merge is bounded, so past this much that share is a twentieth and not a tenth. */
  private static final long MERGE_BYTES = 1L << 30;

  /** The order is the metric's value. */
  enum Level {
    ENOUGH,
    /** Bulk jobs stop adding, which leaves the rest to live writes. */
    SHORT,
    /** Only the reserve is left. */
    OUT;

    static Level ofItems(double share) {
      return share >= ItemAccount.OUT ? OUT : share >= ItemAccount.SHORT ? SHORT : ENOUGH;
    }

    static Level ofDisk(long freeBytes, long dataBytes) {
      long reserve = DISK_RESERVE_BYTES + Math.clamp(MERGE_BYTES, dataBytes / 20, dataBytes / 10);
      return freeBytes < reserve ? OUT : freeBytes < 2 * reserve ? SHORT : ENOUGH;
    }

    /** How much data makes a disk of this size {@link #SHORT}. */
    static long dataLimit(long diskBytes) {
      long rest = Math.max(2, diskBytes - 2 * DISK_RESERVE_BYTES);
      return Math.clamp(rest - 2 * MERGE_BYTES, (long) (rest / 1.2), (long) (rest / 1.1));
    }

    /**
     * Rises at once, but falls only by a margin, so that a node at a limit does not flap.
     *
     * @param withMargin the level that a somewhat worse reading would have
     */
    Level next(Level measured, Level withMargin) {
      return Comparators.max(measured, Comparators.min(this, withMargin));
    }

    Claim refused(Claim whenOut) {
      return switch (this) {
        case ENOUGH -> Claim.CLAIM_UNSPECIFIED;
        case SHORT -> Claim.CLAIM_BULK_ROWS;
        case OUT -> whenOut;
      };
    }

    int severity() {
      return List.of(values()).indexOf(this);
    }
  }

  private final Environment environment;
  private final Path data;
  private final Supplier<List<CollectionServices>> collections;
  private final LongSupplier indexedBytes;
  private final LongSupplier reservedDiskBytes;

  private final LiveHeap liveHeap = new LiveHeap();
  private final Thread thread;
  private volatile double liveShare;
  private volatile Level memory = Level.ENOUGH;
  private volatile Level disk = Level.ENOUGH;

  /**
   * Starts watching.
   *
   * @param indexedBytes the heap that the search replicas hold for their items
   * @param reservedDiskBytes the files that they will be sent once a load is over
   */
  public ResourceWatch(
      Environment environment,
      Path data,
      Supplier<List<CollectionServices>> collections,
      LongSupplier indexedBytes,
      LongSupplier reservedDiskBytes) {
    this.reservedDiskBytes = reservedDiskBytes;
    this.indexedBytes = indexedBytes;

    this.environment = environment;
    this.data = data;
    this.collections = collections;
    Gauge.builder("freshet.heap.live.ratio", () -> liveShare)
        .description("The share of the heap that the collector cannot free")
        .register(environment.meters());
    measure("heap", () -> memory);
    measure("disk", () -> disk);
    thread = Thread.ofPlatform().daemon().name("resource-watch").start(this::run);
  }

  private void measure(String resource, Supplier<Level> level) {
    Gauge.builder("freshet.shortage", () -> level.get().severity())
        .description("1 if the node is short of it, and 2 if only the reserve is left")
        .tag("resource", resource)
        .register(environment.meters());
  }

  private void run() {
    long dataBytes = 0;
    Claim diskRefuses = Claim.CLAIM_UNSPECIFIED;
    try {
      for (long samples = 0; ; samples++) {
        // Asked first, so that an index that has loaded is in the count.
        List<CollectionServices> all = collections.get();
        List<Loading> unfinished = all.stream().map(CollectionServices::loading).toList();
        long heapBytes = environment.heapBytes();
        ItemAccount now = new ItemAccount(ItemRoom.bytes(heapBytes), indexedBytes.getAsLong());
        if (samples % SAMPLES_PER_FOLDER_WALK == 0) {
          dataBytes = sizeOf(data);
          tellPlanner(all, dataBytes, now);
        }
        liveShare = (double) liveHeap.sample() / heapBytes;
        memory =
            logged(
                Room.MEMORY_FOR_ITEMS,
                memory,
                memory.next(Level.ofItems(now.share()), Level.ofItems(now.share() * MARGIN)));
        long free = environment.disk().freeBytes();
        long reserved = reservedDiskBytes.getAsLong();
        disk =
            logged(
                "disk",
                disk,
                disk.next(
                    Level.ofDisk(free - reserved, dataBytes + reserved),
                    Level.ofDisk((long) ((free - reserved) / MARGIN), dataBytes + reserved)));

        diskRefuses =
            stopsEdits(free, diskRefuses) ? Claim.CLAIM_EDITS : disk.refused(Claim.CLAIM_ITEMS);
        RoomReport whole =
            now.report(memory)
                .setDiskRefuses(diskRefuses)
                .setItemBytes(
                    Math.clamp(HeapShare.ONE_ITEM.of(heapBytes), LEAST_ITEM_BYTES, MOST_ITEM_BYTES))
                .build();
        shareOut(whole, all, unfinished);
        Thread.sleep(PERIOD);
      }
    } catch (InterruptedException closed) {
      LOG.debug("The node has stopped");
    }
  }

  /** An edit takes disk until what it replaced is cleaned away, which needs room too. */
  static boolean stopsEdits(long freeBytes, Claim refusedSoFar) {
    return freeBytes < DISK_RESERVE_BYTES * (refusedSoFar == Claim.CLAIM_EDITS ? MARGIN : 1);
  }

  /**
   * Each collection that is searched here may fill an equal part of the room, until the next
   * report.
   */
  private void shareOut(RoomReport whole, List<CollectionServices> all, List<Loading> unfinished) {
    long searched = Math.max(1, all.stream().filter(this::isSearchedHere).count());
    for (int i = 0; i < all.size(); i++) {
      all.get(i)
          .shards()
          .room()
          .report(
              whole.toBuilder()
                  .setSlots(whole.getSlots() / searched)
                  .setIsOpening(unfinished.get(i).isOpening())
                  .addAllShardsBehind(unfinished.get(i).behind())
                  .build());
    }
  }

  private boolean isSearchedHere(CollectionServices collection) {
    ClusterMap map = collection.control().view().map();
    return map != null
        && map.placements().stream().anyMatch(shard -> shard.search().contains(environment.self()));
  }

  /**
   * The heap is not counted by collection, so it is taken to follow the size of the indexes' files.
   */
  private void tellPlanner(List<CollectionServices> all, long dataBytes, ItemAccount items) {
    List<Long> search =
        all.stream().map(each -> sizeOf(NodeSizes.searchFolder(data, each.id()))).toList();
    long searchBytes = search.stream().mapToLong(Long::longValue).sum();
    all.getFirst().control().uses(usage(dataBytes, searchBytes, items));
    for (int i = 1; i < all.size(); i++) {
      long staging =
          NodeSizes.stagingByShard(data, all.get(i).id()).values().stream()
              .mapToLong(Long::longValue)
              .sum();
      all.get(i)
          .control()
          .uses(
              staging + search.get(i) == 0
                  ? null
                  : Usage.newBuilder()
                      .setStagingDisk(staging)
                      .setSearchDisk(search.get(i))
                      .setSearchHeap(
                          (long)
                              ((double) items.heldBytes()
                                  * search.get(i)
                                  / Math.max(1, searchBytes)))
                      .build());
    }
  }

  private Usage usage(long dataBytes, long searchBytes, ItemAccount items) {
    return Usage.newBuilder()
        .setStagingDisk(Math.max(0, dataBytes - searchBytes))
        .setSearchDisk(searchBytes)
        .setDiskLimit(Level.dataLimit(dataBytes + environment.disk().freeBytes()))
        .setSearchHeap(items.heldBytes())
        .setHeapLimit(items.limitBytes())
        .build();
  }

  private static Level logged(String resource, Level was, Level is) {
    if (is.compareTo(was) > 0) {
      LOG.warn(
          "This node is {} of {}; see docs/tasks/monitoring.md#freshetoutofroom",
          is.name().toLowerCase(Locale.ROOT),
          resource);
    } else if (is != was && is == Level.ENOUGH) {
      LOG.info("This node again has enough {}", resource);
    }
    return is;
  }

  /** Files come and go meanwhile, so it is about right. */
  static long sizeOf(Path folder) {
    AtomicLong bytes = new AtomicLong();
    Set<Object> counted = new HashSet<>();
    try {
      Path root = folder.toRealPath();
      Files.walkFileTree(
          root,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
              return inner.equals(root.resolve(MachineShare.OTHER_NODES))
                  ? FileVisitResult.SKIP_SUBTREE
                  : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              // Two indexes may have links to one file.
              Object identity = requireNonNullElse(attributes.fileKey(), file);
              bytes.addAndGet(counted.add(identity) ? attributes.size() : 0);
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException gone) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      LOG.debug("A part of the data folder could not be measured", e);
    }
    return bytes.get();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
