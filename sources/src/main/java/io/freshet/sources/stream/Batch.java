package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.LogEvent;
import io.freshet.model.Unstated;
import io.freshet.model.Version;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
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
 * Events on their way to staging, arranged in waves. Each wave is durable before the next is sent.
 * An id's events stay in their order from wave to wave, and those of one transaction share a wave,
 * which an atomic write shows all at once.
 *
 * <p>Puts and announcements commute, so most batches are one wave. A delete or a creation keeps its
 * place among all the changes of its id. An amendment, and an event that names no version, keep
 * theirs among those of their group. Two that differ at one version keep theirs too, since it is
 * the later that must become the dead letter. A value that {@linkplain Unstated leaves out} a field
 * is judged by the one before it, and so keeps its place as an amendment does. Those that leave out
 * the same fields take nothing from each other, so their batches need no order.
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
   */
  private record Slot(int wave, int index, boolean ordered, @Nullable Version highest) {}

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

  /** The fields of a group that an amendment leaves unchanged, or that a put does not state. */
  private record Unchanged(int group, BitSet fields) {
    /** Null for any other change. */
    static @Nullable Unchanged of(Change change, Event event) {
      boolean isPartial =
          change instanceof Change.Amend
              || (change instanceof Change.Put && !unstatedIn(change).isEmpty());
      if (!isPartial || event.doubtAboutVersion() != null) {
        return null;
      }
      @Nullable Object[] values = ((Change.Valued) change).fields().toArray(0);
      BitSet fields = new BitSet();
      for (int field = 0; field < values.length; field++) {
        fields.set(field, values[field] == Fields.Marker.KEEP);
      }
      unstatedIn(change).forEach(fields::set);
      return new Unchanged(change.group(), fields);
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

  /** The ids whose events here are all amendments that leave the same fields unchanged. */
  private final Map<ItemId, Unchanged> onlyAmended = new HashMap<>();

  /** The last wave with an item's takedown or delete; negative if there is none. */
  private int lastHidingWave = -1;

  private boolean hasPardon;
  private int events;
  private long bytes;
  private long eventBytes;

  void add(Change change, Event event) {
    add(change, event, waveFor(change, event));
  }

  /** Adds one transaction's changes of one id, all to one wave. */
  void addTogether(List<Entry> entries) {
    addTogether(entries, 0);
  }

  /** Adds a parent's changes behind all that hide an item, here and in earlier batches. */
  void addPardon(List<Entry> entries) {
    hasPardon = true;
    addTogether(entries, lastHidingWave + 1);
  }

  /** Says that the item's newest change takes it out of search. */
  void noteHiding(ItemId id) {
    lastHidingWave = Math.max(lastHidingWave, requireNonNull(lastWave.get(id)));
  }

  Stream<Change> changes() {
    return waves.stream().flatMap(wave -> wave.entries().stream()).map(Entry::change);
  }

  boolean hidesAnItem() {
    return lastHidingWave >= 0;
  }

  private void addTogether(List<Entry> entries, int firstWave) {
    int wave = firstWave;
    for (Entry entry : entries) {
      wave = Math.max(wave, waveFor(entry.change(), entry.event()));
    }
    for (Entry entry : entries) {
      add(entry.change(), entry.event(), wave);
    }
  }

  private void add(Change change, Event event, int wave) {
    events++;
    eventBytes += event.bytes();
    bytes += change.valueBytes();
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
    if (!foldIntoNewest(change, event, wave)) {
      append(change, event, wave);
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

  void reject(Event event, Rejection rejection) {
    events++;
    eventBytes += event.bytes();
    ItemId id = rejection.id();
    onlyAmended.remove(id);
    Change announcement = rejection.announcement(event);
    int wave = 0;
    if (announcement != null && !event.leavesOutValues()) {
      // The value before it is staged too, and not folded away: later events are judged by it.
      wave = firstWaveFor(announcement, event);
      append(announcement, event, wave);
      // Nor is this folded away, as its outcome says whether the letter needs a hold.
      if (event.inStream() != null) {
        newest.compute(
            Target.of(announcement),
            (_, slot) -> new Slot(requireNonNull(slot).wave(), -1, slot.ordered(), slot.highest()));
      }
    } else if (id != null) {
      Target target = new Target(id, rejection.group());
      Slot slot = newest.get(target);
      // A letter that needs the event before it must see what that one has left.
      int after =
          slot == null ? 0 : slot.wave() + (announcement != null || mayBeRefused(slot) ? 1 : 0);
      wave = Math.max(after, lastDeleteOrCreation.getOrDefault(id, 0));
      note(target, new Slot(wave, -1, true, slot == null ? null : slot.highest()));
    }
    wave(wave).rejections().put(event, rejection);
    noteLogEntry(id, event);
  }

  /** Its letter would then come after those of its wave, though its event is the earlier. */
  private boolean mayBeRefused(Slot slot) {
    return slot.index() >= 0
        && !unstatedIn(wave(slot.wave()).entries().get(slot.index()).change()).isEmpty();
  }

  boolean mustFollow(Batch earlier) {
    return Stream.concat(ordered.stream(), earlier.ordered.stream())
            .anyMatch(id ->
                names(id) && earlier.names(id) && !earlier.onlyAmends(id, onlyAmended.get(id)))
        || (hasPardon && earlier.hidesAnItem())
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

  /** An id's transactions keep their order across batches too. */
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
    boolean isWholeList = change instanceof Change.Children all && all.extent() == Extent.ALL;
    return (change instanceof Change.Put || change instanceof Change.Announce || isWholeList)
        && event.doubtAboutVersion() == null
        && unstatedIn(change).isEmpty()
        && !isOfSnapshot(event)
        && !hasLogEntryOf(change, event);
  }

  static Set<Integer> unstatedIn(Change change) {
    Unstated unstated = change instanceof Change.Valued value ? value.fields().unstated() : null;
    return unstated == null ? Set.of() : unstated.fields();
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
        || slot.wave() <= lastDeleteOrCreation.getOrDefault(change.id(), -1)) {
      return null;
    }
    List<Entry> entries = wave(slot.wave()).entries();
    if (mayBeOfTwoRows(entries.get(slot.index()).event(), event)) {
      return null;
    }
    Change earlier = entries.get(slot.index()).change();
    // The earlier may be the takedown that the later must not lift.
    if (!unstatedIn(earlier).containsAll(unstatedIn(change))) {
      return null;
    }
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

  private boolean foldIntoNewest(Change change, Event event, int wave) {
    Change.Versioned folded = withNewest(change, event);
    Slot slot = newest.get(Target.of(change));
    if (folded == null || requireNonNull(slot).wave() != wave) {
      return false;
    }
    wave(wave).entries().set(slot.index(), new Entry(folded, event));
    newest.put(Target.of(change), new Slot(wave, slot.index(), slot.ordered(), folded.version()));
    return true;
  }

  private static boolean endsOrStartsItem(Change change) {
    return change instanceof Change.Create
        || change instanceof Change.AnnounceCreation
        || change.deletes();
  }

  private void append(Change change, Event event, int wave) {
    Target target = Target.of(change);
    boolean commutes = commutes(change, event);
    Slot slot = newest.get(target);
    if (endsOrStartsItem(change)) {
      lastDeleteOrCreation.put(change.id(), wave);
    }
    List<Entry> entries = wave(wave).entries();
    Version before = slot == null ? null : slot.highest();
    Version version = change instanceof Change.Versioned named ? named.version() : null;
    // An amendment must not take its unchanged values from a change that came late.
    int index = version != null && version.isAfter(before) ? entries.size() : -1;
    note(target, new Slot(wave, index, !commutes, Version.max(before, version)));
    entries.add(new Entry(change, event));
  }

  private int waveFor(Change change, Event event) {
    return withNewest(change, event) != null
        ? requireNonNull(lastWave.get(change.id()))
        : firstWaveFor(change, event);
  }

  private int firstWaveFor(Change change, Event event) {
    ItemId id = change.id();
    if (endsOrStartsItem(change)) {
      return lastWave.getOrDefault(id, -1) + 1;
    }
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
    LogEvent log = later.log();
    return mayBeOutOfOrder
        || (log != null && log.images() != null && log.images().isCopy())
        || isOfSnapshot(earlier)
        || isOfSnapshot(later)
        || !Objects.equals(earlier.life(), later.life());
  }

  private static boolean takesValuesFrom(Change earlier, Change later) {
    return later instanceof Change.Amend amend
        && earlier instanceof Change.Valued base
        && !fill(amend.fields(), base.fields()).equals(amend.fields());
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
    if (first instanceof Change.Children some && next instanceof Change.Children more) {
      return some.extent() == Extent.SOME && more.extent() == Extent.SOME
          ? new Change.Children(
              id,
              group,
              more.version(),
              Stream.concat(some.children().stream(), more.children().stream()).toList(),
              Extent.SOME,
              more.settled())
          : null;
    }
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
    return Fields.of(values).noting(amendment.unstated());
  }
}
