package io.freshet.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/** Reads what a {@link ByteWriter} wrote. It exposes its position, so that a row can be spliced. */
public final class ByteReader {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final long TOP_BITS = 0x8080808080808080L;

  private final byte[] bytes;
  private int position;

  public ByteReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public ByteReader(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public ByteReader(ByteString bytes) {
    this(bytes.toByteArray());
  }

  public boolean hasMore() {
    return position < bytes.length;
  }

  public int position() {
    return position;
  }

  public void seek(int to) {
    position = to;
  }

  public long varint() {
    byte first = bytes[position];
    if (first >= 0) {
      position++;
      return first;
    }
    return longVarint();
  }

  /** Apart, so that the common case of one byte is small enough to be inlined everywhere. */
  private long longVarint() {
    int at = position;
    long word = wordAt(bytes, at);
    long ends = ~word & TOP_BITS;
    if (ends == 0) {
      position = pastVarintByBytes(bytes, at);
      return varintByBytes(bytes, at);
    }
    position = at + lengthOf(ends);
    return valueOf(word, ends);
  }

  static long varintAt(byte[] bytes, int offset) {
    long word = wordAt(bytes, offset);
    long ends = ~word & TOP_BITS;
    return ends != 0 ? valueOf(word, ends) : varintByBytes(bytes, offset);
  }

  static int pastVarint(byte[] bytes, int offset) {
    long ends = ~wordAt(bytes, offset) & TOP_BITS;
    return ends != 0 ? offset + lengthOf(ends) : pastVarintByBytes(bytes, offset);
  }

  /**
   * Sequences differ in length, so a loop over their bytes would end on a mispredicted branch.
   * Where there are no eight bytes left, no varint ends in the result.
   */
  private static long wordAt(byte[] bytes, int offset) {
    return offset <= bytes.length - Long.BYTES ? (long) LONGS.get(bytes, offset) : -1;
  }

  private static int lengthOf(long ends) {
    return (Long.numberOfTrailingZeros(ends) + 1) >>> 3;
  }

  private static long valueOf(long word, long ends) {
    long bits = word & (ends ^ (ends - 1));
    bits = (bits & 0x007F007F007F007FL) | ((bits & 0x7F007F007F007F00L) >>> 1);
    bits = (bits & 0x00003FFF00003FFFL) | ((bits & 0x3FFF00003FFF0000L) >>> 2);
    return (bits & 0x0FFFFFFFL) | ((bits & 0x0FFFFFFF00000000L) >>> 4);
  }

  private static long varintByBytes(byte[] bytes, int offset) {
    long value = 0;
    for (int at = offset, shift = 0; ; at++, shift += 7) {
      byte next = bytes[at];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static int pastVarintByBytes(byte[] bytes, int offset) {
    int at = offset;
    while (bytes[at] < 0) {
      at++;
    }
    return at + 1;
  }

  public int varint32() {
    return Math.toIntExact(varint());
  }

  /**
   * A number of elements that follow. Each takes a byte at least, so a damaged number allocates
   * little.
   */
  public int count() {
    return Objects.checkIndex(varint32(), bytes.length + 1);
  }

  public long fixed64() {
    position += Long.BYTES;
    return (long) LONGS.get(bytes, position - Long.BYTES);
  }

  public byte[] sized() {
    int length = varint32();
    skip(length);
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public String string() {
    int length = varint32();
    skip(length);
    return new String(bytes, position - length, length, UTF_8);
  }

  public void skip(int length) {
    Objects.checkFromIndexSize(position, length, bytes.length);
    position += length;
  }
}
