package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.LogEvent;
import io.freshet.model.LogEvent.Kind;
import io.freshet.model.Version;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Target;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes that MySQL's log leaves without an order. A compressed transaction is one entry
 * of that log, in which each statement numbers its rows from 0. So a row's second change may pass
 * for a copy, or for the earlier one. One thread uses it.
 */
final class CompressedTransactions {
  static final String CAUSE =
      "a row's changes have no order (turn off MySQL's binlog_transaction_compression)";

  /** An entry that is not compressed has about 8 KB by default. */
  private static final int MOST_CHANGES = 100_000;

  private record Seen(Kind kind, long position, @Nullable Version version, ItemId id, int digest) {}

  private record Entry(long position, Set<Seen> changes, Map<ItemId, Seen> last) {}

  /** By partition, the entry that is being read. */
  private final Map<Long, Entry> entries = new HashMap<>();

  /** Whether staging may misjudge this change. It must be given each one, in its order. */
  boolean losesOrder(Reading reading) {
    LogEvent log = reading.event().log();
    Target target = reading.target();
    if (!(reading.event() instanceof ReadEvent read)
        || read.entry() == 0
        || log == null
        || log.isOfSnapshot()
        || target == null) {
      return false;
    }
    long stream = read.inStream().stream();
    Entry entry = entries.get(stream);
    if (entry == null || entry.position() != read.entry()) {
      entry = new Entry(read.entry(), new HashSet<>(), new HashMap<>());
      entries.put(stream, entry);
    }
    Change change = reading.change();
    Seen seen =
        new Seen(
            log.kind(),
            log.position(),
            change instanceof Change.Versioned named ? named.version() : null,
            target.id(),
            change instanceof Change.Valued value ? Arrays.hashCode(value.fields().bytes()) : 0);
    if (!entry.changes().add(seen)) {
      return false;
    }
    if (entry.changes().size() > MOST_CHANGES) {
      entries.remove(stream);
      return true;
    }
    Seen last = entry.last().put(target.id(), seen);
    return last != null && !follows(seen, last, log.numbering());
  }

  private static boolean follows(Seen next, Seen last, LogEvent.Numbering numbering) {
    boolean changesKey =
        next.position() == last.position()
            && last.kind() == Kind.DELETE
            && next.kind() == Kind.INSERT;
    boolean columnRises =
        numbering == LogEvent.Numbering.COLUMN
            && next.kind() == Kind.UPDATE
            && last.kind() != Kind.DELETE
            && next.version() != null
            && next.version().isAfter(last.version());
    return next.position() > last.position() || changesKey || columnRises;
  }
}
