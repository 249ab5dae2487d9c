package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.Spread;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one batch of work on linked groups, inside a shard's state machine. */
final class LinkApplier {
  private final Shard shard;
  private final LinkRules rules;
  private final long nowNanos;

  LinkApplier(Shard shard, Edition edition, long nowNanos) {
    this.shard = shard;
    this.rules = new LinkRules(edition);
    this.nowNanos = nowNanos;
  }

  /** Writes, for each spread, the last item reached, or nothing if none is left. */
  void apply(LinkBatch batch, ByteWriter places) {
    batch.getInheritancesList().forEach(this::inherit);
    batch.getSpreadsList().forEach(spread -> places.sized(spread(spread)));
    batch.getFinishedList().forEach(key -> shard.links.finish(key.toByteArray()));
  }

  private void inherit(Inheritance answer) {
    GroupSpec group = groupOf(answer.getValue());
    if (group != null) {
      Rows.Held held = shard.rows.get(id(answer.getItem()));
      Version owed = Version.readFrom(new ByteReader(answer.getOwed()));
      commit(
          held,
          rules.answered(held.row, group, owed, rowOf(answer.getValue()), shard.sequence() + 1));
    }
  }

  private byte[] spread(Spread spread) {
    GroupSpec group = groupOf(spread.getValue());
    if (group == null) {
      return new byte[0];
    }
    Row parent = rowOf(spread.getValue());
    List<ItemId> items =
        shard.links.items(
            id(spread.getParent()),
            spread.getAfter().isEmpty() ? null : id(spread.getAfter()),
            spread.getLimit());
    for (ItemId item : items) {
      Rows.Held held = shard.rows.get(item);
      // While a group is removed its links are not kept, so after a rollback some are stale.
      if (id(spread.getParent()).equals(Parents.of(held.row, group, held))) {
        commit(held, rules.spread(held.row, group, parent, shard.sequence() + 1));
      }
    }
    return items.size() < spread.getLimit() ? new byte[0] : items.getLast().utf8();
  }

  private void commit(Rows.Held held, @Nullable Cell cell) {
    if (cell != null && shard.splits.owns(held.id)) {
      shard.commit(
          held, held.row.with(cell), cell.group(), requireNonNull(cell.latest()), nowNanos);
    }
  }

  /**
   * Null if this shard has not heard of the group. Then it has no links yet, and will read the
   * parent when it does.
   */
  private @Nullable GroupSpec groupOf(ParentValue value) {
    return shard.linkedGroups().stream()
        .filter(group -> group.id() == value.getGroup())
        .findAny()
        .orElse(null);
  }

  private static Row rowOf(ParentValue value) {
    return Row.wrap(value.getRow().toByteArray());
  }

  private static ItemId id(ByteString utf8) {
    return ItemId.fromUtf8(utf8.toByteArray());
  }
}
