package io.freshet.runtime.level;

import java.util.NavigableMap;
import java.util.TreeMap;

/** A format or a kind of message, as each level has it. It is immutable. */
public final class ByLevel<T> {
  private final NavigableMap<Integer, T> byFirstLevel;

  private ByLevel(NavigableMap<Integer, T> byFirstLevel) {
    this.byFirstLevel = byFirstLevel;
  }

  /** What the oldest level has. */
  public static <T> ByLevel<T> of(T first) {
    return new ByLevel<T>(new TreeMap<>()).from(0, first);
  }

  public ByLevel<T> from(int level, T next) {
    NavigableMap<Integer, T> more = new TreeMap<>(byFirstLevel);
    more.put(level, next);
    return new ByLevel<>(more);
  }

  public T at(int level) {
    return byFirstLevel.floorEntry(level).getValue();
  }

  public T oldest() {
    return byFirstLevel.firstEntry().getValue();
  }
}
