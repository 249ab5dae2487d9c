package io.freshet.testbed.queries;

import static java.util.Objects.requireNonNull;

import io.freshet.assembly.RecordBuilder;
import io.freshet.cli.cluster.Quillmarket;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.ShardIndexes;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Dice;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Mix;
import io.freshet.testbed.workload.Write;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's shards of the Quillmarket catalogue, fed directly with the live mix of changes. */
final class ChangingIndexes implements AutoCloseable {
  static final Configuration CONFIGURATION = Configuration.parse(Quillmarket.yaml());
  private static final int GENERATION = 2000;
  private static final int RARE_ITEMS = 3328;
  private static final int RARE_ITEMS_PER_VECTOR = 13;
  private static final long FIRST_BULK_VERSION = 1L << 40;

  private final Catalogue catalogue;
  private final ChangeStream changes;
  private final int items;
  private final Load load;
  private final @Nullable PackageList text;
  private final RecordBuilder builder = new RecordBuilder(CONFIGURATION);
  private final ShardIndexes factory;
  private final List<ShardIndex> shards = new ArrayList<>();
  private final NavigableMap<Integer, IndexView> views = new TreeMap<>();

  /** One for each item loaded, then one for each change. */
  private long sequence;

  private long qualityRows;
  private final LongSummaryStatistics writerNanos = new LongSummaryStatistics();
  private boolean isLoaded;

  /** How much is loaded and changed before anything is timed. */
  enum Load {
    /** Every group, and two changes for each item. */
    FULL("", 2),
    /** Every group, and a change for every tenth item. */
    DENSE("-dense", 0.1),
    /** The same with vectors that have no topics, so that no cluster can be skipped. */
    NOISE("-noise", 0.1),
    /** No vectors, and a change for every tenth item. */
    QUICK("-quick", 0.1);

    private final String suffix;
    private final double changesAnItem;

    Load(String suffix, double changesAnItem) {
      this.suffix = suffix;
      this.changesAnItem = changesAnItem;
    }
  }

  /** Loads the catalogue and changes it, unless an earlier run left it in the folder. */
  ChangingIndexes(
      Path folder, long seed, int items, int shardCount, Load load, @Nullable PackageList text) {
    this.load = load;
    this.text = text;
    this.catalogue = new Catalogue(seed);
    this.changes = new ChangeStream(seed, items, Mix.QUILLMARKET);
    this.items = items;
    this.factory =
        new ShardIndexes(
            folder.resolve(
                seed
                    + "-"
                    + items
                    + "-"
                    + shardCount
                    + load.suffix
                    + (text == null ? "" : "-packages")),
            Runtime.getRuntime().maxMemory());
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(factory.open(shard, CONFIGURATION));
    }
    sequence = shards.stream().mapToLong(shard -> shard.progress().newest()).max().orElseThrow();
    apply(List.of());
    while (sequence < items) {
      int first = (int) sequence;
      sequence = Math.min(items, sequence + GENERATION);
      apply(IntStream.range(first, (int) sequence).parallel().mapToObj(this::loaded).toList());
    }
    while (sequence < (1 + load.changesAnItem) * items) {
      change(GENERATION);
    }
    addRareCategory();
    isLoaded = true;
  }

  /** As many items as a run's probes have. As there, few of them have a vector. */
  private void addRareCategory() {
    List<ItemRecord> records = new ArrayList<>();
    for (int item = -RARE_ITEMS; item < 0; item++) {
      Row row = Row.EMPTY;
      sequence++;
      for (Group group : List.of(Group.CATALOG, Group.MODERATION, Group.EMBEDDING)) {
        if (group != Group.EMBEDDING || item % RARE_ITEMS_PER_VECTOR == 0) {
          row = row.with(cell(Write.put(item, group, /* version= */ 2), sequence));
        }
      }
      records.add(builder.build(ItemId.of(Items.id(item)), row));
    }
    apply(records);
  }

  /** The CPU that applying a generation and opening its views has taken since the load. */
  long meanMicros() {
    return (long) writerNanos.getAverage() / 1000;
  }

  SortedMap<Integer, IndexView> views() {
    return views;
  }

  /** Applies the next changes as one generation, and opens new views. */
  void change(int count) {
    Map<ItemId, Row> rows = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      Write write = changes.at(sequence++ - items);
      ItemId id = ItemId.of(Items.id(write.item()));
      Row row = rows.computeIfAbsent(id, this::held);
      if (!row.isDeleted()) {
        rows.put(
            id,
            write.kind() == Write.Kind.DELETE
                ? Row.tombstone(sequence, Version.of(write.version()))
                : row.with(cell(write, sequence)));
      }
    }
    apply(
        rows.entrySet().stream().map(row -> builder.build(row.getKey(), row.getValue())).toList());
  }

  /** Gives the next items, in the order of a bulk table, new quality scores as one generation. */
  void loadQuality(int count) {
    List<ItemRecord> records = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int item = (int) (qualityRows % items);
      Write write = Write.put(item, Group.QUALITY, FIRST_BULK_VERSION + qualityRows++ / items);
      ItemId id = ItemId.of(Items.id(item));
      Row row = held(id);
      if (!row.isDeleted() && !row.equals(Row.EMPTY)) {
        records.add(builder.build(id, row.with(cell(write, ++sequence))));
      }
    }
    apply(records);
  }

  private Row held(ItemId id) {
    ItemRecord record = requireNonNull(views.get(shardOf(id))).get(id);
    return record == null ? Row.EMPTY : record.row();
  }

  private ItemRecord loaded(int item) {
    Row row = Row.EMPTY;
    for (Group group : Group.ALL) {
      if (load != Load.QUICK || group != Group.EMBEDDING) {
        row = row.with(cell(Write.put(item, group, ChangeStream.FIRST_VERSION), item + 1L));
      }
    }
    return builder.build(ItemId.of(Items.id(item)), row);
  }

  private Cell cell(Write write, long changedAt) {
    List<Object> values = catalogue.values(write.item(), write.group(), write.version());
    if (load == Load.NOISE && values.getFirst() instanceof float[] vector) {
      Dice dice = new Dice(catalogue.seed(), write.item(), write.version());
      for (int i = 0; i < vector.length; i++) {
        vector[i] = dice.nextFloat() - 0.5f;
      }
    }
    Fields fields = Fields.of(text == null ? values.toArray() : text.replaceText(write, values));
    return new Cell(
        write.group().id(), changedAt, Version.of(write.version()), null, false, 0, fields);
  }

  private void apply(List<ItemRecord> records) {
    Map<Integer, List<ItemRecord>> byShard =
        records.stream().collect(Collectors.groupingBy(record -> shardOf(record.id())));
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    // Once it is timed, all the writer's work stays on this thread.
    IntStream numbers = IntStream.range(0, shards.size());
    (isLoaded ? numbers : numbers.parallel())
        .forEach(shard ->
            shards
                .get(shard)
                .apply(
                    CONFIGURATION,
                    byShard.getOrDefault(shard, List.of()),
                    new Progress(sequence, sequence)));
    for (int shard = 0; shard < shards.size(); shard++) {
      IndexView older = views.put(shard, shards.get(shard).openView());
      if (older != null) {
        older.release();
      }
    }
    if (isLoaded) {
      writerNanos.accept(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    }
  }

  private int shardOf(ItemId id) {
    return (int) ((Integer.toUnsignedLong(id.hash()) * shards.size()) >>> Integer.SIZE);
  }

  @Override
  public void close() {
    views.values().forEach(IndexView::release);
    shards.forEach(ShardIndex::close);
    factory.close();
  }
}
