package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.LetterStore;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.Holds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A row that is inserted again may start its versions again. If it is only a dead letter, its
 * delete loses to the earlier row's by version, and only the database's log shows that it is later.
 *
 * @param source the only one that writes the group, so that its letters are all there are
 */
record RepeatedDeletes(
    Context context, Origin origin, Activity activity, DeadLetters letters, Source source) {
  /** The stream waits while letters are searched. Among more than these, every hold stays. */
  private static final int MOST_LETTERS = 4 * DeadLetters.PAGE;

  private static final int MOST_BYTES = 8 << 20;

  /** Sends each such delete again, to end the letter's hold. Gives the results as they are then. */
  List<WriteResult> settle(List<Batch.Entry> entries, List<WriteResult> results)
      throws InterruptedException {
    List<Integer> lost =
        IntStream.range(0, entries.size())
            .filter(i -> hasLost(entries.get(i), results.get(i)))
            .boxed()
            .toList();
    if (lost.isEmpty()) {
      return results;
    }
    Map<Target, Row> rows =
        Target.read(context, lost.stream().map(i -> Target.of(entries.get(i).change())).toList());
    Map<Target, Row> held =
        Maps.filterEntries(
            rows, row -> Holds.stampOf(row.getValue().cell(row.getKey().group())) != 0);
    ListMultimap<Target, Letter> kept = lettersOf(held.keySet());
    List<Integer> resent = new ArrayList<>();
    List<Change> again = new ArrayList<>();
    for (int i : lost) {
      Change change = entries.get(i).change();
      Event event = entries.get(i).event();
      Cell cell = requireNonNull(rows.get(Target.of(change))).cell(change.group());
      Change.Place place = requireNonNull(event.inStream());
      long stamp = Holds.stampOf(cell);
      List<Letter> own = kept.get(Target.of(change));
      if (stamp != 0
          && cell.marks().gone()
          && place.wasMadeAfter(cell.marks().lastDelete())
          && !place.isBefore(cell.marks().valueAt())
          && own.stream().anyMatch(letter -> letter.stampIn(cell) == stamp)
          && wereAllMadeBefore(own, place)) {
        Change.Remove removal =
            new Change.Remove(change.id(), change.group(), requireNonNull(cell.sourceVersion()));
        resent.add(i);
        again.add(event.placed(new Change.Replay(removal, stamp)));
      }
    }
    List<WriteResult> settled = new ArrayList<>(results);
    List<WriteResult> answers = context.deliver(origin, again, activity);
    for (int i = 0; i < answers.size(); i++) {
      settled.set(resent.get(i), answers.get(i));
    }
    return settled;
  }

  private ListMultimap<Target, Letter> lettersOf(Set<Target> targets) throws InterruptedException {
    ListMultimap<Target, Letter> found = ArrayListMultimap.create();
    if (targets.isEmpty() || !areFew(letters.size())) {
      return found;
    }
    for (List<Letter> page = letters.list("", DeadLetters.PAGE);
        !page.isEmpty();
        page = letters.list(page.getLast().position(), DeadLetters.PAGE)) {
      page.stream()
          .filter(letter -> letter.item() != null && targets.contains(letter.target()))
          .forEach(letter -> found.put(letter.target(), letter));
    }
    return found;
  }

  private static boolean areFew(LetterStore.Size size) {
    return size.letters() <= MOST_LETTERS && size.bytes() <= MOST_BYTES;
  }

  /** One hold stands for all of a cell's letters, and any may be a later row's takedown. */
  private boolean wereAllMadeBefore(List<Letter> own, Change.Place delete)
      throws InterruptedException {
    return source.reread(context, own).stream()
        .map(reading -> reading.event().inStream())
        .allMatch(made -> made != null && made.sourcePosition() != 0 && delete.wasMadeAfter(made));
  }

  /** A parent's letter may be a ban, which no delete ends. */
  private boolean hasLost(Batch.Entry entry, WriteResult result) {
    Change.Place place = entry.event().inStream();
    return entry.change() instanceof Change.Remove removal
        && (result.outcome() == Outcome.DUPLICATE || result.outcome() == Outcome.SUPERSEDED)
        && place != null
        && place.sourcePosition() != 0
        && !requireNonNull(context.configuration().group(removal.group())).keepsBans();
  }
}
