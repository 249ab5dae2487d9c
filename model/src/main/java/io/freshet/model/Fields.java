package io.freshet.model;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The values of one group, by field id, in a canonical encoding: equal values give equal bytes.
 *
 * <p>A value is a {@code String} (text, one keyword, or JSON text), a {@code List<String>}
 * (keywords), {@code Long}, {@code Double}, {@code Boolean}, {@code Instant} (to the microsecond),
 * {@code float[]}, or {@link Marker#KEEP}. A field without a value is absent. A {@link ChildList}
 * also has a {@code byte[]}, and lists of the other single values.
 */
public final class Fields {
  public static final Fields EMPTY = new Fields(new byte[0]);

  /** Values that only a change may hold. They are never stored. */
  public enum Marker {
    /** In a patch: remove the field. */
    CLEAR,
    /** In an amendment: the source did not send this field, because it is unchanged. */
    KEEP
  }

  /** No type ever has this tag, so no encoding starts with this byte. */
  public static final byte UNUSED_TAG = 15;

  static final int STRING = 0;
  static final int STRINGS = 1;
  private static final int LONG = 2;
  private static final int DOUBLE = 3;
  private static final int BOOLEAN = 4;
  private static final int INSTANT = 5;
  private static final int VECTOR = 6;
  private static final int MARKER = 7;
  static final int BYTES = 8;

  /** Its elements' tag, the number of their bytes, and those. */
  static final int LIST = 9;

  /** The first byte of a change's value that has a note: a time, a count, and that many ids. */
  private static final byte UNSTATED = 10;

  static final int TAG_BITS = 4;
  static final int TAG_MASK = (1 << TAG_BITS) - 1;

  private final byte[] bytes;

  private Fields(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes over bytes that {@link #bytes} gave earlier. */
  public static Fields wrap(byte[] bytes) {
    return new Fields(bytes);
  }

  /**
   * @param values indexed by field id, with null for an absent field. A buffer that wraps UTF-8
   *     stands for that string
   */
  public static Fields of(@Nullable Object... values) {
    ByteWriter out = new ByteWriter(64);
    for (int field = 0; field < values.length; field++) {
      Object value = values[field];
      if (value != null) {
        writeBody(out.varint((long) field << TAG_BITS | tagOf(value)), value);
      }
    }
    return new Fields(out.toByteArray());
  }

  /** The encoding's own array, which the caller must not change. */
  public byte[] bytes() {
    return bytes;
  }

  /** What the event with these values has left out; null if nothing that can hide its item. */
  public @Nullable Unstated unstated() {
    return hasNote() ? readNote(new ByteReader(bytes, 1)) : null;
  }

  /**
   * The same values with another note, or with none. Only a change may hold one, and it counts in
   * no comparison.
   */
  public Fields noting(@Nullable Unstated unstated) {
    if (unstated == null && !hasNote()) {
      return this;
    }
    ByteWriter out = new ByteWriter(bytes.length + 16);
    if (unstated != null) {
      out.varint(UNSTATED).varint(unstated.readAtMillis()).varint(unstated.fields().size());
      unstated.fields().stream().sorted().forEach(out::varint);
    }
    return new Fields(out.raw(bytes, start(), bytes.length).toByteArray());
  }

  private boolean hasNote() {
    return bytes.length > 0 && bytes[0] == UNSTATED;
  }

  private static Unstated readNote(ByteReader in) {
    long readAtMillis = in.varint();
    Set<Integer> fields = new TreeSet<>();
    for (int left = in.count(); left > 0; left--) {
      fields.add(in.varint32());
    }
    return new Unstated(fields, readAtMillis);
  }

  /** Where in {@link #bytes} the first value is. */
  private int start() {
    if (!hasNote()) {
      return 0;
    }
    ByteReader in = new ByteReader(bytes, 1);
    var _ = readNote(in);
    return in.position();
  }

  /** The values indexed by field id, in a new array of at least {@code minimumLength}. */
  public @Nullable Object[] toArray(int minimumLength) {
    @Nullable Object[] values = new Object[minimumLength];
    for (ByteReader in = new ByteReader(bytes, start()); in.hasMore(); ) {
      int header = in.varint32();
      int field = header >>> TAG_BITS;
      if (field >= values.length) {
        values = Arrays.copyOf(values, field + 1);
      }
      values[field] = read(in, header & TAG_MASK);
    }
    return values;
  }

  /** One field's value. To read several, {@link #toArray} is cheaper. */
  public @Nullable Object get(int field) {
    return slices(field + 1).get(field);
  }

  /** One more than the highest id of a field that has a value. */
  public int width() {
    int width = 0;
    for (ByteReader in = new ByteReader(bytes, start()); in.hasMore(); ) {
      int header = in.varint32();
      width = (header >>> TAG_BITS) + 1;
      skip(in, header & TAG_MASK);
    }
    return width;
  }

  static void skip(ByteReader in, int tag) {
    switch (tag) {
      case STRING, VECTOR, BYTES -> in.skip(in.varint32());
      case LIST -> {
        var _ = in.varint();
        in.skip(in.varint32());
      }
      case STRINGS -> {
        for (int left = in.varint32(); left > 0; left--) {
          in.skip(in.varint32());
        }
      }
      case DOUBLE -> in.fixed64();
      default -> in.varint();
    }
  }

  /** Where in {@link #bytes} the components start, if the only value is a vector; else -1. */
  public int startOfOnlyVector() {
    ByteReader in = new ByteReader(bytes, start());
    boolean isVector = in.hasMore() && (in.varint32() & TAG_MASK) == VECTOR;
    return isVector && in.varint32() == bytes.length - in.position() ? in.position() : -1;
  }

  /** A cursor before the first string. */
  public Strings strings() {
    return new Strings(start(), bytes.length);
  }

  /** Steps over strings, lone ones and those of lists, without decoding them. */
  public final class Strings {
    private final ByteReader in;
    private final int end;
    private int tag;
    private int leftInField;
    private int lengthAt;
    private int from;

    private Strings(int start, int end) {
      in = new ByteReader(bytes, start);
      this.end = end;
    }

    public boolean next() {
      while (leftInField == 0) {
        if (in.position() == end) {
          return false;
        }
        enter(in.varint32() & TAG_MASK);
      }
      leftInField--;
      lengthAt = in.position();
      int length = in.varint32();
      from = in.position();
      in.skip(length);
      return true;
    }

    private void enter(int next) {
      tag = next;
      if (tag == STRING || tag == STRINGS) {
        leftInField = tag == STRING ? 1 : in.varint32();
      } else {
        skip(in, tag);
      }
    }

    public byte[] bytes() {
      return bytes;
    }

    /** Where the varint with the string's length starts. Its bytes follow that. */
    public int lengthAt() {
      return lengthAt;
    }

    public int from() {
      return from;
    }

    public int to() {
      return in.position();
    }

    public boolean isInList() {
      return tag == STRINGS;
    }
  }

  static int tagOf(Object value) {
    return switch (value) {
      case String _, ByteBuffer _ -> STRING;
      case Long _ -> LONG;
      case Double _ -> DOUBLE;
      case Boolean _ -> BOOLEAN;
      case Instant _ -> INSTANT;
      case Marker _ -> MARKER;
      case List<?> list -> list.isEmpty() || list.getFirst() instanceof String ? STRINGS : LIST;
      case float[] _ -> VECTOR;
      case byte[] _ -> BYTES;
      default -> throw new IllegalArgumentException("not a field value: " + value.getClass());
    };
  }

  static void writeBody(ByteWriter out, Object value) {
    switch (value) {
      case String string -> out.string(string);
      case ByteBuffer utf8 ->
          out.varint(utf8.remaining())
              .raw(
                  utf8.array(),
                  utf8.arrayOffset() + utf8.position(),
                  utf8.arrayOffset() + utf8.limit());
      case Long number -> out.varint((number << 1) ^ (number >> 63));
      case Double number -> out.fixed64(Double.doubleToLongBits(number));
      case Boolean flag -> out.varint(flag ? 1 : 0);
      case Instant time -> out.varint(time.getEpochSecond() * 1_000_000 + time.getNano() / 1000);
      case Marker marker -> out.varint(marker == Marker.KEEP ? 1 : 0);
      case List<?> strings when tagOf(strings) == STRINGS -> {
        out.varint(strings.size());
        strings.forEach(string -> out.string((String) string));
      }
      case List<?> list -> {
        ByteWriter elements = new ByteWriter(4 * list.size());
        list.forEach(element -> writeBody(elements, element));
        out.varint(tagOf(list.getFirst())).varint(elements.size()).raw(elements);
      }
      case float[] vector -> {
        ByteBuffer buffer = ByteBuffer.allocate(vector.length * Float.BYTES);
        buffer.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(vector);
        out.sized(buffer.array());
      }
      default -> out.sized((byte[]) value);
    }
  }

  static Object read(ByteReader in, int tag) {
    return switch (tag) {
      case STRING -> in.string();
      case LONG -> {
        long zigzag = in.varint();
        yield (zigzag >>> 1) ^ -(zigzag & 1);
      }
      case DOUBLE -> Double.longBitsToDouble(in.fixed64());
      case BOOLEAN -> in.varint() == 1;
      case INSTANT -> Instant.EPOCH.plus(in.varint(), ChronoUnit.MICROS);
      case MARKER -> in.varint() == 1 ? Marker.KEEP : Marker.CLEAR;
      case STRINGS -> {
        String[] strings = new String[in.count()];
        Arrays.setAll(strings, _ -> in.string());
        yield List.of(strings);
      }
      case BYTES -> in.sized();
      case LIST -> {
        int ofElements = in.varint32();
        int length = in.varint32();
        List<Object> elements = new ArrayList<>();
        for (int end = in.position() + length; in.position() < end; ) {
          elements.add(read(in, ofElements));
        }
        yield elements;
      }
      case VECTOR -> {
        byte[] raw = in.sized();
        float[] vector = new float[raw.length / Float.BYTES];
        ByteBuffer.wrap(raw).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(vector);
        yield vector;
      }
      default -> throw new IllegalStateException("unknown value tag " + tag);
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fields fields
        && Arrays.equals(
            bytes, start(), bytes.length, fields.bytes, fields.start(), fields.bytes.length);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(noting(null).bytes);
  }

  @Override
  public String toString() {
    return Arrays.deepToString(toArray(0));
  }

  /** Finds values in the encoding, for a reader that decodes only some of them. */
  public Slices slices(int fields) {
    return new Slices(fields);
  }

  /** Where each of the first fields lies in {@link #bytes}. */
  public final class Slices {
    /** For each field: its tag, and where its value starts and ends. An absent one ends at 0. */
    private final int[] places;

    private Slices(int fields) {
      places = new int[3 * fields];
      for (ByteReader in = new ByteReader(bytes, start()); in.hasMore(); ) {
        int header = in.varint32();
        int at = 3 * (header >>> TAG_BITS);
        if (at >= places.length) {
          break;
        }
        places[at] = header & TAG_MASK;
        places[at + 1] = in.position();
        skip(in, places[at]);
        places[at + 2] = in.position();
      }
    }

    public boolean isSame(int field, Slices other) {
      int at = 3 * field;
      return places[at] == other.places[at]
          && Arrays.equals(
              bytes,
              places[at + 1],
              places[at + 2],
              other.bytes(),
              other.places[at + 1],
              other.places[at + 2]);
    }

    public boolean has(int field) {
      return places[3 * field + 2] != 0;
    }

    public @Nullable Object get(int field) {
      return places[3 * field + 2] == 0 ? null : read(readerAt(field), places[3 * field]);
    }

    /** Those of one field. */
    public Strings strings(int field) {
      Strings strings = new Strings(places[3 * field + 1], places[3 * field + 2]);
      if (places[3 * field + 2] != 0) {
        strings.enter(places[3 * field]);
      }
      return strings;
    }

    /** The UTF-8 of a field that is one string, without a copy; null for any other. */
    public @Nullable ByteBuffer utf8(int field) {
      if (places[3 * field + 2] == 0 || places[3 * field] != STRING) {
        return null;
      }
      ByteReader in = readerAt(field);
      int length = in.varint32();
      return ByteBuffer.wrap(bytes, in.position(), length);
    }

    private ByteReader readerAt(int field) {
      ByteReader in = new ByteReader(bytes);
      in.skip(places[3 * field + 1]);
      return in;
    }

    private byte[] bytes() {
      return bytes;
    }
  }
}
