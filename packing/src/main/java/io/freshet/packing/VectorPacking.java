package io.freshet.packing;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.config.Precision;
import org.apache.lucene.util.BitUtil;

/**
 * Stores a vector's floats exactly, in fewer bits if they came from fewer. A compressor finds next
 * to nothing in them. But many were written with a few decimals, or computed at half precision, and
 * each is then a small integer. Any other vector is stored as it is.
 */
final class VectorPacking {
  private static final double[] SCALES = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7};

  /** The scheme that drops low bits which are 0 in every float. Lower schemes are decimals. */
  private static final int SHIFTED = SCALES.length;

  private static final int HALVES = SHIFTED + 1;

  /** Multiples of one float, which follows the scheme's numbers. */
  private static final int STEPS = SHIFTED + 2;

  private static final int DECIMAL_MASK = (1 << 25) - 1;

  /** Adding it leaves a small number, rounded, in the lowest bits of a double. */
  private static final double ROUNDER = 0x1.8p52;

  private VectorPacking() {}

  /** Writes the little-endian floats that lie from an offset to the end. */
  static void write(byte[] bytes, int from, ByteWriter out) {
    int[] floats = new int[(bytes.length - from) / Float.BYTES];
    for (int i = 0; i < floats.length; i++) {
      floats[i] = (int) BitUtil.VH_LE_INT.get(bytes, from + i * Float.BYTES);
    }
    int[] codes = new int[floats.length];
    float step = stepOf(floats);
    int scheme = encode(floats, step, codes);
    int usedBits = 0;
    for (int code : codes) {
      usedBits |= code;
    }
    int shift = usedBits == 0 ? 0 : Integer.numberOfTrailingZeros(usedBits);
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(usedBits >>> shift);
    byte[] packed = new byte[Math.ceilDiv(codes.length * width, Byte.SIZE) + Long.BYTES];
    long pending = 0;
    for (int i = 0, at = 0, bits = 0; i < codes.length; i++) {
      pending |= Integer.toUnsignedLong(codes[i] >>> shift) << bits;
      bits += width;
      BitUtil.VH_LE_LONG.set(packed, at, pending);
      at += bits >>> 3;
      pending >>>= bits & ~7;
      bits &= 7;
    }
    out.varint(scheme).varint(shift).varint(width);
    if (scheme == STEPS) {
      out.varint(Float.floatToRawIntBits(step));
    }
    out.raw(packed, 0, packed.length - Long.BYTES);
  }

  private static float stepOf(int[] floats) {
    int largest = 0;
    for (int bits : floats) {
      largest = Math.max(largest, bits & Integer.MAX_VALUE);
    }
    return Float.intBitsToFloat(largest) / Precision.MOST_STEPS;
  }

  /** Returns the first scheme whose codes give every float back. */
  private static int encode(int[] floats, float step, int[] codes) {
    if (fits(STEPS, floats, step, codes)) {
      return STEPS;
    }
    int decimals = toDecimals(floats, codes);
    if (decimals < SHIFTED) {
      return decimals;
    }
    if (fits(HALVES, floats, step, codes)) {
      return HALVES;
    }
    System.arraycopy(floats, 0, codes, 0, floats.length);
    return SHIFTED;
  }

  private static boolean fits(int scheme, int[] floats, float step, int[] codes) {
    for (int i = 0; i < floats.length; i++) {
      float number = Float.intBitsToFloat(floats[i]);
      codes[i] =
          scheme == STEPS
              ? Math.round(number / step) & 0xff
              : Short.toUnsignedInt(Float.floatToFloat16(number));
      if (decode(scheme, codes[i], step) != floats[i]) {
        return false;
      }
    }
    return true;
  }

  private static int decode(int scheme, int code, float step) {
    if (scheme <= SHIFTED) {
      return scheme == SHIFTED ? code : fromDecimal(code, SCALES[scheme]);
    }
    return Float.floatToRawIntBits(
        scheme == HALVES ? Float.float16ToFloat((short) code) : (byte) code * step);
  }

  /** Fills an array, from an offset to its end, with what {@link #write} was given. */
  static void read(byte[] entry, int start, byte[] into, int from) {
    ByteReader in = new ByteReader(entry);
    in.skip(start);
    int scheme = in.varint32();
    int shift = in.varint32();
    int width = in.varint32();
    float step = scheme == STEPS ? Float.intBitsToFloat(in.varint32()) : 0;
    int at = in.position();
    long pending = 0;
    for (int to = from, bits = 0; to < into.length; to += Float.BYTES) {
      for (; bits < width; bits += Byte.SIZE) {
        pending |= Byte.toUnsignedLong(entry[at++]) << bits;
      }
      int code = (int) (pending & ((1L << width) - 1)) << shift;
      pending >>>= width;
      bits -= width;
      BitUtil.VH_LE_INT.set(into, to, decode(scheme, code, step));
    }
  }

  /** Returns the fewest decimals that give every float back, or {@link #SHIFTED}. */
  private static int toDecimals(int[] floats, int[] codes) {
    int decimals = 0;
    for (int i = 0; i < floats.length && decimals < SHIFTED; ) {
      codes[i] = toDecimal(floats[i], SCALES[decimals]);
      if (fromDecimal(codes[i], SCALES[decimals]) == floats[i]) {
        i++;
      } else {
        decimals++;
        i = 0;
      }
    }
    return decimals;
  }

  /** The magnitude, followed by the sign, which a zero has too. */
  private static int toDecimal(int bits, double scale) {
    double magnitude = Math.abs(Float.intBitsToFloat(bits)) * scale + ROUNDER;
    return (((int) Double.doubleToRawLongBits(magnitude) & DECIMAL_MASK) << 1) | (bits >>> 31);
  }

  private static int fromDecimal(int code, double scale) {
    return Float.floatToRawIntBits((float) ((code >>> 1) / scale)) | (code << 31);
  }
}
