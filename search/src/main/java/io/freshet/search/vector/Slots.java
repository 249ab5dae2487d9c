package io.freshet.search.vector;

/**
 * Vectors of one width, by cluster, and within a cluster those farthest from the centre first. A
 * slot never changes, and may since have been replaced. Any thread may read.
 */
sealed interface Slots permits Block, Run, SortedLog {
  /** Names it in a cache, without keeping it. */
  Object identity();

  Clusters clusters();

  Extents extents();

  int size();

  /** Copies the {@link Sketch}es of some slots. */
  void sketches(int from, int count, long[] into, int at);

  /** The last word of a slot's sketch. */
  long label(int slot);

  /** The slot's code, in an array of the caller's. */
  Code code(int slot, byte[] into);

  /** Starts to bring a slot's code into the cache, and returns a number that means nothing. */
  int touch(int slot);

  /** Whether a slot holds its item's vector, given that vector's position in the log. */
  boolean isCurrent(int slot, long position);
}
