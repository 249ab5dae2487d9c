package io.freshet.testbed.index;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.freshet.assembly.RecordBuilder;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.search.Progress;
import io.freshet.search.replica.RecordBatch;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes the generations that assemblers would publish for a workload to a file, ahead of time, so
 * that making them is not counted. The file is a series of rounds, each a generation for every
 * shard.
 */
final class Recording implements Closeable {
  private final DataOutputStream out;
  private final Catalogue catalogue;
  private final RecordBuilder builder;
  private final int shards;
  private final Map<Integer, Row> rows = new HashMap<>();
  private final Set<Integer> changed = new LinkedHashSet<>();
  private long sequence;

  Recording(Path file, Configuration configuration, Catalogue catalogue, int shards)
      throws IOException {
    this.out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    this.catalogue = catalogue;
    this.builder = new RecordBuilder(configuration);
    this.shards = shards;
  }

  /** One shard's part of a round, as read back. */
  record Generation(Progress reached, List<ItemRecord> records) {
    static Generation readFrom(DataInputStream in) throws IOException {
      long sequence = in.readLong();
      byte[] records = new byte[in.readInt()];
      in.readFully(records);
      return new Generation(
          new Progress(sequence, sequence),
          RecordBatch.decode(UnsafeByteOperations.unsafeWrap(records)));
    }
  }

  /** A round that creates these items with all their groups. */
  void addLoad(int from, int to) throws IOException {
    for (int item = from; item < to; item++) {
      for (Group group : Group.ALL) {
        stage(Write.put(item, group, ChangeStream.FIRST_VERSION));
      }
    }
    endRound();
  }

  /** Gives items a new quality score, as the rows of a bulk load do. They join the next round. */
  void addScores(long from, long to, int items) {
    for (long number = from; number < to; number++) {
      stage(Write.put((int) (number % items), Group.QUALITY, ChangeStream.version(number)));
    }
  }

  void addChanges(ChangeStream stream, long from, long to) throws IOException {
    for (long number = from; number < to; number++) {
      stage(stream.at(number));
    }
    endRound();
  }

  private void stage(Write write) {
    Row row = rows.getOrDefault(write.item(), Row.EMPTY);
    Version version = Version.of(write.version());
    int group = write.group().id();
    if (row.isDeleted() || !version.isAfter(row.cell(group).version())) {
      return;
    }
    sequence++;
    changed.add(write.item());
    if (write.kind() == Write.Kind.DELETE) {
      rows.put(write.item(), Row.tombstone(sequence, version));
    } else {
      Fields value = catalogue.fields(write.item(), write.group(), write.version());
      rows.put(write.item(), row.with(new Cell(group, sequence, version, null, false, 0, value)));
    }
  }

  private void endRound() throws IOException {
    List<RecordBatch> batches = Stream.generate(() -> new RecordBatch(1024)).limit(shards).toList();
    for (int item : changed) {
      ItemId id = ItemId.of(Items.id(item));
      Row row = requireNonNull(rows.get(item));
      int shard = (int) ((Integer.toUnsignedLong(id.hash()) * shards) >>> Integer.SIZE);
      batches.get(shard).add(builder.build(id, row));
      rows.put(item, row.withoutLargeValues());
    }
    changed.clear();
    for (RecordBatch batch : batches) {
      out.writeLong(sequence);
      out.writeInt(batch.encoded().size());
      batch.encoded().writeTo(out);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
