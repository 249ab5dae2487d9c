package io.freshet.packing;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A trial, for one shard in one process: the values that staging lends to search. */
public final class LentValues {
  /** A value is written once, under the sequence that set it. */
  public record Name(long changedAt, int group) {
    public Name(Cell cell) {
      this(cell.changedAt(), cell.group());
    }
  }

  public static final Map<Name, Fields> UNSTORED = new ConcurrentHashMap<>();
  public static volatile @Nullable Function<Name, Fields> store;

  private static final String BORROWED = System.getProperty("freshet.borrow", "none");

  private LentValues() {}

  public static boolean isBorrowed(Fields value) {
    return BORROWED.equals("all") || (BORROWED.equals("vectors") && value.startOfOnlyVector() > 0);
  }

  static Fields get(Name name) {
    Fields recent = UNSTORED.get(name);
    return recent != null ? recent : requireNonNull(store).apply(name);
  }
}
