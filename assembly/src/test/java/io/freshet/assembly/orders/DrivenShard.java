package io.freshet.assembly.orders;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import io.freshet.runtime.Environment;
import io.freshet.simulation.World;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.ChangeLog;
import io.freshet.staging.shard.LinkIndex;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.shard.ShardFormat;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Erasure;
import io.freshet.staging.wire.Fill;
import io.freshet.staging.wire.Filling;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.Lineage;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.MovedRows;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.ShardState;
import io.freshet.staging.wire.SplitStep;
import io.freshet.staging.wire.Spread;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Assertions;

/**
 * A real shard, whose log a test writes. The test also takes the leader's place, and so decides
 * when parents are read and when their changes spread.
 */
final class DrivenShard {
  private static final long CACHE_BYTES = 64 << 20;
  private static final int ALL = 100;

  private static final int FORMAT_OF_06 = 8;

  private final Configuration configuration;
  private final Shard shard;
  private final Set<ItemId> written = new LinkedHashSet<>();
  private int format;
  private long index;

  /** The feed has given the notices up to this sequence. */
  private long noticed;

  /**
   * @param isUpgraded false to begin with the rules of release 0.6.0
   */
  DrivenShard(Configuration configuration, boolean isUpgraded) {
    this(configuration, isUpgraded ? ShardFormat.VERSION : FORMAT_OF_06, ShardFormat.stateOf(null));
  }

  private DrivenShard(Configuration configuration, int format, ShardState first) {
    Environment env = new World(1).node("a").environment();
    this.configuration = configuration;
    this.format = format;
    this.shard =
        new Shard(
            env,
            env.disk().openStore("shard"),
            first,
            env.workers().serial("write-back"),
            () -> CACHE_BYTES);
    apply(LogEntry.newBuilder().setConfiguration(configuration.encode()));
  }

  void upgrade() {
    format = ShardFormat.VERSION;
  }

  void erase(ItemId id) {
    apply(
        LinkBatch.newBuilder()
            .setErasure(Erasure.newBuilder().addIds(ByteString.copyFrom(id.utf8()))));
  }

  /**
   * A new shard with a backup of this one. The item comes first, and reads its parents too early.
   */
  DrivenShard restored(ItemId item) {
    DrivenShard restored = new DrivenShard(configuration, format, ShardFormat.stateOf(null));
    saved(item).forEach(cell -> restored.write(cell, true));
    restored.readParents(item);
    for (ItemId parent : written.stream().filter(Parents::isParent).toList()) {
      saved(parent).forEach(cell -> restored.write(Parents.address(cell), true));
    }
    restored.spread();
    restored.readParents(item);
    return restored;
  }

  /** A backup has no item's copy of its parent. */
  private List<Change> saved(ItemId id) {
    Row row = row(id);
    boolean isParent = Parents.isParent(id);
    BlockWriter block = new BlockWriter(configuration);
    for (Cell cell : row.cells()) {
      if (isParent || configuration.group(cell.group()).link() == null) {
        block.add(new Change.RestoreCell(isParent ? id.name() : id, cell, row.deletedAt()));
      }
    }
    return List.copyOf(BlockReader.read(configuration, block.finish(), Assertions::fail));
  }

  /** The child of a split that takes all rows. */
  DrivenShard split() {
    ShardState filling =
        ShardFormat.stateOf(null).toBuilder()
            .setLineage(Lineage.newBuilder().setFilling(Filling.getDefaultInstance()))
            .build();
    DrivenShard child = new DrivenShard(configuration, format, filling);
    ByteWriter rows = new ByteWriter(1024);
    written.forEach(id -> rows.sized(id.utf8()).sized(row(id).bytes()));
    Fill.Builder fill =
        Fill.newBuilder()
            .setNext(Filling.newBuilder().setStep(1))
            .setAsOf(shard.sequence())
            .setSealedAt(shard.sequence())
            .addRows(MovedRows.newBuilder().setRows(rows.toByteString()));
    shard.linkedGroups().forEach(group -> fill.addIndexedLinks(group.id()));
    child.apply(Batch.newBuilder().setSplit(SplitStep.newBuilder().setFill(fill)));
    child.written.addAll(written);
    child.noticed = child.shard.sequence();
    return child;
  }

  WriteResult write(Change change, boolean bulk) {
    written.add(change.id());
    ByteWriter out = new ByteWriter(64);
    ChangeCodec.write(out, change);
    ByteString decisions =
        apply(Batch.newBuilder().setCount(1).setBulk(bulk).setChanges(out.toByteString()));
    return ChangeCodec.readResult(new ByteReader(decisions), 0, 0);
  }

  Row row(ItemId id) {
    return shard.wholeRow(id);
  }

  /** Whether a lookup would be asked for the item's group. */
  boolean owes(ItemId id, int group) {
    return shard.debts().owing(group, false, null, ALL).contains(id)
        || shard.debts().owing(group, true, null, ALL).contains(id);
  }

  /** The item's notices since the last call, in the order of the feed. */
  List<Notice> newNotices(ItemId id) {
    List<Notice> notices = new ArrayList<>();
    while (noticed < shard.sequence()) {
      ChangeLog.Entry entry = shard.changes().entry(++noticed);
      if (id.equals(entry.id())) {
        notices.addAll(entry.notices(id));
      }
    }
    return notices;
  }

  /** Gives every parent's change to its items. */
  void spread() {
    for (LinkIndex.Unspread change : shard.links().unspread(0, ALL)) {
      apply(
          LinkBatch.newBuilder()
              .addSpreads(
                  Spread.newBuilder()
                      .setParent(ByteString.copyFrom(change.parent().utf8()))
                      .setValue(valueOf(change.parent()))
                      .setLimit(ALL))
              .addFinished(ByteString.copyFrom(change.key())));
    }
  }

  /** Reads the parents that the item's listed debts ask for, and then those that these name. */
  void readParents(ItemId id) {
    for (long before = -1; before != shard.sequence(); ) {
      before = shard.sequence();
      shard.linkedGroups().forEach(group -> readParent(id, group));
    }
  }

  private void readParent(ItemId id, GroupSpec group) {
    Row row = row(id);
    Cell cell = row.cell(group.id());
    ItemId parent = Parents.of(row, group, other -> row.cell(other).fields());
    if (owes(id, group.id()) && LinkRules.isUnread(cell) && parent != null) {
      ByteWriter owed = new ByteWriter(16);
      cell.owed().writeTo(owed);
      apply(
          LinkBatch.newBuilder()
              .addInheritances(
                  Inheritance.newBuilder()
                      .setItem(ByteString.copyFrom(id.utf8()))
                      .setOwed(owed.toByteString())
                      .setValue(valueOf(parent))));
    }
  }

  private ParentValue.Builder valueOf(ItemId parent) {
    return ParentValue.newBuilder()
        .setGroup(Parents.groupOf(parent))
        .setRow(ByteString.copyFrom(row(parent).bytes()));
  }

  private void apply(LinkBatch.Builder links) {
    apply(Batch.newBuilder().setLinks(links));
  }

  private ByteString apply(Batch.Builder batch) {
    return apply(LogEntry.newBuilder().addBatches(batch)).getFirst();
  }

  private List<ByteString> apply(LogEntry.Builder entry) {
    return shard.apply(++index, entry.setFormat(format).build().toByteString());
  }
}
