package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.search.IndexView;
import io.freshet.testbed.simulate.ItemHistory.Answer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds what clients and replicas see against what clients sent and were told. It shares no logic
 * with the code under test.
 */
final class Checker {
  private static final Pattern ANSWERED_DELETED =
      Pattern.compile("version (\\d+) was answered \"deleted\"");

  private record ViewName(int shard, long index, long sequence, int lastHash) {}

  final ParentHistory parents = new ParentHistory();

  private final Referee referee;
  private final Map<ItemId, ItemHistory> items = new LinkedHashMap<>();
  private final Map<ViewName, Long> viewDigests = new HashMap<>();

  private boolean mayBeStrict;

  Checker(Referee referee) {
    this.referee = referee;
  }

  /** From now on, a query may be answered under either configuration. */
  void allowStrict() {
    mayBeStrict = true;
  }

  ItemHistory track(ItemId id) {
    return items.computeIfAbsent(id, _ -> new ItemHistory(id, parents));
  }

  Collection<ItemHistory> items() {
    return items.values();
  }

  /** A change has its final answer. {@code earlier} were known before it was first sent. */
  void answered(ItemHistory item, Answer given, List<Answer> earlier) {
    Answer answer = item.lateDeletes.understood(given);
    Outcome outcome = answer.result().outcome();
    boolean mayConflict =
        answer.change() instanceof Change.Expect || answer.change() instanceof Change.Amend;
    referee.require(
        (outcome != Outcome.INVALID || mayBeALateCopy(item, answer))
            && (outcome != Outcome.CONFLICT || mayConflict),
        Check.WRITES_APPLY_ONCE,
        "%s: %s was refused: %s",
        item.id,
        answer,
        answer.result().reason());
    referee.require(
        outcome != Outcome.DELETED
            || item.lives.isStatedDelete(answer.tombstone())
            || (answer.tombstone() == null && item.lives.isCreatedAfter(null)),
        Check.RECORDS_ARE_TRUE,
        "%s is said to be deleted, but nobody deleted it",
        item.id);
    referee.require(
        !(outcome == Outcome.DELETED
            && answer.change() instanceof Change.Create create
            && create.version().isAfter(answer.tombstone())),
        Check.WRITES_APPLY_ONCE,
        "%s: %s was refused, though it is above the tombstone",
        item.id,
        answer);
    if (outcome == Outcome.APPLIED) {
      earlier.forEach(before -> appliedAfter(item, answer, before));
    }
    item.answers.add(answer);
    item.lives.answered(answer);
    item.lateDeletes.answered(answer);
  }

  /**
   * A new item refuses the versions up to one that its id's tombstone has answered. That answer may
   * have been lost, so the refusal must name such a version, and one that was really sent.
   */
  private static boolean mayBeALateCopy(ItemHistory item, Answer answer) {
    Matcher refusal = ANSWERED_DELETED.matcher(String.valueOf(answer.result().reason()));
    int group = answer.change().group();
    return refusal.lookingAt()
        && group != Schema.CATALOG
        && group != Schema.MODERATION
        && item.lives.isCreatedAfter(null)
        && answer.change() instanceof Change.Versioned line
        && !line.version().isAfter(Version.of(Long.parseLong(refusal.group(1))))
        && Long.parseLong(refusal.group(1)) <= item.issued[group];
  }

  private void appliedAfter(ItemHistory item, Answer answer, Answer before) {
    referee.require(
        !before.provesDeletion()
            || item.lives.isCreatedAfter(before.tombstone())
            || item.lateDeletes.mayExplain(before),
        Check.DELETED_STAYS_DELETED,
        "%s: %s came after %s",
        item.id,
        answer,
        before);
    if (before.took()
        && before.result().version() != null
        && !(answer.change() instanceof Change.Withdraw)
        && before.change().group() == answer.change().group()
        && !(before.change() instanceof Change.Announce)) {
      referee.require(
          version(answer).isAfter(version(before)),
          answer.bulk() ? Check.BULK_NEVER_OVERWRITES : Check.ACKNOWLEDGED_WRITES_SURVIVE,
          "%s: %s came after %s",
          item.id,
          answer,
          before);
    }
  }

  /** An as-of row must lose to a live write that was sent after its fence had been taken. */
  void answeredAsOf(ItemHistory item, Answer answer, List<Answer> earlier, Duration fenceKnownAt) {
    for (Answer before : earlier) {
      referee.require(
          answer.result().outcome() != Outcome.APPLIED
              || !before.took()
              || !(before.change() instanceof Change.Patch)
              || before.sentAt().compareTo(fenceKnownAt) <= 0,
          Check.BULK_NEVER_OVERWRITES,
          "%s: %s replaced %s, which its file cannot hold",
          item.id,
          answer,
          before);
    }
  }

  /** Starts a linearizable read of staging; the result takes its row. */
  Consumer<Row> beginStagingRead(ItemHistory item) {
    List<Answer> earlier = item.answersSoFar();
    Row floor = item.staged;
    return stored -> {
      Row row = plain(stored);
      reflects(item, row, earlier, false, Check.ACKNOWLEDGED_WRITES_SURVIVE);
      notBefore(item, row, floor, Check.ACKNOWLEDGED_WRITES_SURVIVE);
      holdsTrueValues(item, row, false);
      item.staged = row.sequence() > item.staged.sequence() ? row : item.staged;
    };
  }

  /** Starts a query; the result takes its record, hidden or not, and the cut that it was at. */
  BiConsumer<@Nullable ItemRecord, Long> beginQuery(ItemHistory item) {
    Row floor = item.served;
    return (record, cut) -> {
      Row row = plain(record);
      notBefore(item, row, floor, Check.READS_NEVER_GO_BACKWARDS);
      boolean strict = mayBeStrict && record != null && looksStrict(record);
      isExactlyAt(item, record, cut, strict, Schema.isUndue(row));
      item.served = row.sequence() > item.served.sequence() ? row : item.served;
    };
  }

  /**
   * A replica has opened a view. All views of one sequence must be equal, and the first is checked.
   */
  void viewOpened(
      NodeId node, int shard, Configuration index, IndexView view, Duty duty, long digest) {
    Long first =
        viewDigests.putIfAbsent(
            new ViewName(shard, index.index(), view.sequence(), duty.lastHash()), digest);
    referee.require(
        first == null || first == digest,
        Check.SERVED_EXACTLY_AT_THE_CUT,
        "%s's view of shard %d at %d differs from another replica's",
        node,
        shard,
        view.sequence());
    if (first == null) {
      for (ItemHistory item : items.values()) {
        if (duty.covers(item.id)) {
          isExactlyAt(item, view.get(item.id), view.sequence(), Strict.is(index), false);
        }
      }
    }
  }

  /** All writes are decided and all debts paid, and this is the item's row and record. */
  void settled(ItemHistory item, Row stored, @Nullable ItemRecord record) {
    Row row = plain(stored);
    Row served = plain(record);
    referee.require(
        served.equals(row.isDeleted() ? row.bare() : Inheritance.asServed(row)),
        Check.CONVERGES,
        "%s is staged as %s but served as %s",
        item.id,
        row,
        served);
    if (row.isDeleted()) {
      return;
    }
    referee.require(
        row.owedCells().isEmpty(),
        Check.CONVERGES,
        "%s owes what no list of debts shows: %s",
        item.id,
        row);
    referee.require(
        Inheritance.hasLastExpiry(item, row),
        Check.TAKEDOWNS_BIND,
        "%s has not inherited the expiry of the last value: %s",
        item.id,
        row);
    for (int group : List.of(Schema.ENGAGEMENT, Schema.STOCK, Schema.LABELS)) {
      Version version = row.cell(group).highestShown();
      long applied = version == null ? 0 : version.part(0);
      // An as-of row whose answer was lost may apply, and then lose to a later write when resent.
      referee.require(
          group == Schema.LABELS || applied == item.countTaken(group),
          Check.WRITES_APPLY_ONCE,
          "%s: group %d took %d writes, but %d were acknowledged",
          item.id,
          group,
          applied,
          item.countTaken(group));
    }
  }

  private Row plain(@Nullable ItemRecord record) {
    return record == null ? Row.EMPTY : plain(record.row());
  }

  private Row plain(Row row) {
    return mayBeStrict ? Strict.undo(row) : row;
  }

  /** An answer does not name its index, but it must be wholly of one. */
  private static boolean looksStrict(ItemRecord record) {
    return !Strict.hasTypesOf(false, record.row())
        || record.visibility() != visibilityOf(record.row(), Schema.isUndue(record.row()));
  }

  /**
   * @param isUndue whether the record's expiry hides it, which only a query applies
   */
  private void isExactlyAt(
      ItemHistory item,
      @Nullable ItemRecord record,
      long sequence,
      boolean strict,
      boolean isUndue) {
    Row row = plain(record);
    referee.require(
        row.sequence() <= sequence,
        Check.SERVED_EXACTLY_AT_THE_CUT,
        "%s is served at %d with a change from %d",
        item.id,
        sequence,
        row.sequence());
    reflects(item, row, item.answersThrough(sequence), true, Check.SERVED_EXACTLY_AT_THE_CUT);
    holdsTrueValues(item, row, true);
    referee.require(
        record == null
            || (record.visibility()
                    == visibilityOf(row, isUndue || (strict && Strict.hides(item.id)))
                && Strict.hasTypesOf(strict, record.row())),
        Check.RECORDS_ARE_TRUE,
        "%s has the wrong visibility or types: %s",
        item.id,
        record);
  }

  private static ItemRecord.Visibility visibilityOf(Row row, boolean isHiddenAnyway) {
    if (row.isDeleted()) {
      return ItemRecord.Visibility.DELETED;
    }
    Cell moderation = row.cell(Schema.MODERATION);
    boolean hidden =
        isHiddenAnyway
            || row.cell(Schema.CATALOG).version() == null
            || row.cell(Schema.CATALOG).isWithdrawn()
            || row.cell(Schema.CHANNEL).owed() != null
            || Schema.bans(Schema.channelVersion(row.cell(Schema.CHANNEL).fields()))
            || Inheritance.isBanned(row)
            || moderation.owed() != null
            || (moderation.version() != null && Schema.hides(moderation.version()));
    return hidden ? ItemRecord.Visibility.HIDDEN : ItemRecord.Visibility.VISIBLE;
  }

  private void reflects(
      ItemHistory item, Row row, List<Answer> answers, boolean served, Check check) {
    if (row.isDeleted()) {
      return;
    }
    Cell[] cells = IntStream.rangeClosed(0, Schema.TOKENS).mapToObj(row::cell).toArray(Cell[]::new);
    for (Answer answer : answers) {
      Check broken =
          item.lateDeletes.outlives(answer, row, answers)
              ? Check.DELETED_STAYS_DELETED
              : brokenBy(item, row, cells[answer.change().group()], answer, served, check);
      if (broken != null) {
        referee.fail(
            broken,
            "%s is %s as %s, despite %s"
                .formatted(item.id, served ? "served" : "staged", row, answer),
            null);
      }
    }
  }

  /** The check that a living row breaks, given that the change was answered before it was read. */
  private static @Nullable Check brokenBy(
      ItemHistory item, Row row, Cell cell, Answer answer, boolean served, Check check) {
    Lives lives = item.lives;
    boolean binds = cell.group() == Schema.MODERATION;
    if (answer.provesDeletion()) {
      if (!lives.isCreatedAfter(answer.tombstone(), row)
          && !(item.lateDeletes.mayExplain(answer) && item.lateDeletes.mayHaveEndedAny(row))) {
        return Check.DELETED_STAYS_DELETED;
      }
      return binds
              && answer.change() instanceof Change.Versioned late
              && late.version().isAfter(latest(cell))
          ? Check.TAKEDOWNS_BIND
          : null;
    }
    if (!lives.heeds(answer, row)) {
      return Check.WITHDRAWN_UNTIL_FOUND;
    }
    if (!answer.took() || answer.change() instanceof Change.Withdraw) {
      return null;
    }
    if (!lives.mayBeOfAnEarlierItem(answer, row) && !item.lateDeletes.mayHaveEnded(answer, row)) {
      // Only an earlier item's value may be cut down to its expiry and its link.
      return cell.group() == Schema.QUALITY
              && Inheritance.isIn(row)
              && !(answer.change() instanceof Change.Announce)
          ? Check.RECORDS_ARE_TRUE
          : brokenBy(cell, item.id, answer, served, check);
    }
    if (binds) {
      return brokenBy(cell, item.id, answer, served, Check.TAKEDOWNS_BIND);
    }
    if (lives.isOfAnEarlierItem(answer, row) && inherits(cell, version(answer))) {
      return Check.DELETED_STAYS_DELETED;
    }
    // No version starts again.
    return version(answer).isAfter(cell.highestShown()) ? check : null;
  }

  /** Whether a new item's cell holds what a deleted item had at a version. */
  private static boolean inherits(Cell cell, Version old) {
    Version version = cell.version();
    return version != null
        && (!version.isAfter(old)
            || (Schema.isCounter(cell.group())
                && Schema.number(cell.fields()) > version.part(0) - old.part(0)));
  }

  /**
   * The check that a cell breaks, given that the answered change took effect before it was read.
   */
  private static @Nullable Check brokenBy(
      Cell cell, ItemId id, Answer answer, boolean served, Check check) {
    Version written = version(answer);
    if (answer.change() instanceof Change.Announce) {
      if (served && cell.version() != null && written.isAfter(cell.version())) {
        return Check.NEVER_OLDER_THAN_ANNOUNCED;
      }
      return written.isAfter(latest(cell)) ? check : null;
    }
    if (written.isAfter(served ? latest(cell) : cell.version())) {
      return cell.bulk() && Schema.isNumberedBySource(cell.group()) && !served
          ? Check.BULK_NEVER_OVERWRITES
          : check;
    }
    if (Schema.isCounter(cell.group())
        && answer.result().outcome() == Outcome.APPLIED
        && Schema.number(cell.fields())
            <= requireNonNull(cell.version()).part(0) - written.part(0)) {
      return Check.WRITES_APPLY_ONCE;
    }
    boolean isStored = written.equals(cell.version()) || written.equals(cell.sourceVersion());
    if (!isStored || answer.bulk()) {
      return null;
    }
    if (Schema.isNumberedBySource(cell.group())) {
      return Schema.value(id, cell.group(), written, false).equals(cell.fields())
          ? null
          : Check.BULK_NEVER_OVERWRITES;
    }
    // A duplicate's answer names the group's present version, which may be a later write's.
    return answer.change() instanceof Change.Patch patch
            && answer.result().outcome() == Outcome.APPLIED
            && !patch.fields().equals(cell.fields())
        ? Check.WRITES_APPLY_ONCE
        : null;
  }

  private void notBefore(ItemHistory item, Row row, Row floor, Check check) {
    referee.require(
        row.isDeleted() || !floor.isDeleted() || item.lives.isCreatedAfter(floor.deletedAt(), row),
        Check.DELETED_STAYS_DELETED,
        "%s came back as %s",
        item.id,
        row);
    boolean holds = row.sequence() > floor.sequence() || row.equals(floor);
    for (Cell was : row.isDeleted() ? List.<Cell>of() : floor.cells()) {
      Cell is = row.cell(was.group());
      // A new item lacks the values of the last, but keeps their versions as floors.
      boolean mayHaveEnded =
          item.lives.isCreatedAfter(null, row) || item.lateDeletes.mayHaveEnded(was, row);
      Version reached = mayHaveEnded ? is.highestShown() : latest(is);
      Version shown = latest(was);
      holds &= shown == null || !shown.isAfter(reached);
    }
    referee.require(holds, check, "%s was read as %s, and later as %s", item.id, floor, row);
  }

  private void holdsTrueValues(ItemHistory item, Row row, boolean served) {
    referee.require(
        !row.isDeleted() || item.lives.isStatedDelete(row.deletedAt()),
        Check.RECORDS_ARE_TRUE,
        "%s has a tombstone, but nobody deleted it",
        item.id);
    Cell owner = row.cell(Schema.CATALOG);
    referee.require(
        !owner.isWithdrawn() || item.lives.mayBeWithdrawn(owner),
        Check.WITHDRAWN_UNTIL_FOUND,
        "%s is withdrawn at a version that nobody examined: %s",
        item.id,
        row);
    referee.require(
        Inheritance.isTrue(item, row, served),
        Check.RECORDS_ARE_TRUE,
        "%s has inherited what no deleted item can have left: %s",
        item.id,
        row);
    for (Cell cell : row.cells()) {
      Version version = cell.version();
      referee.require(
          version == null
              || (served && Inheritance.isIn(row, cell))
              || isTrue(item, row, cell, version),
          Check.RECORDS_ARE_TRUE,
          "%s holds a value that does not belong to its version in group %d: %s",
          item.id,
          cell.group(),
          row);
    }
  }

  private static boolean isTrue(ItemHistory item, Row row, Cell cell, Version version) {
    int group = cell.group();
    if (group == Schema.CHANNEL) {
      Object channel = Schema.channelOf(row);
      long shown = channel == null ? 0 : Schema.channelVersion(cell.fields());
      return cell.owed() != null || Schema.channelValue(channel, shown).equals(cell.fields());
    }
    if (group == Schema.TOKENS) {
      Fields catalog = row.cell(Schema.CATALOG).fields();
      return cell.owed() != null
          || (catalog != null && Schema.tokensOf(catalog).equals(cell.fields()));
    }
    return version.part(0) <= item.issued[group]
        && switch (group) {
          case Schema.ENGAGEMENT, Schema.STOCK ->
              // A new item counts from nothing, at versions that go on.
              (item.lives.isCreatedAfter(null, row) || item.lateDeletes.mayHaveEndedAny(row))
                  ? Schema.number(cell.fields()) <= version.part(0)
                  : Schema.number(cell.fields()) == version.part(0);
          case Schema.LABELS -> Schema.number(cell.fields()) > 0;
          default -> Schema.value(item.id, group, version, cell.bulk()).equals(cell.fields());
        };
  }

  private static Version version(Answer answer) {
    return requireNonNull(answer.result().version());
  }

  private static @Nullable Version latest(Cell cell) {
    return cell.owed() != null ? cell.owed() : cell.version();
  }
}
