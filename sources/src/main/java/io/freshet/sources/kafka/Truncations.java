package io.freshet.sources.kafka;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Holds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Withdraws the rows of a table that Debezium reports as truncated. The event waits as a dead
 * letter until that is done, so it outlasts a crash. The sweep's thread uses it.
 */
final class Truncations {
  private static final int PAGE = 100;

  interface Question {
    void run() throws InterruptedException;
  }

  private final KafkaSource source;
  private final Context context;
  private final Activity activity;
  private final Gaps gaps;
  private final DeadLetters letters;
  private final int group;

  Truncations(KafkaSource source, Context context, Activity activity, Gaps gaps) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.gaps = gaps;
    letters = new DeadLetters(context, activity);
    group = source.group.id();
  }

  /**
   * @param approved whether to take those that wait for an operator, and to withdraw every value
   *     that is not known to be newer
   * @param askApproval is called before a truncation is left to an operator
   */
  void settle(boolean approved, Question askApproval) throws InterruptedException {
    String prefix = approved ? Gaps.PREFIX + Letter.TRUNCATION : Letter.TRUNCATION;
    for (List<Letter> page = letters.startingWith(prefix, PAGE);
        !page.isEmpty();
        page = letters.startingWith(prefix, PAGE)) {
      awaitOtherPartitions();
      for (Letter letter : page) {
        Event event = source.reread(context, List.of(letter)).getFirst().event();
        if (letter.group() == group
            && event instanceof ReadEvent truncation
            && !withdraw(truncation, approved)) {
          askApproval.run();
          gaps.report(
              truncation,
              "the table was truncated. Values that are not known to be from before that were kept."
                  + " To withdraw them, resume the source. To keep them, discard this letter");
        }
        letters.remove(List.of(letter));
      }
    }
  }

  boolean needsApproval() throws InterruptedException {
    return !letters.startingWith(Gaps.PREFIX + Letter.TRUNCATION, 1).isEmpty();
  }

  /** The event is in one partition, and the rows that it ends may still be unread in the others. */
  private void awaitOtherPartitions() throws InterruptedException {
    long since = System.nanoTime();
    for (Duration lag = activity.provenLag();
        lag == null || lag.toNanos() > System.nanoTime() - since;
        lag = activity.provenLag()) {
      Thread.sleep(100);
    }
  }

  /** Says whether every value was known to be from before the truncation, or not to be. */
  private boolean withdraw(ReadEvent truncation, boolean approved) throws InterruptedException {
    Change.Place place = truncation.inStream();
    boolean mayHide = source.group.canHide() && group != context.configuration().owner();
    if (!mayHide) {
      dropLettersBefore(place);
    }
    boolean[] isWhole = {true};
    context.scan(items -> {
      List<Change> withdrawals = new ArrayList<>();
      for (Staging.Item item : items) {
        Cell cell = item.row().cell(group);
        Change.Place value = cell.marks().valueAt();
        boolean isOwedAnEvent = cell.owed() != null && (value != null || Holds.stampOf(cell) != 0);
        ItemId id =
            isOwedAnEvent
                ? SweepPass.nameOf(context, group, item)
                : SweepPass.holder(context, group, item);
        if (id == null || (value != null && spares(place, value))) {
          continue;
        }
        if (approved || (value != null && ends(place, value))) {
          // A debt goes with the row, unless it may be a takedown.
          Version examined = mayHide || !isOwedAnEvent ? cell.version() : cell.owed();
          withdrawals.add(truncation.placed(new Change.Withdraw(id, group, examined, null)));
        } else {
          isWhole[0] = false;
        }
      }
      context.deliver(Origin.bulk(activity.name()), withdrawals, activity);
    });
    return isWhole[0];
  }

  private static boolean spares(Change.Place truncation, Change.Place event) {
    return (event.table() != 0 && event.table() != truncation.table())
        || truncation.isBefore(event)
        || event.wasMadeAfter(truncation);
  }

  private static boolean ends(Change.Place truncation, Change.Place event) {
    return event.table() == truncation.table()
        && !spares(truncation, event)
        && (event.liesBefore(truncation) || truncation.wasMadeAfter(event));
  }

  /** Those that no cell stands for, which a replay would otherwise bring back. */
  private void dropLettersBefore(Change.Place truncation) throws InterruptedException {
    for (List<Letter> page = letters.list("", PAGE);
        !page.isEmpty();
        page = letters.list(page.getLast().position(), PAGE)) {
      // The position of a gap or a chore has a colon.
      List<Letter> loose =
          page.stream()
              .filter(each -> each.withholdsNothing() && !each.position().contains(":"))
              .toList();
      List<Reading> readings = source.reread(context, loose);
      letters.remove(
          IntStream.range(0, loose.size())
              .filter(i ->
                  readings.get(i).event() instanceof ReadEvent event
                      && ends(truncation, event.inStream()))
              .mapToObj(loose::get)
              .toList());
    }
  }
}
