package io.freshet.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An item's id: 1 to 512 bytes of UTF-8. Ids order by hash, as shards and stores do. */
public final class ItemId implements Comparable<ItemId> {
  public static final int MAX_BYTES = 512;

  /** No UTF-8 has this byte. */
  private static final byte APART = (byte) 0xFF;

  private final byte[] utf8;
  private final int hash;

  private ItemId(byte[] utf8) {
    this.utf8 = utf8;
    this.hash = Hashing.murmur3_32_fixed().hashBytes(utf8).asInt();
  }

  /**
   * @throws InvalidInputException if the id is empty, too long or not well-formed Unicode
   */
  public static ItemId of(String id) {
    int length;
    try {
      length = Utf8.encodedLength(id);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("the id is not well-formed Unicode");
    }
    if (length == 0 || length > MAX_BYTES) {
      throw new InvalidInputException(
          "an id must be 1 to " + MAX_BYTES + " bytes long, but this one has " + length);
    }
    return new ItemId(id.getBytes(UTF_8));
  }

  /** The id of a row that is no item: a linked group's parent, or a child's own row. */
  public static ItemId apart(int group, byte[] name) {
    return new ItemId(Bytes.concat(new byte[] {APART, (byte) (group >>> 8), (byte) group}, name));
  }

  public boolean isApart() {
    return utf8[0] == APART;
  }

  /** The name that {@link #apart} was given. */
  public ItemId name() {
    return new ItemId(Arrays.copyOfRange(utf8, 3, utf8.length));
  }

  /** Takes over bytes that {@link #utf8} gave earlier. */
  public static ItemId fromUtf8(byte[] utf8) {
    return new ItemId(utf8);
  }

  /** The id's own array, which the caller must not change. */
  public byte[] utf8() {
    return utf8;
  }

  /** An unsigned 32-bit hash that decides the item's shard. It is part of the disk format. */
  public int hash() {
    return hash;
  }

  @Override
  public int compareTo(ItemId other) {
    int byHash = Integer.compareUnsigned(hash, other.hash);
    return byHash != 0 ? byHash : Arrays.compareUnsigned(utf8, other.utf8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ItemId id && hash == id.hash && Arrays.equals(utf8, id.utf8);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return new String(utf8, UTF_8);
  }
}
