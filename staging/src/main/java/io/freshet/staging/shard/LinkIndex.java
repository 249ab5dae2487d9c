package io.freshet.staging.shard;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.staging.rules.ParentChange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A shard's durable state for linked groups: each parent's items, and the work that is not
 * finished.
 */
public final class LinkIndex {
  private static final byte[] SPREADS = {'f'};

  /** Lists again those of the unspread changes that are live bans. */
  private static final byte[] BANS = {'h'};

  /** Likewise for live pardons, from release 0.6.0. */
  private static final byte[] PARDONS = {'p'};

  private static final byte[] BACKFILLS = {'b'};

  /** A change of a parent that lives here, and has not reached all its items in every shard. */
  public record Unspread(byte[] key, long sequence, ItemId parent) {}

  private final SideKeys keys;

  LinkIndex(SideKeys keys) {
    this.keys = keys;
  }

  void move(ItemId item, @Nullable ItemId from, @Nullable ItemId to) {
    if (from != null) {
      keys.remove(RowKeys.withId(prefix(from), item, 0));
    }
    if (to != null) {
      keys.put(RowKeys.withId(prefix(to), item, 0), new byte[0]);
    }
  }

  public List<ItemId> items(ItemId parent, @Nullable ItemId after, int limit) {
    return items(parent, after, (from, to) -> keys.keys(from, to, limit));
  }

  /** The same, of the store alone. Any thread may call. */
  List<ItemId> storedItems(ItemId parent, @Nullable ItemId after, int limit) {
    return items(parent, after, (from, to) -> keys.storedKeys(from, to, limit));
  }

  private static List<ItemId> items(
      ItemId parent, @Nullable ItemId after, BiFunction<byte[], byte[], List<byte[]>> range) {
    byte[] prefix = prefix(parent);
    byte[] from = after == null ? prefix : RowKeys.withId(prefix, after, 1);
    return range.apply(from, past(prefix)).stream()
        .map(key -> RowKeys.idAfter(prefix.length, key))
        .toList();
  }

  void parentChanged(ItemId parent, long sequence, ParentChange change) {
    byte[] key = Bytes.concat(SPREADS, Longs.toByteArray(sequence), parent.utf8());
    keys.insert(key);
    if (change == ParentChange.BAN || change == ParentChange.PARDON) {
      keys.insert(among(change == ParentChange.BAN ? BANS : PARDONS, key));
    }
  }

  /** Those after a sequence, the oldest first. */
  public List<Unspread> unspread(long after, int limit) {
    return listed(SPREADS, after, limit);
  }

  /** The live bans among them. Each is finished with its key in {@link #unspread}. */
  public List<Unspread> unspreadBans(long after, int limit) {
    return listed(BANS, after, limit);
  }

  /** Likewise the live pardons. */
  public List<Unspread> unspreadPardons(long after, int limit) {
    return listed(PARDONS, after, limit);
  }

  private List<Unspread> listed(byte[] list, long after, int limit) {
    return keys.work(Bytes.concat(list, Longs.toByteArray(after + 1)), past(list), limit).stream()
        .map(key ->
            new Unspread(
                key,
                ByteBuffer.wrap(key).getLong(1),
                ItemId.fromUtf8(Arrays.copyOfRange(key, 1 + Long.BYTES, key.length))))
        .toList();
  }

  /**
   * A linked group was added or has come back, so its links and cells cannot be trusted.
   *
   * @param mark tells this backfill from the group's earlier ones
   */
  void needsBackfill(int group, byte[] mark) {
    keys.put(backfillKey(group), mark);
  }

  /** The mark of the backfill that a group awaits; null if it awaits none. */
  public @Nullable ByteString backfill(int group) {
    byte[] mark = keys.get(backfillKey(group));
    return mark == null ? null : ByteString.copyFrom(mark);
  }

  static byte[] backfillKey(int group) {
    return Bytes.concat(BACKFILLS, Longs.toByteArray(group));
  }

  void finish(byte[] key) {
    keys.remove(key);
    for (byte[] list : List.of(BANS, PARDONS)) {
      if (key[0] == SPREADS[0] && keys.get(among(list, key)) != null) {
        keys.remove(among(list, key));
      }
    }
  }

  private static byte[] among(byte[] list, byte[] unspread) {
    byte[] key = unspread.clone();
    key[0] = list[0];
    return key;
  }

  private static byte[] prefix(ItemId parent) {
    return new ByteWriter(32).varint('l').sized(parent.utf8()).toByteArray();
  }

  /**
   * Above every key under the prefix: no hash is followed by 0xFF, and no sequence starts with it.
   */
  private static byte[] past(byte[] prefix) {
    return Bytes.concat(prefix, new byte[] {-1, -1, -1, -1, -1});
  }
}
