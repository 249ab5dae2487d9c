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
import io.freshet.runtime.Environment;
import io.freshet.simulation.World;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.LinkIndex;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.shard.ShardFormat;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.Spread;
import java.util.ArrayList;
import java.util.List;

/**
 * A real shard, whose log a test writes. The test also takes the leader's place, and so decides
 * when parents are read and when their changes spread.
 */
final class DrivenShard {
  private static final long CACHE_BYTES = 64 << 20;
  private static final int ALL = 100;

  private final Shard shard;
  private long index;

  DrivenShard(Configuration configuration) {
    Environment env = new World(1).node("a").environment();
    shard =
        new Shard(
            env,
            env.disk().openStore("shard"),
            ShardFormat.stateOf(null),
            env.workers().serial("write-back"),
            () -> CACHE_BYTES);
    apply(LogEntry.newBuilder().setConfiguration(configuration.encode()));
  }

  WriteResult write(Change change, boolean bulk) {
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

  /** All notices of an item, in the order of the feed. */
  List<Notice> notices(ItemId id) {
    List<Notice> notices = new ArrayList<>();
    for (long sequence = 1; sequence <= shard.sequence(); sequence++) {
      if (id.equals(shard.changes().entry(sequence).id())) {
        notices.addAll(shard.changes().entry(sequence).notices(id));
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
    return shard.apply(++index, entry.setFormat(ShardFormat.VERSION).build().toByteString());
  }
}
