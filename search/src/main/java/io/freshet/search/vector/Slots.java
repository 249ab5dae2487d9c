package io.freshet.search.vector;

/**
 * Vectors of one width, by cluster, and within a cluster those farthest from the centre first. A
 * slot never changes, and may since have been replaced. Any thread may read.
 */
sealed interface Slots permits Block, Run {
  Clusters clusters();

  /** A cluster's first slot. The one after the last cluster gives the number of slots. */
  int start(int cluster);

  /** The lowest cosine of a member with the cluster's centre. */
  float loosest(int cluster);

  /** Copies the {@link Sketch}es of some slots. */
  void sketches(int from, int count, long[] into, int at);

  /** The slot's code, in an array of the caller's. */
  Code code(int slot, byte[] into);

  /** Starts to bring a slot's code into the cache, and returns a number that means nothing. */
  int touch(int slot);

  /** Whether a slot holds its item's vector, given that vector's position in the log. */
  boolean isCurrent(int slot, long position);

  default int size() {
    return start(clusters().count());
  }
}
