package io.freshet.search.query.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.model.config.FieldType;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.SortKey;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * The bytes by which sorted hits order. Each sort key gives a byte that says whether the item has a
 * value, and then that value. The hash of the item's id ends them.
 */
public final class SortKeys {
  public static final int PRESENT = 0;
  public static final int ABSENT = 1;

  /** What the items without a value are collapsed by. It is no keyword, and no number. */
  public static final ByteString NO_VALUE = ByteString.copyFrom(new byte[] {-1});

  // Where items without a keyword come first, one of these stands before each keyword.
  private static final byte LACKS = 0;
  private static final byte HAS = 1;

  private SortKeys() {}

  /** Turns a signed long into an unsigned one that rises with the rank. */
  public static long flip(SortKey by) {
    return by.getDescending() ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  /**
   * UTF-8 never uses the highest byte, so adding one frees zero to end the keyword.
   *
   * @param flip -1 for a falling order, and otherwise 0
   */
  public static byte[] encode(BytesRef utf8, int flip) {
    byte[] encoded = new byte[utf8.length + 1];
    for (int i = 0; i < utf8.length; i++) {
      encoded[i] = (byte) ((utf8.bytes[utf8.offset + i] + 1) ^ flip);
    }
    encoded[utf8.length] = (byte) flip;
    return encoded;
  }

  /** For a key that gives the items without a keyword a place. */
  public static byte[] filled(SortKey by, byte @Nullable [] encoded) {
    if (by.hasMissingFirst()) {
      return encoded == null ? new byte[] {LACKS} : Bytes.concat(new byte[] {HAS}, encoded);
    }
    return encoded == null ? encode(by.getMissingKeyword(), by) : encoded;
  }

  private static byte[] encode(String keyword, SortKey by) {
    return encode(new BytesRef(keyword), by.getDescending() ? -1 : 0);
  }

  /**
   * What a hit was ordered by: for each sort key a {@code Float} score, a {@code String}, a {@code
   * Double}, an {@code Instant} or a {@code Long}, or null for no value. A boolean is 0 or 1.
   */
  public static List<@Nullable Object> values(List<SortKey> sort, ByteString key) {
    ByteBuffer in = key.asReadOnlyByteBuffer();
    List<@Nullable Object> values = new ArrayList<>();
    if (sort.isEmpty()) {
      values.add(NumericUtils.sortableIntToFloat(in.getInt() ^ Integer.MAX_VALUE));
    }
    for (SortKey by : sort) {
      if (in.get() == ABSENT) {
        values.add(null);
      } else if (by.getKind() == SortKey.Kind.KEYWORD) {
        values.add(by.hasMissingFirst() && in.get() == LACKS ? null : readKeyword(in, by));
      } else {
        long lead = in.getLong();
        values.add(by.hasMissingFirst() && lead == 0 ? null : typed(lead ^ flip(by), by));
      }
    }
    return values;
  }

  private static String readKeyword(ByteBuffer in, SortKey by) {
    int flip = by.getDescending() ? -1 : 0;
    ByteArrayOutputStream keyword = new ByteArrayOutputStream();
    for (int next = in.get(); next != flip; next = in.get()) {
      keyword.write((next ^ flip) - 1);
    }
    return keyword.toString(UTF_8);
  }

  private static Object typed(long number, SortKey by) {
    if (by.getKind() == SortKey.Kind.SCORE) {
      return NumericUtils.sortableIntToFloat((int) number);
    }
    if (by.getIsDouble()) {
      return IndexFields.toDouble(number);
    }
    return by.getIsTimestamp() ? Instant.EPOCH.plus(number, ChronoUnit.MICROS) : (Object) number;
  }

  /** A cursor behind all the hits that have these values, as {@link #values} gives them. */
  static PageCursor after(List<SortKey> sort, Input given) {
    List<Input> values = given.elements(Limits.SORT_KEYS);
    if (values.size() != Math.max(1, sort.size())) {
      throw given.refuse(
          "expected %d values, one for each sort key".formatted(Math.max(1, sort.size())));
    }
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    if (sort.isEmpty()) {
      key.writeBytes(Ints.toByteArray(sortableScore(values.getFirst()) ^ Integer.MAX_VALUE));
    }
    for (int i = 0; i < sort.size(); i++) {
      byte[] bytes = bytesOf(values.get(i), sort.get(i));
      key.write(bytes.length == 0 ? ABSENT : PRESENT);
      key.writeBytes(bytes);
    }
    // The highest hash, and a byte more, so that no hit's key is equal to it.
    key.writeBytes(new byte[] {-1, -1, -1, -1, -1});
    return PageCursor.newBuilder().setKey(ByteString.copyFrom(key.toByteArray())).build();
  }

  private static int sortableScore(Input score) {
    return NumericUtils.floatToSortableInt((float) score.number());
  }

  private static byte[] bytesOf(Input value, SortKey by) {
    boolean isLast = by.getMissingCase() == SortKey.MissingCase.MISSING_NOT_SET;
    boolean isNull = value.json().isNull();
    if (isNull && isLast) {
      return new byte[0];
    }
    if (by.getKind() == SortKey.Kind.KEYWORD) {
      return filled(by, isNull ? null : encode(value.text(), by));
    }
    if (isNull) {
      return Longs.toByteArray(by.hasMissingFirst() ? 0 : by.getMissingNumber() ^ flip(by));
    }
    FieldType type =
        by.getIsDouble()
            ? FieldType.DOUBLE
            : by.getIsTimestamp() ? FieldType.TIMESTAMP : FieldType.LONG;
    long number =
        by.getKind() == SortKey.Kind.SCORE
            ? sortableScore(value)
            : IndexFields.toLong(value.value(type));
    return Longs.toByteArray(number ^ flip(by));
  }
}
