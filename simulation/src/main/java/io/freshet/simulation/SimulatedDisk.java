package io.freshet.simulation;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Disk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A node's disk as a test sees it: its faults, and its content from one process to the next. */
public final class SimulatedDisk {
  private static final Duration HEALTHY_LATENCY = Duration.ofMillis(1);
  private static final long FREE_BYTES = 100L << 30;

  private final RandomGenerator random;
  private final Runnable cutPower;
  private final Map<String, byte[]> notes = new HashMap<>();
  private DiskImage image = new DiskImage();
  private @Nullable MountedDisk mounted;
  private Duration latency = HEALTHY_LATENCY;
  private boolean full;
  private boolean storesBroken;
  private boolean syncsFail;
  private boolean hung;
  private long capacity = Long.MAX_VALUE;
  private int writesUntilCrash;

  SimulatedDisk(RandomGenerator random, Runnable cutPower) {
    this.random = random;
    this.cutPower = cutPower;
  }

  /** Makes each task of the node's serial workers take up to this long. */
  public void slowDown(Duration latency) {
    this.latency = latency;
  }

  /** Makes every write that needs space fail. Deletes still work. */
  public void fill() {
    full = true;
  }

  /** Gives the disk a size, for good. */
  public void leaveFree(long bytes) {
    capacity = image.bytes() + bytes;
  }

  /** Keeps the node's serial workers from ending another task. */
  public void hang() {
    hung = true;
  }

  /** Makes every sync of a file fail. */
  public void failSyncs() {
    syncsFail = true;
  }

  /** Makes a file unreadable from an offset on, for good. */
  public void spoil(String file, int offset) {
    requireNonNull(image.files.get(file), file).unreadableFrom = offset;
  }

  /** Gives each present store an unreadable sector, which only its scrub meets. */
  public void spoilStores() {
    image.stores.values().forEach(store -> store.unreadable = true);
  }

  /** Makes every write to a store fail, as RocksDB's do after an error in the background. */
  public void breakStores() {
    storesBroken = true;
  }

  /** Makes every read of the present stores under a folder fail, for good. Later ones are sound. */
  public void damageStores(String folder) {
    image.stores.forEach((name, store) -> store.damaged |= name.startsWith(folder));
  }

  /** Cuts the node's power just before its n-th write, sync or delete from now, counted from 1. */
  public void crashAtWrite(int n) {
    writesUntilCrash = n;
  }

  /** Ends each lasting fault, and calls off a crash that has not come yet. */
  public void heal() {
    latency = HEALTHY_LATENCY;
    full = false;
    storesBroken = false;
    syncsFail = false;
    hung = false;
    writesUntilCrash = 0;
  }

  /** A copy as a snapshot of the volume would take it, also while the node runs. */
  public DiskImage copy() {
    return image.afterPowerLoss(random);
  }

  /** Crashes the node, and swaps its disk for an earlier copy. */
  public void restore(DiskImage copy) {
    cutPower.run();
    image = copy.afterPowerLoss(random);
  }

  /** As {@link #restore}, but file by file on a machine that stays up, and so keeps its notes. */
  public void restoreFiles(DiskImage copy) {
    Map<String, byte[]> kept = Map.copyOf(notes);
    restore(copy);
    notes.putAll(kept);
  }

  /** Crashes the node, and swaps its disk for an empty one. */
  public void wipe() {
    restore(new DiskImage());
  }

  /** The full name of every file, sorted. */
  public List<String> files() {
    return List.copyOf(image.files.keySet());
  }

  /** Flips a byte of a file, as a failing disk would. */
  public void corrupt(String file, int offset) {
    byte[] bytes = requireNonNull(image.files.get(file), file).read();
    bytes[offset] = (byte) ~bytes[offset];
    image.files.put(file, FileContent.of(bytes));
  }

  /** Flips a random byte of a random file that has any, and says which. */
  public String corruptAnyFile() {
    List<String> files = files().stream().filter(name -> sizeOf(name) > 0).toList();
    if (files.isEmpty()) {
      return "no file";
    }
    String file = files.get(random.nextInt(files.size()));
    int offset = random.nextInt(sizeOf(file));
    corrupt(file, offset);
    return "byte %d of %d in %s".formatted(offset, sizeOf(file), file);
  }

  public int sizeOf(String file) {
    return requireNonNull(image.files.get(file)).length();
  }

  Disk mount() {
    mounted = new MountedDisk(this, image);
    return mounted;
  }

  Map<String, byte[]> notes() {
    return notes;
  }

  void losePower() {
    unmount();
    notes.clear();
    image = image.afterPowerLoss(random);
  }

  void loseProcess() {
    unmount();
    image.files.values().forEach(FileContent::sync);
    image.stores.replaceAll((_, store) -> store.afterCrash(random));
  }

  private void unmount() {
    writesUntilCrash = 0;
    if (mounted != null) {
      mounted.unmount();
    }
  }

  long drawLatencyNanos() {
    return random.nextLong(latency.toNanos() / 10, latency.toNanos() + 1);
  }

  boolean areStoresBroken() {
    return storesBroken;
  }

  boolean doSyncsFail() {
    return syncsFail;
  }

  boolean isHung() {
    return hung;
  }

  boolean isFull() {
    return freeBytes() == 0;
  }

  long freeBytes() {
    if (full) {
      return 0;
    }
    return capacity == Long.MAX_VALUE ? FREE_BYTES : Math.max(0, capacity - image.bytes());
  }

  /** How much of an append fits on a full disk. */
  int drawShortWrite(int wanted) {
    return random.nextInt(Math.max(1, wanted));
  }

  void beforeWrite() {
    if (writesUntilCrash > 0 && --writesUntilCrash == 0) {
      cutPower.run();
    }
  }
}
