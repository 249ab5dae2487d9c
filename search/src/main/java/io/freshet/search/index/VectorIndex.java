package io.freshet.search.index;

import io.freshet.model.config.FieldRef;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of one copy of a shard, by item ordinal. The shard's index feeds it from one thread,
 * and views, saves and closes it in step with its own parts. It holds hidden items too: a query
 * leaves those out through {@link SearchView#doc}.
 */
public interface VectorIndex extends AutoCloseable {
  /** Opens a shard's vector index. */
  interface Factory {
    /**
     * Opens exactly what a checkpoint described, and throws if that is damaged.
     *
     * @param folder its own, which exists, and may hold files of later, unfinished checkpoints
     * @param saved what {@link Checkpoint#save} returned, or null for an empty index
     */
    VectorIndex open(Path folder, byte @Nullable [] saved) throws IOException;
  }

  /** The vectors at one moment, for any thread. */
  interface View {
    /** Called once, from any thread, when no query uses the view any more. It must be cheap. */
    void release();
  }

  /** The vectors at one moment, on their way to the disk. One is under way at a time. */
  interface Checkpoint {
    /** Makes them durable, on a background thread, and returns a small description. */
    byte[] save() throws IOException;

    /** Called on that thread once no earlier checkpoint will be opened again. */
    void committed() throws IOException;
  }

  /** Sets an indexed vector field that changed. Null removes the vector. */
  void put(FieldRef field, int ordinal, float @Nullable [] vector) throws IOException;

  /** Called for each generation, so it must be cheap. */
  View openView() throws IOException;

  /** Called every few seconds while changes arrive, between generations, and before closing. */
  Checkpoint checkpoint() throws IOException;

  @Override
  void close() throws IOException;
}
