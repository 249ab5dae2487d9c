package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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

  private final Context context;
  private final Origin origin;
  private final DeadLetters letters;
  private final @Nullable Source source;

  /**
   * @param source reads the events again; null to discard them
   */
  public LetterPass(Context context, Activity activity, @Nullable Source source) {
    this.context = context;
    this.source = source;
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
    List<Letter> done = source == null ? page : replay(source, page);
    release(done);
    letters.remove(done);
    return done.size();
  }

  /** Gives the letters that staging has now, or that a newer value has overtaken. */
  private List<Letter> replay(Source reader, List<Letter> page) throws InterruptedException {
    List<Change> changes = new ArrayList<>();
    List<Integer> origins = new ArrayList<>();
    BitSet failed = new BitSet();
    for (int i = 0; i < page.size(); i++) {
      List<Change> read = reread(reader, page.get(i));
      if (read == null) {
        failed.set(i);
      } else {
        changes.addAll(read);
        origins.addAll(Collections.nCopies(read.size(), i));
      }
    }
    carryLaterPlaceholders(changes, origins.stream().map(page::get).toList());
    List<WriteResult> results = write(changes);
    IntStream.range(0, results.size())
        .filter(i -> results.get(i).outcome().isFailure())
        .forEach(i -> failed.set(origins.get(i)));
    Map<Target, Row> rows =
        Target.read(
            context,
            failed.stream()
                .mapToObj(page::get)
                .filter(LetterPass::namesAVersion)
                .map(Letter::target)
                .toList());
    return IntStream.range(0, page.size())
        .filter(i -> !failed.get(i) || isOvertaken(page.get(i), rows))
        .mapToObj(page::get)
        .toList();
  }

  private @Nullable List<Change> reread(Source reader, Letter letter) throws InterruptedException {
    try {
      return letter.whole() ? reader.reread(context, Json.MAPPER.readTree(letter.event())) : null;
    } catch (InvalidInputException e) {
      return null;
    }
  }

  private static boolean namesAVersion(Letter letter) {
    return letter.withheld() != null && letter.placeholder() == null;
  }

  private static boolean isOvertaken(Letter letter, Map<Target, Row> rows) {
    if (!namesAVersion(letter)) {
      return false;
    }
    Row row = requireNonNull(rows.get(letter.target()));
    Version held = row.isDeleted() ? row.deletedAt() : row.cell(letter.group()).version();
    return held != null && held.isAfter(Version.of(requireNonNull(letter.withheld())));
  }

  /**
   * Keeps a group pending past a replayed change if a later event, with no version, could not be
   * used either.
   *
   * @param from the letter of each change
   */
  private void carryLaterPlaceholders(List<Change> changes, List<Letter> from)
      throws InterruptedException {
    Map<Target, Row> rows = Target.read(context, changes.stream().map(Target::of).toList());
    List<Change> carried = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      Version owed = requireNonNull(rows.get(Target.of(change))).cell(change.group()).owed();
      if (owed != null
          && Placeholders.isHeld(owed)
          && !from.get(i).withholdsBy(owed)
          && !(change instanceof Change.Delete)) {
        carried.add(
            new Change.Announce(
                change.id(), change.group(), Placeholders.carry(owed, Sink.versionOf(change))));
      }
    }
    var _ = write(carried);
  }

  /** Serves the values again that only these letters' placeholders, or lifted ones, withhold. */
  private void release(List<Letter> done) throws InterruptedException {
    List<Letter> named = done.stream().filter(letter -> letter.item() != null).toList();
    Map<Target, Row> rows = Target.read(context, named.stream().map(Letter::target).toList());
    List<Change> changes = new ArrayList<>();
    for (Letter letter : named) {
      ItemId id = letter.target().id();
      Cell cell = requireNonNull(rows.get(letter.target())).cell(letter.group());
      Version owed = cell.owed();
      if (owed == null || !(letter.withholdsBy(owed) || Placeholders.isLifted(owed))) {
        continue;
      }
      boolean wouldMakeAnItem =
          cell.version() == null && letter.group() == context.configuration().owner();
      changes.add(
          Placeholders.isJustAbove(owed, cell.version()) && !wouldMakeAnItem
              ? new Change.Put(
                  id, letter.group(), owed, Objects.requireNonNullElse(cell.fields(), Fields.EMPTY))
              : new Change.Announce(id, letter.group(), Placeholders.lift(owed)));
    }
    var _ = write(changes);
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
