package io.freshet.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.runtime.ScratchFile;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A scratch file on a real file system. */
final class TemporaryFile implements ScratchFile {
  /** A channel copies a heap buffer through a direct one of its size, which the thread keeps. */
  private static final int MOST_BYTES_AT_ONCE = 256 << 10;

  private final Path file;
  private final FileChannel channel;
  private long size;

  TemporaryFile(Path file) {
    this.file = file;
    this.channel =
        Io.call(
            "create", file, () -> FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
  }

  @Override
  public long append(byte[] bytes) {
    long place = size;
    Io.run(
        "append to",
        file,
        () -> {
          for (int done = 0; done < bytes.length; ) {
            done += channel.write(piece(bytes, done), place + done);
          }
        });
    size += bytes.length;
    return place;
  }

  @Override
  public byte[] read(long place, int length) {
    byte[] bytes = new byte[length];
    Io.run(
        "read",
        file,
        () -> {
          for (int done = 0; done < length; ) {
            int read = channel.read(piece(bytes, done), place + done);
            if (read < 0) {
              throw new EOFException("it has been cut short");
            }
            done += read;
          }
        });
    return bytes;
  }

  private static ByteBuffer piece(byte[] bytes, int from) {
    return ByteBuffer.wrap(bytes, from, Math.min(MOST_BYTES_AT_ONCE, bytes.length - from));
  }

  @Override
  public void close() {
    Io.run("close", file, channel::close);
  }
}
