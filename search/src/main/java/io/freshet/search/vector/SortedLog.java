package io.freshet.search.vector;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The log's older blocks, sorted by the last run's clusters, so that a search skips most of them
 * too. It is on the heap, and the codes stay in their blocks. The next merge keeps its sketches.
 */
final class SortedLog implements Slots {
  private final Object identity = new Object();
  private final Clusters clusters;
  private final Extents extents;
  private final Block[] blocks;
  private final int words;
  private final int blockBits;
  private final long[] sketches;

  /** By slot, how far into the log it was written. */
  private final int[] offsets;

  /** The other way round. */
  private final int[] slots;

  /**
   * @param source has a run
   * @param first the first blocks of its log, all full, and at least those that are sorted already
   */
  SortedLog(VectorStore.View source, List<Block> first) {
    int inRuns = source.inRuns();
    SortedLog older = source.sorted();
    clusters = source.runs().getLast().clusters();
    blocks = first.toArray(Block[]::new);
    words = Sketch.words(source.width());
    blockBits = Integer.numberOfTrailingZeros(Block.capacity(source.width()));
    int size = blocks.length << blockBits;
    int placed = older == null ? 0 : older.size();
    Sorting sorting =
        new Sorting(source, IntStream.range(inRuns, inRuns + size).toArray(), placed, clusters);
    extents = sorting.extents();
    sketches = new long[size * words];
    offsets = new int[size];
    slots = new int[size];
    for (int slot = 0; slot < size; slot++) {
      System.arraycopy(sorting.sketch(slot), 0, sketches, slot * words, words);
      int from = sorting.address(slot) - inRuns;
      offsets[slot] = older != null && from < placed ? older.offsets[from] : from;
      slots[offsets[slot]] = slot;
    }
  }

  int blockCount() {
    return blocks.length;
  }

  /** The slot of the vector that was written so far into the log. */
  int slotAt(int offset) {
    return slots[offset];
  }

  @Override
  public Object identity() {
    return identity;
  }

  @Override
  public Clusters clusters() {
    return clusters;
  }

  @Override
  public Extents extents() {
    return extents;
  }

  @Override
  public int size() {
    return offsets.length;
  }

  @Override
  public void sketches(int from, int count, long[] into, int at) {
    System.arraycopy(sketches, from * words, into, at, count * words);
  }

  @Override
  public long label(int slot) {
    return sketches[(slot + 1) * words - 1];
  }

  @Override
  public Code code(int slot, byte[] into) {
    return blockOf(slot).code(inBlock(slot), into);
  }

  @Override
  public int touch(int slot) {
    return blockOf(slot).touch(inBlock(slot));
  }

  @Override
  public boolean isCurrent(int slot, long position) {
    return blockOf(slot).isCurrent(inBlock(slot), position);
  }

  private Block blockOf(int slot) {
    return blocks[offsets[slot] >>> blockBits];
  }

  private int inBlock(int slot) {
    return offsets[slot] & ((1 << blockBits) - 1);
  }
}
