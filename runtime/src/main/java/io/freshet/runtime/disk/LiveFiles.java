package io.freshet.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The files that a crash would leave of a store now. They are held open, so compactions go on
 * deleting what they replace, and a crash leaves nothing to clean up.
 */
final class LiveFiles implements Closeable {
  /** It names the manifest, and may name a later one by the time that it is read. */
  private static final String CURRENT = "CURRENT";

  private final SortedMap<String, Long> sizes = new TreeMap<>();
  private final Map<String, FileChannel> open = new HashMap<>();
  private final Closer closer = Closer.create();
  private byte[] current = new byte[0];

  LiveFiles(Path folder, RocksDB database) throws IOException, RocksDBException {
    database.disableFileDeletions();
    try {
      RocksDB.LiveFiles live = database.getLiveFiles(/* flushMemtable= */ false);
      for (String path : live.files) {
        String name = path.substring(1);
        if (!name.equals(CURRENT)) {
          FileChannel file = closer.register(FileChannel.open(folder.resolve(name)));
          open.put(name, file);
          sizes.put(name, file.size());
        }
        if (name.startsWith("MANIFEST")) {
          // What was appended to it since may name tables that are not among these.
          sizes.put(name, live.manifestFileSize);
          current = (name + "\n").getBytes(UTF_8);
        }
      }
      sizes.put(CURRENT, (long) current.length);
    } catch (IOException | RocksDBException | RuntimeException e) {
      closer.close();
      throw e;
    } finally {
      database.enableFileDeletions();
    }
  }

  SortedMap<String, Long> sizes() {
    return sizes;
  }

  byte[] read(String name, long offset, int length) throws IOException {
    if (name.equals(CURRENT)) {
      return Arrays.copyOfRange(current, (int) offset, (int) offset + length);
    }
    FileChannel file = requireNonNull(open.get(name));
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException(name + " is cut short");
      }
    }
    return bytes.array();
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
