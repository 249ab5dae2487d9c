package io.freshet.control.node;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.control.layout.Layout;
import io.freshet.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last layout on a node's disk, with a checksum. Calls block. */
final class MapFile {
  private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
  private static final String NAME = "cluster-map";

  private MapFile() {}

  /**
   * No layout if the file is missing, damaged or unreadable: the node then asks its seeds for it.
   */
  static Layout read(Disk disk) {
    byte[] file;
    try {
      file = disk.read(NAME);
    } catch (UncheckedIOException unreadable) {
      LOG.warn("the file {} will be fetched again: {}", NAME, unreadable.getMessage());
      return Layout.NONE;
    }
    if (file == null) {
      return Layout.NONE;
    }
    byte[] content = Arrays.copyOf(file, Math.max(0, file.length - Integer.BYTES));
    if (!Arrays.equals(file, withChecksum(content))) {
      LOG.warn("the file {} is damaged, and will be fetched again", NAME);
      return Layout.NONE;
    }
    try {
      return Layout.decode(content);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("the file " + NAME + " is not a cluster map", e);
    }
  }

  static void write(Disk disk, Layout layout) {
    disk.replace(NAME, withChecksum(layout.encode()));
  }

  private static byte[] withChecksum(byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(Hashing.crc32c().hashBytes(content).asInt())
        .array();
  }
}
