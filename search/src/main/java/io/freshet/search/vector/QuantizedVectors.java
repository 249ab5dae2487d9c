package io.freshet.search.vector;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.VectorIndex;
import io.freshet.search.vector.VectorView.Part;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** One shard's vectors: the writing side of the log. {@link VectorScan} searches its views. */
public final class QuantizedVectors implements VectorIndex {
  /** A full block is rewritten once only this share of it is live, which bounds the dead weight. */
  private static final double LEAST_LIVE_SHARE = 0.7;

  private final BlockFiles files;
  private final Map<FieldRef, Places> places = new HashMap<>();
  private final Map<Block.Kind, Block> filling = new LinkedHashMap<>();
  private final Set<Block> sparse = new LinkedHashSet<>();

  /** Replaced, never changed, since views share it. */
  private List<Part> full = List.of();

  private long nextBlockId;

  /** The epoch of the next view. */
  private long epoch = 1;

  private QuantizedVectors(BlockFiles files) {
    this.files = files;
  }

  /** This is a {@link VectorIndex.Factory}. */
  public static QuantizedVectors open(Path folder, byte @Nullable [] saved) throws IOException {
    QuantizedVectors vectors = new QuantizedVectors(new BlockFiles(folder));
    vectors.restore(vectors.files.load(saved));
    return vectors;
  }

  private void restore(List<Block> blocks) {
    for (Block block : blocks) {
      nextBlockId = Math.max(nextBlockId, block.id + 1);
      for (int slot = 0; slot < block.size(); slot++) {
        if (block.isLive(slot, epoch)) {
          placesOf(block.kind.field()).set(block.ordinals[slot], block, slot);
        }
      }
      if (!block.isFull()) {
        filling.put(block.kind, block);
      }
    }
    full = blocks.stream().filter(Block::isFull).map(QuantizedVectors::whole).toList();
    blocks.forEach(this::noteIfSparse);
  }

  @Override
  public void put(FieldRef field, int ordinal, float @Nullable [] vector) {
    Places held = placesOf(field);
    Block old = held.block(ordinal);
    if (old != null) {
      old.retire(held.slots[ordinal], epoch);
      held.blocks[ordinal] = null;
      noteIfSparse(old);
    }
    Code code = vector == null ? null : Code.of(vector);
    if (vector != null && code != null) {
      append(new Block.Kind(field, code.components().length), ordinal, vector.length, code);
    }
    // One block at a time, so that no write pays for many.
    if (!sparse.isEmpty()) {
      rewrite(sparse.iterator().next());
    }
  }

  @Override
  public View openView() {
    return snapshot();
  }

  @Override
  public Checkpoint checkpoint() {
    return files.checkpoint(snapshot());
  }

  @Override
  public void close() throws IOException {
    files.close();
  }

  private VectorView snapshot() {
    return new VectorView(
        epoch++, full, filling.values().stream().map(QuantizedVectors::whole).toList());
  }

  private void append(Block.Kind kind, int ordinal, int dimensions, Code code) {
    Block block = filling.computeIfAbsent(kind, _ -> new Block(nextBlockId++, kind));
    placesOf(kind.field()).set(ordinal, block, block.append(ordinal, dimensions, code));
    if (block.isFull()) {
      filling.remove(kind);
      full = Stream.concat(full.stream(), Stream.of(whole(block))).toList();
      noteIfSparse(block);
    }
  }

  private void noteIfSparse(Block block) {
    if (block.isFull() && block.live() < LEAST_LIVE_SHARE * block.capacity()) {
      sparse.add(block);
    }
  }

  /** Moves the live slots to the end of the log. Older views still see them where they were. */
  private void rewrite(Block block) {
    sparse.remove(block);
    full = full.stream().filter(part -> part.block().id != block.id).toList();
    for (int slot = 0; slot < block.size(); slot++) {
      if (block.isLive(slot, epoch)) {
        append(block.kind, block.ordinals[slot], block.dimensions[slot], block.code(slot));
      }
    }
  }

  private Places placesOf(FieldRef field) {
    return places.computeIfAbsent(field, _ -> new Places());
  }

  private static Part whole(Block block) {
    return new Part(block, block.size());
  }

  /** By ordinal, the slot that holds an item's present vector of one field. */
  private static final class Places {
    private @Nullable Block[] blocks = new Block[0];
    private short[] slots = new short[0];

    @Nullable Block block(int ordinal) {
      return ordinal < blocks.length ? blocks[ordinal] : null;
    }

    void set(int ordinal, Block block, int slot) {
      if (ordinal >= blocks.length) {
        slots = ArrayUtil.grow(slots, ordinal + 1);
        blocks = Arrays.copyOf(blocks, slots.length);
      }
      blocks[ordinal] = block;
      slots[ordinal] = (short) slot;
    }
  }
}
