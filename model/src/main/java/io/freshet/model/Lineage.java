package io.freshet.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What orders a cell's writes where versions cannot. It outlasts the cell's value, and its item.
 *
 * @param logged how far the row has come in its database's log
 * @param life in the owner's cell, that of the item; in any other, the one that its write quoted
 * @param refused the highest version that a tombstone has answered with {@code deleted}, or that a
 *     later life has gone back from
 * @param ended the last writes of earlier lives that no later life's version has passed
 * @param formerItems in a child's own row, the items that it has left and that may still list it
 * @param sent in the owner's cell that of its last delete; in any other, that of its snapshot's row
 */
public record Lineage(
    Logged logged,
    @Nullable Life life,
    @Nullable Version refused,
    List<LastWrite> ended,
    List<ItemId> formerItems,
    Sent sent) {
  /**
   * What an earlier life last wrote to a group that can hide.
   *
   * @param child a hash of the key of the child that it wrote; 0 if it wrote the whole group
   */
  public record LastWrite(Life life, Version version, boolean hides, long child) {
    public LastWrite(Life life, Version version, boolean hides) {
      this(life, version, hides, 0);
    }

    /** Whether it makes the other void. A later life lifts a takedown only at a higher version. */
    public boolean passes(LastWrite other) {
      return (child == 0 || child == other.child)
          && !other.life.isAfter(life)
          && (version.equals(other.version)
              ? hides || !other.hides
              : version.isAfter(other.version));
    }
  }

  /**
   * Each part is 0 if it is not known.
   *
   * @param millis the latest time of the row's changes or, if it has had none, of its snapshots
   * @param position the highest position of its changes since the log last started again
   * @param commit the {@link LogEvent#commit} of its last change
   * @param snapshot the position of the last snapshot that had the row
   * @param aheadUntil the {@link LogEvent#aheadUntil} of the last snapshot that changed the value
   * @param trail what staging keeps of its changes at that position; null if they have no {@link
   *     LogEvent#images}
   */
  public record Logged(
      long millis,
      long position,
      long commit,
      long snapshot,
      long aheadUntil,
      @Nullable Version trail) {
    public static final Logged NOTHING = new Logged(0, 0, 0, 0);

    private static final int TRAIL_AT = 5;
    public static final int MAX_TRAIL = Version.MAX_PARTS - TRAIL_AT;

    public Logged(long millis, long position, long commit, long snapshot) {
      this(millis, position, commit, snapshot, 0, null);
    }

    public Logged withTrail(@Nullable Version other) {
      return new Logged(millis, position, commit, snapshot, aheadUntil, other);
    }

    public Logged withAheadUntil(long other) {
      return new Logged(millis, position, commit, snapshot, other, trail);
    }

    /** The form in which it is stored and saved. */
    public Version asList() {
      Version list = Version.of(millis, position, commit, snapshot, aheadUntil);
      return trail == null ? list : list.append(trail);
    }

    public static Logged of(@Nullable Version list) {
      if (list == null) {
        return NOTHING;
      }
      long[] parts = new long[Math.max(0, list.size() - TRAIL_AT)];
      for (int i = 0; i < parts.length; i++) {
        parts[i] = list.part(TRAIL_AT + i);
      }
      Version trail = parts.length == 0 ? null : Version.of(parts);
      return new Logged(
          list.part(0), list.part(1), list.part(2), list.part(3), list.part(4), trail);
    }
  }

  public static final Lineage NONE =
      new Lineage(Logged.NOTHING, null, null, List.of(), List.of(), Sent.UNKNOWN);

  private static final int HAS_LOGGED = 1;
  private static final int HAS_LIFE = 2;
  private static final int HAS_REFUSED = 4;
  private static final int HAS_ENDED = 8;
  private static final int HAS_FORMER_ITEMS = 64;
  private static final int HAS_SENT = 128;

  public Lineage withLogged(Logged other) {
    return new Lineage(other, life, refused, ended, formerItems, sent);
  }

  public Lineage withLife(@Nullable Life other) {
    return new Lineage(logged, other, refused, ended, formerItems, sent);
  }

  public Lineage withRefused(@Nullable Version other) {
    return new Lineage(logged, life, other, ended, formerItems, sent);
  }

  public Lineage withEnded(List<LastWrite> other) {
    return new Lineage(logged, life, refused, other, formerItems, sent);
  }

  public Lineage withFormerItems(List<ItemId> other) {
    return new Lineage(logged, life, refused, ended, other, sent);
  }

  public Lineage withSent(Sent other) {
    return new Lineage(logged, life, refused, ended, formerItems, other);
  }

  /** Whether an earlier life's takedown binds the item, whatever the cell's own value says. */
  public boolean hasTakedown() {
    return !ended.isEmpty() && ended.stream().anyMatch(LastWrite::hides);
  }

  @SuppressWarnings("ReferenceEquality") // Only a short cut.
  public boolean isEmpty() {
    return this == NONE || flags() == 0;
  }

  public boolean isLogged() {
    return !logged.equals(Logged.NOTHING);
  }

  private int flags() {
    return (isLogged() ? HAS_LOGGED : 0)
        | (life != null ? HAS_LIFE : 0)
        | (refused != null ? HAS_REFUSED : 0)
        | (ended.isEmpty() ? 0 : HAS_ENDED)
        | (formerItems.isEmpty() ? 0 : HAS_FORMER_ITEMS)
        | (sent.equals(Sent.UNKNOWN) ? 0 : HAS_SENT);
  }

  void writeTo(ByteWriter out) {
    out.varint(flags());
    if (isLogged()) {
      logged.asList().writeTo(out);
    }
    if (life != null) {
      life.start().writeTo(out);
    }
    if (refused != null) {
      refused.writeTo(out);
    }
    if (!ended.isEmpty()) {
      out.varint(ended.size());
      for (LastWrite write : ended) {
        write.life().start().writeTo(out);
        write.version().writeTo(out);
        out.varint(write.child() << 1 | (write.hides() ? 1 : 0));
      }
    }
    if (!formerItems.isEmpty()) {
      out.varint(formerItems.size());
      formerItems.forEach(item -> out.sized(item.utf8()));
    }
    Version sending = sent.asList();
    if (sending != null) {
      sending.writeTo(out);
    }
  }

  static Lineage readFrom(ByteReader in) {
    int flags = in.varint32();
    return new Lineage(
        Logged.of((flags & HAS_LOGGED) != 0 ? Version.readFrom(in) : null),
        (flags & HAS_LIFE) != 0 ? new Life(Version.readFrom(in)) : null,
        (flags & HAS_REFUSED) != 0 ? Version.readFrom(in) : null,
        (flags & HAS_ENDED) != 0
            ? Stream.generate(() -> readLastWrite(in)).limit(in.varint32()).toList()
            : List.of(),
        (flags & HAS_FORMER_ITEMS) != 0
            ? Stream.generate(() -> ItemId.fromUtf8(in.sized())).limit(in.varint32()).toList()
            : List.of(),
        Sent.of((flags & HAS_SENT) != 0 ? Version.readFrom(in) : null));
  }

  private static LastWrite readLastWrite(ByteReader in) {
    Life life = new Life(Version.readFrom(in));
    Version version = Version.readFrom(in);
    long childAndHides = in.varint();
    return new LastWrite(life, version, (childAndHides & 1) != 0, childAndHides >>> 1);
  }
}
