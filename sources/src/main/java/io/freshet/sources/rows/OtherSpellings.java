package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import io.freshet.model.CaseFolding;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.text.Normalizer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/**
 * A database may join a takedown to its item though their ids differ in case or in accents. Staging
 * then has a takedown for an id without an item, which is called a stray here. Each item whose id
 * differs from a stray's only in that way is withheld, for as long as the stray hides.
 *
 * <p>Staging finds ids only by their bytes, so it is scanned for such items: at once for a new
 * stray, and now and then while there are any. A thread of its own runs {@link #watch}.
 */
public final class OtherSpellings {
  private static final Duration IDLE = Duration.ofMillis(200);

  /** A takedown may come so long before its own item. */
  private static final Duration ITEMS_DELAY = Duration.ofSeconds(2);

  /** Replies name the source if a new stray's scan takes longer. */
  private static final Duration UNNAMED_SCAN = Duration.ofMillis(500);

  private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
  private static final Duration PAUSE_WITHOUT_RISK = Duration.ofMinutes(5);

  /** So that scans take a tenth of the time at most, and a hundredth if no item is at risk. */
  private static final int PAUSES_PER_SCAN = 9;

  private static final int PAUSES_PER_SCAN_WITHOUT_RISK = 99;
  private static final int READ_AT_ONCE = 4000;
  private static final int MOST_STRAYS = 200_000;
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}+");
  private static final CharMatcher LETTER = CharMatcher.forPredicate(Character::isLetter);

  private final Context context;
  private final Activity activity;
  private final GroupSpec group;
  private final Future<Boolean> mayIgnoreCase;

  /** The ids with letters that were written lately, and when. */
  private final Map<ItemId, Long> written = new ConcurrentHashMap<>();

  /** By their folded ids. */
  private volatile Map<String, ItemId> strays = Map.of();

  private volatile boolean isOff;

  /**
   * @param mayIgnoreCase whether the source may hold such ids equal
   */
  public OtherSpellings(
      Context context, Activity activity, GroupSpec group, Future<Boolean> mayIgnoreCase) {
    this.context = context;
    this.activity = activity;
    this.group = group;
    this.mayIgnoreCase = mayIgnoreCase;
  }

  /** Whether the group's rows name items, and can hide them. */
  public static boolean concerns(Configuration configuration, GroupSpec group) {
    return group.id() != configuration.owner()
        && group.link() == null
        && configuration.valueCanHide(group);
  }

  /** The same text for all ids that a collation of MySQL or PostgreSQL is likely to hold equal. */
  static String folded(String id) {
    if (CharMatcher.ascii().matchesAllOf(id)) {
      return CaseFolding.ASCII.fold(id);
    }
    String plain = ACCENTS.matcher(Normalizer.normalize(id, Normalizer.Form.NFKD)).replaceAll("");
    // By way of capitals, so that ß is ss.
    return CaseFolding.UNICODE.fold(plain.toUpperCase(Locale.ROOT));
  }

  /** The context through which this hears of its source's writes. */
  public Context watching(Context other) {
    return other.with((configuration, origin, changes) ->
        other.writer().write(configuration, origin, changes).whenComplete((_, _) -> note(changes)));
  }

  private void note(List<? extends Change> changes) {
    for (Change change : changes) {
      if (change.group() == group.id()
          && !isOff
          && written.size() < MOST_STRAYS
          && (mayHide(change.stated()) || !strays.isEmpty())
          && LETTER.matchesAnyOf(change.id().toString())) {
        written.putIfAbsent(change.id(), System.nanoTime());
      }
    }
  }

  private boolean mayHide(Change change) {
    return change instanceof Change.Children
        || (change instanceof Change.Valued value && context.hides(group, value.fields()));
  }

  /** Runs until it is interrupted. Release 0.6.0 would never lift its holds. */
  public void watch() throws InterruptedException {
    while (!context.isSince07()) {
      Thread.sleep(SHORTEST_PAUSE);
    }
    // Whether any takedown's id has had letters. It spares most sources a scan at each start.
    Stored<Boolean> stored =
        new Stored<>(
            context.metadata(),
            "sources/lettered-takedowns/" + activity.name() + "/" + group.id(),
            Boolean.class);
    Boolean hasLetters = stored.get();
    if (!Task.await(mayIgnoreCase)) {
      isOff = true;
      if (hasLetters != null) {
        new Scan(Map.of()).run();
        stored.delete();
      }
      return;
    }
    Fence scanned = null;
    for (long scanAt = System.nanoTime(); ; Thread.sleep(IDLE)) {
      if (!written.isEmpty() && !Boolean.TRUE.equals(hasLetters)) {
        hasLetters = stored.update(_ -> true);
      }
      Map<String, ItemId> added = new HashMap<>();
      boolean hasChanged = takeWritten(added);
      boolean isDue = System.nanoTime() - scanAt >= 0 && requireNonNullElse(hasLetters, true);
      if (!hasChanged && !isDue) {
        continue;
      }
      Fence now = Task.await(context.staging().fence());
      long began = System.nanoTime();
      if (!hasChanged && now.equals(scanned)) {
        scanAt = began + SHORTEST_PAUSE.toNanos();
        continue;
      }
      Scan scan = new Scan(added);
      scan.run();
      scanned = scan.hasFoundNewStrays ? null : now;
      scanAt = System.nanoTime() + scan.pauseAfter(System.nanoTime() - began).toNanos();
      if (hasLetters == null) {
        hasLetters = stored.update(_ -> scan.hasFoundLetters);
      }
    }
  }

  /** Says whether any of the ids that were written has become a stray, or has stopped being one. */
  private boolean takeWritten(Map<String, ItemId> added) throws InterruptedException {
    List<Target> due =
        written.entrySet().stream()
            .filter(each -> System.nanoTime() - each.getValue() >= ITEMS_DELAY.toNanos())
            .map(each -> new Target(each.getKey(), group.id()))
            .limit(READ_AT_ONCE)
            .toList();
    due.forEach(each -> written.remove(each.id()));
    boolean hasEnded = false;
    for (Map.Entry<Target, Row> row : Target.read(context, due, cell -> cell).entrySet()) {
      ItemId id = row.getKey().id();
      String folded = folded(id.toString());
      if (!isStray(row.getValue())) {
        hasEnded |= id.equals(strays.get(folded));
      } else if (!strays.containsKey(folded)) {
        added.put(folded, id);
      }
    }
    return hasEnded || !added.isEmpty();
  }

  private boolean hides(Row row) {
    return row.cell(group.id()).version() != null
        && Sweep.keepsHidden(context.configuration(), group, row);
  }

  private boolean isItem(Row row) {
    return !row.isDeleted() && row.cell(context.configuration().owner()).latest() != null;
  }

  private boolean isStray(Row row) {
    return !isItem(row) && !row.isDeleted() && hides(row);
  }

  /** One pass over staging. It finds the items of the strays that were known when it began. */
  private final class Scan {
    private final long beganAt = System.nanoTime();
    private final Map<String, ItemId> known = new HashMap<>(strays);
    private final Map<String, ItemId> found = new HashMap<>();
    private final SpellingHold hold = new SpellingHold(group);
    private final Map<ItemId, Cell> held = new HashMap<>();
    private boolean mustBeNamed;
    private boolean hasItemsAtRisk;
    boolean hasFoundLetters;
    boolean hasFoundNewStrays;

    Scan(Map<String, ItemId> added) {
      known.putAll(added);
      mustBeNamed = !added.isEmpty();
    }

    void run() throws InterruptedException {
      context.scan(this::examine);
      List<Change> releases =
          held.entrySet().stream()
              .filter(_ -> found.size() < MOST_STRAYS)
              .filter(item -> !found.containsKey(folded(item.getKey().toString())))
              .map(item -> hold.lift(item.getKey(), item.getValue()))
              .toList();
      context.deliver(Origin.live(activity.name()), releases, activity);
      hasFoundNewStrays = !known.keySet().containsAll(found.keySet());
      strays = found;
      var open = context.gaps().of(activity.name(), Doubt.OTHER_SPELLINGS);
      if (open.stream().anyMatch(gap -> gap.group() == group.id())) {
        context.awaitSearchable(group.id());
        context.gaps().end(Proof.CLEAN_SCAN, group.id(), open);
      }
    }

    Duration pauseAfter(long nanos) {
      boolean isAtRisk =
          (hasItemsAtRisk && !found.isEmpty())
              || found.entrySet().stream()
                  .anyMatch(stray -> !stray.getKey().equals(stray.getValue().toString()));
      if (hasFoundNewStrays) {
        return Duration.ZERO;
      }
      return isAtRisk
          ? Duration.ofNanos(Math.max(SHORTEST_PAUSE.toNanos(), nanos * PAUSES_PER_SCAN))
          : Duration.ofNanos(
              Math.max(PAUSE_WITHOUT_RISK.toNanos(), nanos * PAUSES_PER_SCAN_WITHOUT_RISK));
    }

    private void examine(List<Staging.Item> items) throws InterruptedException {
      Map<ItemId, Cell> twins = new HashMap<>();
      for (Staging.Item item : items) {
        String id = item.id().toString();
        if (item.parentName() != null || !LETTER.matchesAnyOf(id)) {
          continue;
        }
        Row row = item.row();
        Cell cell = row.cell(group.id());
        String folded = folded(id);
        if (hold.isOn(cell)) {
          held.put(item.id(), cell.withFields(null));
        } else if (isItem(row) && known.containsKey(folded) && !hides(row)) {
          twins.put(item.id(), cell);
        }
        hasItemsAtRisk |= isItem(row) && !folded.equals(id);
        hasFoundLetters |= hides(row);
        if (!isOff && isStray(row) && found.size() < MOST_STRAYS) {
          found.put(folded, item.id());
        }
      }
      withhold(twins);
      if (mustBeNamed && System.nanoTime() - beganAt > UNNAMED_SCAN.toNanos()) {
        String reason =
            "a takedown names an id that no item has, so the items are being searched for that id"
                + " in another case. If the database tells such ids apart, set `exact_ids: true`";
        context.gaps().open(Doubt.OTHER_SPELLINGS, activity.name(), group.id(), "", reason);
        mustBeNamed = false;
      }
    }

    /** A stray may have been lifted since it was seen, or have got its item. */
    private void withhold(Map<ItemId, Cell> twins) throws InterruptedException {
      List<Change> holds = new ArrayList<>();
      for (Map.Entry<ItemId, Cell> twin : twins.entrySet()) {
        ItemId stray = requireNonNull(known.get(folded(twin.getKey().toString())));
        if (isStray(Task.await(context.read(stray, group.id())))) {
          holds.add(hold.place(twin.getKey(), twin.getValue()));
        }
      }
      context.deliver(Origin.live(activity.name()), holds, activity);
    }
  }
}
