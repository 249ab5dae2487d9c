package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.MovedRows;
import io.freshet.staging.wire.Spread;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Works out what applying some batches will read, and has it read ahead. */
final class BatchNeeds {
  private static final int MOST_WRITERS = 256;

  private final Shard shard;
  private final ReadAhead reader;
  private final List<Need> needs = new ArrayList<>();
  private final List<CompletableFuture<?>> reads = new ArrayList<>();

  /** The first write of each writer whose window is closed. */
  private final Map<String, Change.WriterSeq> writers = new LinkedHashMap<>();

  /** The groups whose old value every change is compared with. */
  private final BitSet inputs = new BitSet();

  BatchNeeds(Shard shard, ReadAhead reader) {
    this.shard = shard;
    this.reader = reader;
    for (GroupSpec group : shard.groups()) {
      if (group.derive() != null) {
        group.inputs().forEach(input -> inputs.set(input.group()));
      }
    }
    for (GroupSpec group : shard.linkedGroups()) {
      inputs.set(group.id());
      inputs.set(requireNonNull(group.link()).group());
    }
  }

  /**
   * @param changes by batch
   */
  CompletableFuture<?> read(List<Batch> batches, List<List<Change>> changes) {
    changes.forEach(some -> some.forEach(change -> add(change.unplaced())));
    batches.forEach(this::add);
    reads.add(reader.read(needs));
    if (!writers.isEmpty()) {
      List<Change.WriterSeq> writes = List.copyOf(writers.values());
      reads.add(
          reader
              .onWorker(() -> WriterWindows.readFor(shard.store, writes))
              // A store that fails will again when it is used.
              .exceptionally(_ -> List.of())
              .thenAccept(shard.sideKeys.keeperOfReads()));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
  }

  private void add(Change change) {
    needs.add(needOf(change));
    Change.WriterSeq once = Shard.writerSeqOf(change);
    if (once != null && writers.size() < MOST_WRITERS && !shard.writers.isOpen(once.writer())) {
      writers.putIfAbsent(once.writer(), once);
    }
  }

  private void add(Batch batch) {
    batch
        .getLinks()
        .getInheritancesList()
        .forEach(answer -> needs.add(Need.row(id(answer.getItem()))));
    batch.getLinks().getSpreadsList().forEach(this::add);
    batch.getLinks().getErasure().getIdsList().forEach(id -> needs.add(Need.wholeRow(id(id))));
    batch.getLinks().getBackfill().getStaleList().forEach(id -> needs.add(Need.wholeRow(id(id))));
    batch.getSplit().getDrop().getIdsList().forEach(id -> needs.add(Need.row(id(id))));
    for (MovedRows moved : batch.getSplit().getFill().getRowsList()) {
      for (ByteReader in = new ByteReader(moved.getRows()); in.hasMore(); in.skip(in.varint32())) {
        needs.add(Need.row(ItemId.fromUtf8(in.sized())));
      }
    }
  }

  private Need needOf(Change change) {
    return switch (change) {
      // Only a resend is compared with the stored value, and a small one is in its row.
      case Change.Put put when !inputs.get(put.group()) && put.fields().unstated() == null ->
          put.fields().bytes().length <= Cell.MAX_INLINE_BYTES
              ? Need.row(put.id())
              : new Need(put.id(), put.group(), put.version());
      case Change.Rederive _ -> Need.wholeRow(change.id());
      case Change _ when change.deletes() && !shard.linkedGroups().isEmpty() ->
          Need.wholeRow(change.id());
      default -> Need.value(change.id(), change.group());
    };
  }

  /** Its items are not named, so the index of links is read first. */
  private void add(Spread spread) {
    GroupSpec group = shard.linkedGroup(spread.getValue().getGroup());
    if (group == null || group.link() == null) {
      return;
    }
    int linking = group.link().group();
    boolean isFirstHop =
        shard.linkedGroups().stream().anyMatch(other -> other.dependsOn(group.id()));
    ItemId after = spread.getAfter().isEmpty() ? null : id(spread.getAfter());
    reads.add(
        reader
            .onWorker(
                () -> shard.links.storedItems(id(spread.getParent()), after, spread.getLimit()))
            .thenCompose(items ->
                reader.read(
                    items.stream()
                        .map(item -> isFirstHop ? Need.wholeRow(item) : Need.value(item, linking))
                        .toList())));
  }

  private static ItemId id(ByteString utf8) {
    return ItemId.fromUtf8(utf8.toByteArray());
  }
}
