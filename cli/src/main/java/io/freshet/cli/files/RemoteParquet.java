package io.freshet.cli.files;

import dev.hardwood.InputFile;
import io.freshet.storage.Location;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** A Parquet file in S3, of which only the wanted columns are fetched. */
record RemoteParquet(Location file, long length) implements InputFile {
  /** A file on this machine is mapped instead. */
  static InputFile open(Location file) throws IOException {
    Path local = file.path();
    if (local != null) {
      return InputFile.of(local);
    }
    Location pinned = file.pinned();
    return new RemoteParquet(pinned, pinned.size());
  }

  @Override
  public void open() {}

  @Override
  public ByteBuffer readRange(long from, int bytes) throws IOException {
    return file.read(from, bytes);
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public void close() {}
}
