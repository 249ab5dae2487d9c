package io.freshet.search.index.records;

import io.freshet.runtime.disk.DirectReads;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one thread has lately asked for past the page cache. Those that wait are read
 * together, whatever their shards, when the first is needed. An entry never changes.
 */
final class UncachedEntries {
  /** Enough for one batch of the writer's. */
  private static final int MOST_KEPT = 512;

  private static final ThreadLocal<UncachedEntries> OF_THREAD =
      ThreadLocal.withInitial(UncachedEntries::new);

  private record Place(LogFile file, int offset) {}

  private final SequencedMap<Place, DirectReads.Range> waiting = new LinkedHashMap<>();
  private final SequencedMap<Place, byte[]> kept = new LinkedHashMap<>();

  private UncachedEntries() {}

  static UncachedEntries ofThisThread() {
    return OF_THREAD.get();
  }

  boolean has(LogFile file, int offset) {
    Place place = new Place(file, offset);
    return waiting.containsKey(place) || kept.containsKey(place);
  }

  void request(LogFile file, int offset, int length) {
    if (waiting.size() == DirectReads.MOST_RANGES) {
      readWaiting();
    }
    waiting.put(new Place(file, offset), new DirectReads.Range(file.path(), offset, length));
  }

  /** Unchecked; null if it was not asked for, or could not be read. */
  byte @Nullable [] get(LogFile file, int offset) {
    Place place = new Place(file, offset);
    if (waiting.containsKey(place)) {
      readWaiting();
    }
    return kept.get(place);
  }

  private void readWaiting() {
    List<Place> places = new ArrayList<>(waiting.keySet());
    List<DirectReads.Range> ranges = new ArrayList<>(waiting.values());
    waiting.clear();
    List<byte @Nullable []> entries = DirectReads.read(ranges);
    for (int i = 0; i < places.size(); i++) {
      byte[] entry = entries.get(i);
      if (entry != null) {
        kept.put(places.get(i), entry);
      }
    }
    while (kept.size() > MOST_KEPT) {
      kept.pollFirstEntry();
    }
  }
}
