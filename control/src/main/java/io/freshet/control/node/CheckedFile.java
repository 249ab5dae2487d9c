package io.freshet.control.node;

import com.google.common.hash.Hashing;
import io.freshet.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file with a checksum, whose content other nodes can supply again. Calls block. */
public record CheckedFile(Disk disk, String name) {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedFile.class);

  /** Null if the file is missing, damaged or unreadable. */
  public byte @Nullable [] read() {
    byte[] file;
    try {
      file = disk.read(name);
    } catch (UncheckedIOException unreadable) {
      LOG.warn("the file {} will be fetched again: {}", name, unreadable.getMessage());
      return null;
    }
    if (file == null) {
      return null;
    }
    byte[] content = Arrays.copyOf(file, Math.max(0, file.length - Integer.BYTES));
    if (!Arrays.equals(file, withChecksum(content))) {
      LOG.warn("the file {} is damaged, and will be fetched again", name);
      return null;
    }
    return content;
  }

  public void write(byte[] content) {
    disk.replace(name, withChecksum(content));
  }

  private static byte[] withChecksum(byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(Hashing.crc32c().hashBytes(content).asInt())
        .array();
  }
}
