package io.freshet.runtime.disk;

import io.freshet.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Turns the checked failures of files and stores into one unchecked kind that names the place. */
final class Io {
  /** Disk work with a result. */
  interface Call<T extends @Nullable Object> {
    T call() throws IOException, RocksDBException;
  }

  /** Disk work without one. */
  interface Action {
    void run() throws IOException, RocksDBException;
  }

  private Io() {}

  static <T extends @Nullable Object> T call(String verb, Path place, Call<T> work) {
    try {
      return work.call();
    } catch (RocksDBException failure) {
      throw new StoreException(
          "cannot " + verb + " " + place + ": " + failure.getMessage(),
          new IOException(failure),
          hasCode(failure, Status.Code.Corruption));
    } catch (IOException failure) {
      // Such a message is often just the path; the class says what went wrong.
      String why =
          failure instanceof FileSystemException ? failure.toString() : failure.getMessage();
      throw new UncheckedIOException(
          "cannot " + verb + " " + place + ": " + why, new IOException(failure));
    }
  }

  static boolean hasCode(RocksDBException failure, Status.Code code) {
    return failure.getStatus() != null && failure.getStatus().getCode() == code;
  }

  static void run(String verb, Path place, Action work) {
    call(
        verb,
        place,
        () -> {
          work.run();
          return true;
        });
  }
}
