package io.freshet.staging.leader;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.staging.shard.Rows;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The sizes that one batch gives to the items whose large values it changes. */
final class ItemSizes {
  /** How a change stands to an item's limit. */
  enum Fit {
    FITS,
    /** It would fit, but for writes that are not applied yet and may never be. */
    CROWDED,
    TOO_LARGE
  }

  /** By item and group, the bytes of the values that the batch has been allowed. */
  private final Map<ItemId, Map<Integer, Long>> allowed = new HashMap<>();

  private final Collection<ItemSizes> inFlight;
  private final long limit;

  /**
   * @param inFlight those of the batches that were admitted and are not answered yet
   */
  ItemSizes(Collection<ItemSizes> inFlight, long limit) {
    this.inFlight = inFlight;
    this.limit = limit;
  }

  boolean isEmpty() {
    return allowed.isEmpty();
  }

  /** Takes note of the change if it fits. One that adds nothing always does. */
  Fit admit(Change change, Rows.Held held) {
    Map<Integer, Long> sizes = new HashMap<>();
    for (Cell cell : held.row.cells()) {
      sizes.put(cell.group(), (long) Growth.bytesOf(cell, held));
    }
    long staged = sizes.getOrDefault(change.group(), 0L);
    long after = Growth.bytesAfter(change, held);
    sizes.putAll(allowed.getOrDefault(change.id(), Map.of()));
    if (isPastLimit(sizes, change.group(), after)) {
      return Fit.TOO_LARGE;
    }

    for (ItemSizes other : inFlight) {
      other
          .allowed
          .getOrDefault(change.id(), Map.of())
          .forEach((group, bytes) -> sizes.merge(group, bytes, Math::max));
    }
    // Merges may each fill other fields, so what they add counts on top of one another.
    long most =
        Growth.merges(change)
            ? sizes.getOrDefault(change.group(), 0L) + Math.max(0, after - staged)
            : after;
    if (isPastLimit(sizes, change.group(), most)) {
      return Fit.CROWDED;
    }
    allowed
        .computeIfAbsent(change.id(), _ -> new HashMap<>())
        .put(change.group(), after < staged ? after : most);
    return Fit.FITS;
  }

  private boolean isPastLimit(Map<Integer, Long> sizes, int group, long bytes) {
    long added = bytes - sizes.getOrDefault(group, 0L);
    return added > 0 && sizes.values().stream().mapToLong(size -> size).sum() + added > limit;
  }
}
