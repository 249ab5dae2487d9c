package io.freshet.cli.files;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a file's first rows show of how it spells one kind of value. A few odd cells settle nothing:
 * the clear values must all agree, and be ten, or as many as the doubtful ones.
 *
 * @param <S> a way of spelling
 */
final class Evidence<S> {
  private static final int ENOUGH = 10;

  private final Set<S> seen = new HashSet<>();
  private int clear;
  private int doubtful;
  private boolean sampling = true;

  /** Notes a value that can be read in only this way. */
  void show(S spelling) {
    seen.add(spelling);
    clear += sampling ? 1 : 0;
  }

  boolean hasSeen(S spelling) {
    return seen.contains(spelling);
  }

  /** Notes a value that can be read in two ways, and gives the file's, if that is settled. */
  @Nullable S settleDoubt() {
    doubtful += sampling ? 1 : 0;
    return settled();
  }

  @Nullable S settled() {
    int needed = doubtful == 0 ? ENOUGH : Math.min(doubtful, ENOUGH);
    return seen.size() == 1 && clear >= needed ? seen.iterator().next() : null;
  }

  /** From now on a value can only contradict the sample. */
  void endSample() {
    sampling = false;
  }
}
