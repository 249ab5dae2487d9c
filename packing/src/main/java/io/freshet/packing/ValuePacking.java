package io.freshet.packing;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores a large value in the way that suits it. That is done once, so moving the value later is a
 * copy. The writer packs, and any thread unpacks.
 *
 * <p>A packed value is its scheme, the size of the plain one, and what the scheme makes of it.
 */
public record ValuePacking(WordCoder words, Compressor compressor) {
  private static final int AS_IT_IS = 0;
  private static final int WORDS = 1;
  private static final int VECTOR = 2;
  private static final int COMPRESSED = 3;

  /** Coding words leaves more than this of JSON, say, or of a script that has no spaces. */
  private static final double SHARE_WORTH_COMPRESSING = 0.6;

  /** Where a packed value lies. */
  public record Packed(byte[] bytes, int from, int to) {
    /** The value's size once it is unpacked. */
    public int plainBytes() {
      ByteReader in = new ByteReader(bytes, from);
      in.varint();
      return in.varint32();
    }
  }

  /**
   * @param coded the value as {@link WordCoder} codes it, if that is known
   */
  public void pack(Fields value, @Nullable Fields coded, ByteWriter out) {
    byte[] plain = value.bytes();
    int start = value.startOfOnlyVector();
    if (start > 0) {
      out.varint(VECTOR).varint(plain.length).varint(start).raw(plain, 0, start);
      VectorPacking.write(plain, start, out);
      return;
    }
    byte[] best = (coded != null ? coded : words.code(value, /* isNew= */ true)).bytes();
    int scheme = WORDS;
    if (best.length > SHARE_WORTH_COMPRESSING * plain.length) {
      byte[] compressed = compressor.compress(plain);
      if (compressed != null && compressed.length < best.length) {
        best = compressed;
        scheme = COMPRESSED;
      }
      if (plain.length <= best.length) {
        best = plain;
        scheme = AS_IT_IS;
      }
    }
    out.varint(scheme).varint(plain.length).raw(best, 0, best.length);
  }

  public Fields unpack(Packed packed) {
    ByteReader in = new ByteReader(packed.bytes, packed.from);
    int scheme = in.varint32();
    int size = in.varint32();
    return switch (scheme) {
      case AS_IT_IS -> rest(packed, in);
      case WORDS -> words.expand(rest(packed, in), size);
      case COMPRESSED ->
          Fields.wrap(compressor.expand(packed.bytes, in.position(), packed.to, size));
      default -> {
        byte[] value = new byte[size];
        int start = in.varint32();
        System.arraycopy(packed.bytes, in.position(), value, 0, start);
        VectorPacking.read(packed.bytes, in.position() + start, value, start);
        yield Fields.wrap(value);
      }
    };
  }

  /** As {@link WordCoder} codes it. Only the writer calls this. */
  public Fields unpackCoded(Packed packed) {
    ByteReader in = new ByteReader(packed.bytes, packed.from);
    if (in.varint32() != WORDS) {
      return words.code(unpack(packed), /* isNew= */ false);
    }
    in.varint();
    return rest(packed, in);
  }

  private static Fields rest(Packed packed, ByteReader in) {
    return Fields.wrap(Arrays.copyOfRange(packed.bytes, in.position(), packed.to));
  }
}
