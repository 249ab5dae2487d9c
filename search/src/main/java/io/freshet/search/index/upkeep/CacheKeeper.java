package io.freshet.search.index.upkeep;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what ranking reads in the page cache. Linux ignores every use of a page through a mapping
 * for random reads, and would drop postings as readily as a record that was read once. So while the
 * cache is too small for everything, this reads ranking's files now and then, without copying them.
 * That marks them as used, and brings back in large pieces whatever was dropped. Any thread may
 * call. See journal/who-owns-the-page-cache.md.
 */
public final class CacheKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(CacheKeeper.class);

  private static final Duration LEAST_REST = Duration.ofSeconds(10);

  /** This bounds its CPU on a large machine, and its reads if other processes take the cache. */
  private static final int REST_PER_ROUND = 20;

  /** The rest is for what passes through: logs, merges and compactions. */
  private static final double MOST_SHARE_KEPT = 0.88;

  /** With the same items' records and staging, a node's files are about so many times ranking's. */
  private static final int ALL_FILES_PER_RANKING = 5;

  /** With more of the cache taken, a record is seldom still there when it is wanted again. */
  private static final double FULL_SHARE = 0.67;

  /** Dictionaries and sketches lie at the ends of files, so what is left out is in the middle. */
  record Kept(Path path, long bytes, long leftOut) {}

  private final Map<Path, List<Path>> byIndex = new ConcurrentHashMap<>();
  private final Semaphore newIndexes = new Semaphore(0);
  private final LongSupplier cacheBytes;
  private volatile boolean isCacheFull;

  /**
   * @param cacheBytes how large the page cache can be at the moment
   */
  public CacheKeeper(LongSupplier cacheBytes) {
    this.cacheBytes = cacheBytes;
  }

  /** Replaces what an index has said before. */
  public void keep(Path index, List<Path> files) {
    if (files.isEmpty()) {
      byIndex.remove(index);
    } else if (byIndex.put(index, files) == null) {
      newIndexes.release();
    }
  }

  /** Whether some index has files to keep, as one does that has lately been searched. */
  public boolean isKeepingAny() {
    return !byIndex.isEmpty();
  }

  /** Whether ranking's files left hardly any of the page cache in the last round. */
  public boolean isCacheFull() {
    return isCacheFull;
  }

  /** Keeps the files until its thread is interrupted. */
  public void run() {
    try {
      for (Duration took = Duration.ZERO; ; ) {
        Duration rest = Comparators.max(LEAST_REST, took.multipliedBy(REST_PER_ROUND));
        boolean _ = newIndexes.tryAcquire(rest.toNanos(), TimeUnit.NANOSECONDS);
        newIndexes.drainPermits();
        long began = System.nanoTime();
        makeRound();
        took = Duration.ofNanos(System.nanoTime() - began);
      }
    } catch (InterruptedException closing) {
      LOG.debug("The indexes are closed");
    }
  }

  /** A failure costs only speed. */
  public void makeRound() {
    try {
      for (Kept file : choose()) {
        read(file);
      }
    } catch (IOException e) {
      LOG.debug("Ranking's files were not kept in the page cache", e);
    }
  }

  /**
   * The parts of the files that fit in the cache together. They are the same in each round, or one
   * round would push out what the last has read.
   */
  List<Kept> choose() throws IOException {
    List<Kept> files = smallestFirst();
    long cache = cacheBytes.getAsLong();
    long bytes = files.stream().mapToLong(Kept::bytes).sum();
    isCacheFull = bytes >= FULL_SHARE * cache;
    if (ALL_FILES_PER_RANKING * bytes <= cache) {
      return List.of();
    }
    double leftOut = Math.max(0, 1 - MOST_SHARE_KEPT * cache / bytes);
    return files.stream()
        .map(file -> new Kept(file.path(), file.bytes(), Math.round(leftOut * file.bytes())))
        .toList();
  }

  /** A file that two indexes share counts once. */
  private List<Kept> smallestFirst() throws IOException {
    Map<Object, Kept> files = new HashMap<>();
    for (Path path : byIndex.values().stream().flatMap(List::stream).toList()) {
      try {
        BasicFileAttributes found = Files.readAttributes(path, BasicFileAttributes.class);
        files.put(found.fileKey(), new Kept(path, found.size(), 0));
      } catch (NoSuchFileException _) {
        // It has been merged since.
      }
    }
    return files.values().stream().sorted(Comparator.comparingLong(Kept::bytes)).toList();
  }

  private static void read(Kept kept) throws IOException {
    try (FileChannel file = FileChannel.open(kept.path())) {
      long half = (kept.bytes() - kept.leftOut()) / 2;
      MappedFiles.pass(file, 0, half);
      MappedFiles.pass(file, half + kept.leftOut(), kept.bytes());
    } catch (NoSuchFileException _) {
      // It has been merged since.
    }
  }
}
