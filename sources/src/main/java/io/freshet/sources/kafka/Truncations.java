package io.freshet.sources.kafka;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Names;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Holds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Withdraws the rows of a table that Debezium reports as truncated. The event waits as a dead
 * letter until that is done, so it outlasts a crash. The sweep's thread uses it.
 */
final class Truncations {
  /** Starts the position of each letter that waits for an operator's approval. */
  static final String QUESTION = Gaps.PREFIX + Letter.TRUNCATION;

  private static final int PAGE = 100;

  /** Starts the position of a question about one other table. */
  private static final Pattern FORMER_NAME = Pattern.compile(QUESTION + "table-(\\d+):");

  /** Which of the values that are not known to be newer, or another table's, are withdrawn. */
  private enum Scope {
    EARLIER,
    TABLE,
    ALL
  }

  interface Question {
    void run() throws InterruptedException;
  }

  private final KafkaSource source;
  private final Context context;
  private final Activity activity;
  private final Gaps gaps;
  private final DeadLetters letters;
  private final int group;
  private volatile long readUpToNanos = System.nanoTime();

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
    String prefix = approved ? QUESTION : Letter.TRUNCATION;
    for (List<Letter> page = letters.startingWith(prefix, PAGE);
        !page.isEmpty();
        page = letters.startingWith(prefix, PAGE)) {
      awaitOtherPartitions();
      for (Letter letter : page) {
        Event event = source.reread(context, List.of(letter)).getFirst().event();
        if (letter.group() == group && event instanceof ReadEvent truncation) {
          settle(letter, truncation, approved, askApproval);
        }
        letters.remove(List.of(letter));
      }
    }
  }

  private void settle(Letter letter, ReadEvent truncation, boolean approved, Question askApproval)
      throws InterruptedException {
    Change.Place place = truncation.inStream();
    FormerNames names = new FormerNames(place);
    Matcher former = FORMER_NAME.matcher(letter.position());
    if (former.lookingAt()) {
      Change.Place renamed =
          new Change.Place(
              place.stream(),
              place.offset(),
              place.epoch(),
              place.sourceMillis(),
              place.sourcePosition(),
              Integer.parseInt(former.group(1)));
      var _ = withdraw(truncation, renamed, Scope.TABLE, names);
      return;
    }
    if (!withdraw(truncation, place, approved ? Scope.ALL : Scope.EARLIER, names)) {
      askApproval.run();
      gaps.report(
          truncation,
          "the table was truncated. Values that are not known to be from before that were kept."
              + " To withdraw them, resume the source. To keep them, discard this letter");
    }
    if (approved) {
      return;
    }
    Stored<FormerNames.Examined> examined =
        new Stored<>(
            context.metadata(),
            "sources/truncated/" + group + "/" + place.table(),
            FormerNames.Examined.class);
    FormerNames.Examined earlier = examined.get();
    SparedTables.report(context, activity, group, truncation, names.unlikely(earlier));
    for (Map.Entry<Integer, ItemId> table : names.suspects(earlier).entrySet()) {
      askApproval.run();
      gaps.report(
          Letter.TRUNCATION + "table-" + table.getKey() + ":" + truncation.event().position(),
          truncation,
          "a table was truncated, and the table of "
              + Names.quote(table.getValue().toString())
              + " may be that one under another name. If it is the same table, renamed, resume"
              + " the source to withdraw its rows. If it is another, discard this letter");
    }
    // Last, so that no question is lost.
    var _ = examined.update(_ -> names.examined());
  }

  void hasReadUpTo(long nanos) {
    readUpToNanos = nanos;
  }

  boolean needsApproval() throws InterruptedException {
    return !letters.startingWith(QUESTION, 1).isEmpty();
  }

  /** The event is in one partition, and the rows that it ends may still be unread in the others. */
  private void awaitOtherPartitions() throws InterruptedException {
    long since = System.nanoTime();
    while (readUpToNanos - since < 0) {
      Thread.sleep(100);
    }
  }

  /** Says whether every value was known to be from before the truncation, or not to be. */
  private boolean withdraw(ReadEvent truncation, Change.Place place, Scope scope, FormerNames names)
      throws InterruptedException {
    boolean mayHide = GoneRows.mayHide(context, source.group);
    new GoneRows(source, context, letters).afterTruncation(event -> ends(place, event));
    boolean[] isWhole = {true};
    context.scan(items -> {
      List<Change.Withdraw> withdrawals = new ArrayList<>();
      for (Staging.Item item : items) {
        Cell cell = item.row().cell(group);
        Change.Place value = cell.marks().valueAt();
        boolean isOwedAnEvent = cell.owed() != null && (value != null || Holds.stampOf(cell) != 0);
        ItemId id =
            isOwedAnEvent
                ? SweepPass.nameOf(context, group, item)
                : SweepPass.holder(context, group, item);
        names.note(cell.marks());
        if (id == null) {
          continue;
        }
        if (value != null && spares(place, value)) {
          names.noteSpared(id, value);
          continue;
        }
        boolean isOfTable = value != null && value.table() == place.table();
        if (scope == Scope.ALL
            || (scope == Scope.TABLE && isOfTable)
            || (value != null && ends(place, value))) {
          // A debt goes with the row, unless it may be a takedown.
          Version examined = mayHide || !isOwedAnEvent ? cell.version() : cell.owed();
          withdrawals.add(new Change.Withdraw(id, group, examined, null));
        } else {
          isWhole[0] = false;
        }
      }
      // First, since a second try finds no withdrawn value.
      StandingTakedowns.report(context, activity, group, withdrawals);
      context.deliver(
          Origin.bulk(activity.name()),
          withdrawals.stream().map(truncation::placed).toList(),
          activity);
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
}
