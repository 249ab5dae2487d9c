package io.freshet.control.cut;

import com.google.common.primitives.Longs;
import io.freshet.control.wire.Epoch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the keepers of one epoch have answered in one round, and what follows from it. */
final class Answers {
  private final Epoch epoch;
  private final int majority;
  private final Map<Integer, List<Long>> first = new LinkedHashMap<>();
  private final Map<Integer, List<Long>> latest = new HashMap<>();

  Answers(Epoch epoch) {
    this.epoch = epoch;
    majority = epoch.getKeepersCount() / 2 + 1;
  }

  void add(int keeper, List<Long> answer) {
    List<Long> sequences = Sequences.max(answer, Sequences.floorOf(epoch));
    first.putIfAbsent(keeper, sequences);
    latest.merge(keeper, sequences, Sequences::max);
  }

  int majority() {
    return majority;
  }

  /** The keepers that have answered, the quickest first. */
  Set<Integer> keepers() {
    return first.keySet();
  }

  boolean areMajority() {
    return first.size() >= majority;
  }

  /**
   * At or above whatever a majority held when the round began: the highest answer of the majority
   * that answered lowest.
   */
  List<Long> needed() {
    return ranked(first.values(), majority - 1);
  }

  /** The highest sequences that a majority is known to hold. */
  List<Long> held() {
    return ranked(latest.values(), latest.size() - majority);
  }

  /** Whether a keeper is known to hold these sequences, for the shards that matter. */
  boolean holds(int keeper, List<Long> sequences, BitSet shards) {
    List<Long> answer = latest.get(keeper);
    return answer != null && covers(answer, sequences, shards);
  }

  static boolean covers(List<Long> higher, List<Long> lower, BitSet shards) {
    return shards.stream().allMatch(at -> Sequences.at(higher, at) >= Sequences.at(lower, at));
  }

  private List<Long> ranked(Collection<List<Long>> answers, int rank) {
    long[] ranked = new long[answers.stream().mapToInt(List::size).max().orElseThrow()];
    long[] column = new long[answers.size()];
    for (int shard = 0; shard < ranked.length; shard++) {
      int row = 0;
      for (List<Long> answer : answers) {
        column[row++] = Sequences.at(answer, shard);
      }
      Arrays.sort(column);
      ranked[shard] = column[rank];
    }
    return Longs.asList(ranked);
  }
}
