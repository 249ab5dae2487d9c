package io.freshet.server.erasure;

import java.util.OptionalLong;

/**
 * The rounds that are not done before a pass over all rows. It is stored beside the {@link Order}.
 *
 * @param from every round from this one on waits; 0 if none does
 * @param wantedAt a pass must begin in this round or later; 0 if none must
 * @param completing the round that the last pass made which earlier rounds had waited for
 */
record PassWait(long from, long wantedAt, long completing) {
  static final StoredRecord<PassWait> STORED =
      new StoredRecord<>("erasure/pass-wait", PassWait.class);
  static final PassWait NONE = new PassWait(0, 0, 0);

  boolean isOpen() {
    return wantedAt > 0;
  }

  /**
   * The round after which one is done, where 0 is the latest. It is empty until a pass has ended.
   *
   * @param order as it was read after this
   */
  OptionalLong completing(long asked, Order order) {
    if (asked == 0) {
      return isOpen() || order.awaitsPass() ? OptionalLong.empty() : OptionalLong.of(order.round());
    }
    return from > 0 && asked >= from
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(asked, completing));
  }

  PassWait wantingPassAt(long round) {
    return new PassWait(from, Math.max(wantedAt, round), completing);
  }

  /** Later rounds wait too, since a command that names several ids asks only about its last. */
  PassWait holdingFrom(long round) {
    return new PassWait(from > 0 ? Math.min(from, round) : round, wantedAt, completing)
        .wantingPassAt(round);
  }

  PassWait afterPass(long beganAt, long made) {
    if (!isOpen()) {
      return this;
    }
    long last = Math.max(completing, made);
    return beganAt >= wantedAt
        ? new PassWait(0, 0, last)
        : new PassWait(from > 0 ? Math.max(from, beganAt + 1) : 0, wantedAt, last);
  }
}
