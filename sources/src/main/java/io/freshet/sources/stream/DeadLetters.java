package io.freshet.sources.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.freshet.control.Metadata;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One source's dead letters, kept in the control group under their positions.
 *
 * <p>An event that names an item but no version may have been newer than the stored value. So the
 * group is made to owe a <em>placeholder</em>: a version just above the stored one, and below any
 * that the source can send next. The letter records it first, so that reading the event again after
 * a crash withholds the same version, and not one that has arrived since.
 */
public final class DeadLetters {
  // The control group's store is small, and checkpoints and jobs must always find room in it.
  private static final int MAX_OF_A_SOURCE = 2500;
  private static final int MAX_OF_ALL = 5000;
  private static final int LETTERS_WITH_LONG_EVENTS = 500;
  private static final int LONG_EVENT_BYTES = 16_000;
  private static final int SHORT_EVENT_BYTES = 1000;
  private static final int MAX_REASON_CHARS = 300;
  private static final String ALL = "sources/dead/";
  private static final int PAGE = 100;
  private static final int PLACEHOLDER_PART = VersionJson.MAX_SOURCE_PARTS;

  /**
   * A dead letter as it is stored.
   *
   * @param withheld the version that the group was made to owe
   * @param event JSON, unless it is not {@code whole}
   */
  public record Letter(
      String position,
      @Nullable String item,
      int group,
      long @Nullable [] withheld,
      String reason,
      String event,
      boolean whole,
      long atMillis) {}

  /** How many letters a pass removed, and how many it left. */
  public record Tally(long removed, long left) {}

  private interface Settler {
    boolean settle(Letter letter) throws InterruptedException;
  }

  private final Context context;
  private final Activity activity;
  private final String prefix;

  public DeadLetters(Context context, Activity activity) {
    this.context = context;
    this.activity = activity;
    prefix = prefix(activity.name());
  }

  public static CompletableFuture<Long> count(Metadata metadata, String source) {
    return metadata.count(prefix(source));
  }

  private static String prefix(String source) {
    return ALL + source + "/";
  }

  /** Stores the letters, and gives the announcements that withhold for those without a version. */
  List<Change> keep(Map<Event, Rejection> rejections) throws InterruptedException {
    if (rejections.isEmpty()) {
      return List.of();
    }
    long ofAll = Task.await(context.metadata().count(ALL));
    long room =
        Math.min(
            MAX_OF_ALL - ofAll, MAX_OF_A_SOURCE - Task.await(context.metadata().count(prefix)));
    List<Change> announcements = new ArrayList<>();
    for (List<Map.Entry<Event, Rejection>> page :
        Iterables.partition(rejections.entrySet(), PAGE)) {
      List<CompletableFuture<Letter>> letters = new ArrayList<>();
      for (Map.Entry<Event, Rejection> each : page) {
        int eventBytes = ofAll++ < LETTERS_WITH_LONG_EVENTS ? LONG_EVENT_BYTES : SHORT_EVENT_BYTES;
        letters.add(keep(each.getKey(), each.getValue(), room-- > 0 ? eventBytes : 0));
      }
      for (CompletableFuture<Letter> future : letters) {
        Letter letter = Task.await(future);
        Version placeholder = placeholderOf(letter);
        if (placeholder != null) {
          announcements.add(new Change.Announce(itemOf(letter), letter.group(), placeholder));
        }
      }
    }
    if (room < 0) {
      Map.Entry<Event, Rejection> last = List.copyOf(rejections.entrySet()).getLast();
      activity.problem(
          "there is no room for more dead letters; replay or discard some. Not kept: %s, since %s"
              .formatted(last.getKey().position(), last.getValue().reason()));
    }
    return announcements;
  }

  /**
   * @param eventBytes how much of the event to keep; 0 if there is no room for the letter
   */
  private CompletableFuture<Letter> keep(Event event, Rejection rejection, int eventBytes) {
    String key = prefix + event.position();
    Function<Letter, CompletableFuture<Letter>> store =
        letter ->
            eventBytes > 0
                ? context.metadata().put(key, Stored.encode(letter)).thenApply(_ -> letter)
                : completedFuture(letter);
    return context
        .metadata()
        .get(key)
        .thenComposeAsync(
            known ->
                known.isPresent()
                    ? completedFuture(Stored.decode(known.get(), Letter.class))
                    : versionToWithhold(rejection)
                        .thenApplyAsync(
                            version -> letter(event, rejection, version.orElse(null), eventBytes),
                            Thread::startVirtualThread)
                        .thenCompose(store),
            Thread::startVirtualThread);
  }

  private CompletableFuture<Optional<Version>> versionToWithhold(Rejection rejection) {
    if (rejection.id() == null || rejection.version() != null) {
      return completedFuture(Optional.ofNullable(rejection.version()));
    }
    return context
        .read(rejection.id(), rejection.group())
        .thenApply(row -> {
          Cell cell = row.cell(rejection.group());
          Version latest = cell.latest();
          Version base = latest != null ? latest : Version.of(0);
          return Optional.of(base.withPart(PLACEHOLDER_PART, base.part(PLACEHOLDER_PART) + 1));
        });
  }

  private static Letter letter(
      Event event, Rejection rejection, @Nullable Version withheld, int eventBytes) {
    byte[] content = Json.MAPPER.writeValueAsBytes(event.content());
    return new Letter(
        event.position(),
        rejection.id() == null ? null : rejection.id().toString(),
        rejection.group(),
        withheld == null
            ? null
            : IntStream.range(0, withheld.size()).mapToLong(withheld::part).toArray(),
        Ascii.truncate(rejection.reason(), MAX_REASON_CHARS, "..."),
        new String(content, 0, Math.min(content.length, eventBytes), UTF_8),
        content.length <= eventBytes,
        System.currentTimeMillis());
  }

  /** Up to {@code limit} letters whose positions are above {@code after}. */
  public List<Letter> list(String after, int limit) throws InterruptedException {
    return Task.await(context.metadata().list(prefix, prefix + after, limit)).stream()
        .map(entry -> Stored.decode(entry, Letter.class))
        .toList();
  }

  /** Stores a backup's letters. */
  public void restore(List<Letter> letters) throws InterruptedException {
    for (List<Letter> page : Iterables.partition(letters, PAGE)) {
      Task.await(
          CompletableFuture.allOf(
              page.stream()
                  .map(letter ->
                      context.metadata().put(prefix + letter.position(), Stored.encode(letter)))
                  .toArray(CompletableFuture[]::new)));
    }
  }

  /** Reads one letter again, or all of them, and removes those that are no longer needed. */
  public Tally replay(Source source, @Nullable String position) throws InterruptedException {
    return settle(position, letter -> isOvertaken(letter) || resend(source, letter));
  }

  /** Removes one letter or all. A version that an event named stays owed. */
  public Tally discard(@Nullable String position) throws InterruptedException {
    return settle(position, _ -> true);
  }

  private Tally settle(@Nullable String position, Settler settler) throws InterruptedException {
    long removed = 0;
    long seen = 0;
    List<Letter> page = position == null ? list("", PAGE) : List.of(find(position));
    while (!page.isEmpty()) {
      List<CompletableFuture<Void>> deletions = new ArrayList<>();
      for (Letter letter : page) {
        if (settler.settle(letter)) {
          release(letter);
          deletions.add(context.metadata().delete(prefix + letter.position()));
        }
      }
      Task.await(CompletableFuture.allOf(deletions.toArray(CompletableFuture[]::new)));
      removed += deletions.size();
      seen += page.size();
      page = position == null ? list(page.getLast().position(), PAGE) : List.of();
    }
    return new Tally(removed, seen - removed);
  }

  private Letter find(String position) throws InterruptedException {
    Letter letter = new Stored<>(context.metadata(), prefix + position, Letter.class).get();
    if (letter == null) {
      throw new InvalidInputException("there is no dead letter at " + Names.quote(position));
    }
    return letter;
  }

  /** Whether the source has since sent a newer value than the letter's. */
  private boolean isOvertaken(Letter letter) throws InterruptedException {
    if (letter.withheld() == null || placeholderOf(letter) != null) {
      return false;
    }
    Row row = Task.await(context.read(itemOf(letter), letter.group()));
    Version held = row.isDeleted() ? row.deletedAt() : row.cell(letter.group()).version();
    return held != null && held.isAfter(Version.of(letter.withheld()));
  }

  private boolean resend(Source source, Letter letter) throws InterruptedException {
    if (!letter.whole()) {
      return false;
    }
    List<Change> changes;
    try {
      changes = source.reread(Json.MAPPER.readTree(letter.event()));
    } catch (InvalidInputException e) {
      return false;
    }
    return write(changes).stream().noneMatch(result -> result.outcome().isFailure());
  }

  /** Serves the older value again if only this letter's placeholder withholds it. */
  private void release(Letter letter) throws InterruptedException {
    Version placeholder = placeholderOf(letter);
    if (placeholder == null) {
      return;
    }
    ItemId id = itemOf(letter);
    Cell cell = Task.await(context.read(id, letter.group())).cell(letter.group());
    boolean neverWritten = cell.version() == null;
    Version base = Objects.requireNonNullElse(cell.version(), Version.of(0));
    if (placeholder.equals(cell.owed())
        && placeholder.withPart(PLACEHOLDER_PART, 0).equals(base.withPart(PLACEHOLDER_PART, 0))
        && !(neverWritten && letter.group() == context.configuration().owner())) {
      Fields fields = Objects.requireNonNullElse(cell.fields(), Fields.EMPTY);
      write(List.of(new Change.Put(id, letter.group(), placeholder, fields)));
    }
  }

  private List<WriteResult> write(List<Change> changes) throws InterruptedException {
    List<WriteResult> results =
        Task.await(
            context.writer().write(context.configuration(), Origin.live(activity.name()), changes));
    for (WriteResult result : results) {
      if (result.outcome().asksForResend()) {
        throw new UnavailableException(String.valueOf(result.reason()));
      }
    }
    return results;
  }

  private static @Nullable Version placeholderOf(Letter letter) {
    long[] parts = letter.withheld();
    return parts != null && parts.length > PLACEHOLDER_PART ? Version.of(parts) : null;
  }

  private static ItemId itemOf(Letter letter) {
    return ItemId.of(requireNonNull(letter.item()));
  }
}
