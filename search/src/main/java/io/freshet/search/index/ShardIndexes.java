package io.freshet.search.index;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.search.ShardIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.lucene.util.IOUtils;

/** A node's indexes, each in a folder of its own, and the background thread that they share. */
public final class ShardIndexes implements ShardIndex.Factory, AutoCloseable {
  private static final int HEAP_SHARE_OF_A_WRITE_BUFFER = 32;

  private final Path root;
  private final long heapBytes;
  private final VectorIndex.Factory vectors;
  private final ExecutorService background =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("index-upkeep").daemon().factory());

  public ShardIndexes(Environment environment, VectorIndex.Factory vectors) {
    this(environment.disk().folder("search"), environment.heapBytes(), vectors);
  }

  public ShardIndexes(Path root, long heapBytes, VectorIndex.Factory vectors) {
    this.root = root;
    this.heapBytes = heapBytes;
    this.vectors = vectors;
  }

  @Override
  public ShardIndex open(int shard, Configuration configuration) {
    try {
      return new WholeRecordIndex(
          folder(shard), heapBytes / HEAP_SHARE_OF_A_WRITE_BUFFER, vectors, background);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the index in " + folder(shard), e);
    }
  }

  @Override
  public void delete(int shard) {
    try {
      IOUtils.rm(folder(shard));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Close the indexes first. */
  @Override
  public void close() {
    background.close();
  }

  private Path folder(int shard) {
    return root.resolve("shard-" + shard);
  }
}
