package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A row of Debezium's has every column that is captured, even one that is NULL. So a mapped column
 * that the table's earlier events had, and that a later one lacks, has an unknown value, and that
 * event is a dead letter. Events from before a column was added lack it too, and leave its field
 * empty. Any thread may call.
 */
public final class VanishedColumns {
  public static final String REMEDY =
      "If it is a generated column of PostgreSQL, map the columns that it is computed from, or make"
          + " it a plain one and take a snapshot. If it was dropped, renamed or excluded, correct"
          + " the group's fields or paths, and replay the letters";

  /**
   * @param since by column, a time of the database's at which the table had it
   */
  record Seen(Map<String, Long> since) {
    Seen with(Seen other) {
      Map<String, Long> both = new HashMap<>(since);
      other.since.forEach((column, millis) -> both.merge(column, millis, Math::min));
      return new Seen(both);
    }
  }

  private final Map<FieldSpec, String> columns;
  private final Set<String> names;

  /** By the hash of the table's name. */
  private final Map<Integer, Seen> tables = new ConcurrentHashMap<>();

  /** The tables whose entry was made before an upgrade was finished, and so is not stored. */
  private final Set<Integer> unstored = ConcurrentHashMap.newKeySet();

  /**
   * @param columns by field, the column that fills it
   */
  public VanishedColumns(Map<FieldSpec, String> columns) {
    this.columns = columns;
    names = Set.copyOf(columns.values());
  }

  public List<Reading> passed(Context context, String source, List<Reading> readings)
      throws InterruptedException {
    List<Target> lacking = new ArrayList<>();
    Set<Integer> refreshed = new HashSet<>();
    for (Reading reading : readings) {
      if (bringsARow(reading) && reading.event() instanceof RowEvent event) {
        note(context, source, event, refreshed);
        if (!event.row().absent().isEmpty()) {
          lacking.add(requireNonNull(reading.target()));
        }
      }
    }
    if (lacking.isEmpty()) {
      return readings;
    }
    Map<Target, Row> rows = Target.read(context, lacking, cell -> cell);
    return readings.stream().map(reading -> judged(reading, rows)).toList();
  }

  private static boolean bringsARow(Reading reading) {
    return reading.event().log() != null
        && reading.change() instanceof Change.Valued value
        && !(value instanceof Change.Remove);
  }

  /** Another node may have seen the column that this event lacks. */
  private void note(Context context, String source, RowEvent event, Set<Integer> refreshed)
      throws InterruptedException {
    Change.Place place = event.inStream();
    Seen known = tables.get(place.table());
    if (known != null
        && known.since().keySet().containsAll(names)
        && !(unstored.contains(place.table()) && context.isSince07())) {
      return;
    }
    Seen seen = known != null ? known : new Seen(Map.of());
    Map<String, Long> shown = new HashMap<>();
    if (place.sourceMillis() != 0) {
      Sets.difference(
              Sets.difference(names, seen.since().keySet()), Set.copyOf(event.row().absent()))
          .forEach(column -> shown.put(column, place.sourceMillis()));
    }
    if (!refreshed.add(place.table()) && shown.isEmpty()) {
      return;
    }
    Seen all = seen.with(new Seen(shown));
    if (context.isSince07()) {
      String key = "sources/columns/" + source + "/" + place.table();
      tables.put(
          place.table(),
          new Stored<>(context.metadata(), key, Seen.class)
              .update(stored -> stored == null ? all : stored.with(all)));
      unstored.remove(place.table());
    } else {
      tables.put(place.table(), all);
      unstored.add(place.table());
    }
  }

  private Reading judged(Reading reading, Map<Target, Row> rows) {
    if (!bringsARow(reading)
        || !(reading.event() instanceof RowEvent event)
        || event.row().absent().isEmpty()) {
      return reading;
    }
    Change.Valued value = (Change.Valued) requireNonNull(reading.change());
    String column =
        vanishedIn(event, requireNonNull(rows.get(reading.target())).cell(value.group()));
    if (column == null) {
      return reading;
    }
    String reason =
        "the row lacks the column %s, which its table had before, so its value is unknown. %s"
            .formatted(Names.quote(column), REMEDY);
    Rejection rejection = new Rejection(value.id(), value.group(), value.version(), reason);
    return new Reading(event, null, rejection, reading.first());
  }

  private @Nullable String vanishedIn(RowEvent event, Cell cell) {
    Change.Place place = event.inStream();
    Map<String, Long> since = requireNonNull(tables.get(place.table())).since();
    Change.Place stored = cell.marks().valueAt();
    boolean followsStored =
        stored != null && stored.table() == place.table() && place.wasMadeAfter(stored);
    Fields value = followsStored ? cell.valueOrEmpty(_ -> Fields.EMPTY) : Fields.EMPTY;
    return columns.entrySet().stream()
        .filter(each -> event.row().absent().contains(each.getValue()))
        .filter(each ->
            place.sourceMillis() > since.getOrDefault(each.getValue(), Long.MAX_VALUE)
                || value.get(each.getKey().id()) != null)
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }
}
