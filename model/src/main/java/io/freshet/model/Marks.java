package io.freshet.model;

import org.jspecify.annotations.Nullable;

/**
 * What a cell remembers of its past. Most cells have {@link #NONE}, which takes no room.
 *
 * @param given the version that the source gave the value, if it is served at another; in a cell
 *     with no value, the floor that a deleted item left
 * @param shown a version above the cell's that a query may have seen
 * @param streamed while the value is a bulk row's, the highest version that a stream has named
 * @param width if the value lacks its group's last fields, how many the group had then; else 0
 * @param withdrawnAt the sequence at which the source was found to lack the row; 0 if it was not
 * @param absentAt the source's version at which it lacked the row, if it named one
 * @param replayed whether the value came from a dead letter, and so out of its stream's order
 * @param lastDelete in the owner's cell, where the last delete with no version stood in its stream
 */
public record Marks(
    @Nullable Version given,
    @Nullable Version shown,
    @Nullable Version streamed,
    int width,
    long withdrawnAt,
    @Nullable Version absentAt,
    boolean replayed,
    Change.@Nullable Place lastDelete) {
  public static final Marks NONE = new Marks(null, null, null, 0, 0, null, false, null);

  private static final int HAS_GIVEN = 1;
  private static final int HAS_SHOWN = 2;
  private static final int HAS_STREAMED = 4;
  private static final int HAS_WIDTH = 8;
  private static final int WITHDRAWN = 16;
  private static final int HAS_ABSENT_AT = 32;
  private static final int REPLAYED = 64;
  private static final int HAS_LAST_DELETE = 128;

  public Marks withVersions(@Nullable Version newGiven, @Nullable Version newShown) {
    return new Marks(
        newGiven, newShown, streamed, width, withdrawnAt, absentAt, replayed, lastDelete);
  }

  public Marks withStreamed(@Nullable Version version) {
    return new Marks(given, shown, version, width, withdrawnAt, absentAt, replayed, lastDelete);
  }

  public Marks withWidth(int fields) {
    return new Marks(given, shown, streamed, fields, withdrawnAt, absentAt, replayed, lastDelete);
  }

  public Marks withdrawn(long sequence, @Nullable Version version) {
    return new Marks(given, shown, streamed, width, sequence, version, replayed, lastDelete);
  }

  public Marks asReplayed() {
    return new Marks(given, shown, streamed, width, withdrawnAt, absentAt, true, lastDelete);
  }

  public Marks withLastDelete(Change.@Nullable Place place) {
    return new Marks(given, shown, streamed, width, withdrawnAt, absentAt, replayed, place);
  }

  /** Only those that outlast the cell's value, and its item. */
  public Marks lasting() {
    return lastDelete == null ? NONE : NONE.withLastDelete(lastDelete);
  }

  public boolean isEmpty() {
    return flags() == 0;
  }

  private int flags() {
    return (given != null ? HAS_GIVEN : 0)
        | (shown != null ? HAS_SHOWN : 0)
        | (streamed != null ? HAS_STREAMED : 0)
        | (width != 0 ? HAS_WIDTH : 0)
        | (withdrawnAt != 0 ? WITHDRAWN : 0)
        | (absentAt != null ? HAS_ABSENT_AT : 0)
        | (replayed ? REPLAYED : 0)
        | (lastDelete != null ? HAS_LAST_DELETE : 0);
  }

  public void writeTo(ByteWriter out) {
    out.varint(flags());
    for (Version version : new @Nullable Version[] {given, shown, streamed, absentAt}) {
      if (version != null) {
        version.writeTo(out);
      }
    }
    if (width != 0) {
      out.varint(width);
    }
    if (withdrawnAt != 0) {
      out.varint(withdrawnAt);
    }
    if (lastDelete != null) {
      out.varint(lastDelete.stream()).varint(lastDelete.offset());
    }
  }

  /** How many bytes {@link #writeTo} writes. */
  int encodedBytes() {
    ByteWriter out = new ByteWriter(16);
    writeTo(out);
    return out.size();
  }

  public static Marks readFrom(ByteReader in) {
    int flags = in.varint32();
    Version given = (flags & HAS_GIVEN) != 0 ? Version.readFrom(in) : null;
    Version shown = (flags & HAS_SHOWN) != 0 ? Version.readFrom(in) : null;
    Version streamed = (flags & HAS_STREAMED) != 0 ? Version.readFrom(in) : null;
    Version absentAt = (flags & HAS_ABSENT_AT) != 0 ? Version.readFrom(in) : null;
    int width = (flags & HAS_WIDTH) != 0 ? in.varint32() : 0;
    long withdrawnAt = (flags & WITHDRAWN) != 0 ? in.varint() : 0;
    return new Marks(
        given,
        shown,
        streamed,
        width,
        withdrawnAt,
        absentAt,
        (flags & REPLAYED) != 0,
        (flags & HAS_LAST_DELETE) != 0 ? new Change.Place(in.varint(), in.varint()) : null);
  }
}
