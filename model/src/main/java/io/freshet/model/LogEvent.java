package io.freshet.model;

import org.jspecify.annotations.Nullable;

/**
 * What an event says of its database's log, beside the time that its place has.
 *
 * @param position that of the change, or of the snapshot; 0 if the event names none
 * @param commit where the commit before its transaction ends; 0 if it names none
 * @param opensStream whether its transaction may be the first that was committed after a snapshot
 * @param epochMillis the database's time when its log was last found to have started again; 0 if it
 *     never was
 * @param aheadUntil for a snapshot's row that may be ahead of the stream, a time after its reading:
 *     a change that is dated earlier may be older than the row, though it follows it. Else 0
 * @param images null unless several changes of its row may have this position
 * @param sent known only for a delete, and for a row that was read beside the stream
 * @param needsOrder whether staging refuses it if its row may be that of a deleted item with its id
 */
public record LogEvent(
    Kind kind,
    Numbering numbering,
    long position,
    long commit,
    boolean opensStream,
    long epochMillis,
    long aheadUntil,
    @Nullable Images images,
    Sent sent,
    boolean needsOrder) {
  /**
   * Digests of the row before and after a change. Each is 0 if there is no row.
   *
   * @param followsAHole whether compaction may have taken the row's change before it
   * @param row its number in its statement, from 1; 0 if that is not known
   * @param isCopy whether its partition is known to have had it before
   */
  public record Images(long before, long after, boolean followsAHole, long row, boolean isCopy) {
    public Images asCopy() {
      return new Images(before, after, followsAHole, row, true);
    }

    public Images withBefore(long other) {
      return new Images(other, after, followsAHole, row, isCopy);
    }

    private void writeTo(ByteWriter out) {
      out.varint(before).varint(after).varint(row << 2 | (isCopy ? 2 : 0) | (followsAHole ? 1 : 0));
    }

    private static Images readFrom(ByteReader in) {
      long before = in.varint();
      long after = in.varint();
      long rest = in.varint();
      return new Images(before, after, (rest & 1) != 0, rest >>> 2, (rest & 2) != 0);
    }
  }

  /** The order of the constants is stored. */
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE,
    /** A row of the snapshot with which a connector starts. Its content is that of its position. */
    INITIAL_ROW,
    /** A row that was read beside the stream. Its position is the stream's, which may be behind. */
    LATER_ROW
  }

  /** Where the event's version comes from. The order of the constants is stored. */
  public enum Numbering {
    /** A column, which other writers of the group know too. */
    COLUMN,
    /** The position, which other writers of the group use too. */
    SHARED_POSITION,
    /** The position, which other writers' versions have nothing to do with. */
    POSITION
  }

  private static final int HAS_IMAGES = 1 << 6;
  private static final int HAS_SENT = 1 << 7;
  private static final int NEEDS_ORDER = 1 << 8;
  private static final Kind[] KINDS = Kind.values();
  private static final Numbering[] NUMBERINGS = Numbering.values();

  public LogEvent(
      Kind kind,
      Numbering numbering,
      long position,
      long commit,
      boolean opensStream,
      long epochMillis) {
    this(kind, numbering, position, commit, opensStream, epochMillis, 0, null, Sent.UNKNOWN, false);
  }

  public boolean isOfSnapshot() {
    return kind == Kind.INITIAL_ROW || kind == Kind.LATER_ROW;
  }

  public LogEvent inEpoch(long millis) {
    return new LogEvent(
        kind,
        numbering,
        position,
        commit,
        opensStream,
        millis,
        aheadUntil,
        images,
        sent,
        needsOrder);
  }

  public LogEvent with(Images others) {
    return new LogEvent(
        kind,
        numbering,
        position,
        commit,
        opensStream,
        epochMillis,
        aheadUntil,
        others,
        sent,
        needsOrder);
  }

  public LogEvent at(long other) {
    return new LogEvent(
        kind,
        numbering,
        other,
        commit,
        opensStream,
        epochMillis,
        aheadUntil,
        images,
        sent,
        needsOrder);
  }

  public LogEvent needingOrder() {
    return new LogEvent(
        kind,
        numbering,
        position,
        commit,
        opensStream,
        epochMillis,
        aheadUntil,
        images,
        sent,
        true);
  }

  @SuppressWarnings("EnumOrdinal")
  public void writeTo(ByteWriter out) {
    int flags = kind.ordinal() << 3 | numbering.ordinal() << 1 | (opensStream ? 1 : 0);
    flags |= needsOrder ? NEEDS_ORDER : 0;
    Version sending = sent.asList();
    out.varint(flags | (images == null ? 0 : HAS_IMAGES) | (sending == null ? 0 : HAS_SENT));
    out.varint(position).varint(commit).varint(epochMillis).varint(aheadUntil);
    if (images != null) {
      images.writeTo(out);
    }
    if (sending != null) {
      sending.writeTo(out);
    }
  }

  public static LogEvent readFrom(ByteReader in) {
    int flags = in.varint32();
    return new LogEvent(
        KINDS[flags >> 3 & 7],
        NUMBERINGS[flags >> 1 & 3],
        in.varint(),
        in.varint(),
        (flags & 1) != 0,
        in.varint(),
        in.varint(),
        (flags & HAS_IMAGES) != 0 ? Images.readFrom(in) : null,
        Sent.of((flags & HAS_SENT) != 0 ? Version.readFrom(in) : null),
        (flags & NEEDS_ORDER) != 0);
  }
}
