package io.freshet.search.index.docs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Combines sets. An empty or a whole part is folded away. What it makes is for one thread. */
@SuppressWarnings("ReferenceEquality")
public final class DocSets {
  public static final DocSet NONE = new DocBits.Builder().freeze();
  public static final DocSet EVERY = new NoneOf(NONE);

  private static final int SPARE_PARTS = 3;

  private DocSets() {}

  public static DocSet passing(IntPredicate test) {
    return new Passing(test);
  }

  public static DocSet all(List<? extends DocSet> sets) {
    if (sets.size() == 1) {
      return sets.getFirst();
    }
    List<DocSet> parts = new ArrayList<>(sets.size() + SPARE_PARTS);
    for (DocSet set : sets) {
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

  public static DocSet not(DocSet set) {
    return set == NONE ? EVERY : set == EVERY ? NONE : new NoneOf(set);
  }
}
