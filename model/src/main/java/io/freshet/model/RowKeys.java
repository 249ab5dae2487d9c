package io.freshet.model;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where rows go in a sorted store. A row is stored without its large values, so that a change of a
 * counter rewrites only a few hundred bytes; each large value has a key of its own. Rows sort as
 * their ids do, so a range of hashes is a range of keys.
 */
public final class RowKeys {
  private static final byte ROW = 'r';
  private static final byte VALUE = 'v';

  private RowKeys() {}

  public static byte[] row(ItemId id) {
    return withId(new byte[] {ROW}, id, 0);
  }

  public static byte[] largeValue(ItemId id, int group) {
    byte[] key = withId(new byte[] {VALUE}, id, Short.BYTES);
    key[key.length - 2] = (byte) (group >>> 8);
    key[key.length - 1] = (byte) group;
    return key;
  }

  public static byte[] loggedValue(long changedAt, int group) {
    return ByteBuffer.allocate(11).put(VALUE).putLong(changedAt).putShort((short) group).array();
  }

  public static byte[] firstLargeValue() {
    return new byte[] {VALUE};
  }

  public static byte[] pastLastLargeValue() {
    return new byte[] {VALUE + 1};
  }

  public static ItemId idOfLargeValue(byte[] key) {
    return idAfter(1, Arrays.copyOf(key, key.length - Short.BYTES));
  }

  public static int groupOfLargeValue(byte[] key) {
    return ByteBuffer.wrap(key).getChar(key.length - Short.BYTES);
  }

  /** At or below every row's key. */
  public static byte[] firstRow() {
    return new byte[] {ROW};
  }

  /** Above every row's key. */
  public static byte[] pastLastRow() {
    return new byte[] {ROW + 1};
  }

  public static boolean isRow(byte[] key) {
    return key[0] == ROW;
  }

  public static int hashOfRow(byte[] key) {
    return ByteBuffer.wrap(key).getInt(1);
  }

  /** Between the keys that {@link #withId} makes for lower hashes and those for this one. */
  public static byte[] firstWithHash(byte[] prefix, int hash) {
    return ByteBuffer.allocate(prefix.length + Integer.BYTES).put(prefix).putInt(hash).array();
  }

  public static ItemId idOfRow(byte[] key) {
    return idAfter(1, key);
  }

  /** The prefix, the id's hash, the id, and {@code spare} bytes for the caller to fill. */
  public static byte[] withId(byte[] prefix, ItemId id, int spare) {
    return ByteBuffer.allocate(prefix.length + Integer.BYTES + id.utf8().length + spare)
        .put(prefix)
        .putInt(id.hash())
        .put(id.utf8())
        .array();
  }

  /** The id in a key that {@link #withId} made with no spare bytes. */
  public static ItemId idAfter(int prefixLength, byte[] key) {
    return ItemId.fromUtf8(Arrays.copyOfRange(key, prefixLength + Integer.BYTES, key.length));
  }
}
