package io.freshet.search.index.docs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;

/** Combines sets. An empty or a whole part is folded away. What it makes is for one thread. */
@SuppressWarnings("ReferenceEquality")
public final class DocSets {
  public static final DocSet NONE = new DocBits.Builder().freeze();
  public static final DocSet EVERY = new NoneOf(NONE);

  private static final int SPARE_PARTS = 3;
  private static final int MOST_SORTED_BY_INSERTION = 8;

  private DocSets() {}

  public static DocSet passing(IntPredicate test) {
    return new Passing(test);
  }

  public static DocSet all(List<? extends DocSet> sets) {
    if (sets.size() == 1) {
      return sets.getFirst();
    }
    List<DocSet> parts = new ArrayList<>(sets.size() + SPARE_PARTS);
    for (int i = 0; i < sets.size(); i++) {
      DocSet set = sets.get(i);
      if (set == NONE) {
        return NONE;
      }
      if (set instanceof AllOf several) {
        parts.addAll(several.parts());
      } else if (set != EVERY) {
        parts.add(set);
      }
    }
    return parts.isEmpty() ? EVERY : parts.size() == 1 ? parts.getFirst() : new AllOf(parts);
  }

  public static DocSet any(List<? extends DocSet> sets) {
    if (sets.size() == 1) {
      return sets.getFirst();
    }
    List<DocSet> some = new ArrayList<>(sets.size());
    for (DocSet set : sets) {
      if (set == EVERY) {
        return EVERY;
      }
      if (set != NONE) {
        some.add(set);
      }
    }
    return some.isEmpty() ? NONE : some.size() == 1 ? some.getFirst() : new AnyOf(some);
  }

  public static DocSet atLeast(int least, List<? extends DocSet> sets) {
    if (sets.size() == least) {
      return all(sets);
    }
    List<DocSet> some = new ArrayList<>(sets);
    some.removeIf(set -> set == NONE);
    if (some.size() <= least) {
      return some.size() == least ? all(some) : NONE;
    }
    return least == 1 ? any(some) : new AtLeast(least, some);
  }

  /** A stable sort for a few sets. A search sorts such lists several times for each segment. */
  public static void sort(List<DocSet> sets, ToDoubleFunction<DocSet> key) {
    if (sets.size() > MOST_SORTED_BY_INSERTION) {
      sets.sort(Comparator.comparingDouble(key));
      return;
    }
    for (int i = 1; i < sets.size(); i++) {
      double own = key.applyAsDouble(sets.get(i));
      for (int at = i; at > 0 && own < key.applyAsDouble(sets.get(at - 1)); at--) {
        sets.set(at, sets.set(at - 1, sets.get(at)));
      }
    }
  }

  public static DocSet not(DocSet set) {
    return set == NONE ? EVERY : set == EVERY ? NONE : new NoneOf(set);
  }
}
