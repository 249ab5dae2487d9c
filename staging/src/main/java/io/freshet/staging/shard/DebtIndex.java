package io.freshet.staging.shard;

import com.google.common.primitives.Longs;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which items owe which group. It changes in the same step as the row, so no debt is ever lost.
 * Each group has a live and a bulk list, so that live debts never wait behind bulk ones. A linked
 * group also lists its owed parents so, and apart from all others the items that wait with them.
 *
 * <p>No rule reads it, so replicas need not agree on which list holds a debt.
 */
public final class DebtIndex {
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;
  private static final int MAX_TIMED = 20_000;
  private static final byte PREFIX = 'o';
  private static final int NO_LIST = -1;

  // The numbers of these lists are stored. Each is added to a group's id.
  private static final int WITH_PARENT_LISTS = 1 << 20;
  private static final int PARENT_LISTS = 2 << 20;
  private static final int BULK_PARENT_LISTS = 3 << 20;

  /** When a list's debts arose. Those past the limit, or from before a restart, share one time. */
  private static final class Ages {
    final LinkedHashMap<ItemId, Moment> since = new LinkedHashMap<>();
    Moment untimedSince;

    /** The sequence at which a debt last left the list. */
    long lastPaid;

    Ages(Moment untimedSince) {
      this.untimedSince = untimedSince;
    }
  }

  private record Moment(long nanos, long sequence) {}

  private final SideKeys keys;
  private final SortedMap<Integer, Long> counts = new TreeMap<>();
  private final Map<Integer, Ages> ages = new HashMap<>();
  private final long openedAt;

  /** In all groups together. Every live write asks, and there are seldom any. */
  private long bulkDebts;

  DebtIndex(SideKeys keys, Map<Integer, Long> counts, long nowNanos) {
    this.keys = keys;
    counts.forEach(this::addToCount);
    this.openedAt = nowNanos;
  }

  /**
   * Follows the change of an item's cell. The cell says whether a derived or linked group's debt is
   * bulk. An announced one is, if a lookup pays it and only bulk rows have raised it.
   *
   * @param group null if it was removed for good
   * @param isOwner whether the group owns the items
   * @param byBulk whether a bulk row made the change
   */
  void update(
      ItemId id,
      Cell before,
      Cell after,
      @Nullable GroupSpec group,
      boolean isOwner,
      boolean byBulk,
      long nowNanos) {
    int from = holderOf(id, before);
    int bulk = list(after.group(), true);
    boolean staysBulk = from == bulk && (byBulk || Objects.equals(before.owed(), after.owed()));
    int to =
        isOwner && waitsToBeDeleted(after, group)
            ? bulk
            : listFor(after, group, staysBulk || (from == NO_LIST && byBulk));
    move(id, from, to, new Moment(nowNanos, after.changedAt()));
  }

  /** Such an item is hidden already and its connector waits on purpose, so nothing is overdue. */
  private static boolean waitsToBeDeleted(Cell owner, @Nullable GroupSpec group) {
    return group != null
        && group.lookup() == null
        && owner.hidesInDoubt()
        && Holds.owesOnlyADoubt(owner);
  }

  /**
   * Lists a parent, under its name, exactly if its cell is owed.
   *
   * @param byBulk whether a debt that is new is bulk. Release 0.5.0 would never pay such a one
   */
  void updateParent(ItemId parent, Cell cell, boolean byBulk, long nowNanos) {
    ItemId name = Parents.nameOf(parent);
    int from = holderOfParent(name, cell.group());
    int to = from != NO_LIST ? from : parentList(cell.group(), byBulk);
    move(name, from, cell.owed() != null ? to : NO_LIST, new Moment(nowNanos, cell.changedAt()));
  }

  private int holderOfParent(ItemId name, int group) {
    int live = parentList(group, false);
    int bulk = parentList(group, true);
    return holds(live, name) ? live : holds(bulk, name) ? bulk : NO_LIST;
  }

  boolean hasBulk(int group) {
    return bulkDebts > 0 && count(list(group, true)) + count(parentList(group, true)) > 0;
  }

  /** Whether an item or a parent owes the group to its lookup, as bulk work. */
  boolean isAnnouncedInBulk(ItemId id, Row row, GroupSpec group) {
    return owesLookup(id, row, group)
        && (Parents.isParent(id)
            ? !holds(parentList(group.id(), false), Parents.nameOf(id))
            : holderOf(id, row.cell(group.id())) == list(group.id(), true));
  }

  /** Makes what an item or a parent owes to the group's lookup, if anything, bulk or live. */
  void relist(ItemId id, Row row, @Nullable GroupSpec group, boolean bulk, long nowNanos) {
    if (group == null || !owesLookup(id, row, group)) {
      return;
    }
    Cell cell = row.cell(group.id());
    Moment now = new Moment(nowNanos, cell.changedAt());
    if (Parents.isParent(id)) {
      ItemId name = Parents.nameOf(id);
      move(name, holderOfParent(name, group.id()), parentList(group.id(), bulk), now);
    } else {
      move(id, holderOf(id, cell), list(group.id(), bulk), now);
    }
  }

  private static boolean owesLookup(ItemId id, Row row, GroupSpec group) {
    return group.lookup() != null
        && (Parents.isParent(id) ? Parents.groupOf(id) == group.id() : group.link() == null)
        && !row.isDeleted()
        && row.cell(group.id()).owed() != null;
  }

  private static int listFor(Cell cell, @Nullable GroupSpec group, boolean announcedInBulk) {
    if (cell.owed() == null) {
      return NO_LIST;
    }
    boolean linked = group != null && group.link() != null;
    boolean computed = linked || (group != null && group.derive() != null);
    boolean lookedUp = group != null && group.lookup() != null;
    boolean isBulk = computed ? cell.bulk() : (announcedInBulk && lookedUp);
    return linked && LinkRules.waitsWithParent(cell)
        ? WITH_PARENT_LISTS + cell.group()
        : list(cell.group(), isBulk);
  }

  /** The configuration that chose a debt's list may be gone, so the lists themselves are asked. */
  private int holderOf(ItemId id, Cell cell) {
    if (cell.owed() == null) {
      return NO_LIST;
    }
    int live = list(cell.group(), false);
    int bulk = list(cell.group(), true);
    if (LinkRules.waitsWithParent(cell) && count(WITH_PARENT_LISTS + cell.group()) > 0) {
      return holds(live, id) ? live : WITH_PARENT_LISTS + cell.group();
    }
    return count(bulk) > 0 && !holds(live, id) ? bulk : live;
  }

  private boolean holds(int list, ItemId id) {
    Map<ItemId, Moment> known = agesOf(list).since;
    return known.containsKey(id)
        || (known.size() < count(list) && keys.get(RowKeys.withId(prefix(list), id, 0)) != null);
  }

  /**
   * Drops the keys that stand for no debt, and counts the rest anew. Releases up to 0.3.0 left such
   * keys when a row changed while its group was removed. Call it before anything has changed.
   */
  void mend(KeyValueStore store) {
    counts.clear();
    bulkDebts = 0;
    store.scan(
        new byte[] {PREFIX},
        new byte[] {PREFIX + 1},
        (key, _) -> {
          int list = ByteBuffer.wrap(key).getInt(1);
          if (standsForADebt(store, list, RowKeys.idAfter(PREFIX_BYTES, key))) {
            addToCount(list, 1);
          } else {
            keys.remove(key);
          }
          return true;
        });
  }

  private static boolean standsForADebt(KeyValueStore store, int list, ItemId id) {
    byte[] stored = store.get(RowKeys.row(id));
    Row row = stored == null ? Row.EMPTY : Row.wrap(stored);
    Cell cell = row.cell(list / 2);
    int bulk = list(cell.group(), true);
    boolean isInBulk = cell.bulk() && store.get(RowKeys.withId(prefix(bulk), id, 0)) != null;
    return !row.isDeleted() && cell.owed() != null && isInBulk == (list == bulk);
  }

  private void move(ItemId id, int from, int to, Moment now) {
    if (from == to) {
      return;
    }
    if (from != NO_LIST) {
      keys.remove(RowKeys.withId(prefix(from), id, 0));
      addToCount(from, -1);
      Ages timed = agesOf(from);
      timed.since.remove(id);
      timed.lastPaid = Math.max(timed.lastPaid, now.sequence());
    }
    if (to != NO_LIST) {
      Ages timed = agesOf(to);
      if (timed.since.size() == count(to)) {
        timed.untimedSince = now;
      }
      if (timed.since.size() < MAX_TIMED) {
        timed.since.put(id, now);
      }
      keys.insert(RowKeys.withId(prefix(to), id, 0));
      addToCount(to, 1);
    }
  }

  public List<ItemId> owing(int group, boolean bulk, @Nullable ItemId after, int limit) {
    return listed(list(group, bulk), after, limit);
  }

  /** The items that wait with an owed parent, or for a copy that found no room. */
  public List<ItemId> waitingWithParent(int group, @Nullable ItemId after, int limit) {
    return listed(WITH_PARENT_LISTS + group, after, limit);
  }

  /** The names of a linked group's owed parents. */
  public List<ItemId> owedParents(int group, boolean bulk, @Nullable ItemId after, int limit) {
    return listed(parentList(group, bulk), after, limit);
  }

  /**
   * A task for any thread, after which {@link #owing} finds what it reads in memory; null if it
   * would read nothing.
   */
  @Nullable Supplier<?> readerOfOwing(int group, boolean bulk, @Nullable ItemId after, int limit) {
    int list = list(group, bulk);
    byte[] from = keyAfter(list, after);
    return isAtHand(list, limit) || !keys.mayBeStored(from, prefix(list + 1))
        ? null
        : () -> keys.storedKeys(from, prefix(list + 1), limit);
  }

  private boolean isAtHand(int list, int limit) {
    return agesOf(list).since.size() == count(list) && count(list) <= limit;
  }

  /** A spare zero byte makes the lowest key above the id's own. */
  private static byte[] keyAfter(int list, @Nullable ItemId id) {
    return id == null ? prefix(list) : RowKeys.withId(prefix(list), id, 1);
  }

  private List<ItemId> listed(int list, @Nullable ItemId after, int limit) {
    if (isAtHand(list, limit)) {
      return agesOf(list).since.keySet().stream()
          .filter(id -> after == null || id.compareTo(after) > 0)
          .sorted()
          .toList();
    }
    return keys.work(keyAfter(list, after), prefix(list + 1), limit).stream()
        .map(key -> RowKeys.idAfter(PREFIX_BYTES, key))
        .toList();
  }

  /** Some of the items with this hash or a higher one that owe anything. */
  public List<ItemId> owingFrom(int hash, int limit) {
    return counts.keySet().stream()
        .filter(list -> list < PARENT_LISTS)
        .flatMap(list ->
            keys.keys(RowKeys.firstWithHash(prefix(list), hash), prefix(list + 1), limit).stream())
        .map(key -> RowKeys.idAfter(PREFIX_BYTES, key))
        .limit(limit)
        .toList();
  }

  /** How many items owe a group. */
  public long owed(int group) {
    return payable(group) + count(WITH_PARENT_LISTS + group);
  }

  /** The same, without those that wait with an owed parent. */
  public long payable(int group) {
    return count(list(group, false)) + count(list(group, true));
  }

  /** How long the oldest of a group's live debts and owed parents has stood; 0 if it has none. */
  public long oldestNanos(int group, long nowNanos) {
    return Longs.max(
        oldestOf(list(group, false), nowNanos),
        oldestOf(PARENT_LISTS + group, nowNanos),
        oldestOf(WITH_PARENT_LISTS + group, nowNanos));
  }

  private long oldestOf(int list, long nowNanos) {
    Moment oldest = oldest(list);
    return oldest == null ? 0 : nowNanos - oldest.nanos();
  }

  /** No debt that is on the live or the bulk list now arose before this sequence. */
  public long oldestSequence(int group, boolean bulk) {
    Moment oldest = oldest(list(group, bulk));
    return oldest == null ? Long.MAX_VALUE : oldest.sequence();
  }

  /** No debt has left those two lists after this sequence, since the shard was opened. */
  public long lastPaid(int group) {
    return Math.max(agesOf(list(group, false)).lastPaid, agesOf(list(group, true)).lastPaid);
  }

  private @Nullable Moment oldest(int list) {
    Ages timed = agesOf(list);
    Moment first = timed.since.isEmpty() ? null : timed.since.firstEntry().getValue();
    if (timed.since.size() >= count(list)) {
      return first;
    }
    Moment untimed = timed.untimedSince;
    return first != null && first.sequence() < untimed.sequence() ? first : untimed;
  }

  /** The size of each list, to be stored with the shard. */
  Map<Integer, Long> counts() {
    return counts;
  }

  private void addToCount(int list, long change) {
    counts.merge(list, change, Long::sum);
    boolean isBulk = list < WITH_PARENT_LISTS ? list % 2 == 1 : list >= BULK_PARENT_LISTS;
    bulkDebts += isBulk ? change : 0;
  }

  private long count(int list) {
    return counts.getOrDefault(list, 0L);
  }

  private Ages agesOf(int list) {
    return ages.computeIfAbsent(list, _ -> new Ages(new Moment(openedAt, 0)));
  }

  private static int list(int group, boolean bulk) {
    return 2 * group + (bulk ? 1 : 0);
  }

  private static int parentList(int group, boolean bulk) {
    return (bulk ? BULK_PARENT_LISTS : PARENT_LISTS) + group;
  }

  private static byte[] prefix(int list) {
    return ByteBuffer.allocate(PREFIX_BYTES).put(PREFIX).putInt(list).array();
  }
}
