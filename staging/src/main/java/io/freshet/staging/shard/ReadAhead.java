package io.freshet.staging.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings rows and large values into memory on workers, so that the loop need not wait for the disk.
 * It changes no result: whatever is still missing when it is used is read then.
 */
final class ReadAhead {
  /** Reads of one disk overlap. */
  private static final int WORKERS = 4;

  /** One worker's reads of rows overlap too, and share one wait for the disk. */
  private static final int LEAST_READS_OF_A_WORKER = 128;

  /** What one item lacks. A worker fills it in. */
  private static final class Lack {
    final ItemId id;
    final List<Need> needs = new ArrayList<>(1);
    final Map<Cell, Fields> values = new LinkedHashMap<>();
    final boolean lacksRow;
    Row row;

    Lack(ItemId id, @Nullable Row cached) {
      this.id = id;
      this.lacksRow = cached == null;
      this.row = cached == null ? Row.EMPTY : cached;
    }
  }

  private final Loop loop;
  private final KeyValueStore store;
  private final StoredValues storedValues;
  private final Rows rows;
  private final LongSupplier budgetBytes;
  private final List<Executor> workers;
  private final Consumer<ItemId> onRowRead;
  private final Counter rowReads;
  private int turn;

  ReadAhead(
      Environment env,
      KeyValueStore store,
      StoredValues storedValues,
      Rows rows,
      LongSupplier budgetBytes,
      Consumer<ItemId> onRowRead) {
    this.onRowRead = onRowRead;
    this.rowReads = env.meters().counter("freshet.staging.row.reads");
    this.loop = env.loop();
    this.store = store;
    this.storedValues = storedValues;
    this.rows = rows;
    this.budgetBytes = budgetBytes;
    this.workers =
        Stream.generate(() -> env.workers().prompt("staging-read")).limit(WORKERS).toList();
  }

  /** It is complete already if nothing is missing. A store that fails will again when used. */
  CompletableFuture<?> read(List<Need> needs) {
    List<Lack> lacks = lacksOf(needs);
    if (lacks.isEmpty()) {
      return completedFuture(true);
    }
    long head = rows.head();
    long stored = rows.storedThrough();
    long valueBytes = Rows.valuesShareOf(budgetBytes.getAsLong()) / WORKERS;
    int each = Math.max(LEAST_READS_OF_A_WORKER, Math.ceilDiv(lacks.size(), WORKERS));
    CompletableFuture<?> read =
        CompletableFuture.allOf(
            Lists.partition(lacks, each).stream()
                .map(part ->
                    onWorker(() -> fill(part, valueBytes))
                        .handle((_, failure) -> failure == null && keep(part, head, stored)))
                .toArray(CompletableFuture[]::new));
    Futures.guard(loop, read);
    return read;
  }

  <T> CompletableFuture<T> onWorker(Supplier<T> reading) {
    turn = (turn + 1) % WORKERS;
    return Futures.supply(loop, workers.get(turn), reading);
  }

  private List<Lack> lacksOf(List<Need> needs) {
    Map<ItemId, Lack> lacks = new LinkedHashMap<>();
    Lack last = null;
    ItemId lastNew = null;
    for (List<Need> some : Lists.partition(needs, Rows.WARMED_AT_ONCE)) {
      rows.warmFor(some);
      for (Need need : some) {
        if (last != null && last.lacksRow && last.id.equals(need.id())) {
          last.needs.add(need);
        } else if (!need.id().equals(lastNew) && rows.lacks(need)) {
          if (rows.storedIds.mayHold(need.id())) {
            last = lacks.computeIfAbsent(need.id(), id -> new Lack(id, rows.cached(id)));
            last.needs.add(need);
          } else {
            lastNew = need.id();
            // A later write-back could make the filter unsure of it.
            rows.keepStored(lastNew, Row.EMPTY, rows.head());
          }
        }
      }
    }
    if (lastNew != null) {
      rows.shrinkTo(budgetBytes.getAsLong());
    }
    return List.copyOf(lacks.values());
  }

  private boolean fill(List<Lack> lacks, long valueBytes) {
    long room = valueBytes;
    Iterator<byte @Nullable []> read =
        store
            .getRows(
                lacks.stream()
                    .filter(lack -> lack.lacksRow)
                    .map(lack -> RowKeys.row(lack.id))
                    .toList())
            .iterator();
    for (Lack lack : lacks) {
      byte[] stored = lack.lacksRow ? read.next() : null;
      lack.row = stored == null ? lack.row : Row.wrap(stored);
      for (Need need : lack.row.sequence() == 0 ? List.<Need>of() : lack.needs) {
        for (Cell cell : need.leftOutOf(lack.row)) {
          byte[] value =
              room > 0 && !lack.values.containsKey(cell)
                  ? store.get(RowKeys.largeValue(lack.id, cell.group()))
                  : null;
          if (value != null) {
            Fields plain = storedValues.unpack(value);
            lack.values.put(cell, plain);
            room -= plain.bytes().length;
          }
        }
      }
    }
    return true;
  }

  private boolean keep(List<Lack> lacks, long headWhenAsked, long storedWhenAsked) {
    for (Lack lack : lacks) {
      if (lack.lacksRow) {
        rows.keepStored(lack.id, lack.row, headWhenAsked);
        rowReads.increment();
        onRowRead.accept(lack.id);
      }
      lack.values.forEach((cell, value) -> rows.keepStored(cell, value, storedWhenAsked));
    }
    rows.shrinkTo(budgetBytes.getAsLong());
    return true;
  }
}
