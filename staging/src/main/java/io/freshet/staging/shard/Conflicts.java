package io.freshet.staging.shard;

import io.freshet.model.Fields;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;

/** Bounds the stored values that the conflicts of one log entry send back. */
final class Conflicts {
  private static final int MOST_BYTES = 4 << 20;

  private long bytes;

  /** The version goes with the value, so that no client expects one whose value it has not seen. */
  Decision bounded(Decision decision) {
    Fields current = decision.current();
    if (current == null) {
      return decision;
    }
    if (bytes < MOST_BYTES) {
      bytes += current.bytes().length;
      return decision;
    }
    String reason =
        decision.reason()
            + "; the stored value is left out, since many large ones conflict at once";
    return new Decision(decision.outcome(), null, null, List.of(), null, reason);
  }
}
