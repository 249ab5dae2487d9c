package io.freshet.search.replica;

import io.freshet.search.IndexView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The views that one replica holds. Any thread may call. */
final class ViewShelf {
  /**
   * Covers the time from a query's read of the cut to its arrival here. It then holds its own
   * reference.
   */
  private static final Duration GRACE = Duration.ofMillis(400);

  private static final int MAX_UNRELEASED = 32;

  /**
   * The index keeps what each change replaces for as long as an earlier view is open. So a cut that
   * stands still while writes go on, as it does without its keepers, keeps its view only so far.
   */
  static final int MAX_CHANGES_PAST_A_STUCK_CUT = 100_000;

  private record Superseded(long below, long atNanos) {}

  private final NavigableMap<Long, IndexView> views = new TreeMap<>();
  private final Deque<Superseded> superseded = new ArrayDeque<>();
  private long cut;

  /** Takes the place of any view at the same sequence. */
  synchronized void add(IndexView view) {
    IndexView replaced = views.put(view.sequence(), view);
    if (replaced != null) {
      replaced.release();
    }
    NavigableMap<Long, IndexView> unreleased = views.tailMap(cut, false);
    if (unreleased.size() > MAX_UNRELEASED) {
      unreleased.pollFirstEntry().getValue().release();
      // An assembler goes this far ahead only if it cannot release.
      if (view.sequence() - cut > MAX_CHANGES_PAST_A_STUCK_CUT) {
        drop(views.headMap(cut, true));
      }
    }
  }

  synchronized boolean holds(long sequence) {
    return views.containsKey(sequence);
  }

  synchronized @Nullable IndexView acquire(long sequence) {
    IndexView view = views.get(sequence);
    return view != null && view.tryRetain() ? view : null;
  }

  synchronized long newest() {
    return views.isEmpty() ? -1 : views.lastKey();
  }

  /** The sequences that are in the cut or may yet be. */
  synchronized List<Long> current() {
    return List.copyOf(views.tailMap(cut, true).keySet());
  }

  /** Learns of the cut, and lets go of the views that it left behind a while ago. */
  synchronized void moveCut(long to, long nowNanos) {
    if (to > cut) {
      cut = to;
      superseded.add(new Superseded(to, nowNanos));
    }
    while (!superseded.isEmpty() && nowNanos - superseded.element().atNanos() > GRACE.toNanos()) {
      drop(views.headMap(superseded.remove().below(), false));
    }
  }

  synchronized void clear() {
    drop(views);
  }

  private static void drop(Map<Long, IndexView> old) {
    old.values().forEach(IndexView::release);
    old.clear();
  }
}
