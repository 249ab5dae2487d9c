package io.freshet.search.index;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.config.FieldRef;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A vector index that is a plain map, saved whole in each checkpoint. */
final class ModelVectors implements VectorIndex {
  /** The first component of each vector, by ordinal. */
  record Snapshot(Map<Integer, Long> vectors) implements View {
    @Override
    public void release() {}
  }

  private final Map<Integer, Long> vectors = new TreeMap<>();

  static VectorIndex open(Path folder, byte @Nullable [] saved) {
    ModelVectors index = new ModelVectors();
    for (ByteReader in = new ByteReader(saved == null ? new byte[0] : saved); in.hasMore(); ) {
      index.vectors.put(in.varint32(), in.varint());
    }
    return index;
  }

  @Override
  public void put(FieldRef field, int ordinal, float @Nullable [] vector) {
    vectors.compute(ordinal, (_, _) -> vector == null ? null : (Long) (long) vector[0]);
  }

  @Override
  public View openView() {
    return new Snapshot(new TreeMap<>(vectors));
  }

  @Override
  public Checkpoint checkpoint() {
    ByteWriter out = new ByteWriter(64);
    vectors.forEach((ordinal, first) -> out.varint(ordinal).varint(first));
    return new Checkpoint() {
      @Override
      public byte[] save() {
        return out.toByteArray();
      }

      @Override
      public void committed() {}
    };
  }

  @Override
  public void close() {}
}
