package io.freshet.sources.postgres;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.freshet.sources.support.Context;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Where a transaction's changes wait once they outgrow memory. It exists only while it is used. */
final class ScratchFile implements AutoCloseable {
  private final Context context;
  private @Nullable FileChannel file;

  ScratchFile(Context context) {
    this.context = context;
  }

  boolean isEmpty() {
    return file == null;
  }

  /** Flush it when done. */
  DataOutputStream append() throws IOException {
    if (file == null) {
      Path path = context.scratch().get().resolve(UUID.randomUUID().toString());
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
    return new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  DataInputStream readFromStart() throws IOException {
    return new DataInputStream(
        new BufferedInputStream(Channels.newInputStream(requireNonNull(file).position(0))));
  }

  /** Empties it. */
  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
