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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Judges one reader's results by the rows' histories. Topics have no order among each other, so
 * each row is judged alone.
 */
final class JudgedReads {
  /** In place of a stamp. No row has it. */
  static final long PENDING = -1;

  private record RowKey(String table, String id) {}

  private final RowHistories histories;
  private final boolean namesLives;

  /** The earliest state of each row that a read may still show. */
  private final Map<RowKey, Integer> reached = new HashMap<>();

  private final Map<String, Map<String, Long>> lastReads = new HashMap<>();
  private final Map<String, String> firstWrongReads = new TreeMap<>();
  private final Set<String> showedOldStats = new TreeSet<>();

  JudgedReads(RowHistories histories, boolean namesLives) {
    this.namesLives = namesLives;
    this.histories = histories;
  }

  /**
   * @param stamps of each group that has a value; none if the item is not served
   */
  synchronized void add(String id, Map<String, Long> stamps) {
    add(id, stamps, Set.of());
  }

  /**
   * @param inDoubt the tables whose rows may be withheld. An item's or a verdict's may hide the
   *     item
   */
  synchronized void add(String id, Map<String, Long> stamps, Set<String> inDoubt) {
    lastReads.put(id, stamps);
    boolean mayBeHidden = inDoubt.contains(ITEMS) || inDoubt.contains(VERDICTS);
    if (!(stamps.isEmpty() ? (mayBeHidden || mayBeAbsent(id)) : mayBeServed(id, stamps, inDoubt))) {
      firstWrongReads.computeIfAbsent(id, this::describe);
    }
    long itemBorn = bornOf(ITEMS, id, stamps).orElse(0L);
    if (bornOf(STATS, id, stamps).filter(born -> born < itemBorn).isPresent()) {
      showedOldStats.add(id);
    }
  }

  private Optional<Long> bornOf(String table, String id, Map<String, Long> stamps) {
    return histories.of(table, id).reversed().stream()
        .flatMap(Optional::stream)
        .filter(state -> state.stamp() == stamps.getOrDefault(table, PENDING))
        .map(State::born)
        .findFirst();
  }

  /** The ids whose item was served with the stats of an earlier one. */
  synchronized Set<String> idsThatShowedOldStats() {
    return Set.copyOf(showedOldStats);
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

  private boolean mayBeServed(String id, Map<String, Long> stamps, Set<String> inDoubt) {
    long life = bornOf(ITEMS, id, stamps).orElse(0L);
    for (String table : TABLES) {
      Long stamp = stamps.get(table);
      boolean isPending = stamp != null && stamp == PENDING;
      if (isPending && inDoubt.contains(table) && !table.equals(VERDICTS)) {
        continue;
      }
      // A pending owner does not say of which life the other rows must be.
      boolean isOfAnyLife = !table.equals(ITEMS) && stamps.getOrDefault(ITEMS, 0L) == PENDING;
      int shown =
          next(
              table,
              id,
              state ->
                  isOfAnyLife
                      ? (!hides(state)
                          && (shows(stamps, table, state)
                              || (state.isPresent() && (stamp == null || isPending))))
                      : (namesLives && state.isPresent() && state.get().born() != life)
                          ? (!table.equals(ITEMS)
                              && standsFor(stamps.get(table), state.get(), life))
                          : (shows(stamps, table, state) && !hides(state)));
      if (shown < 0) {
        return false;
      }
      reached.put(new RowKey(table, id), shown);
    }
    return true;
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
