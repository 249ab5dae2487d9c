package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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
   * @param looksLive whether the letter stays if a tombstone refuses its change
   */
  private record Attempt(Letter letter, Change change, boolean looksLive) {}

  private final Context context;
  private final Origin origin;
  private final DeadLetters letters;
  private final @Nullable Source source;
  private final boolean asNew;

  /**
   * @param source reads the events again; null to discard them
   * @param asNew whether the rows that tombstones refuse become new items
   */
  public LetterPass(Context context, Activity activity, @Nullable Source source, boolean asNew) {
    this.context = context;
    this.source = source;
    this.asNew = asNew;
    // A lane of its own, so that the source's stream does not queue behind the replay.
    origin = Origin.live(activity.name() + " replay");
    letters = new DeadLetters(context, activity);
  }

  public Tally one(String position) throws InterruptedException {
    int removed = settle(List.of(letters.find(position)));
    return new Tally(removed, 1 - removed, null);
  }

  public Tally after(String position, long limit) throws InterruptedException {
    long removed = 0;
    long seen = 0;
    String reached = position;
    while (seen < limit) {
      List<Letter> page = letters.list(reached, (int) Math.min(DeadLetters.PAGE, limit - seen));
      if (page.isEmpty()) {
        return new Tally(removed, seen - removed, null);
      }
      removed += settle(page);
      seen += page.size();
      reached = page.getLast().position();
    }
    return new Tally(removed, seen - removed, reached);
  }

  private int settle(List<Letter> page) throws InterruptedException {
    List<Letter> named = page.stream().filter(letter -> letter.item() != null).toList();
    Map<Target, Row> rows = Target.read(context, named.stream().map(Letter::target).toList());
    List<Letter> done = source == null ? page : replay(source, page, rows);
    List<Change> releases = new ArrayList<>();
    for (Letter letter : done) {
      long stamp = stampOf(letter, rows);
      if (stamp != 0) {
        releases.add(new Change.Release(letter.target().id(), letter.group(), stamp));
      }
    }
    var _ = write(releases);
    letters.remove(done);
    return done.size();
  }

  /** Gives the letters that staging has now, or that a newer value has overtaken. */
  private List<Letter> replay(Source reader, List<Letter> page, Map<Target, Row> rows)
      throws InterruptedException {
    List<Letter> declared = page.stream().filter(this::isDeclaredNew).toList();
    Iterator<@Nullable Change> recreated =
        declared.isEmpty()
            ? Collections.emptyIterator()
            : reader.recreate(context, declared).iterator();
    List<Letter> done = new ArrayList<>();
    List<Letter> failed = new ArrayList<>();
    List<Attempt> attempts = new ArrayList<>();
    for (Letter letter : page) {
      Change change = isDeclaredNew(letter) ? recreated.next() : letter.rereadBy(reader, context);
      if (change == null) {
        failed.add(letter);
      } else if (letter.isRefusedRow() && change.deletes()) {
        done.add(letter);
      } else {
        boolean looksLive = letter.isRefusedRow() || change instanceof Change.Create;
        attempts.add(new Attempt(letter, toSend(letter, change, looksLive, rows), looksLive));
      }
    }
    List<WriteResult> results = write(attempts.stream().map(Attempt::change).toList());
    for (int i = 0; i < attempts.size(); i++) {
      Attempt attempt = attempts.get(i);
      Outcome outcome = results.get(i).outcome();
      if (outcome.isFailure()) {
        failed.add(attempt.letter());
      } else if (outcome != Outcome.DELETED || !attempt.looksLive()) {
        done.add(attempt.letter());
      }
    }
    done.addAll(overtaken(failed));
    return done;
  }

  private boolean isDeclaredNew(Letter letter) {
    return asNew && letter.isRefusedRow();
  }

  /** A letter is out of its stream's order, so only an operator's word makes it a creation. */
  private Change toSend(Letter letter, Change change, boolean looksLive, Map<Target, Row> rows) {
    if (!(change instanceof Change.Versioned versioned)) {
      return change;
    }
    Version tombstone = rows.getOrDefault(Target.of(change), Row.EMPTY).deletedAt();
    if (asNew && looksLive && tombstone != null) {
      return change instanceof Change.Valued value && !(change instanceof Change.Amend)
          ? new Change.Create(value.id(), value.group(), value.version(), value.fields(), tombstone)
          : new Change.AnnounceCreation(
              change.id(), change.group(), versioned.version(), tombstone);
    }
    if (change instanceof Change.Create create) {
      versioned = new Change.Put(create.id(), create.group(), create.version(), create.fields());
    }
    return new Change.Replay(versioned, stampOf(letter, rows));
  }

  private static long stampOf(Letter letter, Map<Target, Row> rows) {
    return letter.item() == null
        ? 0
        : letter.stampIn(requireNonNull(rows.get(letter.target())).cell(letter.group()));
  }

  /** The letters that name a version below the one that staging has now. */
  private List<Letter> overtaken(List<Letter> failed) throws InterruptedException {
    List<Letter> versioned =
        failed.stream()
            .filter(letter -> letter.withheld() != null && letter.placeholder() == null)
            .toList();
    Map<Target, Row> rows = Target.read(context, versioned.stream().map(Letter::target).toList());
    return versioned.stream()
        .filter(letter -> {
          Row row = requireNonNull(rows.get(letter.target()));
          Version held =
              row.isDeleted() ? row.deletedAt() : row.cell(letter.group()).sourceVersion();
          return held != null && held.isAfter(Version.of(requireNonNull(letter.withheld())));
        })
        .toList();
  }

  private List<WriteResult> write(List<Change> changes) throws InterruptedException {
    List<WriteResult> results =
        Task.await(context.writer().write(context.configuration(), origin, changes));
    for (WriteResult result : results) {
      if (result.outcome().asksForResend()) {
        throw new UnavailableException(String.valueOf(result.reason()));
      }
    }
    return results;
  }
}
