package io.freshet.search.index.records;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A shard's records by ordinal, and its ordinals by id. Methods that take a snapshot are for any
 * thread, and the others for the writer.
 */
public final class RecordStore implements Closeable {
  /** A record without its large values. */
  public record Head(int ordinal, ItemRecord record) {}

  /** The order is part of the disk format. */
  private static final List<Visibility> VISIBILITIES =
      List.of(Visibility.VISIBLE, Visibility.HIDDEN, Visibility.DELETED);

  private static final int HEAD_SLOT = 0;
  private static final byte[] NO_BYTES = {};

  private final Workspace space;
  private final Column hashes;
  private final OrdinalTable ordinals = new OrdinalTable();

  // Heads are small and every change rewrites one, so they get more room and less copying.
  private final RecordLog heads;
  private final RecordLog values;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  public RecordStore(Workspace space) {
    this.space = space;
    hashes = space.columns().column("id hash");
    heads = new RecordLog(space, "heads", 0.25);
    values = new RecordLog(space, "values", 0.55);
  }

  /** Opens what {@link #checkpoint} described, or an empty store. */
  public void open(@Nullable ByteReader saved) throws IOException {
    heads.open(saved);
    values.open(saved);
    for (int ordinal = 0; ordinal < space.columns().items(); ordinal++) {
      ordinals.add((int) hashes.get(ordinal), ordinal);
    }
  }

  /** Each item's {@link ItemId#hash}, unsigned. */
  public Column hashes() {
    return hashes;
  }

  /** Gives a new item its ordinal. Its head must be put next. */
  public int add(ItemId id) {
    int ordinal = space.columns().addItem();
    hashes.set(ordinal, Integer.toUnsignedLong(id.hash()));
    ordinals.add(id.hash(), ordinal);
    return ordinal;
  }

  /**
   * Finds the heads that some records will replace, null for a new item. Each step is taken for all
   * of them in one loop, so that their cache misses overlap.
   */
  public @Nullable Head[] findAll(List<ItemRecord> records) {
    long sum = 0;
    for (ItemRecord record : records) {
      sum += ordinals.touch(record.id().hash());
    }
    long[] addresses = new long[records.size()];
    for (int i = 0; i < addresses.length; i++) {
      int ordinal = ordinals.guess(records.get(i).id().hash());
      if (ordinal >= 0) {
        addresses[i] = heads.addressOf(HEAD_SLOT, ordinal);
        sum += space.columns().touch(ordinal);
      }
    }
    for (long address : addresses) {
      sum += heads.touch(address);
    }
    touched = sum;
    @Nullable Head[] found = new Head[addresses.length];
    for (int i = 0; i < found.length; i++) {
      found[i] = find(records.get(i).id());
    }
    return found;
  }

  /** Brings some large values into the cache. Each is named by an ordinal followed by a group. */
  public void prefetchValues(int[] wanted, int length) {
    long[] addresses = new long[length / 2];
    for (int i = 0; i < addresses.length; i++) {
      addresses[i] = values.addressOf(wanted[2 * i + 1], wanted[2 * i]);
    }
    long sum = 0;
    for (long address : addresses) {
      sum += values.touch(address);
    }
    touched = sum;
  }

  public @Nullable Head find(ItemId id) {
    return ordinals.find(id.hash(), ordinal -> ifOf(id, head(ordinal)));
  }

  public @Nullable Head find(ItemId id, Snapshot snapshot) {
    return ordinals.find(
        id.hash(),
        ordinal -> ordinal < snapshot.items() ? ifOf(id, head(ordinal, snapshot)) : null);
  }

  private static @Nullable Head ifOf(ItemId id, Head head) {
    return head.record().id().equals(id) ? head : null;
  }

  public Head head(int ordinal) {
    return decode(ordinal, heads.get(HEAD_SLOT, ordinal));
  }

  public Head head(int ordinal, Snapshot snapshot) {
    return decode(ordinal, heads.get(HEAD_SLOT, ordinal, snapshot));
  }

  /** The value of one of the item's cells, also if the cell leaves it out. */
  public @Nullable Fields value(int ordinal, Cell cell) {
    return cell.isLeftOut() ? decodeValue(values.get(cell.group(), ordinal)) : cell.fields();
  }

  public @Nullable Fields value(int ordinal, int group, Snapshot snapshot) {
    byte[] large = values.get(group, ordinal, snapshot);
    return large != null
        ? decodeValue(large)
        : head(ordinal, snapshot).record().row().cell(group).fields();
  }

  /** The head's record with the large values of some groups. */
  public ItemRecord complete(Head head, IntPredicate groups, Snapshot snapshot) {
    ItemRecord record = head.record();
    Row row = record.row();
    for (Cell cell : row.cells()) {
      if (cell.isLeftOut() && groups.test(cell.group())) {
        row =
            row.with(
                cell.withFields(requireNonNull(value(head.ordinal(), cell.group(), snapshot))));
      }
    }
    return new ItemRecord(record.id(), record.visibility(), row);
  }

  /** Stores a cell's value if it is large, and otherwise drops any large one that the group had. */
  public void putValue(int ordinal, Cell cell) throws IOException {
    if (cell.carriesLargeValue()) {
      values.put(cell.group(), ordinal, NO_BYTES, requireNonNull(cell.fields()).bytes());
    } else {
      values.remove(cell.group(), ordinal);
    }
  }

  public void putHead(int ordinal, ItemRecord record) throws IOException {
    byte[] id = record.id().utf8();
    byte[] row = record.row().withoutLargeValues().bytes();
    ByteWriter start = new ByteWriter(id.length + 24);
    start.varint(VISIBILITIES.indexOf(record.visibility())).sized(id).varint(row.length);
    heads.put(HEAD_SLOT, ordinal, start.toByteArray(), row);
  }

  private static Fields decodeValue(byte[] entry) {
    return Fields.wrap(Arrays.copyOfRange(entry, LogFile.HEADER_BYTES, entry.length));
  }

  private static Head decode(int ordinal, byte @Nullable [] encoded) {
    ByteReader in = new ByteReader(requireNonNull(encoded, "an item without a head"));
    in.skip(LogFile.HEADER_BYTES);
    Visibility visibility = VISIBILITIES.get(in.varint32());
    return new Head(
        ordinal, new ItemRecord(ItemId.fromUtf8(in.sized()), visibility, Row.wrap(in.sized())));
  }

  public void upkeep() throws IOException {
    heads.upkeep();
    values.upkeep();
  }

  /** Describes the store as it is, and gives a task for any thread that makes it durable. */
  public IORunnable checkpoint(ByteWriter out) {
    IORunnable saveHeads = heads.checkpoint(out);
    IORunnable saveValues = values.checkpoint(out);
    return () -> {
      saveHeads.run();
      saveValues.run();
    };
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(heads, values);
  }
}
