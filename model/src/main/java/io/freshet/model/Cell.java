package io.freshet.model;

import io.freshet.model.json.VersionJson;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a row holds for one group.
 *
 * @param changedAt the sequence of the cell's last change of any kind
 * @param version the version at which the value is served, or null if there is no value. It rises
 *     whenever the value changes, so it may be above {@link #sourceVersion}
 * @param owed a version that was announced and is not stored yet; always above {@link
 *     #sourceVersion}
 * @param bulk whether a bulk job wrote the stored value, or bulk work made the cell owed
 * @param precedence for a group numbered by staging, the lowest as-of fence that may replace the
 *     value; for a linked one, the sequence of its parent's change; for any other, 0 or the lowest
 *     fence of a correction that may replace it
 * @param fields the value; null if there is none, or if it is large and was left out
 */
public record Cell(
    int group,
    long changedAt,
    @Nullable Version version,
    @Nullable Version owed,
    boolean bulk,
    long precedence,
    @Nullable Fields fields,
    Marks marks) {
  /** Values above this size are stored apart from their row, and travel only when they change. */
  public static final int MAX_INLINE_BYTES = 40;

  /** The stamp of the hold that keeps the next item's value from being served with this one. */
  public static final long NEXT_LIFE = 999;

  /**
   * The stamp of the release by which an operator ends what earlier items have left to hide one.
   */
  public static final long EARLIER_ITEMS = 994;

  /** The stamp of the hold on a new item whose lookup has not answered yet. */
  public static final long UNASKED = 990;

  /** The stamp of the hold that hides an item whose id is taken down in another spelling. */
  public static final long OTHER_SPELLING = 991;

  /** The stamp of the hold on a row that a truncation may have ended. An owner's hides its item. */
  public static final long TABLE_IN_DOUBT = 996;

  /** The stamp of a connector's hold, while it keeps back a change whose meaning is in doubt. */
  public static final long CHANGE_IN_DOUBT = 997;

  /** The same if that change is a takedown or a delete. The item is hidden meanwhile. */
  public static final long HIDING_IN_DOUBT = 998;

  /**
   * The least stamp of a dead letter's hold from level 5 on. Its event may be a delete, so it hides
   * the item if its group decides what is served. Earlier stamps are microseconds since 1970.
   */
  public static final long UNREAD_EVENT = 1L << 52;

  static final int HAS_VERSION = 1;
  static final int HAS_OWED = 2;
  static final int BULK = 4;
  static final int HAS_PRECEDENCE = 8;
  static final int HAS_FIELDS = 16;
  static final int HAS_LARGE_FIELDS = 32;
  static final int HAS_MARKS = 64;

  public Cell(
      int group,
      long changedAt,
      @Nullable Version version,
      @Nullable Version owed,
      boolean bulk,
      long precedence,
      @Nullable Fields fields) {
    this(group, changedAt, version, owed, bulk, precedence, fields, Marks.NONE);
  }

  /** The cell of a group that was never written. */
  public static Cell absent(int group) {
    return new Cell(group, 0, null, null, false, 0, null);
  }

  /** Whether the cell has a value that this copy of it does not carry. */
  public boolean isLeftOut() {
    return version != null && fields == null;
  }

  /** The version that the source gave the value: the one to compare with the source's own. */
  public @Nullable Version sourceVersion() {
    return version != null && marks.given() != null ? marks.given() : version;
  }

  /** The highest version of the value, or of the floor, that has stated this field. */
  public @Nullable Version lastStated(int field) {
    return marks.lastStated().getOrDefault(field, statedVersion());
  }

  /** Whether every version that is known above this one has left out some field that can hide. */
  public boolean hasOnlyOmissionsAfter(Version earlier) {
    Version stored = statedVersion();
    return stored != null
        && stored.isAfter(earlier)
        && marks.lastStated().values().stream().anyMatch(earlier::isAfter);
  }

  /** The source's version of the value or, if there is none, the floor. */
  public @Nullable Version statedVersion() {
    return marks.given() != null ? marks.given() : version;
  }

  /** The owed version if there is one, else the source's version of the value. */
  public @Nullable Version latest() {
    return owed != null ? owed : sourceVersion();
  }

  /** The highest version that a query may have seen, of this item or a deleted one with its id. */
  public @Nullable Version highestShown() {
    return Version.max(Version.max(version, owed), marks.shown());
  }

  /** Whether the source was found to lack the row. In the owner's cell, this hides the item. */
  public boolean isWithdrawn() {
    return marks.withdrawnAt() != 0;
  }

  /** Whether its value is only what a deleted item has left to hide the id's next one. */
  public boolean isRemnant() {
    return version != null && marks.remnantOf() != null;
  }

  /** Whether its debt is one that hid a deleted item, and now hides the id's next one. */
  public boolean hasLeftDebt() {
    return owed != null && marks.floorOfLeftDebt() != null;
  }

  /** Whether some version below this one was announced, and neither it nor a later one was read. */
  public boolean owesBelow(Version other) {
    return owed != null && other.isAfter(marks.passedOver() != null ? marks.passedOver() : owed);
  }

  /** For an owed or withdrawn cell, {@link #changedAt} apart from any move by a split. */
  public long lastChangedAt() {
    return marks.unsettledAt() != 0 ? marks.unsettledAt() : changedAt;
  }

  /** The sequence of its value's write, apart from any move by a split. */
  public long writtenAt() {
    return precedence != 0 ? precedence : changedAt;
  }

  /** The last sequence at which a write, a debt or a reload showed that its source has the row. */
  public long attestedAt() {
    return Math.max(marks.seenAt(), owed != null ? lastChangedAt() : writtenAt());
  }

  /** Whether the cell has a value, of a row that its source still has. */
  public boolean hasRow() {
    return version != null && !marks.gone() && !isWithdrawn();
  }

  /**
   * @param largeValues gives, by group, a value that was left out
   */
  public Fields valueOrEmpty(IntFunction<Fields> largeValues) {
    return fields != null ? fields : version != null ? largeValues.apply(group) : Fields.EMPTY;
  }

  public boolean carriesLargeValue() {
    return fields != null && fields.bytes().length > MAX_INLINE_BYTES;
  }

  public Cell withFields(@Nullable Fields value) {
    return new Cell(group, changedAt, version, owed, bulk, precedence, value, marks);
  }

  public Cell withOwed(@Nullable Version debt) {
    return new Cell(group, changedAt, version, debt, bulk, precedence, fields, marks);
  }

  public Cell withPrecedence(long other) {
    return new Cell(group, changedAt, version, owed, bulk, other, fields, marks);
  }

  /** In the owner's cell that of the item, and in any other the one that its write quoted. */
  public @Nullable Life life() {
    return marks.lineage().life();
  }

  /** Whether its value is for a later item than the one that has its id now. */
  public boolean waitsForNextLife() {
    return owed != null && life() != null && owed.part(VersionJson.MAX_SOURCE_PARTS) == NEXT_LIFE;
  }

  /** The life that a source named for its value or debt; null if none did. */
  public @Nullable Life namedLife() {
    return Life.isNamed(life()) ? life() : null;
  }

  /**
   * The life in which its versions count: the one that was named, or else that of its item. It is
   * null if neither is known, or if they go on through all lives.
   */
  public @Nullable Life lifeBeside(Cell owner) {
    Life life = life();
    if (life == null || life.equals(Life.NEXT)) {
      return owner.life();
    }
    return life.equals(Life.ANY) ? null : life.ofWriting();
  }

  /** Whether it holds a value, owed anew or not, for a later item than the owner's cell is of. */
  public boolean isOfItemAfter(Cell owner) {
    Life named = version == null ? null : namedLife();
    return named != null && owner.namedLife() != null && named.isAfter(owner.life());
  }

  /** The version of its notices. No query sees the hold of a value that waits for its item. */
  public @Nullable Version noticed() {
    return (waitsForNextLife() ? withOwed(null) : this).highestShown();
  }

  /** Whether a connector withholds the value, for the sake of a change that it keeps back. */
  public boolean isInDoubt() {
    return hidesInDoubt()
        || (owed != null && owed.part(VersionJson.MAX_SOURCE_PARTS) == CHANGE_IN_DOUBT);
  }

  /** Whether it is withheld for another id's takedown, so that no row of its own can end that. */
  public boolean isHeldForOtherSpelling() {
    return owed != null && owed.part(VersionJson.MAX_SOURCE_PARTS) == OTHER_SPELLING;
  }

  public boolean mayBeTruncated() {
    return owed != null && owed.part(VersionJson.MAX_SOURCE_PARTS) == TABLE_IN_DOUBT;
  }

  public static boolean isHoldOfAnUnreadEvent(@Nullable Version owed) {
    return owed != null && owed.part(VersionJson.MAX_SOURCE_PARTS) >= UNREAD_EVENT;
  }

  public boolean hidesInDoubt() {
    return owed != null && owed.part(VersionJson.MAX_SOURCE_PARTS) == HIDING_IN_DOUBT;
  }

  public Cell withLife(@Nullable Life life) {
    return withMarks(marks.withLineage(marks.lineage().withLife(life)));
  }

  public Cell withMarks(Marks other) {
    return new Cell(group, changedAt, version, owed, bulk, precedence, fields, other);
  }

  /** The same cell, as changed at a sequence. */
  public Cell at(long sequence) {
    return new Cell(group, sequence, version, owed, bulk, precedence, fields, marks);
  }

  /** Writes the cell without its group. {@link Row} peeks at the first two values. */
  void writeTo(ByteWriter out) {
    out.varint(changedAt);
    out.varint(
        (version != null ? HAS_VERSION : 0)
            | (owed != null ? HAS_OWED : 0)
            | (bulk ? BULK : 0)
            | (precedence != 0 ? HAS_PRECEDENCE : 0)
            | (fields != null ? HAS_FIELDS : 0)
            | (carriesLargeValue() ? HAS_LARGE_FIELDS : 0)
            | (marks.isEmpty() ? 0 : HAS_MARKS));
    if (version != null) {
      version.writeTo(out);
    }
    if (owed != null) {
      owed.writeTo(out);
    }
    if (precedence != 0) {
      out.varint(precedence);
    }
    if (!marks.isEmpty()) {
      marks.writeTo(out);
    }
    if (fields != null) {
      out.sized(fields.bytes());
    }
  }

  /** How many bytes {@link #writeTo} writes. */
  int encodedBytes() {
    return ByteWriter.varintBytes(changedAt)
        + 1
        + (version == null ? 0 : version.encodedBytes())
        + (owed == null ? 0 : owed.encodedBytes())
        + (precedence == 0 ? 0 : ByteWriter.varintBytes(precedence))
        + (marks.isEmpty() ? 0 : marks.encodedBytes())
        + (fields == null
            ? 0
            : ByteWriter.varintBytes(fields.bytes().length) + fields.bytes().length);
  }

  /** Which marks an encoded cell has, if it has any. It decodes nothing. */
  static int flagsOfMarks(ByteReader in) {
    var _ = in.varint();
    int flags = in.varint32();
    for (int left = Integer.bitCount(flags & (HAS_VERSION | HAS_OWED)); left > 0; left--) {
      for (int parts = in.count(); parts > 0; parts--) {
        var _ = in.varint();
      }
    }
    if ((flags & HAS_PRECEDENCE) != 0) {
      var _ = in.varint();
    }
    return in.varint32();
  }

  static Cell readFrom(int group, ByteReader in) {
    return read(group, in, 0);
  }

  static Cell readWithoutValue(int group, ByteReader in) {
    return read(group, in, HAS_FIELDS);
  }

  private static Cell read(int group, ByteReader in, int ignoredFlags) {
    long changedAt = in.varint();
    int flags = in.varint32() & ~ignoredFlags;
    Version version = (flags & HAS_VERSION) != 0 ? Version.readFrom(in) : null;
    Version owed = (flags & HAS_OWED) != 0 ? Version.readFrom(in) : null;
    long precedence = (flags & HAS_PRECEDENCE) != 0 ? in.varint() : 0;
    Marks marks = (flags & HAS_MARKS) != 0 ? Marks.readFrom(in) : Marks.NONE;
    Fields fields = (flags & HAS_FIELDS) != 0 ? Fields.wrap(in.sized()) : null;
    return new Cell(
        group, changedAt, version, owed, (flags & BULK) != 0, precedence, fields, marks);
  }
}
