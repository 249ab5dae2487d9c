package io.freshet.packing;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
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

  private static final int LARGEST_DECIMAL = 1 << 24;

  private VectorPacking() {}

  /** Writes the little-endian floats that lie from an offset to the end. */
  static void write(byte[] bytes, int from, ByteWriter out) {
    int[] floats = new int[(bytes.length - from) / Float.BYTES];
    for (int i = 0; i < floats.length; i++) {
      floats[i] = (int) BitUtil.VH_LE_INT.get(bytes, from + i * Float.BYTES);
    }
    int[] decimals = new int[floats.length];
    int scheme = toDecimals(floats, decimals);
    int[] codes = scheme == SHIFTED ? floats : decimals;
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
    out.varint(scheme).varint(shift).varint(width).raw(packed, 0, packed.length - Long.BYTES);
  }

  /** Fills an array, from an offset to its end, with what {@link #write} was given. */
  static void read(byte[] entry, int start, byte[] into, int from) {
    ByteReader in = new ByteReader(entry);
    in.skip(start);
    int scheme = in.varint32();
    int shift = in.varint32();
    int width = in.varint32();
    int at = in.position();
    long pending = 0;
    for (int to = from, bits = 0; to < into.length; to += Float.BYTES) {
      for (; bits < width; bits += Byte.SIZE) {
        pending |= Byte.toUnsignedLong(entry[at++]) << bits;
      }
      int code = (int) (pending & ((1L << width) - 1)) << shift;
      pending >>>= width;
      bits -= width;
      BitUtil.VH_LE_INT.set(into, to, scheme == SHIFTED ? code : fromDecimal(code, SCALES[scheme]));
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
    double magnitude = Math.rint(Math.abs(Float.intBitsToFloat(bits)) * scale);
    return ((int) Math.min(magnitude, LARGEST_DECIMAL) << 1) | (bits >>> 31);
  }

  private static int fromDecimal(int code, double scale) {
    return Float.floatToRawIntBits((float) ((code >>> 1) / scale)) | (code << 31);
  }
}
