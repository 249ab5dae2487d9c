package io.freshet.testbed.sources;

import static io.freshet.testbed.sources.RowHistories.ITEMS;
import static io.freshet.testbed.sources.RowHistories.STATS;
import static io.freshet.testbed.sources.RowHistories.TABLES;
import static io.freshet.testbed.sources.RowHistories.VERDICTS;
import static io.freshet.testbed.sources.RowHistories.hides;

import io.freshet.testbed.sources.RowHistories.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Judges one reader's results by the rows' histories. Topics have no order among each other, so
 * each row is judged alone.
 */
final class JudgedReads {
  /** In place of a stamp. No row has it. */
  static final long PENDING = -1;

  /**
   * Some changes of a row may wait behind a snapshot.
   *
   * @param newestStamp the highest of theirs and of the snapshot's row
   * @param sentAtMillis when Debezium sent the first of them
   */
  record Doubt(long newestStamp, boolean hasDelete, long sentAtMillis) {
    /** A change that hides nothing makes its group pending only after it has waited so long. */
    private static final long GRACE_MILLIS = 3000;

    boolean mayWithhold() {
      return hasDelete || System.currentTimeMillis() - sentAtMillis >= GRACE_MILLIS;
    }

    Doubt and(Doubt other) {
      return new Doubt(
          Math.max(newestStamp, other.newestStamp),
          hasDelete || other.hasDelete,
          Math.min(sentAtMillis, other.sentAtMillis));
    }
  }

  /** What the topics show. The product is never asked. */
  interface Doubts {
    Optional<Doubt> of(String table, String id);

    /** Returns once it knows all that any reader can have read. */
    default void catchUp() {}
  }

  private record RowKey(String table, String id) {}

  private final RowHistories histories;
  private final boolean namesLives;
  private final Doubts doubts;

  /** The earliest state of each row that a read may still show. */
  private final Map<RowKey, Integer> reached = new HashMap<>();

  private final Map<String, Map<String, Long>> lastReads = new HashMap<>();
  private final Map<String, String> firstWrongReads = new TreeMap<>();

  JudgedReads(RowHistories histories, boolean namesLives, Doubts doubts) {
    this.doubts = doubts;
    this.namesLives = namesLives;
    this.histories = histories;
  }

  /**
   * @param stamps of each group that has a value; none if the item is not served
   */
  synchronized void add(String id, Map<String, Long> stamps) {
    boolean isNews = !stamps.equals(lastReads.put(id, stamps));
    if (isNews && (stamps.isEmpty() || stamps.containsValue(PENDING))) {
      doubts.catchUp();
    }
    if (!(stamps.isEmpty() ? (mayBeWithheld(id) || mayBeAbsent(id)) : mayBeServed(id, stamps))) {
      firstWrongReads.computeIfAbsent(id, this::describe);
    }
  }

  /** Only an item's delete hides it while it waits, or any change of its verdict. */
  private boolean mayBeWithheld(String id) {
    return doubtOn(ITEMS, id).filter(Doubt::hasDelete).isPresent()
        || doubtOn(VERDICTS, id).isPresent();
  }

  /** A doubt is over once this reader has seen a later state of the row. */
  private Optional<Doubt> doubtOn(String table, String id) {
    return doubts
        .of(table, id)
        .filter(doubt ->
            histories.of(table, id).stream()
                .limit(reached.getOrDefault(new RowKey(table, id), 0) + 1L)
                .flatMap(Optional::stream)
                .allMatch(seen -> seen.stamp() <= doubt.newestStamp()));
  }

  private Optional<Long> bornOf(String table, String id, Map<String, Long> stamps) {
    return histories.of(table, id).reversed().stream()
        .flatMap(Optional::stream)
        .filter(state -> state.stamp() == stamps.getOrDefault(table, PENDING))
        .map(State::born)
        .findFirst();
  }

  /** Whether its last read had the stats of an earlier item. */
  synchronized boolean showsOldStats(String id) {
    Map<String, Long> stamps = lastReads.get(id);
    long itemBorn = bornOf(ITEMS, id, stamps).orElse(0L);
    return bornOf(STATS, id, stamps).filter(born -> born < itemBorn).isPresent();
  }

  synchronized Map<String, String> wrongById() {
    return new TreeMap<>(firstWrongReads);
  }

  /** Where the last reads differ from the tables as they are now. */
  synchronized List<String> differences() {
    return histories.ids().stream().filter(id -> !isEqual(id)).map(this::describe).toList();
  }

  private boolean isEqual(String id) {
    Map<String, Long> stamps = lastReads.getOrDefault(id, Map.of());
    return (histories.latest(ITEMS, id).isEmpty() || hides(histories.latest(VERDICTS, id)))
        ? stamps.isEmpty()
        : TABLES.stream().allMatch(table -> shows(stamps, table, histories.latest(table, id)));
  }

  /** A pending owner does not say which item is served, but all rows must fit one. */
  private boolean mayBeServed(String id, Map<String, Long> stamps) {
    boolean isPending = stamps.getOrDefault(ITEMS, 0L) == PENDING;
    List<Map<String, Integer>> fits =
        histories.of(ITEMS, id).stream()
            .skip(reached.getOrDefault(new RowKey(ITEMS, id), 0))
            .flatMap(Optional::stream)
            .filter(item -> isPending || shows(stamps, ITEMS, Optional.of(item)))
            .map(item -> statesShown(id, stamps, item.born()))
            .filter(shown -> !shown.containsValue(-1))
            .toList();
    Map<RowKey, Integer> earliest = new HashMap<>();
    fits.forEach(fit ->
        fit.forEach((table, state) -> earliest.merge(new RowKey(table, id), state, Math::min)));
    reached.putAll(earliest);
    return !fits.isEmpty();
  }

  /** For each row that is not withheld, the first state that explains the read, or -1. */
  private Map<String, Integer> statesShown(String id, Map<String, Long> stamps, long life) {
    Map<String, Integer> shown = new HashMap<>();
    for (String table : TABLES) {
      Long stamp = stamps.get(table);
      boolean isWithheld =
          stamp != null
              && stamp == PENDING
              && !table.equals(VERDICTS)
              && doubtOn(table, id).filter(Doubt::mayWithhold).isPresent();
      if (!isWithheld) {
        shown.put(
            table,
            next(
                table,
                id,
                state ->
                    (namesLives && state.isPresent() && state.get().born() != life)
                        ? (!table.equals(ITEMS) && standsFor(stamp, state.get(), life))
                        : (shows(stamps, table, state) && !hides(state))));
      }
    }
    return shown;
  }

  /** A later item's row shows as pending. An earlier item's shows as none, unless it hides. */
  private static boolean standsFor(Long stamp, State row, long life) {
    return row.born() > life
        ? (stamp != null && stamp == PENDING)
        : (stamp == null && !row.hides());
  }

  private boolean mayBeAbsent(String id) {
    int deleted = next(ITEMS, id, Optional::isEmpty);
    int hidden = next(VERDICTS, id, state -> hides(state) || mayWaitForItsLife(id, state));
    // If both can explain it, the read shows nothing about either.
    if ((deleted < 0) != (hidden < 0)) {
      reached.put(new RowKey(hidden < 0 ? ITEMS : VERDICTS, id), Math.max(deleted, hidden));
    }
    return deleted >= 0 || hidden >= 0;
  }

  /** Whether the row is of a later item than a read may still show. */
  private boolean mayWaitForItsLife(String id, Optional<State> row) {
    Optional<State> item =
        histories.of(ITEMS, id).get(reached.getOrDefault(new RowKey(ITEMS, id), 0));
    return namesLives
        && row.isPresent()
        && item.isPresent()
        && row.get().born() > item.get().born();
  }

  /** The first such state that a read may still show, or -1. */
  private int next(String table, String id, Predicate<Optional<State>> which) {
    List<Optional<State>> states = histories.of(table, id);
    return IntStream.range(reached.getOrDefault(new RowKey(table, id), 0), states.size())
        .filter(i -> which.test(states.get(i)))
        .findFirst()
        .orElse(-1);
  }

  private static boolean shows(Map<String, Long> stamps, String table, Optional<State> state) {
    return Optional.ofNullable(stamps.get(table)).equals(state.map(State::stamp));
  }

  private String describe(String id) {
    Map<String, List<String>> left = new TreeMap<>();
    for (String table : TABLES) {
      left.put(
          table,
          histories.of(table, id).stream()
              .skip(reached.getOrDefault(new RowKey(table, id), 0))
              .map(state -> state.map(State::toString).orElse("none"))
              .toList());
    }
    return "%n%s is served as %s, but its rows were %s".formatted(id, lastReads.get(id), left);
  }
}
