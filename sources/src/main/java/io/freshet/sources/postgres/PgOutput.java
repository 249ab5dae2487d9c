package io.freshet.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the messages of {@code pgoutput}'s protocol version 1 that the connector needs. */
final class PgOutput {
  /** A message of the log. */
  sealed interface Message {}

  /**
   * @param commit the position of the transaction's commit record
   * @param time when it committed, in microseconds
   */
  record Begin(long commit, long time, long xid) implements Message {}

  /**
   * @param end the position just past the commit record
   */
  record Commit(long end) implements Message {}

  /**
   * Comes before a table's first change, and again when its columns have changed.
   *
   * @param identity the columns that the log gives of a deleted row
   */
  record Relation(long oid, List<String> columns, List<String> identity) implements Message {}

  /**
   * An insert, an update or a delete. A column is its text, null or {@link Table#UNCHANGED}.
   *
   * @param before the old key or the whole old row, if the server sent either
   * @param after null in a delete
   */
  record RowChange(
      long oid,
      @Nullable Object @Nullable [] before,
      @Nullable Object @Nullable [] after,
      boolean inserts)
      implements Message {}

  record Truncate(List<Long> oids) implements Message {}

  /** An origin, a type, or a message such as a watermark. */
  record Other() implements Message {}

  private PgOutput() {}

  static Message read(ByteBuffer in) {
    byte kind = in.get();
    return switch (kind) {
      case 'B' -> begin(in);
      case 'C' -> new Commit(in.getLong(in.position() + 1 + Long.BYTES));
      case 'R' -> relation(in);
      case 'I', 'U', 'D' -> rowChange(in, kind == 'I');
      case 'T' -> truncate(in);
      case 'O', 'Y', 'M' -> new Other();
      default -> throw new IllegalStateException("the log has a message of unknown kind " + kind);
    };
  }

  private static Begin begin(ByteBuffer in) {
    return new Begin(in.getLong(), in.getLong(), unsigned(in));
  }

  private static Relation relation(ByteBuffer in) {
    long oid = unsigned(in);
    name(in); // The schema.
    name(in); // The table.
    skip(in, 1); // The replica identity.
    List<String> columns = new ArrayList<>();
    List<String> identity = new ArrayList<>();
    for (int left = in.getShort(); left > 0; left--) {
      boolean identifies = (in.get() & 1) != 0;
      columns.add(name(in));
      if (identifies) {
        identity.add(columns.getLast());
      }
      skip(in, 2 * Integer.BYTES); // The type and its modifier.
    }
    return new Relation(oid, columns, identity);
  }

  private static RowChange rowChange(ByteBuffer in, boolean inserts) {
    long oid = unsigned(in);
    @Nullable Object[] before = null;
    @Nullable Object[] after = null;
    while (in.hasRemaining()) {
      if (in.get() == 'N') {
        after = tuple(in);
      } else {
        before = tuple(in);
      }
    }
    return new RowChange(oid, before, after, inserts);
  }

  private static @Nullable Object[] tuple(ByteBuffer in) {
    @Nullable Object[] columns = new Object[in.getShort()];
    for (int i = 0; i < columns.length; i++) {
      byte kind = in.get();
      columns[i] =
          switch (kind) {
            case 'n' -> null;
            case 'u' -> Table.UNCHANGED;
            case 't' -> text(in, in.getInt());
            default ->
                throw new IllegalStateException("the log has a value of unknown kind " + kind);
          };
    }
    return columns;
  }

  private static Truncate truncate(ByteBuffer in) {
    int count = in.getInt();
    skip(in, 1); // CASCADE and RESTART IDENTITY.
    return new Truncate(Stream.generate(() -> unsigned(in)).limit(count).toList());
  }

  private static String name(ByteBuffer in) {
    int length = 0;
    while (in.get(in.position() + length) != 0) {
      length++;
    }
    String name = text(in, length);
    skip(in, 1);
    return name;
  }

  private static String text(ByteBuffer in, int length) {
    String text = new String(in.array(), in.arrayOffset() + in.position(), length, UTF_8);
    skip(in, length);
    return text;
  }

  private static long unsigned(ByteBuffer in) {
    return Integer.toUnsignedLong(in.getInt());
  }

  private static void skip(ByteBuffer in, int bytes) {
    in.position(in.position() + bytes);
  }
}
