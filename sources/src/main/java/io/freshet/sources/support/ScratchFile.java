package io.freshet.sources.support;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;

/** Where bytes wait that may outgrow memory. It is written, and then read. */
public final class ScratchFile implements AutoCloseable {
  private final FileChannel file;
  private final DataOutputStream out;

  public ScratchFile(Path folder) throws IOException {
    Path path = folder.resolve(UUID.randomUUID().toString());
    file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  public DataOutputStream out() {
    return out;
  }

  public DataInputStream readFromStart() throws IOException {
    out.flush();
    return new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
  }

  /** Deletes it. */
  @Override
  public void close() throws IOException {
    file.close();
  }
}
