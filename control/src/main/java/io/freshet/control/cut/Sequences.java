package io.freshet.control.cut;

import com.google.common.primitives.Longs;
import io.freshet.control.layout.KeeperPlanner;
import io.freshet.control.wire.Epoch;
import java.util.Arrays;
import java.util.List;

/** Vectors of one range's sequences. A vector may stop short, and then the rest are 0. */
final class Sequences {
  private Sequences() {}

  /** The least that an epoch's vector is. */
  static List<Long> floorOf(Epoch epoch) {
    return epoch.getFloorMillis() == 0
        ? epoch.getFloorList()
        : max(epoch.getFloorList(), only(KeeperPlanner.TIME_PLACE, epoch.getFloorMillis()));
  }

  static List<Long> only(int place, long sequence) {
    long[] sequences = new long[place + 1];
    sequences[place] = sequence;
    return Longs.asList(sequences);
  }

  static long at(List<Long> sequences, int index) {
    return index < sequences.size() ? sequences.get(index) : 0;
  }

  static List<Long> max(List<Long> one, List<Long> other) {
    if (one.isEmpty() || other.isEmpty()) {
      return one.isEmpty() ? other : one;
    }
    long[] max = new long[Math.max(one.size(), other.size())];
    Arrays.setAll(max, index -> Math.max(at(one, index), at(other, index)));
    return Longs.asList(max);
  }
}
