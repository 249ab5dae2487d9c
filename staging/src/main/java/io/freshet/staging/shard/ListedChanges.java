package io.freshet.staging.shard;

import com.google.common.primitives.Bytes;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.runtime.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names in the store the item of each of a shard's last million changes. A search replica that the
 * {@link ChangeLog} no longer reaches then catches up by what changed, and not by a scan.
 *
 * <p>The lists are a ring of keys, written with the rows. Each says which sequences it covers, and
 * any may be missing, so nothing but time depends on them. One write-back uses it at a time.
 */
final class ListedChanges {
  private static final byte PREFIX = 'c';
  private static final int CHANGES_A_LIST = 1024;
  private static final int LISTS = 1024;

  /** Reading a row by its id costs about as much as scanning so many. */
  private static final int ROWS_SCANNED_PER_READ = 4;

  private static final int CHANGES_WORTH_LISTING_ANYWHERE = 128;

  /**
   * One change.
   *
   * @param previous the sequence of its item's change before it
   * @param id null if it changed no item
   */
  record Listed(long sequence, long previous, @Nullable ItemId id) {}

  // The newest list, which covers (after, through].
  private long after;
  private long through;
  private final ByteWriter changes = new ByteWriter(0);

  /** Goes on with the list that ends at the store's sequence, if there is one. */
  ListedChanges(KeyValueStore store, long sequence) {
    after = sequence;
    through = sequence;
    List<Listed> last = decode(store.get(keyAfter(sequence)));
    if (!last.isEmpty() && last.getLast().sequence() == sequence) {
      after = last.getFirst().sequence() - 1;
      last.forEach(this::append);
    }
  }

  /** Whether following so many changes is cheaper than a scan of so many rows. */
  static boolean isWorthFollowing(long changes, long rows) {
    return changes <= Math.max(CHANGES_WORTH_LISTING_ANYWHERE, rows / ROWS_SCANNED_PER_READ);
  }

  /** The writes that list the changes in (from, to]. Each is made only when its turn comes. */
  Stream<KeyValueStore.Write> add(ChangeLog.Range log, long from, long to) {
    return LongStream.iterate(from, at -> at < to, ListedChanges::endOfListAfter)
        .mapToObj(at -> addToOneList(log, at, Math.min(to, endOfListAfter(at))));
  }

  private KeyValueStore.Write addToOneList(ChangeLog.Range log, long from, long to) {
    if (from != through || from % CHANGES_A_LIST == 0) {
      after = from;
      changes.clear();
    }
    for (long sequence = from + 1; sequence <= to; sequence++) {
      ChangeLog.Entry entry = log.entry(sequence);
      append(new Listed(sequence, entry.previous(), entry.id()));
    }
    through = to;
    byte[] start = new ByteWriter(Long.BYTES).varint(after).toByteArray();
    return new KeyValueStore.Write(keyAfter(from), Bytes.concat(start, changes.toByteArray()));
  }

  private void append(Listed change) {
    ItemId id = change.id();
    changes
        .varint(change.sequence() - change.previous())
        .sized(id == null ? new byte[0] : id.utf8());
  }

  /** The changes that follow a sequence, up to the end of their list; none if that is missing. */
  static List<Listed> after(KeyValueStore.Snapshot store, long sequence) {
    List<Listed> list = decode(store.get(keyAfter(sequence)));
    long skipped = list.isEmpty() ? -1 : sequence + 1 - list.getFirst().sequence();
    return skipped < 0 || skipped >= list.size()
        ? List.of()
        : list.subList((int) skipped, list.size());
  }

  private static List<Listed> decode(byte @Nullable [] stored) {
    List<Listed> list = new ArrayList<>();
    if (stored != null) {
      ByteReader in = new ByteReader(stored);
      for (long sequence = in.varint() + 1; in.hasMore(); sequence++) {
        long previous = sequence - in.varint();
        byte[] id = in.sized();
        list.add(new Listed(sequence, previous, id.length == 0 ? null : ItemId.fromUtf8(id)));
      }
    }
    return list;
  }

  static long endOfListAfter(long sequence) {
    return (sequence / CHANGES_A_LIST + 1) * CHANGES_A_LIST;
  }

  static byte[] keyAfter(long sequence) {
    char place = (char) (sequence / CHANGES_A_LIST % LISTS);
    return ByteBuffer.allocate(1 + Character.BYTES).put(PREFIX).putChar(place).array();
  }
}
