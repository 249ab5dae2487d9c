package io.freshet.staging.shard;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Rows by id, each held once and overwritten where it lies. They are bytes in large arrays, so the
 * garbage collector never sees a change.
 *
 * <p>A row that outgrows its slot moves to the newest page. Room is made by emptying the oldest
 * page: its rows move too, or are forgotten if the store has them and memory is short.
 *
 * <p>A place stays valid until the cache next changes.
 */
final class RowCache {
  static final int ABSENT = -1;
  static final int USUAL_SLOT_BYTES = 384;

  private static final int OFFSET_BITS = 18;
  private static final int MAX_PAGES = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int CACHE_LINE = 64;

  /** Versions and counters grow by a byte now and then. */
  private static final int ROOM_TO_GROW = 16;

  /** How many bytes may be moved or forgotten for each that is added, which bounds a pause. */
  private static final int CLEANING_PER_BYTE_ADDED = 8;

  // A slot is these four ints, the id and the row. The row's length is 0 once the slot is left.
  private static final int SLOT_LENGTH = 0;
  private static final int HASH = 4;
  private static final int ID_LENGTH = 8;
  private static final int ROW_LENGTH = 12;
  private static final int HEADER = 16;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final int pageBytes;
  private final PositionTable positions;

  /** A ring. A page's slots end where one of length 0 would start. */
  private final byte[] @Nullable [] pages = new byte[MAX_PAGES][];

  private int oldest;
  private int newest;
  private int newestUsed;
  private long heldBytes;
  private long liveBytes;
  private long cleaningCredit;

  /** Keeps the compiler from dropping the reads that warm the processor's cache. */
  @SuppressWarnings("unused")
  private int touched;

  RowCache(long heapBytes, RandomGenerator random) {
    this.pageBytes = Math.clamp(heapBytes / 2048, 512, 1 << OFFSET_BITS);
    this.positions = new PositionTable(random.nextInt());
    pages[newest] = new byte[0];
  }

  /** The largest budget for which a position can name every page, with room to overshoot. */
  long largestBudget() {
    return (long) pageBytes * MAX_PAGES / 4;
  }

  /** What a row takes when it is first put. */
  static int slotBytes(ItemId id, Row row) {
    return HEADER + id.utf8().length + row.bytes().length + ROOM_TO_GROW;
  }

  /** The place of an item's row, or {@link #ABSENT}. */
  int find(ItemId id) {
    byte[] utf8 = id.utf8();
    int place = positions.find(id.hash());
    for (; place != ABSENT; place = positions.next(place)) {
      byte[] page = pageOf(place);
      int from = slotOf(place) + HEADER;
      int length = header(page, slotOf(place), ID_LENGTH);
      if (Arrays.equals(page, from, from + length, utf8, 0, utf8.length)) {
        break;
      }
    }
    return place;
  }

  Row row(int place) {
    byte[] page = pageOf(place);
    int slot = slotOf(place);
    int from = rowStart(page, slot);
    return Row.wrap(Arrays.copyOfRange(page, from, from + header(page, slot, ROW_LENGTH)));
  }

  /** Looks rows up in tight loops ahead of their use, so that their cache misses overlap. */
  void warm(int[] hashes) {
    warm(hashes, hashes.length);
  }

  /** The same for so many of the first. Of the others it reads only the ids. */
  void warm(int[] hashes, int rows) {
    int[] places = new int[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      places[i] = positions.find(hashes[i]);
    }
    int sum = 0;
    for (int i = 0; i < places.length; i++) {
      int place = places[i];
      if (place != ABSENT) {
        byte[] page = pageOf(place);
        int end = Math.min(page.length, slotOf(place) + (i < rows ? USUAL_SLOT_BYTES : 1));
        for (int at = slotOf(place); at < end; at += CACHE_LINE) {
          sum += page[at];
        }
      }
    }
    touched += sum;
  }

  /** Writes the sized id and row of each item with this hash that last changed in a range. */
  void copyChanged(int hash, long after, long through, ByteWriter out) {
    for (int place = positions.find(hash); place != ABSENT; place = positions.next(place)) {
      byte[] page = pageOf(place);
      int slot = slotOf(place);
      int row = rowStart(page, slot);
      long sequence = Row.sequenceAt(page, row);
      if (sequence > after && sequence <= through) {
        int rowLength = header(page, slot, ROW_LENGTH);
        out.varint(row - slot - HEADER).raw(page, slot + HEADER, row);
        out.varint(rowLength).raw(page, row, row + rowLength);
      }
    }
  }

  /**
   * @param place what {@link #find} gave for the id
   */
  void put(int place, ItemId id, Row row) {
    byte[] bytes = row.bytes();
    int wanted = slotBytes(id, row);
    if (place != ABSENT && makeRoom(place, wanted)) {
      setRow(pageOf(place), slotOf(place), bytes);
      return;
    }
    int position = newSlot(wanted);
    byte[] page = requireNonNull(pages[newest]);
    int slot = offset(position);
    INTS.set(page, slot + HASH, id.hash());
    INTS.set(page, slot + ID_LENGTH, id.utf8().length);
    System.arraycopy(id.utf8(), 0, page, slot + HEADER, id.utf8().length);
    setRow(page, slot, bytes);
    cleaningCredit += (long) CLEANING_PER_BYTE_ADDED * wanted;
    if (place == ABSENT) {
      positions.add(id.hash(), position);
    } else {
      leave(pageOf(place), slotOf(place));
      positions.move(place, position);
    }
  }

  /**
   * Takes a step towards holding little waste, and no more than a budget.
   *
   * @param storedThrough rows that changed after this sequence are never forgotten
   * @param unstoredBytes about what those rows take
   */
  void shrink(long budgetBytes, long storedThrough, long unstoredBytes) {
    cleaningCredit += CACHE_LINE;
    while (oldest != newest && isWasteful(budgetBytes, unstoredBytes)) {
      if (cleaningCredit < 0) {
        return;
      }
      cleanOldest(liveBytes > budgetBytes * 3 / 4 ? storedThrough : 0);
    }
    cleaningCredit = 0;
  }

  long heldBytes() {
    return heldBytes;
  }

  private boolean isWasteful(long budgetBytes, long unstoredBytes) {
    long spare = 2L * pageBytes;
    return heldBytes > liveBytes * 4 / 3 + spare
        || heldBytes > Math.max(budgetBytes, 2 * unstoredBytes + spare);
  }

  private void cleanOldest(long forgetThrough) {
    byte[] page = requireNonNull(pages[oldest]);
    int slot = 0;
    while (slot + HEADER <= page.length && header(page, slot, SLOT_LENGTH) > 0) {
      int length = header(page, slot, SLOT_LENGTH);
      if (header(page, slot, ROW_LENGTH) > 0) {
        int place = positions.placeOf(header(page, slot, HASH), oldest << OFFSET_BITS | slot);
        if (Row.sequenceAt(page, rowStart(page, slot)) <= forgetThrough) {
          positions.remove(place);
        } else {
          int position = newSlot(length);
          System.arraycopy(page, slot, requireNonNull(pages[newest]), offset(position), length);
          positions.move(place, position);
        }
        leave(page, slot);
      }
      slot += length;
    }
    pages[oldest] = null;
    oldest = (oldest + 1) % MAX_PAGES;
    heldBytes -= page.length;
    cleaningCredit -= page.length;
  }

  /** Whether the slot suits a row that wants this length. The last one can grow. */
  private boolean makeRoom(int place, int wanted) {
    byte[] page = pageOf(place);
    int slot = slotOf(place);
    int length = header(page, slot, SLOT_LENGTH);
    if (wanted - ROOM_TO_GROW <= length) {
      // A tombstone leaves its large slot behind.
      return 2 * wanted > length;
    }

    boolean last =
        positions.position(place) >>> OFFSET_BITS == newest && slot + length == newestUsed;
    if (!last || slot + wanted > page.length) {
      return false;
    }
    INTS.set(page, slot + SLOT_LENGTH, wanted);
    newestUsed = slot + wanted;
    liveBytes += wanted - length;
    return true;
  }

  private int newSlot(int length) {
    if (newestUsed + length > requireNonNull(pages[newest]).length) {
      newest = (newest + 1) % MAX_PAGES;
      verify(pages[newest] == null, "the store has fallen too far behind the rows");
      pages[newest] = new byte[Math.max(length, pageBytes)];
      heldBytes += Math.max(length, pageBytes);
      newestUsed = 0;
    }
    int slot = newestUsed;
    INTS.set(pages[newest], slot + SLOT_LENGTH, length);
    newestUsed += length;
    liveBytes += length;
    return newest << OFFSET_BITS | slot;
  }

  private void leave(byte[] page, int slot) {
    INTS.set(page, slot + ROW_LENGTH, 0);
    liveBytes -= header(page, slot, SLOT_LENGTH);
  }

  private static void setRow(byte[] page, int slot, byte[] row) {
    INTS.set(page, slot + ROW_LENGTH, row.length);
    System.arraycopy(row, 0, page, rowStart(page, slot), row.length);
  }

  private byte[] pageOf(int place) {
    return requireNonNull(pages[positions.position(place) >>> OFFSET_BITS]);
  }

  private int slotOf(int place) {
    return offset(positions.position(place));
  }

  private static int offset(int position) {
    return position & ((1 << OFFSET_BITS) - 1);
  }

  private static int rowStart(byte[] page, int slot) {
    return slot + HEADER + header(page, slot, ID_LENGTH);
  }

  private static int header(byte[] page, int slot, int part) {
    return (int) INTS.get(page, slot + part);
  }
}
