package io.freshet.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The value of a group that holds children. Each field is a plain list of the values that the
 * children have, so whatever reads a list needs to know nothing of children. Text is one string, in
 * which a {@link TextLists#BREAK} ends each child's.
 *
 * <p>Field 0 is the ledger. After a header it has, in the order of their keys, each child's key,
 * version and state, and how many bytes it takes in each list. So a change copies the other
 * children without decoding them.
 */
public final class ChildList {
  /** In a child's own row, this field names its item. */
  public static final int LEDGER = 0;

  private static final byte[] BREAK = String.valueOf(TextLists.BREAK).getBytes(UTF_8);
  private static final List<Child.State> STATES = List.of(Child.State.values());

  /**
   * @param floor a child that has no entry takes only a higher version
   * @param debt the version at which all the children must be read again
   */
  public record Header(@Nullable Version floor, @Nullable Version debt) {
    public static final Header NONE = new Header(null, null);
  }

  private ChildList() {}

  /** With the tombstones. */
  public static List<Child> read(Fields value) {
    List<Child> children = new ArrayList<>();
    for (Cursor at = new Cursor(value); at.next(); ) {
      children.add(at.child());
    }
    return children;
  }

  /**
   * @param children in the order of their keys
   */
  public static Fields write(GroupSpec group, Header header, List<Child> children) {
    Builder out = new Builder(group, new Cursor(Fields.EMPTY));
    children.forEach(out::add);
    return out.build(header);
  }

  /** The same children, each with its fields edited. */
  public static Fields edit(GroupSpec group, Fields value, UnaryOperator<Fields> edit) {
    List<Child> children =
        read(value).stream()
            .map(it -> new Child(it.key(), it.version(), it.state(), edit.apply(it.fields())))
            .toList();
    return write(group, new Cursor(value).header(), children);
  }

  /** A run of digits counts as a number, so that child 10 follows child 9. */
  public static int compareKeys(byte[] one, byte[] other) {
    return compare(one, 0, one.length, other);
  }

  private static int compare(byte[] one, int from, int to, byte[] other) {
    int at = Arrays.mismatch(one, from, to, other, 0, other.length);
    if (at < 0) {
      return 0;
    }
    int own = digitsFrom(one, from + at, to);
    int others = digitsFrom(other, at, other.length);
    boolean isInNumber = (own > 0 && others > 0) || (at > 0 && digitsFrom(other, at - 1, at) > 0);
    return isInNumber && own != others
        ? own - others
        : Arrays.compareUnsigned(one, from + at, to, other, at, other.length);
  }

  private static int digitsFrom(byte[] text, int from, int to) {
    int end = from;
    while (end < to && text[end] >= '0' && text[end] <= '9') {
      end++;
    }
    return end - from;
  }

  /** Steps over the entries of a value. A list that was left out of it counts as all nulls. */
  public static final class Cursor {
    private final byte[] bytes;
    private final ByteReader ledger;
    private final int end;
    private final Header header;

    /** By field: the tag of its elements, where the child's starts, and its bytes. */
    private final int[] tags;

    private final int[] starts;
    private final int[] lengths;

    /** By field, whether its list is one string; null if there is no list. */
    private final @Nullable Boolean[] isText;

    private int entryAt;
    private int keyAt;
    private int keyEnd;
    private int versionEnd;
    private Version version = Version.of(0);
    private Child.State state = Child.State.REMOVED;

    public Cursor(Fields value) {
      bytes = value.bytes();
      int width = value.width();
      tags = new int[width];
      starts = new int[width];
      lengths = new int[width];
      isText = new Boolean[width];
      ledger = new ByteReader(bytes);
      int ledgerEnd = 0;
      for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
        int head = in.varint32();
        int field = head >>> Fields.TAG_BITS;
        int tag = head & Fields.TAG_MASK;
        ByteReader body = new ByteReader(bytes, in.position());
        Fields.skip(in, tag);
        tags[field] = tag == Fields.LIST ? body.varint32() : Fields.STRING;
        var _ = body.varint();
        starts[field] = body.position();
        isText[field] = tag == Fields.STRING;
        if (field == LEDGER) {
          ledger.seek(body.position());
          ledgerEnd = in.position();
        }
      }
      end = ledgerEnd;
      header = end == 0 ? Header.NONE : new Header(optional(ledger), optional(ledger));
    }

    private static @Nullable Version optional(ByteReader in) {
      return in.varint() == 0 ? null : Version.readFrom(in);
    }

    public Header header() {
      return header;
    }

    public boolean next() {
      for (int field = 1; field < lengths.length; field++) {
        starts[field] += lengths[field];
        lengths[field] = 0;
      }
      if (ledger.position() >= end) {
        return false;
      }
      entryAt = ledger.position();
      int keyBytes = ledger.varint32();
      keyAt = ledger.position();
      ledger.skip(keyBytes);
      readVersion();
      state = STATES.get(ledger.varint32());
      for (int field = 1, last = ledger.varint32(); field <= last; field++) {
        int length = ledger.varint32();
        if (field < lengths.length && isText[field] != null) {
          lengths[field] = length;
        }
      }
      return true;
    }

    /** Neighbours mostly come from one snapshot or transaction, and then share the object. */
    private void readVersion() {
      int at = ledger.position();
      int length = versionEnd - keyEnd;
      if (length > 0
          && at + length <= end
          && Arrays.equals(bytes, keyEnd, versionEnd, bytes, at, at + length)) {
        ledger.skip(length);
      } else {
        version = Version.readFrom(ledger);
      }
      keyEnd = at;
      versionEnd = ledger.position();
    }

    /** As {@link #compareKeys}, with this entry's key first. */
    public int compareKey(byte[] key) {
      return compare(bytes, keyAt, keyEnd, key);
    }

    public Version version() {
      return version;
    }

    public Child.State state() {
      return state;
    }

    public @Nullable Object get(int field) {
      if (field >= lengths.length || lengths[field] == 0) {
        return null;
      }
      return Boolean.TRUE.equals(isText[field])
          ? new String(bytes, starts[field], lengths[field] - BREAK.length, UTF_8)
          : Fields.read(new ByteReader(bytes, starts[field]), tags[field]);
    }

    public Fields fields() {
      @Nullable Object[] values = new Object[lengths.length];
      Arrays.setAll(values, this::get);
      return Fields.of(values);
    }

    public Child child() {
      return new Child(new String(bytes, keyAt, keyEnd - keyAt, UTF_8), version, state, fields());
    }
  }

  /** Takes entries in the order of their keys. It keeps the lists of fields that were removed. */
  public static final class Builder {
    private static final class Column {
      final ByteWriter elements = new ByteWriter(64);
      int count;
      int tag;
      boolean isText;

      /** Its share of the run. */
      int from;

      int to;
    }

    private final GroupSpec group;
    private final Cursor old;
    private final ByteWriter entries;
    private final Column[] columns;

    /** The run of old entries that have been taken, but whose bytes are not copied yet. */
    private int runFrom;

    private int runTo;

    /**
     * @param old the cursor whose entries are copied
     */
    public Builder(GroupSpec group, Cursor old) {
      this.group = group;
      this.old = old;
      entries = new ByteWriter(old.end + 64);
      columns = new Column[Math.max(group.fieldSlots(), old.tags.length)];
      Arrays.setAll(columns, _ -> new Column());
      for (int field = 1; field < old.tags.length; field++) {
        columns[field].tag = old.tags[field];
        columns[field].isText = Boolean.TRUE.equals(old.isText[field]);
      }
      for (FieldSpec field : group.fields()) {
        columns[field.id()].isText = field.type() == FieldType.TEXT;
      }
    }

    /** Copies the entry on which the old cursor stands. */
    public void copy() {
      if (old.entryAt != runTo) {
        endRun();
        runFrom = old.entryAt;
        for (int field = 1; field < old.lengths.length; field++) {
          columns[field].from = old.starts[field];
        }
      }
      runTo = old.ledger.position();
      for (int field = 1; field < old.lengths.length; field++) {
        columns[field].to = old.starts[field] + old.lengths[field];
        columns[field].count += old.lengths[field] > 0 ? 1 : 0;
      }
    }

    private void endRun() {
      if (runTo > 0) {
        entries.raw(old.bytes, runFrom, runTo);
        for (int field = 1; field < old.lengths.length; field++) {
          columns[field].elements.raw(old.bytes, columns[field].from, columns[field].to);
        }
        runTo = 0;
      }
    }

    /** It drops a value of any field that the group lacks. */
    public void add(Child child) {
      endRun();
      child.version().writeTo(entries.string(child.key()));
      entries.varint(STATES.indexOf(child.state()));
      @Nullable Object[] values = child.fields().toArray(columns.length);
      int[] lengths = new int[columns.length];
      int last = 0;
      for (FieldSpec field : group.fields()) {
        Object value = values[field.id()];
        if (value != null) {
          lengths[field.id()] = append(columns[field.id()], value);
          last = Math.max(last, field.id());
        }
      }
      entries.varint(last);
      Arrays.stream(lengths, 1, last + 1).forEach(entries::varint);
    }

    private static int append(Column column, Object value) {
      int before = column.elements.size();
      if (value instanceof List<?> || value instanceof float[] || value instanceof byte[]) {
        throw new InvalidInputException("a child has one value for each field, and no list");
      }
      if (column.isText) {
        byte[] text = ((String) value).getBytes(UTF_8);
        column.elements.raw(text, 0, text.length).raw(BREAK, 0, BREAK.length);
      } else {
        column.tag = Fields.tagOf(value);
        Fields.writeBody(column.elements, value);
      }
      column.count++;
      return column.elements.size() - before;
    }

    public Fields build(Header header) {
      endRun();
      ByteWriter head = new ByteWriter(32);
      for (Version version : new @Nullable Version[] {header.floor(), header.debt()}) {
        head.varint(version == null ? 0 : 1);
        if (version != null) {
          version.writeTo(head);
        }
      }
      int bytes = Arrays.stream(columns).mapToInt(column -> column.elements.size() + 16).sum();
      ByteWriter out = new ByteWriter(head.size() + entries.size() + bytes);
      out.varint(LEDGER << Fields.TAG_BITS | Fields.BYTES).varint(head.size() + entries.size());
      out.raw(head).raw(entries);
      for (int field = 1; field < columns.length; field++) {
        Column column = requireNonNull(columns[field]);
        long id = (long) field << Fields.TAG_BITS;
        if (column.count == 0) {
          continue;
        }
        if (column.isText) {
          out.varint(id | Fields.STRING).varint(column.elements.size());
        } else if (column.tag == Fields.STRING) {
          out.varint(id | Fields.STRINGS).varint(column.count);
        } else {
          out.varint(id | Fields.LIST).varint(column.tag).varint(column.elements.size());
        }
        out.raw(column.elements);
      }
      return Fields.wrap(out.finish());
    }
  }
}
