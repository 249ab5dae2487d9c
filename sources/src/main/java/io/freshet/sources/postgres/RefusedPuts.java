package io.freshet.sources.postgres;

import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.sources.stream.Target;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that tombstones have refused lately, for the creation that follows in their transaction.
 * Any thread may call.
 */
final class RefusedPuts {
  private static final long MAX_BYTES = 8 << 20;
  private static final int BYTES_OF_AN_ENTRY = 200;

  private final Map<Target, Change.Versioned> last = new HashMap<>();
  private long bytes;

  /** No transaction up to this one is known whole. */
  private @Nullable Version forgotten;

  /** Takes every refused change, since one that is no whole row outdates the row before it. */
  synchronized void note(Change.Versioned change) {
    if (change instanceof Change.Remove && !last.containsKey(Target.of(change))) {
      // Every delete that cascades brings one.
      return;
    }
    last.merge(
        Target.of(change),
        change,
        (old, _) -> old.version().isAfter(change.version()) ? old : change);
    bytes += BYTES_OF_AN_ENTRY;
    bytes += change instanceof Change.Valued value ? value.fields().bytes().length : 0;
    if (bytes > MAX_BYTES) {
      last.values().forEach(each -> forgotten = Version.max(forgotten, transactionOf(each)));
      last.clear();
      bytes = 0;
    }
  }

  /** The row that a creation's transaction has left in a group; null if that is not known. */
  synchronized Change.@Nullable Put before(Change.Versioned creation, int group) {
    Version transaction = transactionOf(creation);
    return last.get(new Target(creation.id(), group)) instanceof Change.Put put
            && transactionOf(put).equals(transaction)
            && transaction.isAfter(forgotten)
        ? put
        : null;
  }

  synchronized void forget(Change.Put put) {
    last.replace(Target.of(put), put, new Change.Announce(put.id(), put.group(), put.version()));
  }

  private static Version transactionOf(Change.Versioned change) {
    return Version.of(change.version().part(0), change.version().part(1));
  }
}
