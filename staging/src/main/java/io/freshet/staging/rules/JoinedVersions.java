package io.freshet.staging.rules;

import io.freshet.model.Version;
import org.jspecify.annotations.Nullable;

/**
 * The version of a linked or derived cell: that of the group which it follows (the head), and then
 * the parent's or the model (the tail). If a read would go back at that version, the head gives way
 * to the start of the version already shown, with one part more, which is counted up as needed. So
 * a version still ends in its tail, and does not grow.
 */
record JoinedVersions(Version head, Version tail) {
  /** The lowest such version that is not below one already shown. */
  Version atLeast(@Nullable Version shown) {
    return from(shown, 0);
  }

  Version above(@Nullable Version shown) {
    return from(shown, 1);
  }

  private Version from(@Nullable Version shown, int leastOrder) {
    Version plain = head.append(tail);
    if (shown == null || plain.compareTo(shown) >= leastOrder) {
      return plain;
    }

    int last = head.size();
    Version start = head;
    for (int part = 0; part <= last; part++) {
      start = start.withPart(part, shown.part(part));
    }
    if (start.append(tail).compareTo(shown) >= leastOrder) {
      return start.append(tail);
    }
    return shown.part(last) < Long.MAX_VALUE
        ? start.withPart(last, shown.part(last) + 1).append(tail)
        : shown.append(Version.of(1)).append(tail);
  }
}
