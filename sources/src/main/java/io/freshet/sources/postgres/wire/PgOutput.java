package io.freshet.sources.postgres.wire;

import io.freshet.sources.postgres.catalog.ServerText;
import io.freshet.sources.postgres.catalog.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the messages of {@code pgoutput}'s protocol version 1 that the connector needs. */
public final class PgOutput {
  /** A message of the log. */
  public sealed interface Message {}

  /**
   * @param commit the position of the transaction's commit record
   * @param time when it committed, in microseconds
   */
  public record Begin(long commit, long time, long xid) implements Message {}

  /**
   * @param end the position just past the commit record
   */
  public record Commit(long end) implements Message {}

  /**
   * Comes before a table's first change, and again when its columns have changed.
   *
   * @param identity the columns that the log gives of a deleted row
   */
  public record Relation(
      long oid, Table.Name name, List<String> columns, List<Long> types, List<String> identity)
      implements Message {}

  /**
   * An insert, an update or a delete. Its columns are as in {@link Table.Tuple}, and null if they
   * are not wanted.
   *
   * @param before the old key or the whole old row, if the server sent either
   * @param after null in a delete
   */
  public record RowChange(
      long oid,
      @Nullable Object @Nullable [] before,
      @Nullable Object @Nullable [] after,
      boolean inserts)
      implements Message {}

  public record Truncate(List<Long> oids) implements Message {}

  /** An origin, a type, or a message such as a watermark. */
  public record Other() implements Message {}

  private final LogStream in;
  private final ServerText text;
  private final LongFunction<BitSet> wanted;

  /**
   * @param wanted by a relation's oid, the columns to read
   */
  public PgOutput(LogStream in, ServerText text, LongFunction<BitSet> wanted) {
    this.in = in;
    this.text = text;
    this.wanted = wanted;
  }

  /** The next message; null if none has come and the caller does not wait. */
  public @Nullable Message next(boolean wait) throws SQLException {
    try {
      return in.next(wait) ? message() : null;
    } catch (IOException e) {
      throw new SQLException("the connection to the server has ended", e);
    }
  }

  private Message message() throws IOException {
    int kind = in.readByte();
    return switch (kind) {
      case 'B' -> new Begin(in.readLong(), in.readLong(), in.readUnsigned());
      case 'C' -> commit();
      case 'R' -> relation();
      case 'I', 'U', 'D' -> rowChange(kind == 'I');
      case 'T' -> truncate();
      case 'O', 'Y', 'M' -> new Other();
      default -> throw new IllegalStateException("the log has a message of unknown kind " + kind);
    };
  }

  private Commit commit() throws IOException {
    in.skip(1 + Long.BYTES); // The flags, and the commit's own position.
    return new Commit(in.readLong());
  }

  private Relation relation() throws IOException {
    long oid = in.readUnsigned();
    Table.Name name = new Table.Name(name(), name());
    in.skip(1); // The replica identity.
    List<String> columns = new ArrayList<>();
    List<Long> types = new ArrayList<>();
    List<String> identity = new ArrayList<>();
    for (int left = in.readShort(); left > 0; left--) {
      boolean identifies = (in.readByte() & 1) != 0;
      columns.add(name());
      if (identifies) {
        identity.add(columns.getLast());
      }
      types.add(in.readUnsigned());
      in.skip(Integer.BYTES); // The type's modifier.
    }
    return new Relation(oid, name, columns, types, identity);
  }

  private RowChange rowChange(boolean inserts) throws IOException {
    long oid = in.readUnsigned();
    BitSet columns = wanted.apply(oid);
    @Nullable Object[] before = null;
    @Nullable Object[] after = null;
    while (in.hasRemaining()) {
      if (in.readByte() == 'N') {
        after = tuple(columns);
      } else {
        before = tuple(columns);
      }
    }
    return new RowChange(oid, before, after, inserts);
  }

  private @Nullable Object[] tuple(BitSet wantedColumns) throws IOException {
    @Nullable Object[] columns = new Object[in.readShort()];
    for (int i = 0; i < columns.length; i++) {
      int kind = in.readByte();
      columns[i] =
          switch (kind) {
            case 'n' -> null;
            case 'u' -> Table.UNCHANGED;
            case 't' -> value(in.readInt(), wantedColumns.get(i));
            default ->
                throw new IllegalStateException("the log has a value of unknown kind " + kind);
          };
    }
    return columns;
  }

  private @Nullable Object value(int length, boolean isWanted) throws IOException {
    if (isWanted && length <= ServerText.MAX_VALUE_BYTES) {
      return text.read(in.read(length));
    }
    in.skip(length);
    return isWanted ? ServerText.Unreadable.TOO_LONG : null;
  }

  private Truncate truncate() throws IOException {
    int count = in.readInt();
    in.skip(1); // CASCADE and RESTART IDENTITY.
    List<Long> oids = new ArrayList<>();
    while (oids.size() < count) {
      oids.add(in.readUnsigned());
    }
    return new Truncate(oids);
  }

  private String name() throws IOException {
    ByteArrayOutputStream name = new ByteArrayOutputStream();
    for (int next = in.readByte(); next != 0; next = in.readByte()) {
      name.write(next);
    }
    return name.toString(text.charset());
  }
}
