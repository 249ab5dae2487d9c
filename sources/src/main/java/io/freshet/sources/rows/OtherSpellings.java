package io.freshet.sources.rows;

import static io.freshet.sources.rows.Spellings.folded;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Proof;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A database may join a takedown to its item though their names differ in case or in accents, and
 * staging does not. So this keeps the takedowns that {@linkplain Spellings#mayMiss may miss}, and
 * withholds each name that differs from theirs only in that way, for as long as they hide.
 *
 * <p>Staging finds names only by their bytes. A new such takedown therefore costs a scan for the
 * items that are there, and later items are found by their notices. Replies name the source
 * whenever either is late. A thread of its own runs {@link #watch}.
 */
public final class OtherSpellings {
  private static final Duration IDLE = Duration.ofMillis(200);

  /** A takedown may come so long before its own item. */
  private static final Duration ITEMS_DELAY = Duration.ofSeconds(2);

  /** Replies name the source once an item may have been missed for so long, after that delay. */
  private static final Duration UNNAMED = Duration.ofSeconds(1);

  /** How often the takedowns behind the holds are read again. */
  private static final Duration REVIEW_GAP = Duration.ofSeconds(1);

  private static final int READ_AT_ONCE = 4000;
  private static final int MOST_NAMES = 200_000;

  /** What the last watch has found. It spares most sources a scan at each start. */
  enum Found {
    /** No takedown's name has had letters. */
    NOTHING,
    LETTERS,
    /** Some item may be missed until a scan has ended. */
    RISK
  }

  private final Context context;
  private final Activity activity;
  private final GroupSpec group;
  private final Spellings spellings;
  private final SpellingHold hold;
  private final Future<Boolean> mayIgnoreCase;
  private final Stored<Found> stored;

  /** The names with letters that were taken down lately, and when. */
  private final Map<ItemId, Long> written = new ConcurrentHashMap<>();

  private volatile boolean isOff;
  private volatile boolean hasLostWrites;

  /**
   * @param mayIgnoreCase whether the source may hold such names equal
   */
  public OtherSpellings(
      Context context, Activity activity, GroupSpec group, Future<Boolean> mayIgnoreCase) {
    this.context = context;
    this.activity = activity;
    this.group = group;
    this.mayIgnoreCase = mayIgnoreCase;
    spellings = new Spellings(context.configuration(), group);
    hold = new SpellingHold(group);
    isOff = !context.configuration().valueCanHide(group);
    String key = "sources/other-spellings/" + activity.name() + "/" + group.id();
    stored = new Stored<>(context.metadata(), key, Found.class);
  }

  /** The context through which this hears of its source's writes. */
  public Context watching(Context other) {
    return isOff
        ? other
        : other.with((configuration, origin, changes) ->
            other
                .writer()
                .write(configuration, origin, changes)
                .whenComplete((_, _) -> note(changes)));
  }

  private void note(List<? extends Change> changes) {
    for (Change change : changes) {
      if (change.group() == group.id()
          && !isOff
          && !change.id().isApart()
          && mayHide(change.stated())
          && Spellings.hasLetters(change.id())) {
        if (written.size() < MOST_NAMES) {
          written.putIfAbsent(change.id(), System.nanoTime());
        } else {
          hasLostWrites = true;
        }
      }
    }
  }

  private boolean mayHide(Change change) {
    return change instanceof Change.Children
        || (change instanceof Change.Valued value
            && context.configuration().hidesEver(group, value.fields()));
  }

  /** Runs until it is interrupted. Release 0.6.0 would never lift its holds. */
  public void watch() throws InterruptedException {
    while (!context.isSince07()) {
      Thread.sleep(IDLE);
    }
    isOff = isOff || !Task.await(mayIgnoreCase);
    Watch watch = new Watch(stored.get());
    if (isOff) {
      watch.end();
      return;
    }
    while (true) {
      watch.step();
      Thread.sleep(IDLE);
    }
  }

  /** What one run of {@link #watch} knows. */
  private final class Watch {
    /** The takedowns that may miss, and the names that are withheld, by their folded names. */
    private final SetMultimap<String, ItemId> takedowns = HashMultimap.create();

    private final SetMultimap<String, ItemId> held = HashMultimap.create();
    private @Nullable Found found;
    private boolean hasLetters;

    /** For a linked group, whether any item's link may name no parent. */
    private boolean hasLooseLinks;

    private boolean mustScan;
    private boolean isNamed;

    /** Null while no later item can be missed. Links are followed from the first ban on. */
    private @Nullable ChangedItems changes;

    private long followedAt = System.nanoTime();
    private long reviewedAt = followedAt;

    /** Since when an item may have been missed; null if none may. */
    private @Nullable Long doubtedSince;

    Watch(@Nullable Found found) throws InterruptedException {
      this.found = found;
      hasLetters = found != null && found != Found.NOTHING;
      mustScan = found != Found.NOTHING;
      changes = hasLetters && spellings.isLinked() ? new ChangedItems(context) : null;
      doubtedSince = found == Found.RISK ? System.nanoTime() : null;
    }

    void step() throws InterruptedException {
      if (!written.isEmpty() && !hasLetters) {
        hasLetters = true;
        store(Found.LETTERS);
      }
      keepUp();
      boolean hasScanned = mustScan;
      while (mustScan) {
        mustScan = false;
        hasLooseLinks = false;
        context.scan(items -> {
          examine(items);
          if (System.nanoTime() - followedAt >= IDLE.toNanos()) {
            keepUp();
          }
        });
      }
      if (hasScanned || isNamed) {
        endDoubt();
      }
      if (System.nanoTime() - reviewedAt >= REVIEW_GAP.toNanos()) {
        releaseUnbound();
      }
      store(isAtRisk() ? Found.RISK : hasLetters ? Found.LETTERS : Found.NOTHING);
    }

    /** Lifts what an earlier configuration has left. */
    void end() throws InterruptedException {
      if (found != null) {
        context.scan(this::examine);
        releaseUnbound();
        endDoubt();
        stored.delete();
      }
    }

    private boolean isAtRisk() {
      return !takedowns.isEmpty() && (hasLooseLinks || !spellings.isLinked());
    }

    private void store(Found now) throws InterruptedException {
      if (now != found) {
        found = stored.update(_ -> now);
      }
    }

    private void keepUp() throws InterruptedException {
      takeWritten();
      long began = System.nanoTime();
      if (takedowns.isEmpty() && !spellings.isLinked()) {
        changes = null;
      } else if (changes != null && !changes.visit(this::matters, this::examineLate)) {
        scanAgain();
      }
      followedAt = began;
      nameIfLate(doubtedSince);
    }

    /** An item's copy of its parent changes whenever its link does. */
    private boolean matters(Notice notice) {
      return !notice.id().isApart()
          && (spellings.isLinked()
              ? notice.group() == group.id()
              : takedowns.containsKey(folded(notice.id())));
    }

    private void examineLate(List<Staging.Item> items) throws InterruptedException {
      examine(items);
      nameIfLate(followedAt + ITEMS_DELAY.toNanos());
    }

    private void takeWritten() throws InterruptedException {
      long delay = spellings.isLinked() ? 0 : ITEMS_DELAY.toNanos();
      List<Target> due =
          written.entrySet().stream()
              .filter(each -> System.nanoTime() - each.getValue() >= delay)
              .map(each -> new Target(each.getKey(), group.id()))
              .limit(READ_AT_ONCE)
              .toList();
      due.forEach(each -> written.remove(each.id()));
      if (hasLostWrites) {
        hasLostWrites = false;
        scanAgain();
      }
      for (Map.Entry<Target, Row> row : Target.read(context, due, cell -> cell).entrySet()) {
        noteWritten(row.getKey().id(), row.getValue());
      }
    }

    private void noteHold(ItemId name, Row row) {
      if (hold.isOn(row.cell(group.id()))) {
        held.put(folded(name), name);
      }
    }

    private void noteWritten(ItemId name, Row row) throws InterruptedException {
      String folded = folded(name);
      hasLetters |= spellings.hides(row);
      if (isOff || !spellings.mayMiss(row)) {
        takedowns.remove(folded, name);
      } else if (takedowns.size() >= MOST_NAMES) {
        // Those that are left out are found once others have gone.
        scanAgain();
      } else if (takedowns.put(folded, name)) {
        // A ban can have missed an item only by a link that names no parent.
        if (changes == null || hasLooseLinks || !spellings.isLinked()) {
          scanAgain();
        }
        changes = changes != null ? changes : new ChangedItems(context);
      }
    }

    private void scanAgain() {
      mustScan = true;
      doubtedSince = doubtedSince != null ? doubtedSince : System.nanoTime();
    }

    private void examine(List<Staging.Item> items) throws InterruptedException {
      Set<ItemId> missed = new HashSet<>();
      for (Staging.Item item : items) {
        ItemId name = spellings.writtenNameOf(item);
        if (name != null && Spellings.hasLetters(name)) {
          noteHold(name, item.row());
          // One that was just written has its turn once its item has had time to come.
          if (!written.containsKey(name)) {
            noteWritten(name, item.row());
          }
        }
        ItemId unmatched = isOff ? null : spellings.unmatchedNameOf(item);
        if (unmatched != null && Spellings.hasLetters(unmatched)) {
          hasLooseLinks = true;
          if (takedowns.get(folded(unmatched)).stream().anyMatch(one -> !one.equals(unmatched))) {
            missed.add(unmatched);
          }
        }
      }
      withhold(missed);
    }

    private void withhold(Set<ItemId> names) throws InterruptedException {
      List<Change> holds = new ArrayList<>();
      for (ItemId name : names) {
        Row row = read(name);
        // A parent of that very name shows that the database tells the two apart.
        boolean isParent = spellings.isLinked() && row.cell(group.id()).hasRow();
        if (!isParent && !hold.isOn(row.cell(group.id())) && stillHides(folded(name))) {
          holds.add(hold.place(name, row.cell(group.id())));
          held.put(folded(name), name);
        }
      }
      context.deliver(Origin.live(activity.name()), holds, activity);
    }

    /** A takedown may have been lifted since it was seen, or have got its item. */
    private boolean stillHides(String folded) throws InterruptedException {
      for (ItemId name : List.copyOf(takedowns.get(folded))) {
        if (spellings.mayMiss(read(name))) {
          return true;
        }
        takedowns.remove(folded, name);
      }
      return false;
    }

    /** Lifts the holds that have no takedown left. No scan may be owed. */
    private void releaseUnbound() throws InterruptedException {
      reviewedAt = System.nanoTime();
      Set<String> candidates = new HashSet<>(held.keySet());
      if (!candidates.isEmpty()) {
        written.keySet().forEach(name -> candidates.remove(folded(name)));
      }
      List<Change> releases = new ArrayList<>();
      for (String folded : candidates) {
        if (!stillHides(folded)) {
          for (ItemId name : held.removeAll(folded)) {
            releases.add(hold.lift(name, read(name).cell(group.id())));
          }
        }
      }
      context.deliver(Origin.live(activity.name()), releases, activity);
    }

    private Row read(ItemId name) throws InterruptedException {
      return Task.await(context.read(name, group.id()));
    }

    private void nameIfLate(@Nullable Long sinceNanos) throws InterruptedException {
      if (!isNamed && sinceNanos != null && System.nanoTime() - sinceNanos > UNNAMED.toNanos()) {
        String reason =
            "the items are being searched for ids that differ only in case from one that is taken"
                + " down. If the database tells such ids apart, set `exact_ids: true`";
        context.gaps().open(Doubt.OTHER_SPELLINGS, activity.name(), group.id(), "", reason);
        isNamed = true;
      }
    }

    private void endDoubt() throws InterruptedException {
      var open = context.gaps().of(activity.name(), Doubt.OTHER_SPELLINGS);
      if (open.stream().anyMatch(gap -> gap.group() == group.id())) {
        context.awaitSearchable(group.id());
        context.gaps().end(Proof.CLEAN_SCAN, group.id(), open);
      }
      isNamed = false;
      doubtedSince = null;
    }
  }
}
