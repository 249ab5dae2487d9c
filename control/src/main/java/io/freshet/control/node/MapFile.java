package io.freshet.control.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.control.layout.Layout;
import io.freshet.runtime.Disk;
import java.io.UncheckedIOException;

/** The last layout on a node's disk. Calls block. */
final class MapFile {
  private static final String NAME = "cluster-map";

  private MapFile() {}

  /**
   * No layout if the file is missing, damaged or unreadable: the node then asks its seeds for it.
   */
  static Layout read(Disk disk) {
    byte[] content = new CheckedFile(disk, NAME).read();
    try {
      return content == null ? Layout.NONE : Layout.decode(content);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("the file " + NAME + " is not a cluster map", e);
    }
  }

  static void write(Disk disk, Layout layout) {
    new CheckedFile(disk, NAME).write(layout.encode());
  }
}
