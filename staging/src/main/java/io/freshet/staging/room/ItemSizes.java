package io.freshet.staging.room;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.json.FieldsReader;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.shard.LargeCopies;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.wire.Batch;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds the items that one batch changes to the size that their search nodes can index. */
final class ItemSizes {
  /** How a change stands to an item's limit. */
  enum Fit {
    FITS,
    /** It would fit, but for writes that are not applied yet and may never be. */
    CROWDED,
    TOO_LARGE
  }

  /** A merge that brings no more than this may be a takedown, and is never held to the limit. */
  private static final int TAKEDOWN_BYTES = 512;

  private record Size(ItemId id, int group, long bytes) {}

  /** By item and group, the bytes of the values that the batch has been allowed. */
  private final Map<ItemId, Map<Integer, Long>> allowed = new HashMap<>();

  private final Collection<ItemSizes> inFlight;
  private final long limit;
  private @Nullable Size last;

  /**
   * @param inFlight those of the batches that were admitted and are not answered yet
   * @param limit 0 for none
   */
  ItemSizes(Collection<ItemSizes> inFlight, long limit) {
    this.inFlight = inFlight;
    this.limit = limit;
  }

  /** Reads no row. */
  boolean mayMatterTo(Batch batch, List<Change> changes) {
    return batch.getChanges().size() > LargeCopies.ordinaryBytes(limit)
        || changes.stream().anyMatch(ItemSizes::merges);
  }

  /** One that adds nothing always fits. */
  Fit check(Change change, Rows rows) {
    last = null;
    int sent =
        change instanceof Change.Children some
            ? some.valueBytes()
            : ItemSlots.valuesOf(change).bytes().length;
    long ordinary = LargeCopies.ordinaryBytes(limit);
    boolean isLarge =
        sent > ordinary
            || (merges(change)
                && sent > TAKEDOWN_BYTES
                && bytesAfter(change, rows.get(change.id())) > ordinary);
    return limit > 0 && isLarge ? check(change, rows.get(change.id())) : Fit.FITS;
  }

  /** The change that was last checked has been admitted. */
  void keepLast() {
    if (last != null) {
      allowed.computeIfAbsent(last.id(), _ -> new HashMap<>()).put(last.group(), last.bytes());
    }
  }

  /** What it has allowed counts against other batches until it is answered. */
  void holdUntil(CompletableFuture<?> answer) {
    if (!allowed.isEmpty()) {
      inFlight.add(this);
      var _ = answer.whenComplete((_, _) -> inFlight.remove(this));
    }
  }

  private Fit check(Change change, Rows.Held held) {
    Map<Integer, Long> sizes = new HashMap<>();
    for (Cell cell : held.row.cells()) {
      sizes.put(cell.group(), (long) cell.valueOrEmpty(held).bytes().length);
    }
    long staged = sizes.getOrDefault(change.group(), 0L);
    long after = bytesAfter(change, held);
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
        merges(change)
            ? sizes.getOrDefault(change.group(), 0L) + Math.max(0, after - staged)
            : after;
    if (isPastLimit(sizes, change.group(), most)) {
      return Fit.CROWDED;
    }
    last = new Size(change.id(), change.group(), after < staged ? after : most);
    return Fit.FITS;
  }

  private boolean isPastLimit(Map<Integer, Long> sizes, int group, long bytes) {
    long added = bytes - sizes.getOrDefault(group, 0L);
    return added > 0 && sizes.values().stream().mapToLong(size -> size).sum() + added > limit;
  }

  /** Whether the change may add to a stored value that it keeps. */
  private static boolean merges(Change change) {
    return switch (change.unplaced()) {
      case Change.Patch _, Change.Amend _ -> true;
      case Change.Children some ->
          some.children().stream().anyMatch(child -> child.state() == Child.State.LIVE);
      case Change.Replay replay -> merges(replay.change());
      default -> false;
    };
  }

  /** The bytes of a group's value once the change is applied to the staged one. */
  private static int bytesAfter(Change change, Rows.Held held) {
    Fields sent = ItemSlots.valuesOf(change);
    if (!merges(change)) {
      return sent.bytes().length;
    }
    Fields stored = held.row.cell(change.group()).valueOrEmpty(held);
    if (change instanceof Change.Children some) {
      // Only the rules know which children are new. A group's own limit bounds the error.
      int kept = some.extent() == Change.Children.Extent.SOME ? stored.bytes().length : 0;
      return Math.min(kept + some.valueBytes(), FieldsReader.MAX_GROUP_BYTES);
    }
    return (change.unplaced() instanceof Change.Patch
            ? FieldEdits.patch(stored, sent)
            : FieldEdits.amend(stored, sent))
        .bytes()
        .length;
  }
}
