package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Table;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.LogEvent;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Sent;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.EarlyRows;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.LogOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a page of dead letters to staging again. Each event goes with its place, and is judged as
 * in its stream. An item's letters go one to a round, so that each meets what the last has left.
 *
 * @param asNew whether the rows that tombstones refuse become new items
 */
record Replay(
    Context context,
    Activity activity,
    Origin origin,
    DeadLetters letters,
    Source source,
    boolean asNew,
    OtherLetters others) {
  /**
   * @param done the letters that staging has now, or that were overtaken
   * @param keptAnew those whose events are now kept under other positions
   */
  record Result(List<Letter> done, List<Letter> keptAnew) {}

  private record Attempt(Letter letter, Reading reading) {}

  Result run(List<Letter> page) throws InterruptedException {
    others.turnTo(page);
    List<List<Attempt>> rounds = new ArrayList<>();
    Map<Target, Integer> counts = new HashMap<>();
    Multiset<Letter> open = HashMultiset.create();
    List<Attempt> attempts = read(page);
    Set<Letter> rivals = rivalCreations(attempts);
    Set<Long> ofDeletes = new HashSet<>();
    for (Attempt attempt : attempts) {
      Version hold = attempt.letter().placeholder();
      if (source.mayBeHalfOfAnUpdate(attempt.reading())) {
        others.forget(attempt.letter());
        if (hold != null) {
          ofDeletes.add(hold.part(Placeholders.STAMP));
        }
      }
    }
    for (Attempt attempt : attempts) {
      open.add(attempt.letter());
      Target target = attempt.reading().target();
      int round = target == null ? 0 : counts.merge(target, 1, Integer::sum) - 1;
      if (round == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(round).add(attempt);
    }
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    for (List<Attempt> round : rounds) {
      send(round, rivals, ofDeletes, result);
    }
    // An event that is about two items has been tried for each.
    Multisets.removeOccurrences(open, result.done());
    Multisets.removeOccurrences(open, result.keptAnew());
    List<Letter> keptAnew = result.keptAnew().stream().filter(one -> !open.contains(one)).toList();
    return new Result(
        page.stream().filter(one -> !open.contains(one) && !keptAnew.contains(one)).toList(),
        keptAnew);
  }

  /** In the order of the events, but for the deletes that a later event may undo. */
  private List<Attempt> read(List<Letter> page) throws InterruptedException {
    List<Letter> declared = page.stream().filter(this::isDeclaredNew).toList();
    Iterator<@Nullable Change> recreated =
        declared.isEmpty()
            ? Collections.emptyIterator()
            : source.recreate(context, declared).iterator();
    Iterator<Reading> readings = source.rereadToReplay(context, activity, page).iterator();
    List<Attempt> attempts = new ArrayList<>();
    for (Letter letter : page) {
      Reading reading = readings.next();
      Change now = isDeclaredNew(letter) ? recreated.next() : null;
      for (Reading part : (now == null ? reading : Reading.of(reading.event(), now)).parts()) {
        attempts.add(new Attempt(letter, part));
      }
    }
    attempts.sort(
        Comparator.comparing((Attempt attempt) -> source.mayBeHalfOfAnUpdate(attempt.reading()))
            .thenComparing(attempt -> attempt.letter().eventPosition()));
    return attempts;
  }

  private boolean isDeclaredNew(Letter letter) {
    return asNew && letter.isRefusedRow();
  }

  /**
   * The creations that give one item different content at one version. Either may be a late copy of
   * the deleted item's, so neither starts a new item until an operator has discarded the other.
   */
  private Set<Letter> rivalCreations(List<Attempt> attempts) {
    Table<Target, Version, Map<Letter, Fields>> creations = HashBasedTable.create();
    for (Attempt attempt : attempts) {
      if (isDeclaredNew(attempt.letter())
          && attempt.reading().event().inStream() != null
          && attempt.reading().change() instanceof Change.Create create) {
        creations
            .row(Target.of(create))
            .computeIfAbsent(create.version(), _ -> new HashMap<>())
            .put(attempt.letter(), create.fields());
      }
    }
    return creations.values().stream()
        .filter(same -> Set.copyOf(same.values()).size() > 1)
        .flatMap(same -> same.keySet().stream())
        .collect(Collectors.toSet());
  }

  /**
   * @param ofDeletes the stamps of the holds of the page's deletes that may be half of an update
   */
  private void send(List<Attempt> round, Set<Letter> rivals, Set<Long> ofDeletes, Result result)
      throws InterruptedException {
    List<Reading> readings =
        source.completed(context, round.stream().map(Attempt::reading).toList());
    Map<Target, Row> rows =
        Target.read(
            context, readings.stream().flatMap(each -> Stream.ofNullable(each.target())).toList());
    Map<Integer, Long> imports = lastCompleteImports();
    List<Attempt> sent = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    List<Attempt> failed = new ArrayList<>();
    Map<Event, Rejection> refused = new LinkedHashMap<>();
    for (int i = 0; i < round.size(); i++) {
      Attempt attempt = new Attempt(round.get(i).letter(), readings.get(i));
      Change change = attempt.reading().change();
      Rejection anew = toKeepAnew(attempt);
      if (anew != null) {
        refused.put(attempt.reading().event(), anew);
        result.keptAnew().add(attempt.letter());
      } else if (wentWithItsItem(attempt, rows)) {
        result.done().add(attempt.letter());
      } else if (attempt.reading().rejection() != null) {
        failed.add(attempt);
      } else if (change == null || isOfARowThatIsGone(attempt, change)) {
        result.done().add(attempt.letter());
      } else if (change instanceof Change.Valued value && wasSwept(attempt, value, rows, imports)) {
        Row row = requireNonNull(rows.get(Target.of(value)));
        if (row.cell(value.group()).owed() == null) {
          result.done().add(attempt.letter());
        } else {
          // The sweep left this debt, since it might have been a takedown.
          Change removal = new Change.Remove(value.id(), value.group(), value.version());
          sent.add(attempt);
          changes.add(attempt.reading().event().placed(toSend(attempt, removal, row)));
        }
      } else if (!awaitsAnEarlierLetter(attempt, change, rows, result)
          && !awaitsALaterLetter(attempt, change, rows, ofDeletes)) {
        Row row = requireNonNull(rows.get(Target.of(change)));
        if (!row.isDeleted() || !rivals.contains(attempt.letter())) {
          sent.add(attempt);
          changes.add(attempt.reading().event().placed(toSend(attempt, change, row)));
        }
      }
    }
    Iterator<WriteResult> answers =
        DroppedAmendments.judge(context, changes, context.writeOrFail(origin, changes)).iterator();
    for (Attempt attempt : sent) {
      Event event = attempt.reading().event();
      Change change = requireNonNull(attempt.reading().change());
      WriteResult answer = answers.next();
      Rejection rejection = Delivery.judge(context, new Batch.Entry(change, event), answer);
      if (rejection != null) {
        failed.add(new Attempt(attempt.letter(), Reading.refused(event, rejection)));
      } else if (answer.outcome() == Outcome.CONFLICT && event.canBeReadAgain()) {
        failed.add(attempt);
      } else if (answer.outcome() != Outcome.DELETED
          || !(change instanceof Change.Versioned row)
          || !looksLive(attempt, row, answer.version())) {
        result.done().add(attempt.letter());
      } else if (!attempt.letter().isRefusedRow()
          && isAfterDelete(attempt, row, requireNonNull(rows.get(Target.of(row))))) {
        refused.put(event, RefusedRows.rejection(row, answer.version()));
        result.keptAnew().add(attempt.letter());
      }
    }
    var _ = context.writeOrFail(origin, letters.keep(refused));
    withhold(failed, rows, result);
  }

  /**
   * Why an event that can be read by now needs a letter at another position; null if it does not.
   */
  private @Nullable Rejection toKeepAnew(Attempt attempt) throws InterruptedException {
    Letter letter = attempt.letter();
    Reading reading = attempt.reading();
    if (reading.event().isChore()) {
      return letter.isChore() || letter.position().startsWith(Letter.MISSED)
          ? null
          : reading.rejection();
    }
    Target target = reading.target();
    boolean mayPrecedeItsInsert =
        letter.position().startsWith(Letter.UNNAMED)
            && source.mayBeHalfOfAnUpdate(reading)
            && others.hasUnnamedAfterThePage();
    return target != null && mayPrecedeItsInsert
        ? new Rejection(
            target.id(),
            target.group(),
            null,
            "it may be half of an update whose other event had not been replayed; replay it again")
        : null;
  }

  /** The letter that withholds the row may be the insert that makes an update of this delete. */
  private boolean awaitsALaterLetter(
      Attempt attempt, Change change, Map<Target, Row> rows, Set<Long> ofDeletes) {
    Cell cell = requireNonNull(rows.get(Target.of(change))).cell(change.group());
    return source.mayBeHalfOfAnUpdate(attempt.reading())
        && cell.owed() != null
        && !cell.owed().equals(change instanceof Change.Versioned named ? named.version() : null)
        && !ofDeletes.contains(Holds.stampOf(cell));
  }

  /** The earlier event may be a takedown, which this one leaves out and so must not lift. */
  private boolean awaitsAnEarlierLetter(
      Attempt attempt, Change change, Map<Target, Row> rows, Result result)
      throws InterruptedException {
    Target target = Target.of(change);
    return !Batch.unstatedIn(change).isEmpty()
        && requireNonNull(rows.get(target)).cell(target.group()).owed() != null
        && others.hasEarlier(attempt.letter(), target, result.done());
  }

  /** The tombstone may have dropped the row's own delete, so nothing else would overtake it. */
  private boolean wentWithItsItem(Attempt attempt, Map<Target, Row> rows) {
    Target target = attempt.reading().target();
    int owner = context.configuration().owner();
    if (target == null
        || target.group() == owner
        || attempt.letter().withholdsNothing()
        || !target.equals(attempt.letter().target())) {
      return false;
    }
    LogEvent log = attempt.reading().event().log();
    return EarlyRows.wentWithItsItem(
        context.configuration(),
        requireNonNull(rows.get(target)),
        target.group(),
        attempt.reading().event().inStream(),
        log == null ? Sent.UNKNOWN : log.sent(),
        attempt.reading().change());
  }

  private Map<Integer, Long> lastCompleteImports() throws InterruptedException {
    Map<Integer, Long> beganAt = new HashMap<>();
    for (GroupSpec group : source.groups()) {
      beganAt.put(
          group.id(), Objects.requireNonNullElse(context.lastCompleteImport(group.id()).get(), 0L));
    }
    return beganAt;
  }

  /** Whether a later complete import lacked the event's row. A takedown counts all the same. */
  private boolean wasSwept(
      Attempt attempt, Change.Valued value, Map<Target, Row> rows, Map<Integer, Long> imports) {
    if (value instanceof Change.Remove
        || attempt.reading().event().inStream() == null
        || attempt.letter().atMillis() >= imports.getOrDefault(value.group(), 0L)) {
      return false;
    }
    Row row = requireNonNull(rows.get(Target.of(value)));
    Cell cell = row.cell(value.group());
    GroupSpec group = requireNonNull(context.configuration().group(value.group()));
    return !row.isDeleted()
        && !cell.hasRow()
        && (cell.owed() == null || Sweep.mayHide(context, group))
        && !context.hides(group, value.fields());
  }

  private static boolean isOfARowThatIsGone(Attempt attempt, Change change) {
    return attempt.letter().isRefusedRow()
        && change.deletes()
        && attempt.reading().event().inStream() == null;
  }

  /** Whether the letter stays if a tombstone refuses its change. */
  private boolean looksLive(Attempt attempt, Change.Versioned row, @Nullable Version tombstone) {
    return row.group() == context.configuration().owner()
        && !row.deletes()
        && (attempt.letter().isRefusedRow()
            || row.version().isAfter(tombstone)
            || attempt.reading().event().mayBeOfANewItem());
  }

  /**
   * Staging refuses an event from before a delete that has a place. Of any other it cannot tell.
   */
  private static boolean isAfterDelete(Attempt attempt, Change.Versioned change, Row row) {
    return attempt.letter().isRefusedRow()
        || change.version().isAfter(row.deletedAt())
        || row.cell(change.group()).marks().lastDelete() != null;
  }

  private Change toSend(Attempt attempt, Change change, Row row) throws InterruptedException {
    // A replay that loses ends its hold, which one whose version is in doubt must not.
    if (!(change instanceof Change.Versioned versioned)
        || attempt.reading().event().doubtAboutVersion() != null) {
      return change;
    }
    Version tombstone = row.deletedAt();
    if (asNew
        && tombstone != null
        && looksLive(attempt, versioned, tombstone)
        && isAfterDelete(attempt, versioned, row)) {
      if (change instanceof Change.Valued value && !(change instanceof Change.Amend)) {
        return new Change.Create(
            value.id(), value.group(), value.version(), value.fields(), tombstone);
      }
      if (!(change instanceof Change.Amend) || attempt.reading().event().canBeReadAgain()) {
        return new Change.AnnounceCreation(
            change.id(), change.group(), versioned.version(), tombstone);
      }
    }
    Cell cell = row.cell(change.group());
    if (change instanceof Change.Amend amend
        && isJustBefore(
            cell, attempt.letter(), attempt.reading().event().versionIn(cell, amend.version()))) {
      versioned = filled(amend, cell);
    }
    return new Change.Replay(versioned, attempt.letter().stampIn(cell));
  }

  /**
   * Staging takes no unchanged values from a group that is owed. But if no event is missing between
   * the stored value and this one, the debt is only this letter's, or a later one's.
   */
  private static boolean isJustBefore(Cell cell, Letter letter, Version version) {
    Version stored = cell.sourceVersion();
    if (stored == null
        || cell.owed() == null
        || cell.isWithdrawn()
        || cell.marks().gone()
        || !version.isAfter(stored)) {
      return false;
    }
    return version.isNextAfter(stored)
        || (letter.follows() != null && !Version.of(letter.follows()).isAfter(stored));
  }

  private Change.Versioned filled(Change.Amend amend, Cell examined) throws InterruptedException {
    Cell cell = Task.await(context.read(amend.id(), amend.group())).cell(amend.group());
    Fields stored = cell.fields();
    return stored == null || !Objects.equals(cell.version(), examined.version())
        ? amend
        : new Change.Put(
            amend.id(), amend.group(), amend.version(), Batch.fill(amend.fields(), stored));
  }

  /**
   * A letter that still fails may now name its item and version, and then withholds as it would
   * have in its stream. One that was overtaken is done.
   */
  private void withhold(List<Attempt> failed, Map<Target, Row> rows, Result result)
      throws InterruptedException {
    List<Change> announcements = new ArrayList<>();
    for (Attempt attempt : failed) {
      Reading reading = attempt.reading();
      Target target = reading.target();
      Rejection rejection = reading.rejection();
      if (target != null && isOvertaken(attempt, target, requireNonNull(rows.get(target)))) {
        result.done().add(attempt.letter());
      } else if (target != null && rejection != null && rejection.version() != null) {
        Change announcement = new Change.Announce(target.id(), target.group(), rejection.version());
        announcements.add(reading.event().placed(announcement));
        Version hold = attempt.letter().placeholder();
        if (hold != null && letters.needsHold(rejection)) {
          // A higher announcement takes the place of the letter's hold.
          Cell cell = requireNonNull(rows.get(target)).cell(target.group());
          Version version = reading.event().versionIn(cell, rejection.version());
          long stamp = hold.part(Placeholders.STAMP);
          announcements.add(
              reading
                  .event()
                  .placed(new Change.Withhold(target.id(), target.group(), version, stamp)));
        }
      }
    }
    var _ = context.writeOrFail(origin, announcements);
  }

  /** The event's own version, if the letter holds just that one and nothing contests it. */
  private static @Nullable Version heldVersionOf(Letter letter, @Nullable Rejection rejection) {
    Version hold = requireNonNull(letter.placeholder());
    Version own = rejection == null || rejection.needsHold() ? null : rejection.version();
    return own != null && hold.equals(Holds.stamped(own, hold.part(Placeholders.STAMP)))
        ? own
        : null;
  }

  private boolean isOvertaken(Attempt attempt, Target target, Row row) {
    Letter letter = attempt.letter();
    Event event = attempt.reading().event();
    Cell cell = row.cell(target.group());
    Change.Place place = event.inStream();
    Change.Place lastDelete = cell.marks().lastDelete();
    boolean isDeleted = row.isDeleted() && target.group() == context.configuration().owner();
    Version held = isDeleted ? row.deletedAt() : cell.sourceVersion();
    Rejection rejection = attempt.reading().rejection();
    Version named =
        letter.withheld() != null
            ? Version.of(letter.withheld())
            : rejection == null ? null : rejection.version();
    if (letter.placeholder() != null) {
      named = heldVersionOf(letter, rejection);
    }
    if (named == null) {
      return false;
    }
    LogOrder order = isDeleted ? null : event.orderIn(cell);
    if (order != null && order.isOvertaken(named)) {
      return true;
    }
    named = order == null ? named : order.versionFor(named);
    if (place != null && lastDelete != null && event.mayBeOfANewItem()) {
      // Its versions may have started again, so only its place tells it from the deleted row's.
      return place.isBefore(lastDelete) || (!isDeleted && held != null && held.isAfter(named));
    }
    return held != null && held.isAfter(named) && !(isDeleted && letter.isRefusedRow());
  }
}
