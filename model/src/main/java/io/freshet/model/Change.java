package io.freshet.model;

import io.freshet.model.config.GroupSpec;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write to one item. Its values were checked against the configuration by whoever made it. */
public sealed interface Change {
  ItemId id();

  /** The id of the group that is written. For a delete it is the owner group. */
  int group();

  /** Whether the change states that its item is deleted. */
  default boolean deletes() {
    return this instanceof Delete || this instanceof DeleteLatest;
  }

  /** About how many bytes of a source's values it brings. */
  default int valueBytes() {
    return this instanceof Valued value ? value.fields().bytes().length : 0;
  }

  /** The change without its life and its place. */
  default Change unplaced() {
    return this;
  }

  /** The same, and for a dead letter's change what its source stated. */
  default Change stated() {
    Change change = unplaced();
    return change instanceof Replay replay ? replay.change() : change;
  }

  /** This change with another {@link #stated} one. */
  default Change around(Change other) {
    return switch (this) {
      case OfLife(Change change, Life life) -> new OfLife(change.around(other), life);
      case Placed placed -> new Placed(placed.change().around(other), placed.place(), placed.log());
      case Replay replay -> new Replay((Versioned) other, replay.stamp());
      default -> other;
    };
  }

  /** The life of the item that it is for; null if it names none. */
  default @Nullable Life life() {
    return null;
  }

  default Change lifeless() {
    return this instanceof OfLife named ? named.change() : this;
  }

  /** The change for one life of its id; itself if that is null. */
  default Change in(@Nullable Life life) {
    return life == null ? this : new OfLife(lifeless(), life);
  }

  /** The change, in its life, as the event at a place. It replaces any place that it had. */
  default Change placedAt(Place place, @Nullable LogEvent log) {
    return new Placed(unplaced(), place, log).in(life());
  }

  /** Names one write of one writer, so that a resend is applied once. */
  record WriterSeq(String writer, long seq) {}

  /**
   * An event's offset in an ordered stream, such as one partition of a topic. The event of a
   * database may also say when the row changed, which a copy at another offset says too.
   *
   * @param epoch rises whenever the stream may have lost its end, and so uses offsets again; 0 if
   *     it is not known
   * @param sourceMillis the database's time of the change; 0 if it is not known
   * @param sourcePosition the change's position in the database's log; 0 if it is not known
   * @param table a hash of the name of the row's table; 0 if it is not known
   */
  record Place(
      long stream, long offset, int epoch, long sourceMillis, long sourcePosition, int table) {
    /** Set in a written stream, which is never negative, if more than the offset follows. */
    private static final long HAS_MORE = Long.MIN_VALUE;

    public Place(long stream, long offset) {
      this(stream, offset, 0, 0);
    }

    public Place(long stream, long offset, long sourceMillis, long sourcePosition) {
      this(stream, offset, 0, sourceMillis, sourcePosition, 0);
    }

    /**
     * The database's log decides where it gives an order. Else only places in one stream have one.
     */
    public boolean isBefore(@Nullable Place other) {
      return other != null
          && ((sourcePosition != 0 && other.wasMadeAfter(this))
              || (liesBefore(other) && !(other.sourcePosition != 0 && wasMadeAfter(other))));
    }

    public boolean isAtOrBefore(@Nullable Place other) {
      return isBefore(other) || isAt(other);
    }

    public boolean isAt(@Nullable Place other) {
      return other != null
          && stream == other.stream
          && offset == other.offset
          && (epoch == other.epoch || epoch == 0 || other.epoch == 0);
    }

    /**
     * A lower offset in a later epoch shows that the other's event was lost, so it orders nothing.
     */
    public boolean liesBefore(@Nullable Place other) {
      return other != null
          && stream == other.stream
          && offset < other.offset
          && (epoch <= other.epoch || other.epoch == 0);
    }

    /** Where an event lay that came just before this one, and of which nothing else is known. */
    public Place previous() {
      return new Place(stream, Math.max(0, offset - 1), epoch, 0, 0, 0);
    }

    /** A clock may step back, and a new database starts its log again. So neither may disagree. */
    public boolean wasMadeAfter(@Nullable Place other) {
      return other != null
          && other.hasSource()
          && sourceMillis >= other.sourceMillis
          && sourcePosition >= other.sourcePosition
          && (sourceMillis > other.sourceMillis || sourcePosition > other.sourcePosition);
    }

    /** Two databases, and a snapshot and the log, have only the time in common. */
    public boolean followsInLogOrTime(@Nullable Place other) {
      return other != null
          && (wasMadeAfter(other)
              || (other.sourceMillis != 0 && sourceMillis > other.sourceMillis));
    }

    public Place madeAt(long millis, long position) {
      return new Place(stream, offset, epoch, millis, position, table);
    }

    /** Whether the time may have been rounded down to a second, as MySQL's for a snapshot is. */
    public boolean hasRoundedTime() {
      return sourceMillis != 0 && sourceMillis % 1000 == 0;
    }

    /** The latest time that the stated one may stand for. */
    public long latestMillis() {
      return sourceMillis + (hasRoundedTime() ? 999 : 0);
    }

    /** A snapshot's row has a time, and no position in the log. */
    public boolean isSnapshotAfter(Place event) {
      return sourcePosition == 0
          && event.hasSource()
          && event.liesBefore(this)
          && sourceMillis > event.sourceMillis;
    }

    public boolean isCopyOf(@Nullable Place other) {
      return other != null
          && sourcePosition != 0
          && sourcePosition == other.sourcePosition
          && sourceMillis == other.sourceMillis;
    }

    public boolean hasSource() {
      return sourceMillis != 0 || sourcePosition != 0;
    }

    public void writeTo(ByteWriter out) {
      if (hasSource() || epoch != 0 || table != 0) {
        out.varint(stream | HAS_MORE).varint(offset).varint(epoch);
        out.varint(sourceMillis).varint(sourcePosition).varint(table);
      } else {
        out.varint(stream).varint(offset);
      }
    }

    public static Place readFrom(ByteReader in) {
      long stream = in.varint();
      return (stream & HAS_MORE) == 0
          ? new Place(stream, in.varint())
          : new Place(
              stream & ~HAS_MORE,
              in.varint(),
              in.varint32(),
              in.varint(),
              in.varint(),
              in.varint32());
    }
  }

  /** Another change, with something more said about it. */
  sealed interface Wrapper extends Change {
    Change change();

    @Override
    default ItemId id() {
      return change().id();
    }

    @Override
    default int group() {
      return change().group();
    }
  }

  /** A change that says which of its id's items it is for. No other change holds one. */
  record OfLife(Change change, Life life) implements Wrapper {
    @Override
    public boolean deletes() {
      return change.deletes();
    }

    @Override
    public Change unplaced() {
      return change.unplaced();
    }
  }

  /**
   * A change with the place of its event, which tells staging what has overtaken it.
   *
   * @param log null unless the event is from a database's log
   */
  record Placed(Change change, Place place, @Nullable LogEvent log) implements Wrapper {
    public Placed(Change change, Place place) {
      this(change, place, null);
    }

    @Override
    public boolean deletes() {
      return change.deletes();
    }

    @Override
    public Change unplaced() {
      return change;
    }
  }

  /** A change that names a version of its group's source. */
  sealed interface Versioned extends Change {
    Version version();

    /** Makes its group owe its version. A tombstone takes nothing but a creation. */
    default Versioned asAnnouncement() {
      return this instanceof Create
          ? new AnnounceCreation(id(), group(), version(), null)
          : new Announce(id(), group(), version());
    }

    /** What is staged in its place if it is refused. */
    default List<Versioned> asDebt() {
      return List.of(asAnnouncement());
    }

    /** What an event states, at another version. Any other change stays as it is. */
    default Versioned at(Version other) {
      return switch (this) {
        case Put put -> new Put(id(), group(), other, put.fields());
        case Amend amend -> new Amend(id(), group(), other, amend.fields());
        case Create create -> new Create(id(), group(), other, create.fields(), create.over());
        case Announce _ -> new Announce(id(), group(), other);
        case AnnounceCreation creation ->
            new AnnounceCreation(id(), group(), other, creation.over());
        case Remove remove -> new Remove(id(), group(), other, remove.pardons());
        case Delete _ -> new Delete(id(), group(), other);
        default -> this;
      };
    }

    /**
     * A whole value or an announcement as the creation of its item. Any other change stays as it
     * is.
     *
     * @param over the version of a tombstone that it overrules
     */
    default Versioned asCreation(@Nullable Version over) {
      return switch (this) {
        case Amend _, Remove _, Delete _, Withhold _, Children _ -> this;
        case Valued value -> new Create(id(), group(), version(), value.fields(), over);
        case Announce _, AnnounceCreation _ -> new AnnounceCreation(id(), group(), version(), over);
      };
    }
  }

  /** A source's value at one of its versions. */
  sealed interface Valued extends Versioned {
    Fields fields();
  }

  /** Replaces a group numbered by its source, or answers a derived group's owed version. */
  record Put(ItemId id, int group, Version version, Fields fields) implements Valued {}

  /**
   * The source states that it no longer has its row of a group other than the owner. The group is
   * emptied, and has no value for {@code required}. A parent keeps a value that hides its items.
   *
   * @param pardons whether an operator has said that the parent's ban ends too
   */
  record Remove(ItemId id, int group, Version version, boolean pardons) implements Valued {
    public Remove(ItemId id, int group, Version version) {
      this(id, group, version, false);
    }

    @Override
    public Fields fields() {
      return Fields.EMPTY;
    }
  }

  /**
   * A put of the owner group that the source states to be a creation. Above a tombstone's version
   * it starts a new item. Anywhere else, and as a bulk row, it is a plain put.
   *
   * @param over the version of a tombstone that an operator overrules, even if it is the higher
   */
  record Create(ItemId id, int group, Version version, Fields fields, @Nullable Version over)
      implements Valued {
    public Create(ItemId id, int group, Version version, Fields fields) {
      this(id, group, version, fields, null);
    }
  }

  /** As {@link Create}, with no value: the new item owes its owner group. */
  record AnnounceCreation(ItemId id, int group, Version version, @Nullable Version over)
      implements Versioned {}

  /**
   * A put of what a read of the source has just found. It also ends an earlier withdrawal at an
   * equal version.
   *
   * @param readAfter a sequence that the item's shard had reached before the read began: that of a
   *     fence, or of the item's row
   */
  record Found(ItemId id, int group, Version version, Fields fields, long readAfter)
      implements Valued {}

  /**
   * A put of what a lookup gave for an announcement. At the stored version it lifts no takedown.
   *
   * @param announced the version that was asked for; the value's may be higher
   */
  record Fetched(ItemId id, int group, Version version, Fields fields, Version announced)
      implements Valued {}

  /**
   * A put that also replaces a wrong value whose version is the same or higher. As a bulk row it
   * replaces only a bulk row's value.
   *
   * @param fence a sequence of the item's shard; a value written after it is not replaced
   * @param replaces the source's version of the wrong value; null for any
   */
  record Correct(
      ItemId id, int group, Version version, Fields fields, long fence, @Nullable Version replaces)
      implements Valued {}

  /**
   * Says that the source was found to lack the row, though it stated no delete. In the owner group
   * this hides the item. Any other group is emptied, but for what keeps the item hidden.
   *
   * @param examined the {@link Cell#version} that was read before the source was; the change
   *     applies only if the cell still has it. It may be the owed version, which settles that debt
   * @param absentAt the source's version at which it lacks the row, if that is known. It settles a
   *     debt up to that version, and only a higher one serves the row again
   * @param datedAt the sequence just after its export's fence; 0 for that at which it applies
   */
  record Withdraw(
      ItemId id, int group, @Nullable Version examined, @Nullable Version absentAt, long datedAt)
      implements Change {
    public Withdraw(ItemId id, int group, @Nullable Version examined, @Nullable Version absentAt) {
      this(id, group, examined, absentAt, 0);
    }
  }

  /**
   * Says that a reload has found the row at its source, so that the reload's sweep spares it.
   *
   * @param datedAt as in {@link Withdraw}
   */
  record Seen(ItemId id, int group, long datedAt) implements Change {
    public Seen(ItemId id, int group) {
      this(id, group, 0);
    }
  }

  /**
   * Makes a group owed because an event could not be used, until its source sends a version above
   * {@code version}, or the event is replayed or released.
   *
   * @param stamp names the event's dead letter; positive, and higher for a later one
   */
  record Withhold(ItemId id, int group, Version version, long stamp) implements Versioned {}

  /**
   * A dead letter's change, which an operator sends again. It ends the hold of its own letter and
   * of no other, and while the group is withheld it wins a tie.
   */
  record Replay(Versioned change, long stamp) implements Wrapper {}

  /** Ends the hold of a dead letter that an operator has dropped. */
  record Release(ItemId id, int group, long stamp) implements Change {}

  /**
   * A put in which some values are {@link Fields.Marker#KEEP}. It is a {@code conflict} if the
   * group has no value to keep them from.
   */
  record Amend(ItemId id, int group, Version version, Fields fields) implements Valued {}

  /**
   * Writes some or all of an item's children. Each applies if its own version is the higher, and
   * keeps the stored value of a field that is {@link Fields.Marker#KEEP}.
   *
   * @param version the highest of the children's, or the one at which they are all there are
   * @param settled no child at or below it will come for the first time, so tombstones up to it are
   *     not needed any more; null if that is not known
   */
  record Children(
      ItemId id,
      int group,
      Version version,
      List<Child> children,
      Extent extent,
      @Nullable Version settled)
      implements Versioned {
    /**
     * What becomes of the item's other children, up to the change's version. Its order is stored.
     */
    public enum Extent {
      /** They stay. */
      SOME,
      /** They are removed. */
      ALL,
      /** Their rows were only found to be gone, so those that may hide the item stay. */
      ALL_FOUND
    }

    /**
     * @param children one at least
     */
    public static Children some(ItemId id, int group, List<Child> children) {
      Version highest = Collections.max(children, Comparator.comparing(Child::version)).version();
      return new Children(id, group, highest, children, Extent.SOME, null);
    }

    public Children settledUpTo(@Nullable Version other) {
      return new Children(id, group, version, children, extent, other);
    }

    public Children with(List<Child> others) {
      return new Children(id, group, version, others, extent, settled);
    }

    /** No payment of a debt lifts a takedown, so the removals go with the announcement. */
    @Override
    public List<Versioned> asDebt() {
      List<Child> removals =
          children.stream().filter(child -> child.state() == Child.State.REMOVED).toList();
      return removals.isEmpty()
          ? List.of(asAnnouncement())
          : List.of(asAnnouncement(), some(id, group, removals));
    }

    /** The line as a correction's value: a list, which has a floor if the line is complete. */
    public Fields asValue(GroupSpec spec) {
      return ChildList.write(
          spec, new ChildList.Header(extent == Extent.ALL ? version : null, null), children);
    }

    /** The line that a correction holds {@linkplain #asValue as its value}. */
    public static Children of(Correct correct) {
      boolean isComplete = new ChildList.Cursor(correct.fields()).header().floor() != null;
      return new Children(
          correct.id(),
          correct.group(),
          correct.version(),
          ChildList.read(correct.fields()),
          isComplete ? Extent.ALL : Extent.SOME,
          null);
    }

    /** Whether it may leave its group owed. */
    public boolean mayOwe() {
      return children.stream()
          .anyMatch(child -> child.state() == Child.State.OWED || child.isPartial());
    }

    @Override
    public int valueBytes() {
      return children.stream()
          .mapToInt(child -> child.key().length() + 16 + child.fields().bytes().length)
          .sum();
    }
  }

  /**
   * Replaces the {@link Lineage#formerItems} of a child's own row, as when they have heard that it
   * has left them.
   *
   * @param examined the row's {@link Cell#highestShown}, which it must still have
   */
  record FormerItems(ItemId id, int group, Version examined, List<ItemId> items)
      implements Change {}

  /** Says that the source holds {@code version}, without its value. The group becomes owed. */
  record Announce(ItemId id, int group, Version version) implements Versioned {}

  /** Replaces a group numbered by staging, if it is at {@code expected} (null: never written). */
  record Expect(
      ItemId id, int group, @Nullable Version expected, Fields fields, @Nullable WriterSeq once)
      implements Change {}

  /** Adds to {@code long} and {@code double} fields. An absent field counts as 0. */
  record Add(ItemId id, int group, Fields amounts, WriterSeq once) implements Change {}

  /** Sets some fields, removes those that are {@link Fields.Marker#CLEAR}, and keeps the rest. */
  record Patch(ItemId id, int group, Fields fields, WriterSeq once) implements Change {}

  /** Deletes the item for good. Only a source that stated a delete may send one. */
  record Delete(ItemId id, int group, Version version) implements Versioned {}

  /**
   * A stated delete that names no version, and so takes one just above the owner group's. Its place
   * keeps a resend from deleting a later item with the same id.
   */
  record DeleteLatest(ItemId id, int group, Place place) implements Change {}

  /**
   * A bulk row for a group numbered by staging.
   *
   * @param fence the sequence, in the item's shard, up to which the file holds every write
   */
  record AsOf(ItemId id, int group, long fence, Fields fields) implements Change {}

  /**
   * An earlier release's backup of a group numbered by staging, which keeps its version. It loses
   * to a higher one, and to any live write.
   */
  record Restore(ItemId id, int group, Version version, Fields fields) implements Change {}

  /**
   * A backup's copy of one cell, with all that the cell remembers. Its sequences mean nothing here.
   *
   * @param deletedAt the tombstone's version, if the cell is one of a tombstone's
   */
  record RestoreCell(ItemId id, Cell cell, @Nullable Version deletedAt) implements Change {
    @Override
    public int group() {
      return cell.group();
    }
  }

  /**
   * Makes a derived or linked group owed if it has inputs, and no value of the configured model.
   */
  record Rederive(ItemId id, int group) implements Change {}
}
