package io.freshet.testbed.sources;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A child table whose rows come, change, go, change their keys and move between items. */
final class RandomChildren {
  static final String TAGS = "tags";

  private static final int KEYS = 80;
  private static final int ITEMS = 30;

  private record Child(int key, String item, long stamp) {}

  private final Random random;
  private final Map<Integer, Child> rows = new ConcurrentHashMap<>();
  private final Map<Long, Child> byStamp = new ConcurrentHashMap<>();

  RandomChildren(long seed) {
    random = new Random(seed);
    for (int i = 0; i < KEYS; i++) {
      var _ = change();
    }
  }

  /** The statements that give a new database the table as it is. */
  String dump() {
    return "create table tags (id int primary key, item varchar(20), stamp bigint)"
        + rows.values().stream().map(row -> "; " + insert(row)).collect(Collectors.joining());
  }

  /** The statement of one more change. */
  String change() {
    int key = 1 + random.nextInt(KEYS);
    Child old = rows.remove(key);
    if (old != null && random.nextInt(4) == 0) {
      return "delete from tags where id = " + key;
    }
    int other = 1 + random.nextInt(KEYS);
    Child next =
        new Child(
            rows.containsKey(other) ? key : other,
            old != null && random.nextBoolean() ? old.item : "a" + random.nextInt(ITEMS),
            byStamp.size() + 1L);
    byStamp.put(next.stamp, next);
    rows.put(next.key, next);
    return old == null
        ? insert(next)
        : "update tags set id = %d, item = '%s', stamp = %d where id = %d"
            .formatted(next.key, next.item, next.stamp, key);
  }

  private static String insert(Child row) {
    return "insert into tags values (%d, '%s', %d)".formatted(row.key, row.item, row.stamp);
  }

  /** Judges one reader's lists. Each child must be the item's, be there once, and not go back. */
  final class Reads {
    private final Map<String, Set<Long>> lastReads = new HashMap<>();
    private final Map<List<Object>, Long> reached = new HashMap<>();
    private final Set<String> wrong = new TreeSet<>();

    synchronized void add(String item, Collection<Long> stamps) {
      lastReads.put(item, Set.copyOf(stamps));
      Set<Integer> keys = new HashSet<>();
      for (long stamp : stamps) {
        Child child = byStamp.get(stamp);
        if (stamp != JudgedReads.PENDING
            && (!child.item.equals(item)
                || !keys.add(child.key)
                || reached.merge(List.of(item, child.key), stamp, Math::max) > stamp)) {
          wrong.add(item + " showed " + child);
        }
      }
    }

    synchronized void noteAbsent(String item) {
      lastReads.remove(item);
    }

    synchronized Set<String> wrong() {
      return Set.copyOf(wrong);
    }

    /** Where the last reads differ from the table as it is now. */
    synchronized List<String> differences() {
      return lastReads.entrySet().stream()
          .filter(read -> !read.getValue().equals(stampsOf(read.getKey())))
          .map(read -> "the tags of " + read + " are " + stampsOf(read.getKey()))
          .toList();
    }

    private Set<Long> stampsOf(String item) {
      return rows.values().stream()
          .filter(row -> row.item.equals(item))
          .map(Child::stamp)
          .collect(Collectors.toSet());
    }
  }
}
