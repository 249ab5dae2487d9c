package io.freshet.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Appends varints and length-prefixed bytes to a growing array. {@link ByteReader} reads them. */
public final class ByteWriter {
  private byte[] bytes;
  private int size;

  public ByteWriter(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  public static int varintBytes(long value) {
    return CodedOutputStream.computeUInt64SizeNoTag(value);
  }

  public ByteWriter varint(long value) {
    if ((value & ~0x7FL) != 0 || size == bytes.length) {
      return longVarint(value);
    }
    bytes[size++] = (byte) value;
    return this;
  }

  /** Apart, so that the common case of one byte is small enough to be inlined everywhere. */
  private ByteWriter longVarint(long value) {
    int length = varintBytes(value);
    if (length <= Long.BYTES && size <= bytes.length - Long.BYTES) {
      long bits = (value & 0x0FFFFFFFL) | ((value << 4) & 0x0FFFFFFF00000000L);
      bits = (bits & 0x00003FFF00003FFFL) | ((bits << 2) & 0x3FFF00003FFF0000L);
      bits = (bits & 0x007F007F007F007FL) | ((bits << 1) & 0x7F007F007F007F00L);
      long goOn = ByteReader.TOP_BITS & ((1L << (Byte.SIZE * (length - 1))) - 1);
      ByteReader.LONGS.set(bytes, size, bits | goOn);
      size += length;
      return this;
    }
    reserve(length);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  public ByteWriter fixed64(long value) {
    reserve(Long.BYTES);
    ByteReader.LONGS.set(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes the length, then the bytes. */
  public ByteWriter sized(byte[] value) {
    return varint(value.length).raw(value, 0, value.length);
  }

  public ByteWriter string(String value) {
    return sized(value.getBytes(UTF_8));
  }

  public ByteWriter raw(byte[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, bytes, size, to - from);
    size += to - from;
    return this;
  }

  public ByteWriter raw(ByteWriter other) {
    return raw(other.bytes, 0, other.size);
  }

  public int size() {
    return size;
  }

  /** Starts again. Do not use it on a writer that has given a {@link #toByteString}. */
  public ByteWriter clear() {
    size = 0;
    return this;
  }

  public void copyTo(byte[] target, int at) {
    System.arraycopy(bytes, 0, target, at, size);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** As {@link #toByteArray}, for a writer that is not used again. A full one copies nothing. */
  public byte[] finish() {
    return size == bytes.length ? bytes : toByteArray();
  }

  /** What was written so far, without a copy. Later writes only append, so it never changes. */
  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
  }

  /** Makes room for so many more bytes. */
  public void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
  }
}
