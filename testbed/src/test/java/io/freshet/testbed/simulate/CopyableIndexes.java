package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimap;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Disk;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.search.IndexFiles;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Simulated indexes that give and take files. Each round sends all of them. */
final class CopyableIndexes implements ShardIndex.Factory {
  /**
   * @param records counts those that were applied
   * @param installs counts the starts from files
   * @param relays counts the offers of collected files
   * @param bytesARecord the memory that an open index claims for each that it has applied
   */
  record Meter(LongAdder records, LongAdder installs, LongAdder relays, long bytesARecord) {}

  private final Meter meter;
  private final ShardIndex.Factory plain;
  private final Disk disk;

  CopyableIndexes(ShardIndex.Factory plain, Environment env) {
    this(plain, env, new Meter(new LongAdder(), new LongAdder(), new LongAdder(), 0));
  }

  CopyableIndexes(ShardIndex.Factory plain, Environment env, Meter meter) {
    this.meter = meter;
    this.plain = plain;
    this.disk = env.disk();
  }

  @Override
  public ShardIndex open(int shard, Configuration configuration) {
    return new Offering((StoreIndex) plain.open(shard, configuration), meter, new LongAdder());
  }

  @Override
  public void delete(int shard, long index) {
    plain.delete(shard, index);
  }

  @Override
  public Multimap<Integer, Long> stored() {
    return plain.stored();
  }

  @Override
  public long cleanThrough(int shard, long index) {
    return 0;
  }

  @Override
  public IndexFiles.Target receiveFiles(int shard, long index) {
    List<KeyValueStore.Write> entries = new ArrayList<>();
    List<KeyValueStore.Write> arriving = new ArrayList<>();
    return new IndexFiles.Target() {
      private long sequence;
      private long sequenceOfRound;

      @Override
      public IndexFiles.Holding holding() {
        return IndexFiles.Holding.NOTHING;
      }

      @Override
      public void reserve(long heldBytes) {}

      @Override
      public void begin(IndexFiles.Round round) {
        arriving.clear();
        sequenceOfRound = round.sequence();
      }

      @Override
      public void end() {
        entries.clear();
        entries.addAll(arriving);
        sequence = sequenceOfRound;
      }

      @Override
      public IndexFiles.Source offer() {
        meter.relays.increment();
        return sourceOf(entries, sequence);
      }

      @Override
      public long sequence() {
        return sequence;
      }

      @Override
      public void write(IndexFiles.Piece piece) {
        for (ByteReader in = new ByteReader(piece.bytes()); in.hasMore(); ) {
          arriving.add(new KeyValueStore.Write(in.sized(), in.sized()));
        }
      }

      @Override
      public void install() {
        meter.installs.increment();
        delete(shard, index);
        try (KeyValueStore store = disk.openStore(StoreIndex.name(shard, index))) {
          store.write(entries);
          store.sync();
        }
      }

      @Override
      public void close() {}
    };
  }

  private static IndexFiles.Source sourceOf(List<KeyValueStore.Write> entries, long sequence) {
    Deque<ByteWriter> pieces = new ArrayDeque<>();
    for (KeyValueStore.Write entry : entries) {
      if (pieces.isEmpty() || pieces.getLast().size() > 16 << 10) {
        pieces.add(new ByteWriter(0));
      }
      pieces.getLast().sized(entry.key()).sized(requireNonNull(entry.value()));
    }
    return new IndexFiles.Source() {
      @Override
      public IndexFiles.Round begin(IndexFiles.Holding receiver) {
        return new IndexFiles.Round(0, 0, sequence, List.of());
      }

      @Override
      public IndexFiles.@Nullable Piece next() {
        return pieces.isEmpty()
            ? null
            : new IndexFiles.Piece("entries", 0, pieces.remove().toByteArray());
      }

      @Override
      public void close() {}
    };
  }

  private record Offering(StoreIndex index, Meter meter, LongAdder applied) implements ShardIndex {
    @Override
    public long heldBytes() {
      return applied.sum() * meter.bytesARecord;
    }

    @Override
    public IndexFiles.Source offerFiles() {
      List<KeyValueStore.Write> entries = new ArrayList<>();
      index.scan((key, value) -> entries.add(new KeyValueStore.Write(key, value)));
      return sourceOf(entries, index.progress().oldest());
    }

    @Override
    public Progress progress() {
      return index.progress();
    }

    @Override
    public void apply(Configuration configuration, List<ItemRecord> records, Progress progress) {
      meter.records.add(records.size());
      applied.add(records.size());
      index.apply(configuration, records, progress);
    }

    @Override
    public IndexView openView() {
      return index.openView();
    }

    @Override
    public void close() {
      index.close();
    }
  }
}
