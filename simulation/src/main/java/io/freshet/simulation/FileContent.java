package io.freshet.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes, and how many of them would survive a power cut. */
final class FileContent {
  private byte[] bytes = new byte[0];
  private int length;
  private int synced;
  private boolean named;

  /** From here on the file cannot be read. */
  int unreadableFrom = Integer.MAX_VALUE;

  /** A durable file. */
  static FileContent of(byte[] content) {
    FileContent file = new FileContent();
    file.append(ByteBuffer.wrap(content));
    file.sync();
    return file;
  }

  void append(ByteBuffer more) {
    int end = length + more.remaining();
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    more.get(bytes, length, end - length);
    length = end;
  }

  void sync() {
    synced = length;
    named = true;
  }

  int length() {
    return length;
  }

  byte[] read() {
    return Arrays.copyOf(bytes, length);
  }

  /** What a power cut leaves: no file, the synced part, or that and a torn piece of the rest. */
  @Nullable FileContent afterPowerLoss(RandomGenerator random) {
    if (!named && random.nextBoolean()) {
      return null;
    }
    int kept = random.nextBoolean() ? synced : random.nextInt(synced, length + 1);
    byte[] left = Arrays.copyOf(bytes, kept);
    if (kept > synced && random.nextBoolean()) {
      // Blocks reach the disk in any order, so a hole may come before bytes that are intact.
      int hole = random.nextInt(synced, kept);
      Arrays.fill(left, hole, random.nextInt(hole, kept) + 1, (byte) 0);
    }
    FileContent file = of(left);
    file.unreadableFrom = unreadableFrom;
    return file;
  }
}
