package io.freshet.staging.shard;

import com.google.protobuf.ByteString;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.Handover;
import io.freshet.staging.wire.Lineage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's replicas agree on about splits: how far the shard has been filled from its parent,
 * and which ranges it has handed to children of its own.
 *
 * <p>A row that was handed over changes only once more, when it is dropped. It then becomes a
 * tombstone, which takes it out of the search replicas, and which the store does not keep.
 */
public final class SplitState {
  /**
   * In place of the decisions of a batch that was meant for a wider range. No decisions read so.
   */
  public static final ByteString MOVED = ByteString.copyFrom(new byte[] {-1});

  private Lineage lineage;

  SplitState(Lineage lineage) {
    this.lineage = lineage;
  }

  public Lineage lineage() {
    return lineage;
  }

  void set(Lineage.Builder next) {
    lineage = next.build();
  }

  /** Whether it is a child that does not hold all its items yet. */
  public boolean isFilling() {
    return lineage.hasFilling();
  }

  public int handovers() {
    return lineage.getHandoversCount();
  }

  /** The newest handover, which has the lowest hashes; null if there was none. */
  public @Nullable Handover last() {
    return handovers() == 0 ? null : lineage.getHandoversList().getLast();
  }

  /** From where on rows are not its own: the newest handover, or else the strays. */
  public @Nullable Handover bound() {
    return handovers() == 0 && lineage.hasStrays() ? lineage.getStrays() : last();
  }

  public boolean owns(ItemId id) {
    Handover last = bound();
    return last == null || Integer.compareUnsigned(id.hash(), last.getFirstHash()) < 0;
  }

  /** Above the key of each row that it owns, and below those that it handed over. */
  byte[] pastOwnRows() {
    Handover last = bound();
    return last == null
        ? RowKeys.pastLastRow()
        : RowKeys.firstWithHash(RowKeys.firstRow(), last.getFirstHash());
  }

  /** Whether the change of an item at this sequence is the one that dropped it. */
  public boolean isDrop(ItemId id, long sequence) {
    return isDrop(lineage, id.hash(), sequence);
  }

  /** The same piece of a write-back, but that it removes each dropped row. */
  @Nullable Supplier<Stream<KeyValueStore.Write>> withoutDropped(
      @Nullable Supplier<Stream<KeyValueStore.Write>> piece) {
    Lineage now = lineage;
    return piece == null || bound() == null
        ? piece
        : () ->
            piece
                .get()
                .map(write ->
                    isDropped(now, write) ? new KeyValueStore.Write(write.key(), null) : write);
  }

  private static boolean isDropped(Lineage lineage, KeyValueStore.Write write) {
    byte[] row = write.value();
    return row != null
        && RowKeys.isRow(write.key())
        && isDrop(lineage, RowKeys.hashOfRow(write.key()), Row.wrap(row).sequence());
  }

  private static boolean isDrop(Lineage lineage, int hash, long sequence) {
    Handover strays = lineage.getStrays();
    if (lineage.hasStrays() && Integer.compareUnsigned(hash, strays.getFirstHash()) >= 0) {
      return sequence > strays.getSealedAt();
    }
    for (Handover handover : lineage.getHandoversList()) {
      if (Integer.compareUnsigned(hash, handover.getFirstHash()) >= 0) {
        return sequence > handover.getSealedAt();
      }
    }
    return false;
  }
}
