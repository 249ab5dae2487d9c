package io.freshet.simulation;

import io.freshet.runtime.ScratchFile;
import java.util.ArrayList;
import java.util.List;

/** A scratch file on a simulated disk. A place is the number of its append. */
final class SimulatedScratch implements ScratchFile {
  private final MountedDisk disk;
  private final List<byte[]> appended = new ArrayList<>();
  private boolean closed;

  SimulatedScratch(MountedDisk disk) {
    this.disk = disk;
  }

  @Override
  public long append(byte[] bytes) {
    checkOpen();
    disk.beforeWriteThatNeedsSpace();
    appended.add(bytes.clone());
    return appended.size() - 1L;
  }

  @Override
  public byte[] read(long place, int length) {
    checkOpen();
    return appended.get((int) place).clone();
  }

  @Override
  public void close() {
    closed = true;
    appended.clear();
  }

  private void checkOpen() {
    disk.checkMounted();
    if (closed) {
      throw MountedDisk.failure("the scratch file is closed");
    }
  }
}
