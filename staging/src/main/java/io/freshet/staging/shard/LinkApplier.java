package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.ParentChange;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.SecondHops;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.wire.Backfill;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.Spread;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one batch of work on linked groups, inside a shard's state machine. */
final class LinkApplier {
  private final Shard shard;
  private final Edition edition;
  private final LinkRules rules;
  private final List<GroupSpec> secondHops;
  private final long nowNanos;

  LinkApplier(Shard shard, Edition edition, long nowNanos) {
    this.shard = shard;
    this.edition = edition;
    this.rules = new LinkRules(edition);
    Configuration configuration = shard.configuration();
    this.secondHops = configuration == null ? List.of() : SecondHops.in(configuration);
    this.nowNanos = nowNanos;
  }

  /** Writes, for each spread, the last item reached, or nothing if none is left. */
  void apply(LinkBatch batch, ByteWriter places) {
    batch.getInheritancesList().forEach(answer -> inherit(answer, batch.getItemBytes()));
    batch.getSpreadsList().forEach(spread -> places.sized(spread(spread, batch.getItemBytes())));
    batch.getFinishedList().forEach(key -> shard.links.finish(key.toByteArray()));
    batch.getOwedParentsList().forEach(parent -> listIfOwed(id(parent)));
    if (batch.hasBackfill()) {
      backfill(batch.getBackfill());
    }
    if (batch.hasErasure()) {
      batch.getErasure().getIdsList().stream()
          .map(LinkApplier::id)
          .filter(shard.splits::owns)
          .forEach(id -> erase(id, batch.getErasure().getWholly()));
      shard.skipSequence(nowNanos);
    }
  }

  private void erase(ItemId id, boolean wholly) {
    Configuration configuration = requireNonNull(shard.configuration());
    Rows.Held held = shard.rows.get(id);
    Row erased =
        new Erasures(configuration, held.row, held, shard.sequence() + 1, edition, wholly)
            .erased(id);
    if (erased.equals(held.row)) {
      return;
    }
    if (Parents.isParent(id)) {
      int group = Parents.groupOf(id);
      if (!edition.isSince06() || shard.linkedGroup(group) != null) {
        shard.links.parentChanged(id, erased.sequence(), ParentChange.EDIT);
      }
      shard.commit(held, erased, group, requireNonNull(erased.cell(group).latest()), nowNanos);
    } else if (erased.isDeleted()) {
      shard.commit(
          held, erased, configuration.owner(), requireNonNull(erased.deletedAt()), nowNanos);
    } else {
      Cell removed = erased.cellsChangedAfter(shard.sequence()).getFirst();
      Version noticed = edition.isSince07() ? removed.noticed() : removed.latest();
      shard.commit(
          held, erased, removed.group(), requireNonNullElse(noticed, Version.of(0)), nowNanos);
    }
  }

  private void listIfOwed(ItemId parent) {
    if (shard.splits.owns(parent)) {
      Cell cell = shard.rows.get(parent).row.cell(Parents.groupOf(parent));
      shard.debts.updateParent(parent, cell, false, nowNanos);
    }
  }

  private void backfill(Backfill step) {
    GroupSpec group = shard.linkedGroup(step.getGroup());
    if (group == null) {
      return;
    }
    for (ByteString item : step.getStaleList()) {
      Rows.Held held = shard.rows.get(id(item));
      if (Parents.of(held.row, group, held) != null) {
        commit(held, rules.relinked(held.row, group, true, true, shard.sequence() + 1));
      }
    }
    if (step.hasEnded() && step.getEnded().equals(shard.links.backfill(group.id()))) {
      shard.links.finish(LinkIndex.backfillKey(group.id()));
    }
  }

  private void inherit(Inheritance answer, long itemBytes) {
    GroupSpec group = shard.linkedGroup(answer.getValue().getGroup());
    if (group != null) {
      Rows.Held held = shard.rows.get(id(answer.getItem()));
      Version owed = Version.readFrom(new ByteReader(answer.getOwed()));
      Row parent = rowOf(answer.getValue());
      Cell copy = rules.answered(held.row, held, group, owed, parent, shard.sequence() + 1);
      commitCopy(held, group, parent, copy, itemBytes);
    }
  }

  private byte[] spread(Spread spread, long itemBytes) {
    // A shard that does not keep the group will read every parent when it comes to keep it.
    GroupSpec group = shard.linkedGroup(spread.getValue().getGroup());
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
        long sequence = shard.sequence() + 1;
        Cell copy =
            spread.getOnlyHides()
                ? rules.hidden(held.row, group, parent, sequence)
                : rules.spread(held.row, held, group, parent, sequence);
        commitCopy(held, group, parent, copy, itemBytes);
      }
    }
    return items.size() < spread.getLimit() ? new byte[0] : items.getLast().utf8();
  }

  /** An item that is too large for its copy holds up neither the other items nor any token. */
  private void commitCopy(
      Rows.Held held, GroupSpec group, Row parent, @Nullable Cell copy, long itemBytes) {
    commit(
        held,
        copy == null || LargeCopies.fits(copy, held, itemBytes)
            ? copy
            : rules.withoutCopy(held.row, group, parent, shard.sequence() + 1));
  }

  private void commit(Rows.Held held, @Nullable Cell cell) {
    if (cell != null && shard.splits.owns(held.id)) {
      // A fan-out's reads of second parents must not crowd out those of live writes.
      Cell was = held.row.cell(cell.group());
      Row after =
          SecondHops.following(
              secondHops,
              held.row,
              held.row.with(cell),
              held,
              was.bulk() || !LinkRules.isUnread(was));
      for (GroupSpec second : secondHops) {
        if (after.cell(second.id()).changedAt() == after.sequence()
            && second.id() != cell.group()) {
          shard.links.move(
              held.id, Parents.of(held.row, second, held), Parents.of(after, second, held));
        }
      }
      shard.commit(held, after, cell.group(), requireNonNull(cell.latest()), nowNanos);
      // Bulk reads prove nothing harmless: a restore may have yet to load the parent.
      if (was.owed() != null && !was.bulk() && cell.owed() == null) {
        dropHarmlessLinks(shard.rows.get(held.id), requireNonNull(shard.linkedGroup(cell.group())));
      }
    }
  }

  private void dropHarmlessLinks(Rows.Held held, GroupSpec linked) {
    Configuration configuration = requireNonNull(shard.configuration());
    int group = configuration.inputsOf(linked).getLast().group();
    WriteRules.Decision decision =
        new WriteRules(configuration, held.row, held, false, shard.sequence() + 1, edition)
            .afterReadingParent(group);
    Row row = decision.row();
    if (row != null) {
      shard.indexLinks(held, row, false, edition);
      shard.commit(held, row, group, requireNonNull(decision.version()), nowNanos);
    }
  }

  private static Row rowOf(ParentValue value) {
    return Row.wrap(value.getRow().toByteArray());
  }

  private static ItemId id(ByteString utf8) {
    return ItemId.fromUtf8(utf8.toByteArray());
  }
}
