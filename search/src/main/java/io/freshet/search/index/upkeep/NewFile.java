package io.freshet.search.index.upkeep;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.runtime.disk.PageCache;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes a file, on one thread, that is durable once it is closed. It goes to the disk in steps, or
 * else the kernel would save it all at once, and hold up the fsyncs that writers wait for. One that
 * cannot be written is removed.
 */
public final class NewFile extends OutputStream {
  /**
   * A write of a whole huge page, at a multiple of its size, lets Linux cache the file in such
   * pages. Searches then seldom miss the TLB, and seldom-read files do not push the file out.
   */
  private static final int WRITE_BYTES = 2 << 20;

  private static final int BUFFER_BYTES = 8 << 10;

  private static final int STEP_BYTES = 8 << 20;

  private final Path path;
  private final FileChannel file;
  private final boolean staysCached;
  private final @Nullable Arena arena;
  private final ByteBuffer unwritten;
  private long unsaved;
  private boolean hasFailed;

  @SuppressWarnings("MustBeClosedChecker") // It is closed with the file.
  private NewFile(Path path, boolean staysCached, @Nullable ByteBuffer lent) throws IOException {
    this.path = path;
    this.staysCached = staysCached;
    file = FileChannel.open(path, CREATE_NEW, WRITE);
    if (lent == null) {
      arena = Arena.ofConfined();
      unwritten = arena.allocate(WRITE_BYTES).asByteBuffer();
    } else {
      arena = null;
      unwritten = lent.clear();
    }
  }

  /** For a file that searches will read. */
  public static IndexOutput create(Path path) throws IOException {
    return new NewFile(path, /* staysCached= */ true, null).output();
  }

  /**
   * For a copy of a file that has its checksum already. Threads may take turns at it.
   *
   * @param buffer from {@link #newBuffer}, and free again once the file is closed
   */
  public static OutputStream ofBytes(Path path, ByteBuffer buffer) throws IOException {
    return new NewFile(path, /* staysCached= */ true, buffer);
  }

  public static ByteBuffer newBuffer() {
    return ByteBuffer.allocateDirect(WRITE_BYTES);
  }

  /** For a file that only a start reads. */
  public static IndexOutput createUncached(Path path) throws IOException {
    return new NewFile(path, /* staysCached= */ false, null).output();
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
    try {
      take(bytes, from, length);
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    }
  }

  private void take(byte[] bytes, int from, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int part = Math.min(length - done, unwritten.remaining());
      unwritten.put(bytes, from + done, part);
      done += part;
      if (!unwritten.hasRemaining()) {
        writeOut();
      }
    }
    if (unsaved >= STEP_BYTES) {
      save();
    }
  }

  private void writeOut() throws IOException {
    for (unwritten.flip(); unwritten.hasRemaining(); ) {
      unsaved += file.write(unwritten);
    }
    unwritten.clear();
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
    try (file;
        arena) {
      writeOut();
      save();
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    } finally {
      if (hasFailed) {
        IOUtils.deleteFilesIgnoringExceptions(path);
      }
    }
  }
}
