package io.freshet.testbed.workload;

import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/** Items are numbered from 0. Negative numbers are probes, which the live mix never touches. */
public final class Items {
  private Items() {}

  public static String id(int item) {
    return item < 0 ? "p" + -item : "v" + item;
  }

  /** The number of the item, or null if the workload makes no such id. */
  public static @Nullable Integer number(String id) {
    Integer number = id.isEmpty() ? null : Ints.tryParse(id.substring(1));
    if (number == null) {
      return null;
    }
    int item = id.charAt(0) == 'p' ? -number : number;
    return id(item).equals(id) ? item : null;
  }
}
