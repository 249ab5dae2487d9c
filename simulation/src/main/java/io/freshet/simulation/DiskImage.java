package io.freshet.simulation;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Everything on a disk. */
public final class DiskImage {
  final NavigableMap<String, FileContent> files = new TreeMap<>();
  final NavigableMap<String, StoreContent> stores = new TreeMap<>();

  DiskImage() {}

  /** A separate image that holds what a power cut would leave of this one. */
  DiskImage afterPowerLoss(RandomGenerator random) {
    DiskImage left = new DiskImage();
    files.forEach((name, file) -> left.files.compute(name, (_, _) -> file.afterPowerLoss(random)));
    stores.forEach((name, store) -> left.stores.put(name, store.afterCrash(random)));
    return left;
  }

  long bytes() {
    return files.values().stream().distinct().mapToLong(FileContent::length).sum()
        + stores.values().stream().mapToLong(StoreContent::bytes).sum();
  }
}
