package io.freshet.testbed.simulate;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The versions of each channel that have been sent, and those that have been acknowledged. */
final class ParentHistory {
  private final long[] issued = new long[Channels.COUNT];
  private final long[] acknowledged = new long[Channels.COUNT];

  long nextVersion(int channel) {
    return ++issued[channel];
  }

  long issued(int channel) {
    return issued[channel];
  }

  void acknowledge(int channel, long version) {
    acknowledged[channel] = Math.max(acknowledged[channel], version);
  }

  /** By channel, the lowest version that a read can find from now on. */
  long[] floors() {
    return acknowledged.clone();
  }

  /** Whether a read of the named channel since these floors can have found it not to be banned. */
  boolean mayHaveBeenHarmless(Object name, long[] floors) {
    return IntStream.range(0, Channels.COUNT)
        .filter(channel -> Schema.channel(channel).equals(name))
        .anyMatch(channel ->
            !LongStream.rangeClosed(floors[channel], issued[channel]).allMatch(Schema::bans));
  }
}
