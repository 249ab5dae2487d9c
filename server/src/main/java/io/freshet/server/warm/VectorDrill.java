package io.freshet.server.warm;

import java.time.Duration;
import org.apache.lucene.util.VectorUtil;

/**
 * Has the comparison of vectors compiled first. Until the optimizing compiler has done that, it
 * takes a thousand times as long, and a rehearsal's few vectors never make it hot.
 */
final class VectorDrill {
  private static final int ROUNDS = 1000;
  private static final int CALLS_A_ROUND = 1000;
  private static final Duration LONGEST = Duration.ofSeconds(1);

  private VectorDrill() {}

  static void run() {
    byte[][] vectors = {new byte[64], new byte[128], new byte[128], new byte[512]};
    long began = System.nanoTime();
    for (int round = 0; round < ROUNDS && System.nanoTime() - began < LONGEST.toNanos(); round++) {
      for (int call = 0; call < CALLS_A_ROUND; call++) {
        byte[] vector = vectors[call % vectors.length];
        vector[0] = (byte) VectorUtil.dotProduct(vector, vector);
      }
    }
  }
}
