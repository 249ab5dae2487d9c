package io.freshet.sources.stream;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.LetterStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One source's dead letters, kept in staging under their positions. None is ever dropped: a source
 * that has used up its room waits. Any thread may call.
 */
public final class DeadLetters {
  static final int PAGE = 500;
  private static final long MAX_BYTES = 8L << 30;
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  private final Context context;
  private final Activity activity;
  private final String source;
  private final MetadataLetters earlier;
  private final Placeholders placeholders;
  private volatile boolean moved;

  public DeadLetters(Context context, Activity activity) {
    this.context = context;
    this.activity = activity;
    source = activity.name();
    placeholders = new Placeholders(context.clock(), context::isSince07);
    earlier = new MetadataLetters(context.metadata(), source);
  }

  /** Every source that has letters. They outlast its removal from the configuration. */
  public static NavigableSet<String> sources(Context context) throws InterruptedException {
    // Letters move from the first place to the second, so in this order none is missed.
    NavigableSet<String> sources = new TreeSet<>(MetadataLetters.sources(context.metadata()));
    sources.addAll(Task.await(context.staging().letters().sources()));
    return sources;
  }

  /** Empty if the letters' shard does not answer soon, so that status still comes. */
  public static CompletableFuture<Optional<Long>> count(Context context, String source) {
    // In this order a letter that moves meanwhile may count twice, but is never missed.
    return new MetadataLetters(context.metadata(), source)
        .count()
        .thenCompose(earlier ->
            context
                .staging()
                .letters()
                .size(source)
                .thenApply(size -> Optional.of(earlier + size.letters()))
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), 1, TimeUnit.SECONDS));
  }

  /**
   * Up to {@code limit} letters whose positions are above {@code after}; fewer if they are large.
   */
  public List<Letter> list(String after, int limit) throws InterruptedException {
    return Task.await(store().list(source, after, limit)).stream()
        .map(DeadLetters::decode)
        .toList();
  }

  /** Up to {@code limit} letters whose positions go on from this prefix. */
  public List<Letter> startingWith(String prefix, int limit) throws InterruptedException {
    return list(prefix, limit).stream()
        .filter(letter -> letter.position().startsWith(prefix))
        .toList();
  }

  /** Stores a backup's letters. */
  public void restore(List<Letter> letters) throws InterruptedException {
    var _ = put(store(), letters);
  }

  boolean isEmpty() throws InterruptedException {
    return size().letters() == 0;
  }

  LetterStore.Size size() throws InterruptedException {
    return Task.await(store().size(source));
  }

  Letter find(String position) throws InterruptedException {
    return Task.await(store().get(source, position))
        .map(DeadLetters::decode)
        .orElseThrow(
            () -> new InvalidInputException("there is no dead letter at " + Names.quote(position)));
  }

  public void remove(List<Letter> letters) throws InterruptedException {
    if (!letters.isEmpty()) {
      Task.await(store().remove(source, letters.stream().map(Letter::position).toList()));
    }
  }

  /**
   * Stores the letters, however long that takes.
   *
   * @return what withholds the values of those that had to be stored first
   */
  List<Change> keep(Map<Event, Rejection> rejections) throws InterruptedException {
    List<Change> holds = new ArrayList<>();
    for (List<Map.Entry<Event, Rejection>> page :
        Iterables.partition(rejections.entrySet(), PAGE)) {
      List<Letter> letters = keepPatiently(page);
      for (int i = 0; i < page.size(); i++) {
        Event event = page.get(i).getKey();
        Letter letter = letters.get(i);
        Version placeholder = letter.placeholder();
        Change hold =
            placeholder != null
                ? new Change.Withhold(
                    letter.target().id(),
                    letter.group(),
                    placeholder,
                    placeholder.part(Placeholders.STAMP))
                : event.leavesOutValues() ? page.get(i).getValue().announcement(event) : null;
        if (hold != null) {
          holds.add(event.placed(hold));
        }
      }
    }
    return holds;
  }

  private List<Letter> keepPatiently(List<Map.Entry<Event, Rejection>> page)
      throws InterruptedException {
    Backoff backoff = new Backoff(context.clock(), Duration.ofMillis(20), Duration.ofSeconds(1));
    while (true) {
      try {
        return keepIfRoom(lettersFor(page));
      } catch (UnavailableException e) {
        activity.problem(e);
        backoff.sleep();
      }
    }
  }

  private List<Letter> lettersFor(List<Map.Entry<Event, Rejection>> page)
      throws InterruptedException {
    Map<Target, Row> rows =
        Target.read(
            context,
            page.stream()
                .filter(each -> needsRow(each.getKey(), each.getValue()))
                .flatMap(each -> Stream.ofNullable(each.getValue().target()))
                .toList());
    List<Letter> letters = new ArrayList<>();
    for (Map.Entry<Event, Rejection> each : page) {
      Rejection rejection = each.getValue();
      Row row = needsRow(each.getKey(), rejection) ? rows.get(rejection.target()) : null;
      letters.add(
          row == null
              ? Letter.of(
                  each.getKey(), rejection, rejection.version(), null, context.clock().wallMillis())
              : letterFor(each.getKey(), rejection, row));
    }
    return letters;
  }

  /** Whether it takes a hold to withhold what the event may have replaced or hidden. */
  boolean needsHold(Rejection rejection) {
    return rejection.needsHold()
        || (rejection.id() != null
            && rejection.kind() == Rejection.Kind.UNUSABLE
            && debtWouldServeWhatMayBeHidden(rejection.group()));
  }

  /**
   * While such a group merely owes a version, its stored value decides whether the item is hidden.
   * That suits a debt which is paid soon, and only a lookup pays a letter's.
   */
  private boolean debtWouldServeWhatMayBeHidden(int groupId) {
    Configuration configuration = context.configuration();
    GroupSpec group = configuration.group(groupId);
    return group != null
        && configuration.valueCanHide(group)
        && (group.serveStale() || !configuration.isJudged(group))
        && !group.many()
        && group.lookup() == null
        && context.isSince07();
  }

  private boolean needsRow(Event event, Rejection rejection) {
    return rejection.kind() != Rejection.Kind.DELETED
        && (needsHold(rejection)
            || rejection.kind() == Rejection.Kind.NOT_HIGHER
            || event.leavesOutValues());
  }

  private Letter letterFor(Event event, Rejection rejection, Row row) {
    Cell cell = row.cell(rejection.group());
    Version version =
        rejection.version() == null ? null : event.versionIn(cell, rejection.version());
    Version withheld = version;
    if (version != null
        && !version.equals(cell.owed())
        && !(row.isDeleted() && cell.group() == context.configuration().owner())
        && event.startsAgain(cell, version)) {
      withheld = placeholders.above(cell, null);
    } else if (needsHold(rejection) || Objects.equals(version, cell.sourceVersion())) {
      withheld = placeholders.above(cell, version);
    } else if (version != null && cell.hasOnlyOmissionsAfter(version)) {
      // The event has lost by its version, but may be the last word on a field that can hide.
      withheld = placeholders.above(cell, null);
    }
    boolean isNext = event.leavesOutValues() && version != null && version.isAfter(cell.latest());
    return Letter.of(
        event,
        rejection,
        withheld,
        isNext ? requireNonNullElse(cell.latest(), Version.of(0)) : null,
        context.clock().wallMillis());
  }

  /** Gives the stored letters in the same order. */
  private List<Letter> keepIfRoom(List<Letter> letters) throws InterruptedException {
    LetterStore store = store();
    requireRoom(store);
    List<Letter> stored = put(store, letters);
    int[] displaced =
        IntStream.range(0, letters.size())
            .filter(i -> !stored.get(i).holdsEventOf(letters.get(i)))
            .toArray();
    Iterator<Letter> elsewhere =
        put(store, IntStream.of(displaced).mapToObj(i -> letters.get(i).displaced()).toList())
            .iterator();
    IntStream.of(displaced).forEach(i -> stored.set(i, elsewhere.next()));
    return stored;
  }

  private void requireRoom(LetterStore store) throws InterruptedException {
    LetterStore.Size size = Task.await(store.size(source));
    if (size.bytes() >= MAX_BYTES) {
      throw new UnavailableException(
          "there is no room for more dead letters, so the source waits; replay or discard some");
    }
  }

  /** Gives what each letter's position holds afterwards. */
  private List<Letter> put(LetterStore store, List<Letter> letters) throws InterruptedException {
    List<LetterStore.Entry> entries =
        letters.stream()
            .map(letter -> new LetterStore.Entry(letter.position(), Stored.encode(letter)))
            .toList();
    List<Letter> stored = new ArrayList<>();
    while (stored.size() < entries.size()) {
      Task.await(store.keep(source, firstRequest(entries.subList(stored.size(), entries.size()))))
          .forEach(entry -> stored.add(decode(entry)));
    }
    return stored;
  }

  private static List<LetterStore.Entry> firstRequest(List<LetterStore.Entry> entries) {
    int count = 0;
    for (long bytes = 0; count < entries.size() && bytes < MAX_REQUEST_BYTES; count++) {
      bytes += entries.get(count).content().size();
    }
    return entries.subList(0, count);
  }

  /** Where letters are kept, once those in the control group have moved there. */
  private LetterStore store() throws InterruptedException {
    LetterStore staged = context.staging().letters();
    while (!moved) {
      List<LetterStore.Entry> page = Task.await(earlier.first(PAGE));
      moved = page.isEmpty();
      var _ = put(staged, page.stream().map(DeadLetters::decode).toList());
      Task.await(earlier.remove(page));
    }
    return staged;
  }

  static Letter decode(LetterStore.Entry entry) {
    return Stored.decode("the dead letter " + entry.position(), entry.content(), Letter.class);
  }
}
