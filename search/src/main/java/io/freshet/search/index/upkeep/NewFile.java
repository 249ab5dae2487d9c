package io.freshet.search.index.upkeep;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.runtime.disk.PageCache;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;

/**
 * Writes a file that is durable once it is closed. It goes to the disk in steps, or else the kernel
 * would save it all at once, and hold up the fsyncs that writers wait for.
 */
public final class NewFile extends OutputStream {
  /** Lucene's folders write 8 KiB at a time, which costs the kernel several times what it need. */
  private static final int BUFFER_BYTES = 256 << 10;

  private static final int STEP_BYTES = 8 << 20;

  private final Path path;
  private final FileChannel file;
  private final boolean staysCached;
  private long unsaved;

  private NewFile(Path path, boolean staysCached) throws IOException {
    this.path = path;
    this.staysCached = staysCached;
    file = FileChannel.open(path, CREATE_NEW, WRITE);
  }

  /** For a file that searches will read. */
  public static IndexOutput create(Path path) throws IOException {
    return new NewFile(path, /* staysCached= */ true).output();
  }

  /** For a file that only a start reads. */
  public static IndexOutput createUncached(Path path) throws IOException {
    return new NewFile(path, /* staysCached= */ false).output();
  }

  private IndexOutput output() {
    return new OutputStreamIndexOutput(
        path.toString(), path.getFileName().toString(), this, BUFFER_BYTES);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    ByteBuffer rest = ByteBuffer.wrap(bytes, from, length);
    while (rest.hasRemaining()) {
      unsaved += file.write(rest);
    }
    if (unsaved >= STEP_BYTES) {
      save();
    }
  }

  private void save() throws IOException {
    file.force(/* metaData= */ false);
    unsaved = 0;
    if (!staysCached) {
      PageCache.release(path, file.position());
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      save();
    }
  }
}
