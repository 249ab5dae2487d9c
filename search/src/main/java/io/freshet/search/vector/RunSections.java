package io.freshet.search.vector;

import com.google.common.collect.ImmutableMap;
import io.freshet.search.index.column.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link SlotSections} of a shard's runs, on the heap. Only the writer calls it. */
final class RunSections {
  /** Up to 50 ms of work. Until a run is filled, its filtered searches cost four times as much. */
  private static final int SLOTS_AT_A_TIME = 1 << 19;

  /**
   * @param masks the column that the sections come from
   */
  record View(@Nullable Column masks, ImmutableMap<Slots, SlotSections> ofRuns) {}

  private final Map<Run, SlotSections> filled = new HashMap<>();
  private final Map<Run, SlotSections> filling = new HashMap<>();
  private @Nullable Column masks;

  /**
   * @param chosen null if there are to be no sections
   */
  void upkeep(@Nullable Column chosen, List<Run> runs) {
    List<Run> kept = chosen != null && chosen.equals(masks) ? runs : List.of();
    filled.keySet().retainAll(kept);
    filling.keySet().retainAll(kept);
    masks = chosen;
    int left = SLOTS_AT_A_TIME;
    for (Run run : runs) {
      SlotSections known = filled.get(run);
      if (chosen != null && left > 0 && (known == null || known.isWorn())) {
        SlotSections next = filling.computeIfAbsent(run, SlotSections::new);
        left -= next.fill(ordinal -> SlotSections.sectionOf(chosen.get(ordinal)), left);
        if (next.isFilled()) {
          filling.remove(run);
          filled.put(run, next);
        }
      }
    }
  }

  /** It first reads all masks in order, into an array that is small enough to be read at random. */
  void fillAtOnce(Column chosen, int items, List<Run> runs) {
    masks = chosen;
    byte[] ofItems = new byte[items];
    chosen.forEachStretch((first, values, count) -> {
      for (int i = 0; i < count; i++) {
        ofItems[first + i] = SlotSections.sectionOf(values[i]);
      }
    });
    for (Run run : runs) {
      SlotSections sections = new SlotSections(run);
      sections.fill(ordinal -> ofItems[ordinal], run.size());
      filled.put(run, sections);
    }
  }

  boolean follow(Column column) {
    return column.equals(masks);
  }

  /** The mask of an item that has its vector in this run has changed. */
  void noteMoved(Run run, int ordinal) {
    for (Map<Run, SlotSections> some : List.of(filled, filling)) {
      SlotSections sections = some.get(run);
      if (sections != null) {
        sections.noteMoved(run.slotOf(ordinal));
      }
    }
  }

  long bytes() {
    return Stream.concat(filled.values().stream(), filling.values().stream())
        .mapToLong(SlotSections::bytes)
        .sum();
  }

  View view() {
    return new View(masks, ImmutableMap.copyOf(filled));
  }
}
