package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.ScratchFile;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.FieldEdits;
import java.io.DataInputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ids that a reading of all rows has met, with what can hide in each. One scan of staging ticks
 * off those that agree. That spares staging a random read for each row.
 */
final class Inventory implements AutoCloseable {
  private static final int CELLS_A_PAGE = 10_000;
  private static final int ROWLESS_AT_ONCE = 1000;
  private static final int MOST_REPEATED = 100_000;
  private static final long AGREES = 0;
  private static final long AGREES_WITH_NOTHING = 2;

  /** The ids that several rows have. */
  final Set<ItemId> repeated = new HashSet<>();

  private final Subject subject;
  private final Context context;
  private final GroupSpec group;
  private final Set<Integer> hiding;
  private final List<Table> tables;
  private final IdDigests digests;

  /** Each row's table, id and key, in the order in which they were read. */
  private final ScratchFile rows;

  private long count;

  Inventory(Subject subject, List<Table> tables) throws IOException {
    this.subject = subject;
    this.tables = tables;
    context = subject.context();
    group = subject.group();
    hiding = Set.copyOf(subject.hidingFields());
    digests = new IdDigests(context.scratch().get());
    rows = new ScratchFile(context.scratch().get());
  }

  /** A row that names an item. */
  void add(TableRow row) throws IOException {
    Fields fields = row.fields();
    boolean isRepeated = digests.get(row.id()) != IdDigests.ABSENT;
    if (isRepeated && repeated.size() < MOST_REPEATED) {
      repeated.add(row.id());
    }
    digests.put(
        row.id(),
        fields == null || isRepeated ? AGREES_WITH_NOTHING : digestOf(fields, row.life()));
    ByteWriter out = new ByteWriter(32).varint(tables.indexOf(row.table())).sized(row.id().utf8());
    row.key().forEach(out::string);
    rows.out().writeInt(out.size());
    rows.out().write(out.toByteArray());
    count++;
  }

  /** It is odd, and so is none of the values that have a meaning. */
  private long digestOf(Fields value, @Nullable Life life) {
    long ofFields =
        Hashing.farmHashFingerprint64().hashBytes(FieldEdits.only(value, hiding).bytes()).asLong();
    return (ofFields + (life == null ? 0 : 2L * life.hashCode())) >>> 1 | 1;
  }

  /**
   * Scans staging. A row that is there throughout a reading is met by it. So a cell from before
   * that, whose id was not met, has lost its row unless the stream brings an event for it.
   *
   * @param fence from before the reading, and before the server was seen to pass the stream
   */
  void tickOff(Fence fence, Differences differences, Suspects suspects, Tally tally)
      throws SQLException, IOException, InterruptedException {
    Map<ItemId, Predicate<Cell>> unmet = new LinkedHashMap<>();
    boolean needsLargeValues = false;
    Sweep.Cursor cursor = Sweep.Cursor.START;
    for (Future<Staging.Page> asked = scan(cursor, false); cursor != null; ) {
      Staging.Page page = Task.await(asked);
      long sequence = context.staging().sequenceOf(fence, cursor.shard());
      // A split dates every cell that it moves.
      Predicate<Cell> isNewer =
          fence.sequences().containsKey(cursor.shard())
              ? cell -> cell.changedAt() > sequence
              : cell -> cell.attestedAt() > sequence;
      cursor = cursor.after(page, context);
      if (cursor != null) {
        asked = scan(cursor, needsLargeValues);
      }
      int leftOut = 0;
      for (Staging.Item item : page.items()) {
        // An item's copy of its parent follows the parent by itself.
        if ((group.link() != null) == (item.parentName() != null)) {
          ItemId id = requireNonNullElse(item.parentName(), item.id());
          Cell cell = item.row().cell(group.id());
          long digest = digests.get(id);
          if (digest == IdDigests.ABSENT) {
            if (!item.row().isDeleted() && differences.mayNeedARow(cell)) {
              unmet.put(id, isNewer);
            }
          } else if (cell.isLeftOut() && !hiding.isEmpty()) {
            leftOut++;
          } else if (agrees(item.row(), cell, digest)) {
            digests.put(id, AGREES);
          }
        }
      }
      // Whole rows cost more to scan, and each one that is not ticked off costs far more still.
      needsLargeValues |= leftOut > page.items().size() / 100;
      if (cursor == null || unmet.size() >= CELLS_A_PAGE) {
        for (List<ItemId> ids : Iterables.partition(unmet.keySet(), ROWLESS_AT_ONCE)) {
          suspects.addRowless(rowless(ids, unmet, differences, tally));
        }
        unmet.clear();
      }
    }
  }

  private Future<Staging.Page> scan(Sweep.Cursor cursor, boolean needsLargeValues) {
    return needsLargeValues
        ? context.staging().scanWithParents(cursor.shard(), 0, cursor.from(), CELLS_A_PAGE)
        : context.staging().scanMarks(cursor.shard(), group.id(), cursor.from(), CELLS_A_PAGE);
  }

  /** Only what plainly does. {@link Differences} judges the rest. */
  private boolean agrees(Row row, Cell cell, long digest) {
    if (row.isDeleted()) {
      return !subject.isOwner();
    }
    Fields value =
        Conversions.asConfigured(
            context.configuration(), group, cell.valueOrEmpty(_ -> Fields.EMPTY));
    return cell.hasRow()
        && cell.owed() == null
        && (digest == digestOf(value, null) || digest == digestOf(value, cell.namedLife()));
  }

  /**
   * @param isNewer by id, whether its cell is from after the fence
   */
  private Map<ItemId, Row> rowless(
      List<ItemId> ids, Map<ItemId, Predicate<Cell>> isNewer, Differences differences, Tally tally)
      throws InterruptedException {
    Map<ItemId, Row> rowless = new LinkedHashMap<>();
    subject
        .read(ids)
        .forEach((id, stored) -> {
          Cell cell = stored.cell(group.id());
          if (!differences.lacksItsRow(stored)) {
            if (differences.isOfARequest(cell) && !differences.isOwn(cell)) {
              tally.noteUnchecked(
                  "some values that requests wrote have no row in the table, and are kept");
            }
          } else if (requireNonNull(isNewer.get(id)).test(cell)) {
            tally.excused++;
          } else {
            rowless.put(id, stored);
          }
        });
    return rowless;
  }

  /** Hears of a row that was not ticked off. */
  interface Rest {
    void take(Table table, List<String> key, ItemId id)
        throws SQLException, IOException, InterruptedException;
  }

  void forTheRest(Rest rest) throws SQLException, IOException, InterruptedException {
    DataInputStream file = rows.readFromStart();
    for (long left = count; left > 0; left--) {
      ByteReader in = new ByteReader(file.readNBytes(file.readInt()));
      Table table = tables.get(in.varint32());
      ItemId id = ItemId.fromUtf8(in.sized());
      if (digests.get(id) != AGREES) {
        List<String> key = new ArrayList<>();
        while (in.hasMore()) {
          key.add(in.string());
        }
        rest.take(table, key, id);
      }
    }
  }

  @Override
  public void close() throws IOException {
    digests.close();
    rows.close();
  }
}
