package io.freshet.sources.postgres.slot;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonAlias;
import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.Storage;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.wire.PgOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot of the tables and the log that follows it, as the control group keeps them.
 *
 * @param number the first part of its versions; no two epochs of a cluster share one
 * @param origin the server's identity and timeline, and the fingerprint of the tables unless it is
 *     {@linkplain #outdatedIn outdated}
 * @param start the position at which it began, which is the snapshot's version
 * @param acknowledged staging has every commit before this position
 * @param note in a paused phase, what happened
 * @param earlier the epochs whose last commits its slot may still hold, oldest first
 * @param truncations the last of each group's table, or what stands for that in a table that it has
 *     {@linkplain #keeping kept}
 * @param storage that of each table that is not broken, when it was last looked at
 * @param unreadAfter if the server's log may have forked, a time after which it has read no commit
 * @param takenSlot the earlier epoch whose very slot it reads, since there was no room for a copy
 */
public record Epoch(
    long number,
    String origin,
    long start,
    long acknowledged,
    Phase phase,
    Cursor cursor,
    String note,
    Trail trail,
    List<Span> earlier,
    List<Truncation> truncations,
    List<Storage> storage,
    @Nullable Long unreadAfter,
    @Nullable Long takenSlot) {
  /** The part of a debt's version that names the transaction whose row is owed. */
  public static final int XID_PART = 3;

  public static final int PARTS_OF_A_VERSION = 3;
  public static final int ORDINAL_PART = 2;

  public enum Phase {
    /** It has no slot, or is not to be used any more. Until 0.2.0, a TRUNCATE had its own name. */
    @JsonAlias("TRUNCATED")
    VOID,
    SNAPSHOT,
    SWEEP,
    SWEEP_PAUSED,
    SWEEP_APPROVED,
    STREAM
  }

  /**
   * How far the snapshot has come.
   *
   * @param done the ids of the groups that are complete
   * @param after the last id read of the table that is being copied; null if none was
   * @param group that table's; release 0.4.0 did not name it
   * @param interrupted by group, where an earlier epoch left a copy that this one goes on with
   * @param sweeps by group
   */
  public record Cursor(
      List<Integer> done,
      @Nullable String after,
      @Nullable Integer group,
      Map<Integer, String> interrupted,
      Map<Integer, TableSweep> sweeps) {
    static final Cursor START = new Cursor(List.of(), null, null, Map.of(), Map.of());

    // These are missing from what 0.5.0 stored.
    public Cursor {
      interrupted = requireNonNullElse(interrupted, Map.of());
      sweeps = requireNonNullElse(sweeps, Map.of());
    }

    public Cursor copying(int copied, String reached) {
      return new Cursor(done, reached, copied, interrupted, sweeps);
    }

    public Cursor finishing(int copied) {
      List<Integer> all = Stream.concat(done.stream(), Stream.of(copied)).distinct().toList();
      return new Cursor(all, null, null, interrupted, sweeps);
    }

    private @Nullable String reachedIn(int copied) {
      return Objects.equals(group, copied) ? after : interrupted.get(copied);
    }

    /** Where a table's copy goes on. 0.4.0 took the tables in their order, but the owner's last. */
    public @Nullable String in(Table table, List<Table> tables) {
      int copied =
          group != null
              ? group
              : tables.stream()
                  .filter(each -> !done.contains(each.group().id()) && !each.mapping().owns())
                  .findFirst()
                  .orElse(table)
                  .group()
                  .id();
      return table.group().id() == copied && after != null ? after : reachedIn(table.group().id());
    }
  }

  /**
   * The newest commit known to have been read. A server whose log lacks it was put back in time.
   *
   * @param server when the server that was last read had started
   * @param exact whether no later commit can have been read
   */
  public record Trail(long commit, long time, String server, boolean exact) {
    static final Trail NONE = new Trail(0, 0, "", true);
  }

  /**
   * An earlier epoch, as far as the commits that it left need it.
   *
   * @param tables those that it mapped
   */
  public record Span(long number, long start, List<Storage> tables, @Nullable Long unreadAfter) {
    public Span {
      tables = requireNonNullElse(tables, List.of());
    }
  }

  /**
   * A group's {@linkplain #floor floor}.
   *
   * @param keptFrom the earlier epoch that set it; null if this one did
   */
  public record Truncation(int group, long commit, long ordinal, @Nullable Long keptFrom) {
    public Truncation(int group, long commit, long ordinal) {
      this(group, commit, ordinal, null);
    }
  }

  // These are missing from what 0.2.0 stored.
  public Epoch {
    trail = requireNonNullElse(trail, Trail.NONE);
    earlier = requireNonNullElse(earlier, List.of());
    truncations = requireNonNullElse(truncations, List.of());
    storage = requireNonNullElse(storage, List.of());
  }

  static Epoch unborn(long number, String origin, @Nullable Epoch before) {
    List<Span> spans = new ArrayList<>(before == null ? List.of() : before.earlier);
    if (before != null && before.start > 0) {
      spans.add(new Span(before.number, before.start, before.storage, before.unreadAfter));
    }

    return new Epoch(
        number,
        origin,
        0,
        0,
        Phase.VOID,
        Cursor.START,
        "",
        Trail.NONE,
        spans,
        List.of(),
        List.of(),
        null,
        before == null ? null : before.takenSlot);
  }

  /**
   * @param slotAt from where its slot is read; before {@code position} if it took an old one over
   * @param slot the epoch that its slot is named after
   */
  Epoch startedAt(long position, long slotAt, long slot) {
    int first = slotAt < position ? 0 : earlier.size();
    while (first + 1 < earlier.size() && earlier.get(first + 1).start() <= slotAt) {
      first++;
    }
    List<Span> unread = List.copyOf(earlier.subList(first, earlier.size()));
    return new Epoch(
        number,
        origin,
        position,
        slotAt,
        Phase.SNAPSHOT,
        cursor,
        note,
        trail,
        unread,
        truncations,
        storage,
        null,
        slot == number ? null : slot);
  }

  /**
   * Spares the snapshot what the last epoch has copied and swept of the tables that are mapped and
   * stored just as it left them. That one must have missed nothing up to where this one's slot
   * begins.
   */
  Epoch keeping(Epoch last, List<Storage> now) {
    List<Truncation> floors = new ArrayList<>();
    List<Integer> done = new ArrayList<>();
    Map<Integer, String> interrupted = new TreeMap<>();
    Map<Integer, TableSweep> sweeps = new TreeMap<>();
    for (Storage table : now) {
      int group = table.group();
      boolean isCopied = last.cursor.done().contains(group);
      String reached = last.cursor.reachedIn(group);
      // A commit from before a table's last snapshot may count on that snapshot.
      if (last.storage.contains(table)
          && (isCopied || reached != null)
          && (last.keeps(group) || !last.inherits(acknowledged))) {
        Version floor = last.floor(group);
        floors.add(new Truncation(group, floor.part(1), floor.part(2), floor.part(0)));
        sweeps.put(group, last.sweepOf(group));
        if (isCopied) {
          done.add(group);
        } else {
          interrupted.put(group, requireNonNull(reached));
        }
      } else if (last.wasOnlyRekeyedTo(table)) {
        sweeps.put(group, TableSweep.REKEYED);
      } else if (last.storage.stream()
          .anyMatch(old -> old.group() == group && !old.wasOutdated())) {
        sweeps.put(group, last.sweepOf(group).beforeNewCopy());
      }
    }
    return new Epoch(
        number,
        origin,
        start,
        acknowledged,
        phase,
        new Cursor(done, null, null, interrupted, sweeps),
        note,
        trail,
        earlier,
        floors,
        now,
        unreadAfter,
        takenSlot);
  }

  private boolean wasOnlyRekeyedTo(Storage table) {
    TableSweep sweep = sweepOf(table.group());
    boolean isClean = sweep.hasReached(floor(table.group())) && sweep.standing() == 0;
    return storage.stream()
        .filter(table::continues)
        .anyMatch(old -> sweep.followsNewKeys() || (isClean && table.mayHaveOtherKeysThan(old)));
  }

  /** Notes that a group's table has lost rows without a DELETE. */
  public Epoch emptied(int group) {
    return sweepOf(group).followsNewKeys() ? with(group, TableSweep.NONE) : this;
  }

  /** Whether no snapshot of this epoch makes up for what an inherited commit leaves open. */
  public boolean keeps(int group) {
    return truncations.stream().anyMatch(each -> each.group() == group && each.keptFrom() != null);
  }

  /** The epoch that its slot is named after. */
  long slot() {
    return requireNonNullElse(takenSlot, number);
  }

  public Version snapshotVersion() {
    return Version.of(number, start, 0);
  }

  /** Whether a commit is from before the snapshot, and so perhaps of other tables or columns. */
  public boolean inherits(long commit) {
    return commit < start;
  }

  /**
   * A change's version. An inherited one keeps its own epoch's place in the order, since it may be
   * staged already. A further part lets it replace what an earlier mapping made of it.
   */
  public Version versionOf(PgOutput.Begin transaction, long ordinal) {
    long commit = transaction.commit();
    if (!inherits(commit)) {
      return Version.of(number, commit, ordinal);
    }
    int own = earlier.indexOf(spanOf(commit));
    for (int i = own; i < earlier.size(); i++) {
      // After a fork the log uses positions again, so only a higher number outranks what was lost.
      Long unread = earlier.get(i).unreadAfter();
      own = unread != null && transaction.time() > unread ? i + 1 : own;
    }
    long first = own < earlier.size() ? earlier.get(own).number() : number;
    return Version.of(first, commit, ordinal, transaction.xid(), number);
  }

  /** The epoch in whose time an inherited commit falls. */
  public Span spanOf(long commit) {
    return earlier.reversed().stream()
        .filter(span -> span.start() <= commit)
        .findFirst()
        .orElse(earlier.getFirst());
  }

  /** Whether it or an epoch that it remembers gave a change this version. */
  public boolean gave(Version version) {
    return version.size() >= PARTS_OF_A_VERSION
        && version.part(1) != Long.MAX_VALUE
        && (version.part(0) == number
            || earlier.stream().anyMatch(span -> span.number() == version.part(0)));
  }

  /** Every row that the group's table still has is staged at this version or a higher one. */
  public Version floor(int group) {
    return truncations.stream()
        .filter(truncation -> truncation.group() == group)
        .map(truncation ->
            Version.of(
                requireNonNullElse(truncation.keptFrom(), number),
                truncation.commit(),
                truncation.ordinal()))
        .findFirst()
        .orElse(snapshotVersion());
  }

  public Epoch truncated(Truncation last) {
    if (!Version.of(number, last.commit(), last.ordinal()).isAfter(floor(last.group()))) {
      return this;
    }
    List<Truncation> all =
        Stream.concat(
                truncations.stream().filter(other -> other.group() != last.group()),
                Stream.of(last))
            .toList();
    Phase next = phase == Phase.VOID || phase == Phase.SNAPSHOT ? phase : Phase.SWEEP;
    return new Epoch(
        number,
        origin,
        start,
        acknowledged,
        next,
        emptied(last.group()).cursor,
        "",
        trail,
        earlier,
        all,
        storage,
        unreadAfter,
        takenSlot);
  }

  /** Nothing is older than a cluster's first snapshot. An earlier release kept only the phase. */
  public TableSweep sweepOf(int group) {
    Version floor = floor(group);
    boolean isFirstSnapshot =
        phase == Phase.SNAPSHOT && floor.part(0) == 1 && floor.part(ORDINAL_PART) == 0;
    return cursor
        .sweeps()
        .getOrDefault(
            group,
            isFirstSnapshot || phase == Phase.STREAM
                ? new TableSweep(TableSweep.Pass.below(floor, false), null)
                : TableSweep.NONE);
  }

  public boolean isBehind(int group) {
    return sweepOf(group).isBehind(floor(group));
  }

  public Epoch with(int group, TableSweep sweep) {
    Map<Integer, TableSweep> sweeps = new TreeMap<>(cursor.sweeps());
    sweeps.put(group, sweep);
    return at(
        new Cursor(cursor.done(), cursor.after(), cursor.group(), cursor.interrupted(), sweeps));
  }

  /** Ends the snapshot of these groups. */
  public Epoch copied(List<Integer> groups) {
    Epoch next = this;
    for (int group : groups) {
      next = next.with(group, sweepOf(group));
    }
    return next.moved(Phase.SNAPSHOT, Phase.SWEEP, "");
  }

  /** Begins a pass over a group, unless one is under way. */
  public Epoch sweeping(int group) {
    TableSweep sweep = sweepOf(group);
    // Release 0.5.0 gives its yes for all tables, by the phase alone.
    boolean pardons =
        (phase == Phase.SWEEP_APPROVED && sweep.ended() == null) || sweep.followsNewKeys();
    return sweep.running() != null
        ? this
        : with(group, sweep.running(TableSweep.Pass.below(floor(group), pardons)));
  }

  /** Has a group swept again, since one of its takedowns has lost its row. */
  public Epoch unswept(int group) {
    return phase == Phase.VOID || phase == Phase.SNAPSHOT
        ? this
        : with(group, TableSweep.NONE).moved(phase, Phase.SWEEP, "");
  }

  /** Whether an operator is asked about the group's takedowns, and can have seen all of them. */
  public boolean asksAbout(int group) {
    TableSweep sweep = sweepOf(group);
    return sweep.ended() == null
        ? phase == Phase.SWEEP_PAUSED
        : sweep.standing() > 0 && !isBehind(group);
  }

  /** With an operator's yes to all that it {@linkplain #asksAbout asks about}. */
  public Epoch approved(List<Integer> groups) {
    Epoch next = this;
    for (int group : groups) {
      if (asksAbout(group)) {
        next = next.with(group, sweepOf(group).running(TableSweep.Pass.below(floor(group), true)));
      }
    }
    return next.moved(Phase.SWEEP_PAUSED, Phase.SWEEP_APPROVED, "");
  }

  public Epoch readTo(long position, Trail reached) {
    Trail newest = reached.commit() >= trail.commit() ? reached : trail;
    return new Epoch(
        number,
        origin,
        start,
        Math.max(acknowledged, position),
        phase,
        cursor,
        note,
        new Trail(newest.commit(), newest.time(), reached.server(), reached.exact()),
        earlier,
        truncations,
        storage,
        unreadAfter,
        takenSlot);
  }

  public Epoch at(Cursor next) {
    return new Epoch(
        number,
        origin,
        start,
        acknowledged,
        phase,
        next,
        note,
        trail,
        earlier,
        truncations,
        storage,
        unreadAfter,
        takenSlot);
  }

  /** Notes how the tables are stored now. It is outdated if one was rewritten with no event. */
  public Epoch storedAs(List<Storage> now) {
    List<Integer> rewritten =
        now.stream()
            .filter(table -> storage.stream().anyMatch(table::mayHaveOtherValuesThan))
            .map(Storage::group)
            .toList();
    return rewritten.isEmpty() && !isOutdated()
        ? with(origin, now.stream().map(table -> table.following(storage)).toList())
        : outdatedIn(rewritten);
  }

  /** Gives it up. No catalog matches it any more, and the next epoch keeps none of these groups. */
  public Epoch outdatedIn(List<Integer> groups) {
    return with(
        origin.substring(0, origin.lastIndexOf('/') + 1),
        storage.stream()
            .map(table -> groups.contains(table.group()) ? table.mappedAs("") : table)
            .toList());
  }

  private boolean isOutdated() {
    return origin.endsWith("/");
  }

  public boolean wasGivenUp() {
    return phase == Phase.VOID || isOutdated();
  }

  /** Whether it has begun to read a group's table, which was not broken then. */
  public boolean reads(int group) {
    return storage.stream().anyMatch(table -> table.group() == group);
  }

  private Epoch with(String otherOrigin, List<Storage> tables) {
    return new Epoch(
        number,
        otherOrigin,
        start,
        acknowledged,
        phase,
        cursor,
        note,
        trail,
        earlier,
        truncations,
        tables,
        unreadAfter,
        takenSlot);
  }

  /** Gives it up, and notes that it has read no commit from after this time. */
  public Epoch endedAt(long time) {
    return new Epoch(
        number,
        origin,
        start,
        acknowledged,
        Phase.VOID,
        cursor,
        "",
        trail,
        earlier,
        truncations,
        storage,
        requireNonNullElse(unreadAfter, time),
        takenSlot);
  }

  public Epoch voided() {
    return moved(phase, Phase.VOID, "");
  }

  /** Moves to a phase, unless something else has moved the epoch since it was in {@code from}. */
  public Epoch moved(Phase from, Phase to, String why) {
    return phase == from
        ? new Epoch(
            number,
            origin,
            start,
            acknowledged,
            to,
            cursor,
            why,
            trail,
            earlier,
            truncations,
            storage,
            unreadAfter,
            takenSlot)
        : this;
  }
}
