package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.LogEvent;
import io.freshet.model.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Events on their way to staging, arranged in waves. Each wave is durable before the next is sent,
 * and within one only the order among an id's groups matters, which staging keeps. No change passes
 * one of its id's other groups, since either may be what hides the item, unless it is folded into
 * an earlier one and no {@linkplain Verdicts verdict} on the item has changed since that one.
 *
 * <p>Puts and announcements commute, so most batches are one wave. A delete or a creation keeps its
 * place among all the changes of its id. An amendment, and an event that names no version, keep
 * theirs among those of their group. Two that differ at one version keep theirs too, since it is
 * the later that must become the dead letter. Amendments that leave the same fields unchanged take
 * nothing from each other, so their batches need no order.
 */
final class Batch {
  private static final int MAX_EVENTS = 4000;
  private static final int MAX_BYTES = 1 << 20;

  /** Events stay in the heap until they are durable, and may be far larger than their changes. */
  private static final int MAX_EVENT_BYTES = 4 << 20;

  record Entry(Change change, Event event) {}

  /** Its rejections are kept after its changes, and so withhold what those have written. */
  record Wave(List<Entry> entries, Map<Event, Rejection> rejections) {}

  /**
   * The newest event of a target.
   *
   * @param index its place in its wave; negative if no later change may be folded into it
   * @param ordered whether later events must wait for it
   * @param highest the highest version among the target's changes so far
   * @param turn its id's {@linkplain #turns turn}
   */
  private record Slot(int wave, int index, boolean ordered, @Nullable Version highest, int turn) {}

  private record Statement(Target target, Version version) {
    static Statement of(Change.Versioned change) {
      return new Statement(Target.of(change), change.version());
    }
  }

  /** An entry of a database's log, in which only their order tells a row's changes apart. */
  private record LogEntry(ItemId id, long position) {
    /** Null if the event has a position of its own. */
    static @Nullable LogEntry of(@Nullable ItemId id, Event event) {
      LogEvent log = event.log();
      return id == null || log == null || log.images() == null
          ? null
          : new LogEntry(id, log.position());
    }
  }

  /** The fields of a group that an amendment leaves unchanged. */
  private record Unchanged(int group, BitSet fields) {
    /** Null for any other change. */
    static @Nullable Unchanged of(Change change, Event event) {
      if (!(change instanceof Change.Amend amend) || event.doubtAboutVersion() != null) {
        return null;
      }
      @Nullable Object[] values = amend.fields().toArray(0);
      BitSet fields = new BitSet();
      for (int field = 0; field < values.length; field++) {
        fields.set(field, values[field] == Fields.Marker.KEEP);
      }
      return new Unchanged(amend.group(), fields);
    }
  }

  final List<Wave> waves = new ArrayList<>();

  private final Map<Target, Slot> newest = new HashMap<>();
  private final Map<ItemId, Integer> lastWave = new HashMap<>();
  private final Map<ItemId, Integer> lastDeleteOrCreation = new HashMap<>();
  private final Set<ItemId> ordered = new HashSet<>();
  private final Map<Statement, Change> statements = new HashMap<>();
  private final Set<LogEntry> logEntries = new HashSet<>();
  private final Map<ItemId, Integer> firstGroup = new HashMap<>();
  private final Map<ItemId, Integer> lastGroup = new HashMap<>();

  /** Counts an id's changes that may hide or release it. In between it stays served, or hidden. */
  private final Map<ItemId, Integer> turns = new HashMap<>();

  /** The ids whose events here are all amendments that leave the same fields unchanged. */
  private final Map<ItemId, Unchanged> onlyAmended = new HashMap<>();

  private final Verdicts verdicts;
  private int events;
  private long bytes;
  private long eventBytes;

  Batch(Verdicts verdicts) {
    this.verdicts = verdicts;
  }

  void add(Change change, Event event) {
    events++;
    eventBytes += event.bytes();
    bytes += bytesOf(change);
    if (change instanceof Change.Versioned named) {
      Change first = statements.putIfAbsent(Statement.of(named), change);
      if (first != null && !first.equals(change)) {
        ordered.add(change.id());
      }
    }
    Unchanged unchanged = Unchanged.of(change, event);
    if (unchanged != null && !names(change.id())) {
      onlyAmended.put(change.id(), unchanged);
    } else if (!onlyAmends(change.id(), unchanged)) {
      onlyAmended.remove(change.id());
    }
    if (!foldIntoNewest(change, event)) {
      append(change, event);
    }
    noteLogEntry(change.id(), event);
  }

  private void noteLogEntry(@Nullable ItemId id, Event event) {
    LogEntry entry = LogEntry.of(id, event);
    if (entry != null) {
      logEntries.add(entry);
    }
  }

  private boolean hasLogEntryOf(Change change, Event event) {
    return logEntries.contains(LogEntry.of(change.id(), event));
  }

  /** Adds changes to several groups of one id, none in a later wave than a release among them. */
  void addTogether(List<Entry> entries) {
    ItemId id = entries.getFirst().change().id();
    int last = lastWave.getOrDefault(id, 0);
    if (entries.stream()
        .anyMatch(one ->
            firstWaveFor(one.change(), one.event()) > last
                && withNewest(one.change(), one.event()) == null)) {
      lastWave.put(id, last + 1);
      lastGroup.remove(id);
      nextTurn(id);
    }
    entries.forEach(one -> add(one.change(), one.event()));
  }

  void reject(Event event, Rejection rejection) {
    events++;
    eventBytes += event.bytes();
    ItemId id = rejection.id();
    onlyAmended.remove(id);
    Change announcement = rejection.announcement(event);
    int wave = 0;
    if (announcement != null && !event.leavesOutValues()) {
      // The value before it is staged too, and not folded away: later events are judged by it.
      wave = append(announcement, event);
      // Nor is this folded away, as its outcome says whether the letter needs a hold.
      if (event.inStream() != null) {
        newest.compute(
            Target.of(announcement),
            (_, slot) ->
                new Slot(
                    requireNonNull(slot).wave(), -1, slot.ordered(), slot.highest(), slot.turn()));
      }
    } else if (id != null) {
      Target target = new Target(id, rejection.group());
      Slot slot = newest.get(target);
      // A letter that needs the event before it must see what that one has left.
      int after = slot == null ? 0 : slot.wave() + (announcement != null ? 1 : 0);
      wave = Math.max(after, lastDeleteOrCreation.getOrDefault(id, 0));
      note(target, new Slot(wave, -1, true, slot == null ? null : slot.highest(), nextTurn(id)));
    }
    wave(wave).rejections().put(event, rejection);
    noteLogEntry(id, event);
  }

  boolean mustFollow(Batch earlier) {
    return Stream.concat(ordered.stream(), earlier.ordered.stream())
            .anyMatch(id ->
                names(id) && earlier.names(id) && !earlier.onlyAmends(id, onlyAmended.get(id)))
        || statements.values().stream().anyMatch(earlier::contradicts)
        || !Collections.disjoint(logEntries, earlier.logEntries)
        || newest.keySet().stream().anyMatch(earlier::hasOtherGroupOf);
  }

  /** Whether a batch that held only this change would have to follow this one. */
  boolean holdsUp(Change change, Event event) {
    ItemId id = change.id();
    if (!names(id)) {
      return false;
    }
    boolean needsOrder =
        !commutes(change, event) || ordered.contains(id) || hasOtherGroupOf(Target.of(change));
    return contradicts(change) || (needsOrder && !onlyAmends(id, Unchanged.of(change, event)));
  }

  boolean names(ItemId id) {
    return lastWave.containsKey(id);
  }

  /** How full it is, from 0 to 1. */
  double fullness() {
    double ofBytes = Math.max((double) bytes / MAX_BYTES, (double) eventBytes / MAX_EVENT_BYTES);
    return Math.min(1, Math.max((double) events / MAX_EVENTS, ofBytes));
  }

  /**
   * Across batches an id's groups keep their order, so that a mended title precedes its release.
   */
  private boolean hasOtherGroupOf(Target target) {
    return firstGroup.getOrDefault(target.id(), target.group()) != target.group();
  }

  private boolean onlyAmends(ItemId id, @Nullable Unchanged unchanged) {
    return unchanged != null && unchanged.equals(onlyAmended.get(id));
  }

  private boolean contradicts(Change change) {
    Change stated =
        change instanceof Change.Versioned named ? statements.get(Statement.of(named)) : null;
    return stated != null && !stated.equals(change);
  }

  private boolean commutes(Change change, Event event) {
    return (change instanceof Change.Put || change instanceof Change.Announce)
        && event.doubtAboutVersion() == null
        && !isOfSnapshot(event)
        && !hasLogEntryOf(change, event);
  }

  /** Nothing but its place in the stream orders such a row. */
  private static boolean isOfSnapshot(Event event) {
    LogEvent log = event.log();
    return log != null && log.isOfSnapshot();
  }

  /** The change with the effect of its group's last one too; null if they must stay apart. */
  private Change.@Nullable Versioned withNewest(Change change, Event event) {
    Slot slot = newest.get(Target.of(change));
    if (slot == null
        || slot.index() < 0
        || hasLogEntryOf(change, event)
        || slot.wave() < lastDeleteOrCreation.getOrDefault(change.id(), 0)) {
      return null;
    }
    List<Entry> entries = wave(slot.wave()).entries();
    if (mayBeOfTwoRows(entries.get(slot.index()).event(), event)) {
      return null;
    }
    Change earlier = entries.get(slot.index()).change();
    // The earlier may be a stray copy of an old event, whose values staging has long replaced.
    if (!event.comesInOrder() && takesValuesFrom(earlier, change)) {
      return null;
    }
    // A creation is judged by its own version and place. An amendment that nothing can make up for
    // needs its letter.
    if (earlier instanceof Change.Create
        || (earlier instanceof Change.Announce
            && event.leavesOutValues()
            && !event.canBeReadAgain())) {
      return null;
    }
    return fold(earlier, change);
  }

  private boolean foldIntoNewest(Change change, Event event) {
    Change.Versioned folded = withNewest(change, event);
    if (folded == null) {
      return false;
    }
    Slot slot = requireNonNull(newest.get(Target.of(change)));
    List<Entry> entries = wave(slot.wave()).entries();
    Change earlier = entries.get(slot.index()).change();
    int wave = slot.wave();
    int index = slot.index();
    ItemId id = change.id();
    int turn = verdicts.agree(earlier, folded) ? requireNonNull(turns.get(id)) : nextTurn(id);
    if (turn == slot.turn() || Objects.equals(lastGroup.get(id), change.group())) {
      entries.set(index, new Entry(folded, event));
      newest.put(Target.of(change), new Slot(wave, index, slot.ordered(), folded.version(), turn));
    } else {
      // Both keep their places. The later has the effect of both, so it needs no wave of its own.
      wave = requireNonNull(lastWave.get(id));
      index = wave(wave).entries().size();
      wave(wave).entries().add(new Entry(folded, event));
      bytes += Math.max(0, bytesOf(folded) - bytesOf(change));
      note(Target.of(change), new Slot(wave, index, slot.ordered(), folded.version(), turn));
    }
    return true;
  }

  private int nextTurn(ItemId id) {
    return turns.merge(id, 1, Integer::sum);
  }

  private static int bytesOf(Change change) {
    return change instanceof Change.Valued value ? value.fields().bytes().length : 0;
  }

  /** Gives the change's wave. */
  private int append(Change change, Event event) {
    ItemId id = change.id();
    Target target = Target.of(change);
    boolean commutes = commutes(change, event);
    int wave = firstWaveFor(change, event);
    Slot slot = newest.get(target);
    if (change instanceof Change.Create
        || change instanceof Change.AnnounceCreation
        || change.deletes()) {
      wave = lastWave.getOrDefault(id, -1) + 1;
      lastDeleteOrCreation.put(id, wave);
    }
    List<Entry> entries = wave(wave).entries();
    Version before = slot == null ? null : slot.highest();
    Version version = change instanceof Change.Versioned named ? named.version() : null;
    // An amendment must not take its unchanged values from a change that came late.
    int index = version != null && version.isAfter(before) ? entries.size() : -1;
    note(target, new Slot(wave, index, !commutes, Version.max(before, version), nextTurn(id)));
    entries.add(new Entry(change, event));
    return wave;
  }

  private int firstWaveFor(Change change, Event event) {
    ItemId id = change.id();
    int wave =
        Math.max(lastDeleteOrCreation.getOrDefault(id, -1) + 1, lastWave.getOrDefault(id, 0));
    Slot slot = newest.get(Target.of(change));
    return slot == null
        ? wave
        : Math.max(wave, slot.wave() + (commutes(change, event) && !slot.ordered() ? 0 : 1));
  }

  private void note(Target target, Slot slot) {
    newest.put(target, slot);
    lastWave.merge(target.id(), slot.wave(), Math::max);
    firstGroup.putIfAbsent(target.id(), target.group());
    lastGroup.put(target.id(), target.group());
    if (slot.ordered() || hasOtherGroupOf(target)) {
      ordered.add(target.id());
    }
  }

  private Wave wave(int index) {
    while (waves.size() <= index) {
      waves.add(new Wave(new ArrayList<>(), new LinkedHashMap<>()));
    }
    return waves.get(index);
  }

  /**
   * A database's row that is inserted again may start its versions again. Only staging can tell.
   */
  private static boolean mayBeOfTwoRows(Event earlier, Event later) {
    Change.Place first = earlier.inStream();
    Change.Place next = later.inStream();
    boolean mayBeOutOfOrder =
        first != null
            && next != null
            && (first.hasSource() || next.hasSource())
            && (first.stream() != next.stream()
                || first.sourceMillis() > next.sourceMillis()
                || first.sourcePosition() > next.sourcePosition());
    return mayBeOutOfOrder
        || isOfSnapshot(earlier)
        || isOfSnapshot(later)
        || !Objects.equals(earlier.life(), later.life());
  }

  private static boolean takesValuesFrom(Change earlier, Change later) {
    return later instanceof Change.Amend amend
        && earlier instanceof Change.Valued base
        && !Arrays.equals(fill(amend.fields(), base.fields()).bytes(), amend.fields().bytes());
  }

  /** One change with the effect of both; null if there is none. */
  private static Change.@Nullable Versioned fold(Change earlier, Change later) {
    if (!(earlier instanceof Change.Versioned first)
        || !(later instanceof Change.Versioned next)
        || !next.version().isAfter(first.version())) {
      return null;
    }
    ItemId id = next.id();
    int group = next.group();
    if (!(next instanceof Change.Put || next instanceof Change.Amend)) {
      boolean replaces = first instanceof Change.Put || first instanceof Change.Announce;
      return replaces && next instanceof Change.Announce ? next : null;
    }
    Fields fields = ((Change.Valued) next).fields();
    boolean amends = next instanceof Change.Amend;
    return switch (first) {
      case Change.Put put when amends ->
          new Change.Put(id, group, next.version(), fill(fields, put.fields()));
      case Change.Amend amend when amends ->
          new Change.Amend(id, group, next.version(), fill(fields, amend.fields()));
      case Change.Announce _ when amends -> new Change.Announce(id, group, next.version());
      case Change.Put _, Change.Amend _, Change.Announce _ -> next;
      default -> null;
    };
  }

  static Fields fill(Fields amendment, Fields base) {
    @Nullable Object[] values = amendment.toArray(0);
    @Nullable Object[] kept = base.toArray(values.length);
    for (int field = 0; field < values.length; field++) {
      if (values[field] == Fields.Marker.KEEP) {
        values[field] = kept[field];
      }
    }
    return Fields.of(values);
  }
}
