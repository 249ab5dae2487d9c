package io.freshet.testbed.workload;

import java.util.List;
import org.apache.commons.rng.UniformRandomProvider;

/** Random numbers that depend only on their keys (SplitMix64). For one thread. */
public final class Dice implements UniformRandomProvider {
  private long state;

  public Dice(long seed, long... keys) {
    state = seed;
    for (long key : keys) {
      state = nextLong() ^ key;
    }
  }

  @Override
  public long nextLong() {
    state += 0x9e3779b97f4a7c15L;
    long mixed = (state ^ (state >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  public boolean percent(int chance) {
    return nextInt(100) < chance;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }
}
