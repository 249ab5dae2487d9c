package io.freshet.model;

import com.google.common.collect.ImmutableSortedMap;
import io.freshet.model.Change.Place;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cell remembers of its past. Most cells have {@link #NONE}, which takes no room.
 *
 * @param given the version that the source gave the value, if it is served at another; in a cell
 *     with no value, the floor that a deleted item left
 * @param shown a version above the cell's that a query may have seen
 * @param streamed while the value is a bulk row's or was fetched, the highest version that a stream
 *     has named
 * @param known the fields that the value's sender knew
 * @param withdrawnAt the sequence at which the source was found to lack the row; 0 if it was not
 * @param absentAt the source's version at which it lacked the row, if it named one
 * @param replayed whether the value came from a dead letter, and so out of its stream's order
 * @param lastDelete where the last delete or removal of the group's row stood in its stream
 * @param lastCreation where its last applied creation stood
 * @param valueAt where the value, or the announcement of the latest version, stood
 * @param gone whether the source has no such row. The value is then empty, unless it is a ban
 * @param streamedDelete whether {@code streamed} is the version of a delete
 * @param fetched whether the value was read from the source, and so may be ahead of its stream
 * @param unsettledAt in an owed or withdrawn cell that a split has moved and that has not changed
 *     since, the sequence of its last change in the old shard; else 0
 * @param inherited in an owner's cell whose value may be ahead of its stream, what other groups
 *     held before that value came
 * @param replaced the writes that corrections to lower versions replaced, newest first, each until
 *     the source reaches its version
 * @param seenAt the sequence at which a reload last found the row and left the value; else 0
 * @param remnantOf if the value is only what could hide of a deleted item's, its source's version;
 *     in a floor, that of the last value, if a 404 has passed it
 * @param floorOfLeftDebt if the debt is a deleted item's, the floor that the next item must pass
 * @param passedOver in a group that can hide, the highest announced version below the owed one
 *     whose value has not come
 * @param correctedAt if the value corrects that of a database's event, where the event stood
 * @param takenOver whether another writer has written the cell since a PostgreSQL source last did
 * @param earlier the highest writes that the cell does not hold, as far as they can hide its item
 * @param lastStated for each {@link Unstated} field of the value, the highest version that has
 *     stated it
 */
public record Marks(
    @Nullable Version given,
    @Nullable Version shown,
    @Nullable Version streamed,
    KnownFields known,
    long withdrawnAt,
    @Nullable Version absentAt,
    boolean replayed,
    @Nullable Place lastDelete,
    @Nullable Place lastCreation,
    @Nullable Place valueAt,
    boolean gone,
    boolean streamedDelete,
    boolean fetched,
    long unsettledAt,
    Lineage lineage,
    List<Inherited> inherited,
    List<Replaced> replaced,
    long seenAt,
    @Nullable Version remnantOf,
    @Nullable Version floorOfLeftDebt,
    @Nullable Version passedOver,
    @Nullable Place correctedAt,
    boolean takenOver,
    EarlierWrites earlier,
    Map<Integer, Version> lastStated) {
  /**
   * A group's value or debt, which a delete above {@code aliveAt} shows to be an earlier item's.
   *
   * @param aliveAt a version of the owner's at which the item that had it was not yet deleted
   */
  public record Inherited(int group, Version version, Version aliveAt) {}

  /**
   * @param digest a hash of its value. It is negative if it goes by the fields' names, and else
   *     goes by their ids, as before release 0.6.0
   * @param place where it stood in its stream
   */
  public record Replaced(Version version, int digest, @Nullable Place place) {
    /** The digest that any value may have had. */
    public static final int UNKNOWN = 0;

    /** As it is once the group's fields may have other ids. */
    public Replaced renumbered() {
      return digest < 0 ? this : new Replaced(version, UNKNOWN, place);
    }

    private void writeTo(ByteWriter out) {
      version.writeTo(out);
      out.varint(Integer.toUnsignedLong(digest));
      if (place != null) {
        place.writeTo(out);
      }
    }

    private static Replaced readFrom(ByteReader in, boolean hasPlace) {
      return new Replaced(
          Version.readFrom(in), (int) in.varint(), hasPlace ? Place.readFrom(in) : null);
    }
  }

  public static final Marks NONE = new Draft().build();

  private static final int HAS_GIVEN = 1;
  private static final int HAS_SHOWN = 2;
  private static final int HAS_STREAMED = 4;
  private static final int HAS_WIDTH = 8;
  static final int WITHDRAWN = 16;
  private static final int HAS_ABSENT_AT = 32;
  private static final int REPLAYED = 64;
  private static final int HAS_LAST_DELETE = 128;
  private static final int HAS_LAST_CREATION = 256;
  private static final int HAS_VALUE_AT = 512;
  private static final int GONE = 1024;
  private static final int STREAMED_DELETE = 2048;
  private static final int FETCHED = 4096;
  private static final int HAS_GAPS = 8192;
  private static final int HAS_UNSETTLED_AT = 16384;
  private static final int HAS_INHERITED = 32768;
  private static final int HAS_REPLACED = 65536;
  private static final int HAS_REPLACED_AT = 131072;
  private static final int HAS_SEEN_AT = 262144;
  private static final int HAS_LINEAGE = 524288;
  private static final int HAS_REMNANT_OF = 1048576;
  private static final int HAS_LEFT_DEBT = 2097152;
  private static final int HAS_PASSED_OVER = 4194304;
  private static final int HAS_MORE_REPLACED = 8388608;
  private static final int HAS_CORRECTED_AT = 16777216;
  private static final int TAKEN_OVER = 33554432;
  static final int HAS_EARLIER = 67108864;
  private static final int HAS_LAST_STATED = 134217728;
  private static final int KNOWN_FLAGS = 28;

  /** Where the last event of the value's row stood, which tells a sweep whose row it is. */
  public @Nullable Place rowAt() {
    return valueAt != null ? valueAt : correctedAt;
  }

  public Marks withVersions(@Nullable Version newGiven, @Nullable Version newShown) {
    if (Objects.equals(newGiven, given) && Objects.equals(newShown, shown)) {
      return this;
    }
    return with(draft -> {
      draft.given = newGiven;
      draft.shown = newShown;
    });
  }

  public Marks withStreamed(@Nullable Version version, boolean isDelete) {
    if (Objects.equals(version, streamed) && isDelete == streamedDelete) {
      return this;
    }
    return with(draft -> {
      draft.streamed = version;
      draft.streamedDelete = isDelete;
    });
  }

  public Marks withKnown(KnownFields fields) {
    return fields.equals(known) ? this : with(draft -> draft.known = fields);
  }

  public Marks withdrawn(long sequence, @Nullable Version version) {
    return with(draft -> {
      draft.withdrawnAt = sequence;
      draft.absentAt = version;
    });
  }

  public Marks withReplayed(boolean isReplayed) {
    return with(draft -> draft.replayed = isReplayed);
  }

  public Marks withLastDelete(@Nullable Place place) {
    return with(draft -> draft.lastDelete = place);
  }

  public Marks withLastCreation(@Nullable Place place) {
    return with(draft -> draft.lastCreation = place);
  }

  public Marks withValueAt(@Nullable Place place) {
    return with(draft -> draft.valueAt = place);
  }

  public Marks withCorrectedAt(@Nullable Place place) {
    return with(draft -> draft.correctedAt = place);
  }

  public Marks withGone(boolean isGone) {
    return with(draft -> draft.gone = isGone);
  }

  public Marks withFetched(boolean isFetched) {
    return with(draft -> draft.fetched = isFetched);
  }

  public Marks withUnsettledAt(long sequence) {
    return sequence == unsettledAt ? this : with(draft -> draft.unsettledAt = sequence);
  }

  public Marks withLineage(Lineage other) {
    return with(draft -> draft.lineage = other);
  }

  public Marks withInherited(List<Inherited> values) {
    return with(draft -> draft.inherited = values);
  }

  public Marks withReplaced(List<Replaced> writes) {
    return writes.equals(replaced) ? this : with(draft -> draft.replaced = writes);
  }

  public Marks withSeenAt(long sequence) {
    return with(draft -> draft.seenAt = sequence);
  }

  public Marks withRemnantOf(@Nullable Version stated) {
    return with(draft -> draft.remnantOf = stated);
  }

  public Marks withFloorOfLeftDebt(@Nullable Version floor) {
    return with(draft -> draft.floorOfLeftDebt = floor);
  }

  public Marks withPassedOver(@Nullable Version unread) {
    return Objects.equals(unread, passedOver) ? this : with(draft -> draft.passedOver = unread);
  }

  public Marks withTakenOver(boolean is) {
    return is == takenOver ? this : with(draft -> draft.takenOver = is);
  }

  public Marks withLastStated(Map<Integer, Version> byField) {
    return byField.equals(lastStated)
        ? this
        : with(draft -> draft.lastStated = ImmutableSortedMap.copyOf(byField));
  }

  public Marks withEarlier(EarlierWrites writes) {
    return writes.equals(earlier) ? this : with(draft -> draft.earlier = writes);
  }

  /** Only those that outlast the cell's value, and its item. */
  public Marks lasting() {
    return lastDelete == null
            && lastCreation == null
            && replaced.isEmpty()
            && lineage.isEmpty()
            && !takenOver
            && earlier.isEmpty()
        ? NONE
        : NONE.with(draft -> {
          draft.lineage = lineage;
          draft.lastDelete = lastDelete;
          draft.lastCreation = lastCreation;
          draft.replaced = replaced;
          draft.takenOver = takenOver;
          draft.earlier = earlier;
        });
  }

  @SuppressWarnings("ReferenceEquality") // Only a short cut.
  public boolean isEmpty() {
    return this == NONE || flags() == 0;
  }

  /** Whether it has none but those that puts and bulk rows of rising versions leave. */
  public boolean arePlain() {
    return isEmpty() || (flags() & ~(HAS_STREAMED | HAS_WIDTH | HAS_GAPS)) == 0;
  }

  private int flags() {
    return (given != null ? HAS_GIVEN : 0)
        | (shown != null ? HAS_SHOWN : 0)
        | (streamed != null ? HAS_STREAMED : 0)
        | (known.width() != 0 ? HAS_WIDTH : 0)
        | (withdrawnAt != 0 ? WITHDRAWN : 0)
        | (absentAt != null ? HAS_ABSENT_AT : 0)
        | (replayed ? REPLAYED : 0)
        | (lastDelete != null ? HAS_LAST_DELETE : 0)
        | (lastCreation != null ? HAS_LAST_CREATION : 0)
        | (valueAt != null ? HAS_VALUE_AT : 0)
        | (gone ? GONE : 0)
        | (streamedDelete ? STREAMED_DELETE : 0)
        | (fetched ? FETCHED : 0)
        | (unsettledAt != 0 ? HAS_UNSETTLED_AT : 0)
        | (lineage.isEmpty() ? 0 : HAS_LINEAGE)
        | (inherited.isEmpty() ? 0 : HAS_INHERITED)
        | (replaced.isEmpty() ? 0 : HAS_REPLACED)
        | (replaced.size() > 1 ? HAS_MORE_REPLACED : 0)
        | (!replaced.isEmpty() && replaced.getFirst().place() != null ? HAS_REPLACED_AT : 0)
        | (seenAt != 0 ? HAS_SEEN_AT : 0)
        | (remnantOf != null ? HAS_REMNANT_OF : 0)
        | (floorOfLeftDebt != null ? HAS_LEFT_DEBT : 0)
        | (passedOver != null ? HAS_PASSED_OVER : 0)
        | (correctedAt != null ? HAS_CORRECTED_AT : 0)
        | (takenOver ? TAKEN_OVER : 0)
        | (lastStated.isEmpty() ? 0 : HAS_LAST_STATED)
        | (earlier.isEmpty() ? 0 : HAS_EARLIER)
        | (known.gaps().isEmpty() ? 0 : HAS_GAPS);
  }

  /** A mark that is not set takes no room, so that earlier releases' marks keep their bytes. */
  public void writeTo(ByteWriter out) {
    out.varint(flags());
    for (Version version :
        new @Nullable Version[] {
          given, shown, streamed, absentAt, remnantOf, floorOfLeftDebt, passedOver
        }) {
      if (version != null) {
        version.writeTo(out);
      }
    }
    if (known.width() != 0) {
      out.varint(known.width());
    }
    if (withdrawnAt != 0) {
      out.varint(withdrawnAt);
    }
    for (Place place : new @Nullable Place[] {lastDelete, lastCreation, valueAt, correctedAt}) {
      if (place != null) {
        place.writeTo(out);
      }
    }
    if (!known.gaps().isEmpty()) {
      out.varint(known.gaps().size());
      known.gaps().forEach(out::varint);
    }
    if (unsettledAt != 0) {
      out.varint(unsettledAt);
    }
    if (!lineage.isEmpty()) {
      lineage.writeTo(out);
    }
    if (!inherited.isEmpty()) {
      out.varint(inherited.size());
      for (Inherited value : inherited) {
        out.varint(value.group());
        value.version().writeTo(out);
        value.aliveAt().writeTo(out);
      }
    }
    if (!replaced.isEmpty()) {
      replaced.getFirst().writeTo(out);
    }
    if (replaced.size() > 1) {
      out.varint(replaced.size() - 1);
      replaced.stream()
          .skip(1)
          .forEach(write -> write.writeTo(out.varint(write.place() == null ? 0 : 1)));
    }
    if (seenAt != 0) {
      out.varint(seenAt);
    }
    if (!earlier.isEmpty()) {
      earlier.writeTo(out);
    }
    if (!lastStated.isEmpty()) {
      out.varint(lastStated.size());
      lastStated.forEach((field, version) -> version.writeTo(out.varint(field)));
    }
  }

  /** How many bytes {@link #writeTo} writes. */
  int encodedBytes() {
    ByteWriter out = new ByteWriter(32);
    writeTo(out);
    return out.size();
  }

  public static Marks readFrom(ByteReader in) {
    int flags = in.varint32();
    if (flags >>> KNOWN_FLAGS != 0) {
      // Marks have no length, so whatever follows them would be misread.
      throw new IllegalStateException("a cell has marks that this release does not know");
    }
    Draft read = new Draft();
    read.given = (flags & HAS_GIVEN) != 0 ? Version.readFrom(in) : null;
    read.shown = (flags & HAS_SHOWN) != 0 ? Version.readFrom(in) : null;
    read.streamed = (flags & HAS_STREAMED) != 0 ? Version.readFrom(in) : null;
    read.absentAt = (flags & HAS_ABSENT_AT) != 0 ? Version.readFrom(in) : null;
    read.remnantOf = (flags & HAS_REMNANT_OF) != 0 ? Version.readFrom(in) : null;
    read.floorOfLeftDebt = (flags & HAS_LEFT_DEBT) != 0 ? Version.readFrom(in) : null;
    read.passedOver = (flags & HAS_PASSED_OVER) != 0 ? Version.readFrom(in) : null;
    int width = (flags & HAS_WIDTH) != 0 ? in.varint32() : 0;
    read.withdrawnAt = (flags & WITHDRAWN) != 0 ? in.varint() : 0;
    read.lastDelete = (flags & HAS_LAST_DELETE) != 0 ? Place.readFrom(in) : null;
    read.lastCreation = (flags & HAS_LAST_CREATION) != 0 ? Place.readFrom(in) : null;
    read.valueAt = (flags & HAS_VALUE_AT) != 0 ? Place.readFrom(in) : null;
    read.correctedAt = (flags & HAS_CORRECTED_AT) != 0 ? Place.readFrom(in) : null;
    List<Integer> gaps =
        (flags & HAS_GAPS) != 0
            ? Stream.generate(in::varint32).limit(in.varint32()).toList()
            : List.of();
    read.unsettledAt = (flags & HAS_UNSETTLED_AT) != 0 ? in.varint() : 0;
    read.lineage = (flags & HAS_LINEAGE) != 0 ? Lineage.readFrom(in) : Lineage.NONE;
    if ((flags & HAS_INHERITED) != 0) {
      read.inherited =
          Stream.generate(
                  () -> new Inherited(in.varint32(), Version.readFrom(in), Version.readFrom(in)))
              .limit(in.varint32())
              .toList();
    }
    if ((flags & HAS_REPLACED) != 0) {
      Replaced last = Replaced.readFrom(in, (flags & HAS_REPLACED_AT) != 0);
      int more = (flags & HAS_MORE_REPLACED) != 0 ? in.varint32() : 0;
      read.replaced =
          Stream.concat(
                  Stream.of(last),
                  Stream.generate(() -> Replaced.readFrom(in, in.varint() != 0)).limit(more))
              .toList();
    }
    read.seenAt = (flags & HAS_SEEN_AT) != 0 ? in.varint() : 0;
    read.earlier = (flags & HAS_EARLIER) != 0 ? EarlierWrites.readFrom(in) : EarlierWrites.NONE;
    if ((flags & HAS_LAST_STATED) != 0) {
      ImmutableSortedMap.Builder<Integer, Version> byField = ImmutableSortedMap.naturalOrder();
      for (int left = in.varint32(); left > 0; left--) {
        byField.put(in.varint32(), Version.readFrom(in));
      }
      read.lastStated = byField.buildOrThrow();
    }
    read.takenOver = (flags & TAKEN_OVER) != 0;
    read.known = new KnownFields(width, gaps);
    read.replayed = (flags & REPLAYED) != 0;
    read.gone = (flags & GONE) != 0;
    read.streamedDelete = (flags & STREAMED_DELETE) != 0;
    read.fetched = (flags & FETCHED) != 0;
    return read.build();
  }

  private Marks with(Consumer<Draft> change) {
    Draft draft = new Draft();
    draft.given = given;
    draft.shown = shown;
    draft.streamed = streamed;
    draft.known = known;
    draft.withdrawnAt = withdrawnAt;
    draft.absentAt = absentAt;
    draft.replayed = replayed;
    draft.lastDelete = lastDelete;
    draft.lastCreation = lastCreation;
    draft.valueAt = valueAt;
    draft.gone = gone;
    draft.streamedDelete = streamedDelete;
    draft.fetched = fetched;
    draft.unsettledAt = unsettledAt;
    draft.lineage = lineage;
    draft.inherited = inherited;
    draft.replaced = replaced;
    draft.seenAt = seenAt;
    draft.remnantOf = remnantOf;
    draft.floorOfLeftDebt = floorOfLeftDebt;
    draft.passedOver = passedOver;
    draft.correctedAt = correctedAt;
    draft.takenOver = takenOver;
    draft.earlier = earlier;
    draft.lastStated = lastStated;
    change.accept(draft);
    return draft.build();
  }

  private static final class Draft {
    @Nullable Version given;
    @Nullable Version shown;
    @Nullable Version streamed;
    KnownFields known = KnownFields.AS_IN_VALUE;
    long withdrawnAt;
    @Nullable Version absentAt;
    boolean replayed;
    @Nullable Place lastDelete;
    @Nullable Place lastCreation;
    @Nullable Place valueAt;
    boolean gone;
    boolean streamedDelete;
    boolean fetched;
    long unsettledAt;
    Lineage lineage = Lineage.NONE;
    List<Inherited> inherited = List.of();
    List<Replaced> replaced = List.of();
    long seenAt;
    @Nullable Version remnantOf;
    @Nullable Version floorOfLeftDebt;
    @Nullable Version passedOver;
    @Nullable Place correctedAt;
    boolean takenOver;
    EarlierWrites earlier = EarlierWrites.NONE;
    Map<Integer, Version> lastStated = Map.of();

    Marks build() {
      return new Marks(
          given,
          shown,
          streamed,
          known,
          withdrawnAt,
          absentAt,
          replayed,
          lastDelete,
          lastCreation,
          valueAt,
          gone,
          streamedDelete,
          fetched,
          unsettledAt,
          lineage,
          inherited,
          replaced,
          seenAt,
          remnantOf,
          floorOfLeftDebt,
          passedOver,
          correctedAt,
          takenOver,
          earlier,
          lastStated);
    }
  }
}
