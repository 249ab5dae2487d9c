package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.KnownFields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.staging.earlier.LinesBeforeCreations;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.FirstValues;
import io.freshet.staging.rules.PlainPuts;
import io.freshet.staging.rules.SenderFields;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.rules.WriteRules.Decision;
import io.freshet.staging.wire.Atomicity;
import io.freshet.staging.wire.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of one batch. An entry is applied in one task of the loop, so no fetch sees a
 * part of it. An atomic write therefore only needs all its changes of an item in one entry.
 */
final class BatchApplier {
  /** A decision, and what its writer's window is to remember once it is kept. */
  private record Ruling(
      Decision decision, Change.@Nullable WriterSeq once, Fingerprint fingerprint) {
    static Ruling settled(Decision decision) {
      return new Ruling(decision, null, Fingerprint.NONE);
    }
  }

  private final Shard shard;
  private final Environment env;
  private final Batch batch;
  private final Edition edition;
  private final Rewrites rewrites;
  private final long now;
  private final LinesBeforeCreations named;
  private final @Nullable KnownFields[] knownToSender;
  private final BitSet byTables;
  private final @Nullable FirstValues firstValues;
  private final List<Cell> newCells = new ArrayList<>();
  private final boolean bulk;
  private @Nullable PlainPuts plainPuts;
  private boolean isCut;

  BatchApplier(
      Shard shard, Environment env, Batch batch, Edition edition, Rewrites rewrites, long now) {
    this.shard = shard;
    this.env = env;
    this.batch = batch;
    this.edition = edition;
    this.rewrites = rewrites;
    this.now = now;
    bulk = batch.getBulk() && !batch.getRanksAsStream();
    named = LinesBeforeCreations.notedIn(batch);
    knownToSender = SenderFields.byGroup(batch);
    byTables = SenderFields.byTables(batch);
    firstValues =
        batch.getBulk()
                && !batch.getChanges().isEmpty()
                && batch.getLinesBeforeCreations().isEmpty()
            ? new FirstValues(configuration())
            : null;
  }

  /**
   * @param budget what the rows may take on the heap
   * @param answers takes each change's decision, in order
   */
  void apply(List<Change> changes, long budget, Consumer<Decision> answers) {
    int applied = 0;
    int warmed = 0;
    for (List<Change> next : Lists.partition(changes, Rows.WARMED_AT_ONCE)) {
      shard.rows.warm(next, Change::id);
      for (warmed += next.size(); applied < warmed; ) {
        if (batch.getAtomicity() == Atomicity.EACH_ALONE) {
          applied += applyNext(changes, applied, answers);
        } else {
          List<Change> ofItem = ofOneItem(changes, applied);
          applyTogether(ofItem, answers);
          applied += ofItem.size();
        }
      }
      shard.rows.shrinkTo(budget);
    }
  }

  /** Applies the change at a place, and maybe more of its item. It says how many. */
  private int applyNext(List<Change> changes, int place, Consumer<Decision> answers) {
    if (isCut) {
      answers.accept(Rewrites.CUT);
      return 1;
    }
    Change change = changes.get(place);
    Rows.Held held = shard.rows.get(change.id());
    int repeated = firstValues == null ? 0 : putFirstValues(held, changes, place, answers);
    if (repeated > 0) {
      return repeated;
    }
    long sequence = shard.sequence() + 1;
    Decision decision = apply(change, held, true);
    if (firstValues != null) {
      firstValues.learn(held.row, change, sequence, decision);
    }
    answers.accept(decision);
    return 1;
  }

  /**
   * Takes an item's changes for as long as they are {@link FirstValues}, and writes its row once.
   */
  private int putFirstValues(
      Rows.Held held, List<Change> changes, int first, Consumer<Decision> answers) {
    newCells.clear();
    for (int place = first; place < changes.size() && !rewrites.isFull(); place++) {
      Change change = changes.get(place);
      boolean goesOn =
          newCells.isEmpty()
              || (change.group() > newCells.getLast().group() && change.id().equals(held.id));
      Cell cell =
          goesOn
              ? requireNonNull(firstValues).repeated(held.row, change, shard.sequence() + 1)
              : null;
      if (cell == null) {
        break;
      }
      shard.noteFirstValue(held, newCells, cell, now);
      answers.accept(Decision.unchanged(Outcome.APPLIED, cell.version()));
    }
    if (!newCells.isEmpty()) {
      shard.keepFirstValues(held, newCells);
    }
    return newCells.size();
  }

  private @Nullable KnownFields knownToSender(int group) {
    return group < knownToSender.length ? knownToSender[group] : null;
  }

  private static List<Change> ofOneItem(List<Change> changes, int first) {
    int end = first + 1;
    while (end < changes.size() && changes.get(end).id().equals(changes.get(first).id())) {
      end++;
    }
    return changes.subList(first, end);
  }

  private void applyTogether(List<Change> changes, Consumer<Decision> answers) {
    isCut |= rewrites.isFull();
    if (isCut) {
      changes.forEach(_ -> answers.accept(Rewrites.CUT));
    } else if (batch.getAtomicity() == Atomicity.OWING_FAILURES) {
      changes.forEach(change -> answers.accept(applyOrOwe(change)));
    } else {
      applyAllOrNone(changes, answers);
    }
  }

  private void applyAllOrNone(List<Change> changes, Consumer<Decision> answers) {
    List<Integer> places =
        edition.isSince06()
            ? AtomicLines.order(
                changes, shard.rows.get(changes.getFirst().id()).row, configuration().owner())
            : IntStream.range(0, changes.size()).boxed().toList();
    List<Change> ordered = places.stream().map(changes::get).toList();
    Decision[] decided = new Decision[changes.size()];
    Iterator<Integer> place = places.iterator();
    Consumer<Decision> note = decision -> decided[place.next()] = decision;
    if ((changes.size() == 1 && !edition.isSince06()) || !refuse(ordered, changes, note)) {
      ordered.forEach(change -> note.accept(applyUncut(change)));
    }
    Arrays.stream(decided).forEach(answers);
  }

  private Decision applyOrOwe(Change change) {
    Decision decision = applyUncut(change);
    if (decision.outcome().isFailure() && change.stated() instanceof Change.Versioned failed) {
      for (Change owing :
          edition.isSince06() ? failed.asDebt() : List.of(failed.asAnnouncement())) {
        var _ = applyUncut(change.around(owing));
      }
    }
    return decision;
  }

  /**
   * Tries the changes on a copy of their row. If one fails, it answers them all.
   *
   * @param asSent a refusal is remembered by these, since the order of the others follows the row
   */
  private boolean refuse(List<Change> changes, List<Change> asSent, Consumer<Decision> answers) {
    Rows.Held held = shard.rows.get(changes.getFirst().id());
    Row row = held.row;
    long sequence = shard.sequence();
    RefusedWrites refused = new RefusedWrites(shard.writers, configuration().version());
    Set<Change.WriterSeq> seqs = new HashSet<>();
    AtomicLines lines = new AtomicLines();
    for (int place = 0; place < changes.size(); place++) {
      Change change = changes.get(place);
      Change.WriterSeq once = Shard.writerSeqOf(change.lifeless());
      Decision decision =
          once != null && !seqs.add(once)
              ? Decision.invalid("an earlier line of this atomic write has the same writer and seq")
              : decide(change, held, row, sequence + 1, false).decision();
      decision = edition.isSince06() ? lines.guarded(change, row, decision) : decision;
      if (decision.outcome().isFailure()) {
        if (edition.isSince06()) {
          refused.add(edition.isSince07() ? asSent : changes, decision.outcome());
        }
        for (int other = 0; other < changes.size(); other++) {
          answers.accept(other == place ? decision : undone(change, decision));
        }
        return true;
      }
      if (decision.row() != null) {
        row = decision.row();
        sequence++;
      }
    }
    // Release 0.6.0 remembered the lines in the order in which it tried them.
    Decision ofOld = edition.isSince06() ? refused.answerTo(changes) : null;
    Decision again =
        ofOld == null && edition.isSince07() && !asSent.equals(changes)
            ? refused.answerTo(asSent)
            : ofOld;
    if (again != null) {
      changes.forEach(_ -> answers.accept(again));
    }
    return again != null;
  }

  private Decision undone(Change failed, Decision failure) {
    GroupSpec group = configuration().group(failed.group());
    String reason =
        "nothing of this item's atomic write was applied, because its line for group %s failed"
            .formatted(group == null ? failed.group() : group.name());
    return new Decision(failure.outcome(), null, null, List.of(), null, reason);
  }

  private Decision applyUncut(Change sent) {
    return apply(sent, shard.rows.get(sent.id()), false);
  }

  private Decision apply(Change sent, Rows.Held held, boolean mayBeCut) {
    Ruling ruling = decide(sent, held, held.row, shard.sequence() + 1, mayBeCut);
    Decision decision = ruling.decision();
    isCut = decision.outcome() == Outcome.THROTTLED;
    if (!isCut) {
      shard.keep(held, sent.lifeless(), decision, batch.getBulk(), edition, now);
    }
    Change.WriterSeq once = ruling.once();
    if (once != null && decision.outcome() == Outcome.APPLIED) {
      shard.writers.markApplied(once, ruling.fingerprint());
    } else if (once != null && decision.outcome() == Outcome.DELETED && edition.keepsMarks()) {
      shard.writers.markDeleted(once, ruling.fingerprint());
    }
    return decision;
  }

  /** It changes no row. A conflict is final, so that much is noted at once. */
  private Ruling decide(Change sent, Rows.Held held, Row stored, long sequence, boolean mayBeCut) {
    Change change = sent.lifeless();
    Configuration current = configuration();
    WriterWindows writers = shard.writers;
    Row row = !env.has(Defence.PERMANENT_TOMBSTONES) && stored.isDeleted() ? Row.EMPTY : stored;
    Change.WriterSeq once = Shard.writerSeqOf(change);
    if (once == null) {
      once = named.nameOf(change, row, current, WriteRules::tombstoneTakes);
    }
    if (once != null && edition.isSince06()) {
      writers.endRoundsBefore(once);
    }
    Fingerprint fingerprint =
        once == null ? Fingerprint.NONE : Fingerprint.of(sent, current, edition);
    WriterWindows.Standing standing =
        once == null
            ? WriterWindows.Standing.NEW
            : writers.standing(once, change.id(), fingerprint);
    if (standing == WriterWindows.Standing.APPLIED) {
      return Ruling.settled(Resends.answer(change, held));
    }
    if (standing == WriterWindows.Standing.DELETED) {
      return Ruling.settled(
          row.isDeleted()
              ? Decision.unchanged(Outcome.DELETED, row.deletedAt())
              : Decision.unchanged(Outcome.SUPERSEDED, null));
    }
    if (standing == WriterWindows.Standing.TAKEN) {
      return Ruling.settled(
          Decision.invalid(
              "this writer has already used this seq for a different write; a writer whose seqs start"
                  + " again needs a new name"));
    }
    if (standing == WriterWindows.Standing.FORGOTTEN) {
      return Ruling.settled(
          Decision.invalid(
              "this seq is older than the writer's last "
                  + WriterWindows.REMEMBERED
                  + ", so it is not known whether it was applied"));
    }
    // Without that defence a bulk row sees an empty group, and so replaces whatever is there.
    Row seen =
        bulk && !env.has(Defence.BULK_PRECEDENCE) && !row.isDeleted()
            ? row.with(Cell.absent(change.group()))
            : row;
    Decision plain = plainPuts().decide(sent, seen, held, sequence, knownToSender(change.group()));
    assert plain == null || plain.equals(rules(change, seen, held, sequence).decide(sent))
        : "the rules decide " + sent + " otherwise on " + seen;
    Decision decision = plain != null ? plain : rules(change, seen, held, sequence).decide(sent);
    if (mayBeCut && !rewrites.hasRoomFor(held, decision)) {
      return Ruling.settled(Rewrites.CUT);
    }
    if (once != null && edition.keepsMarks() && change instanceof Change.Expect expect) {
      WriteRules rules = rules(change, seen, held, sequence);
      Fingerprint attempt = fingerprint.ofTry(expect);
      if (decision.outcome() == Outcome.APPLIED
          && writers.hasConflicted(once, change.id(), attempt)) {
        return Ruling.settled(rules.conflictAgain(expect));
      }
      if (decision.outcome() == Outcome.CONFLICT && rules.mayComeTrue(expect)) {
        writers.markConflicted(once, attempt);
      }
    }
    return new Ruling(decision, once, fingerprint);
  }

  private WriteRules rules(Change change, Row row, Rows.Held held, long sequence) {
    return new WriteRules(configuration(), row, held, bulk, sequence, edition)
        .asBulkWork(batch.getBulk())
        .byTable(byTables.get(change.group()))
        .sentWith(knownToSender(change.group()));
  }

  private PlainPuts plainPuts() {
    if (plainPuts == null) {
      plainPuts = new PlainPuts(configuration(), edition, bulk);
    }
    return plainPuts;
  }

  private Configuration configuration() {
    return requireNonNull(
        shard.configuration(), "a leader logs the configuration before any change");
  }
}
