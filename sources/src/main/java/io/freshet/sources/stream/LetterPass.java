package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.Origin;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replay or discard of a source's dead letters, a page at a time. A letter is removed last, so
 * a pass that fails midway can simply be run again.
 */
public final class LetterPass {
  /**
   * How many letters a pass removed, and how many it left.
   *
   * @param next the position after which letters may be left that it did not reach
   */
  public record Tally(long removed, long left, @Nullable String next) {}

  /**
   * The first {@code limit} letters above a position.
   *
   * @param isTooNew whether a letter of this date came after the range was chosen
   */
  public record Range(String after, long limit, Predicate<Instant> isTooNew) {}

  /** Finds the letters that a connector must keep until it has done what an operator approved. */
  public interface Approved {
    List<Letter> among(List<Letter> letters) throws InterruptedException;
  }

  private final Context context;
  private final Approved approved;
  private final Origin origin;
  private final DeadLetters letters;
  private final @Nullable Replay replay;
  private final boolean hasConnector;
  private boolean hasChangedAny;

  /**
   * @param source reads the events again; null to discard them
   * @param asNew whether the rows that tombstones refuse become new items
   */
  public LetterPass(
      Context context,
      Activity activity,
      @Nullable Source source,
      boolean asNew,
      Approved approved) {
    this.context = context;
    this.approved = approved;
    // A lane of its own, so that the source's stream does not queue behind the replay.
    origin = Origin.live(activity.name() + " replay");
    letters = new DeadLetters(context, activity);
    hasConnector = context.configuration().sources().containsKey(activity.name());
    replay =
        source == null
            ? null
            : new Replay(
                context, activity, origin, letters, source, asNew, new OtherLetters(letters));
  }

  public Tally one(String position) throws InterruptedException {
    int removed = settle(List.of(letters.find(position)));
    return new Tally(removed, 1 - removed, null);
  }

  /**
   * A letter may wait for another of its item's, or get a new position. So a replay that has
   * reached all letters goes through them again, as long as that changes any.
   */
  public Tally after(Range which) throws InterruptedException {
    long removed = 0;
    while (true) {
      hasChangedAny = false;
      Tally pass = once(which);
      removed += pass.removed();
      boolean hasReachedAll = which.after().isEmpty() && pass.next() == null;
      if (replay == null || !hasReachedAll || !hasChangedAny || pass.left() == 0) {
        return new Tally(removed, pass.left(), pass.next());
      }
    }
  }

  private Tally once(Range which) throws InterruptedException {
    long limit = which.limit();
    long removed = 0;
    long seen = 0;
    String reached = which.after();
    while (seen < limit) {
      List<Letter> page = letters.list(reached, (int) Math.min(DeadLetters.PAGE, limit - seen));
      if (page.isEmpty()) {
        return new Tally(removed, seen - removed, null);
      }
      removed +=
          settle(
              page.stream()
                  .filter(letter -> !which.isTooNew().test(Instant.ofEpochMilli(letter.atMillis())))
                  .filter(letter -> !isSpared(letter))
                  .toList());
      seen += page.size();
      reached = page.getLast().position();
    }
    return new Tally(removed, seen - removed, reached);
  }

  /**
   * A question, or a delete that its connector is still working on, is discarded only by its
   * position.
   */
  private boolean isSpared(Letter letter) {
    return replay == null && hasConnector && (letter.isChore() || letter.asksSomething());
  }

  private int settle(List<Letter> chosen) throws InterruptedException {
    List<Letter> page = new ArrayList<>(chosen);
    if (hasConnector) {
      page.removeAll(approved.among(chosen));
    }
    Replay.Result result = replay == null ? new Replay.Result(page, List.of()) : replay.run(page);
    List<Letter> named = result.done().stream().filter(letter -> letter.item() != null).toList();
    Map<Target, Row> rows = Target.read(context, named.stream().map(Letter::target).toList());
    List<Change> releases = new ArrayList<>();
    for (Letter letter : named) {
      long stamp = letter.stampIn(requireNonNull(rows.get(letter.target())).cell(letter.group()));
      if (stamp != 0) {
        releases.add(new Change.Release(letter.target().id(), letter.group(), stamp));
      }
    }
    var _ = context.writeOrFail(origin, releases);
    letters.remove(result.done());
    letters.remove(result.keptAnew());
    hasChangedAny |= !result.done().isEmpty() || !result.keptAnew().isEmpty();
    return result.done().size();
  }
}
