package io.freshet.server.backup.take;

import io.freshet.storage.Location;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** How a run gets a cluster's bytes into its files: by the nodes, or through the command. */
public interface Copying {
  Start start() throws IOException, InterruptedException;

  /** Null if a shard does not answer. */
  @Nullable Long items() throws InterruptedException;

  /** Checkpoints, API keys and dead letters, in one piece. Each new try begins with this. */
  Piece copyState(Location folder, Start start) throws IOException, InterruptedException;

  Piece copyRows(Location folder, Export export) throws IOException, InterruptedException;

  /** One of these is held for all of a shard's pieces, since a snapshot that waits is dropped. */
  Semaphore turnsOf(int shard);

  /** What an earlier attempt at the same run has {@linkplain #remember remembered}; else null. */
  default <T> @Nullable T recall(String key, Class<T> type)
      throws IOException, InterruptedException {
    return null;
  }

  default void remember(String key, Record value) throws IOException, InterruptedException {}
}
