package io.freshet.staging.shard;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.Drop;
import io.freshet.staging.wire.Fill;
import io.freshet.staging.wire.Handover;
import io.freshet.staging.wire.Lineage;
import io.freshet.staging.wire.MovedKey;
import io.freshet.staging.wire.MovedRows;
import io.freshet.staging.wire.Seal;
import io.freshet.staging.wire.SplitStep;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies one step of a split, inside a shard's state machine. Each may be applied twice. */
final class SplitApplier {
  /** Bounds how long one step holds the loop. The child then asks for the same rows again. */
  private static final int MOST_SKIPPED_SEQUENCES = 16_384;

  private final Shard shard;
  private final SplitState splits;
  private final long nowNanos;

  SplitApplier(Shard shard, long nowNanos) {
    this.shard = shard;
    this.splits = shard.splits;
    this.nowNanos = nowNanos;
  }

  void apply(SplitStep step) {
    switch (step.getKindCase()) {
      case FILL -> fill(step.getFill());
      case SEAL -> seal(step.getSeal());
      case DROP -> drop(step.getDrop());
      case DISOWN -> disown(step.getDisown());
      case KIND_NOT_SET ->
          throw new IllegalStateException("a step of a split is of a kind that this release lacks");
    }
  }

  private void fill(Fill fill) {
    if (!splits.isFilling()
        || fill.getNext().getStep() != splits.lineage().getFilling().getStep() + 1) {
      return;
    }
    // Every row then gets a sequence above its old one, which fences, feeds and links rely on.
    for (int skipped = 0; shard.sequence() < fill.getAsOf(); skipped++) {
      if (skipped == MOST_SKIPPED_SEQUENCES) {
        return;
      }
      shard.skipSequence(nowNanos);
    }
    for (MovedRows moved : fill.getRowsList()) {
      MovingDebts debts = new MovingDebts(shard, moved);
      for (ByteReader in = new ByteReader(moved.getRows()); in.hasMore(); ) {
        ItemId id = ItemId.fromUtf8(in.sized());
        adopt(id, Row.wrap(in.sized()), moved.getAfter());
        debts.relist(id, nowNanos);
      }
    }
    if (!fill.getKeysTo().isEmpty()) {
      shard
          .sideKeys
          .keys(fill.getKeysFrom().toByteArray(), fill.getKeysTo().toByteArray(), Integer.MAX_VALUE)
          .forEach(key -> MovingKeys.set(shard, key, null));
    }
    for (MovedKey key : fill.getKeysList()) {
      MovingKeys.set(
          shard, key.getKey().toByteArray(), key.hasValue() ? key.getValue().toByteArray() : null);
    }
    if (fill.getSealedAt() > 0) {
      open(fill);
    } else if (!fill.getPartial()) {
      splits.set(splits.lineage().toBuilder().setFilling(fill.getNext()));
    }
  }

  /** Takes the cells that changed in the parent after a sequence, as one change of this shard. */
  private void adopt(ItemId id, Row moved, long after) {
    Rows.Held held = shard.rows.get(id);
    long sequence = shard.sequence() + 1;
    Version deletedAt = moved.deletedAt();
    List<Cell> cells = moved.cellsChangedAfter(after);
    // A tombstone with no cells was made before they had any, and keeps nothing.
    boolean keepsNothing = deletedAt != null && moved.cells().isEmpty();
    if (keepsNothing ? held.row.isDeleted() : cells.isEmpty()) {
      return;
    }
    Row row = (keepsNothing ? Row.EMPTY : held.row).withDeletedAt(deletedAt, sequence);
    for (Cell cell : cells) {
      row = row.with(cell.at(sequence));
    }
    replace(held, row);
  }

  private void open(Fill fill) {
    for (GroupSpec linked : shard.linkedGroups()) {
      if (fill.getIndexedLinksList().contains(linked.id())) {
        shard.links.finish(LinkIndex.backfillKey(linked.id()));
      } else {
        shard.needsBackfill(linked);
      }
    }
    shard.skipSequence(nowNanos);
    splits.set(
        Lineage.newBuilder().setParentSealedAt(fill.getSealedAt()).setOpenedAt(shard.sequence()));
  }

  private void seal(Seal seal) {
    Handover last = splits.last();
    if (last == null || seal.getChild() > last.getChild()) {
      splits.set(
          splits.lineage().toBuilder()
              .addHandovers(
                  Handover.newBuilder()
                      .setChild(seal.getChild())
                      .setFirstHash(seal.getFirstHash())
                      .setSealedAt(shard.sequence()))
              .setLeftoverItems(seal.getItems()));
    }
  }

  /** A shard that has been split has handed its strays on with the rest. */
  private void disown(int firstHash) {
    if (splits.bound() == null) {
      splits.set(
          splits.lineage().toBuilder()
              .setStrays(
                  Handover.newBuilder().setFirstHash(firstHash).setSealedAt(shard.sequence()))
              .setLeftoverItems(0));
    }
  }

  private void drop(Drop drop) {
    if (drop.getChild() != requireNonNull(splits.bound()).getChild()
        || !splits.lineage().hasLeftoverItems()) {
      return;
    }
    long itemsBefore = shard.items();
    for (ByteString utf8 : drop.getIdsList()) {
      Rows.Held held = shard.rows.get(ItemId.fromUtf8(utf8.toByteArray()));
      verify(!splits.owns(held.id), "a shard must not drop its own item %s", held.id);
      // One replica may still hold the tombstone that another has forgotten.
      if (held.row.sequence() > 0 && !splits.isDrop(held.id, held.row.sequence())) {
        replace(held, Row.tombstone(shard.sequence() + 1, Version.of(0)));
      }
    }
    drop.getKeysList().forEach(key -> MovingKeys.set(shard, key.toByteArray(), null));
    Lineage.Builder next = splits.lineage().toBuilder();
    splits.set(
        drop.getLast()
            ? next.clearLeftoverItems()
            : next.setLeftoverItems(
                Math.max(0, next.getLeftoverItems() - itemsBefore + shard.items())));
  }

  /** Unlike a write, this spreads no parent's value: the shard that took the write does that. */
  private void replace(Rows.Held held, Row row) {
    for (GroupSpec linked :
        Parents.isParent(held.id) ? List.<GroupSpec>of() : shard.linkedGroups()) {
      ItemId was = indexedParent(held.row, linked, held);
      ItemId is = indexedParent(row, linked, held);
      if (!Objects.equals(was, is)) {
        shard.links.move(held.id, was, is);
      }
    }
    shard.commit(held, row, requireNonNull(shard.configuration()).owner(), Version.of(0), nowNanos);
  }

  private static @Nullable ItemId indexedParent(Row row, GroupSpec linked, Rows.Held values) {
    return row.cell(linked.id()).latest() == null ? null : Parents.of(row, linked, values);
  }
}
