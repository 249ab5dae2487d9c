package io.freshet.testbed.sources;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Every state that each row of three tables has had. Each table fills the group of its name. */
final class RowHistories {
  static final String ITEMS = "items";
  static final String STATS = "stats";
  static final String VERDICTS = "verdicts";
  static final List<String> TABLES = List.of(ITEMS, STATS, VERDICTS);

  /**
   * @param born the stamp of the item's insert
   * @param stamp rises with every write
   */
  record State(long born, long stamp, boolean hides) {
    @Override
    public String toString() {
      return born + "/" + stamp + (hides ? " hides" : "");
    }
  }

  private final Map<String, Map<String, List<Optional<State>>>> byId = new ConcurrentHashMap<>();

  static boolean hides(Optional<State> state) {
    return state.filter(State::hides).isPresent();
  }

  /** To be called before the database commits it. */
  void add(String table, String id, Optional<State> state) {
    of(table, id).add(state);
  }

  Optional<State> latest(String table, String id) {
    return of(table, id).getLast();
  }

  /** That of the newest row which the tables have now. */
  long newestStamp() {
    return byId.values().stream()
        .flatMap(tables -> tables.values().stream())
        .flatMap(states -> states.getLast().stream())
        .mapToLong(State::stamp)
        .max()
        .orElse(0);
  }

  Set<String> ids() {
    return byId.keySet();
  }

  List<Optional<State>> of(String table, String id) {
    return byId.computeIfAbsent(id, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(table, _ -> new CopyOnWriteArrayList<>(List.of(Optional.empty())));
  }
}
