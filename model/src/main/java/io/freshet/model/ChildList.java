package io.freshet.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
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
  private static final Comparator<Child> BY_VALUES =
      Comparator.comparing(child -> child.key().getBytes(UTF_8), ChildOrder.BY_VALUES);
  private static final List<Child.State> STATES = List.of(Child.State.values());

  /** Added to the state of an entry that a bulk row wrote. */
  private static final int BULK = 4;

  /** An entry's known width lies above its state and that bit. */
  private static final int WIDTH_SHIFT = 3;

  /**
   * Which children without an entry apply at the very version of the floor. Its order is stored.
   */
  public enum Ties {
    NONE,
    LIVE,
    ALL;

    /** Those that a client's complete line lets in. The stream wins a tie with a bulk row. */
    public static Ties after(boolean bulkLine) {
      return bulkLine ? ALL : LIVE;
    }

    public boolean admit(boolean bulk) {
      return this == ALL || (this == LIVE && !bulk);
    }
  }

  /**
   * @param floor a child that has no entry takes no lower version
   * @param debt the version at which all the children must be read again
   */
  public record Header(
      @Nullable Version floor, @Nullable Version debt, ChildOrder order, Ties ties) {
    public static final Header NONE = new Header(null, null);

    private static final List<Ties> TIES = List.of(Ties.values());
    private static final int HAS_FLOOR = 1;
    private static final int IS_BY_VALUES = 2;
    private static final int TIES_SHIFT = 2;

    /** As release 0.5.0 writes it. */
    public Header(@Nullable Version floor, @Nullable Version debt) {
      this(floor, debt, ChildOrder.BY_RUNS_OF_DIGITS, Ties.NONE);
    }

    private static Header readFrom(ByteReader in) {
      int flags = in.varint32();
      return new Header(
          (flags & HAS_FLOOR) == 0 ? null : Version.readFrom(in),
          in.varint() == 0 ? null : Version.readFrom(in),
          (flags & IS_BY_VALUES) == 0 ? ChildOrder.BY_RUNS_OF_DIGITS : ChildOrder.BY_VALUES,
          TIES.get(flags >> TIES_SHIFT));
    }

    private void writeTo(ByteWriter out) {
      out.varint(
          (floor == null ? 0 : HAS_FLOOR)
              | (order == ChildOrder.BY_VALUES ? IS_BY_VALUES : 0)
              | ((long) TIES.indexOf(ties) << TIES_SHIFT));
      if (floor != null) {
        floor.writeTo(out);
      }
      out.varint(debt == null ? 0 : 1);
      if (debt != null) {
        debt.writeTo(out);
      }
    }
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

  /**
   * A field's list as a get shows it: a place for each child, with null for no value. It is empty
   * if no child has one.
   */
  public static List<@Nullable Object> shown(Fields value, int field) {
    List<@Nullable Object> list = new ArrayList<>();
    boolean any = false;
    for (Cursor child = new Cursor(value); child.next(); ) {
      Object element = child.get(field);
      any |= element != null;
      if (element != null || child.state() == Child.State.LIVE) {
        list.add(element);
      }
    }
    return any ? list : List.of();
  }

  /** The same children, each with its fields edited. */
  public static Fields edit(GroupSpec group, Fields value, UnaryOperator<Fields> edit) {
    Builder out = new Builder(group, new Cursor(Fields.EMPTY));
    Cursor at = new Cursor(value);
    while (at.next()) {
      Child old = at.child();
      out.add(
          new Child(old.key(), old.version(), old.state(), edit.apply(old.fields())),
          at.isBulk(),
          0);
    }
    return out.build(at.header());
  }

  /** Whether the children that are served stand in the order {@link ChildOrder#BY_VALUES}. */
  public static boolean isInOrder(Fields value) {
    return new Cursor(value).header().order() == ChildOrder.BY_VALUES
        || Comparators.isInOrder(
            read(value).stream().filter(child -> child.state() == Child.State.LIVE).toList(),
            BY_VALUES);
  }

  /** The same list in the order {@link ChildOrder#BY_VALUES}, with the fields that were removed. */
  public static Fields inOrder(GroupSpec group, Fields value) {
    Cursor old = new Cursor(value);
    Header header = old.header();
    if (header.order() == ChildOrder.BY_VALUES) {
      return value;
    }
    Builder out = new Builder(group, old);
    read(value).stream().sorted(BY_VALUES).forEach(child -> out.add(child, false, 0, _ -> true));
    return out.build(
        new Header(header.floor(), header.debt(), ChildOrder.BY_VALUES, header.ties()));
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
    private boolean isBulk;
    private int knownWidth;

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
      header = end == 0 ? Header.NONE : Header.readFrom(ledger);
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
      int flags = ledger.varint32();
      state = STATES.get(flags & (BULK - 1));
      isBulk = (flags & BULK) != 0;
      int last = ledger.varint32();
      knownWidth = (flags >> WIDTH_SHIFT) == 0 ? last + 1 : flags >> WIDTH_SHIFT;
      for (int field = 1; field <= last; field++) {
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

    /** Compares this entry's key with another, in the list's order. */
    public int compareKey(byte[] key) {
      return header.order().compare(bytes, keyAt, keyEnd, key);
    }

    public boolean isBulk() {
      return isBulk;
    }

    /** The child's sender is not known to have known any field from this id on. */
    public int knownWidth() {
      return knownWidth;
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

    private final BitSet configured = new BitSet();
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
        configured.set(field.id());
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
      add(child, false, 0);
    }

    /**
     * @param knownWidth as {@link Cursor#knownWidth}; 0 for that of the child's values
     */
    public void add(Child child, boolean bulk, int knownWidth) {
      add(child, bulk, knownWidth, configured::get);
    }

    private void add(Child child, boolean bulk, int knownWidth, IntPredicate isKept) {
      endRun();
      child.version().writeTo(entries.string(child.key()));
      entries.varint(
          STATES.indexOf(child.state()) | (bulk ? BULK : 0) | ((long) knownWidth << WIDTH_SHIFT));
      @Nullable Object[] values = child.fields().toArray(columns.length);
      int[] lengths = new int[columns.length];
      int last = 0;
      for (int field = 1; field < columns.length; field++) {
        Object value = values[field];
        if (value != null && isKept.test(field)) {
          lengths[field] = append(columns[field], value);
          last = Math.max(last, field);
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
      header.writeTo(head);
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
