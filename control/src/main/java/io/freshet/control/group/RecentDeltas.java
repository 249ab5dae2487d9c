package io.freshet.control.group;

import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Delta;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The last deltas that made a layout, for the nodes that are behind it. */
public final class RecentDeltas {
  private static final int KEPT = 256;

  private final Deque<Delta> recent = new ArrayDeque<>();

  public void add(Delta applied) {
    if (applied.getWhole()) {
      recent.clear();
      return;
    }
    recent.addLast(applied);
    if (recent.size() > KEPT) {
      recent.removeFirst();
    }
  }

  /** What takes a layout of this version to the latest: the recent deltas, or else the whole. */
  public List<Delta> between(long version, Layout latest) {
    long missing = latest.version() - version;
    if (missing <= 0) {
      return List.of();
    }
    return version == 0 || missing > recent.size()
        ? List.of(latest.whole())
        : recent.stream().skip(recent.size() - missing).toList();
  }
}
