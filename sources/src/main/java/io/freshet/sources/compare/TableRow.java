package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of a table, as the source's reader has understood it.
 *
 * @param key the texts by which a query finds it again
 * @param item null if it names none, or says itself that it is deleted
 * @param fields null if it does not fit them, for the reason in {@code flaw}
 * @param version that of a column; null if the database's log orders the group
 * @param tableHash its table, as places name it
 */
record TableRow(
    Table table,
    List<String> key,
    @Nullable ItemId item,
    @Nullable Fields fields,
    @Nullable Version version,
    @Nullable Life life,
    int tableHash,
    String flaw) {
  static final Version UNVERSIONED = Version.of(0);

  static TableRow of(Table table, List<String> key, Reading reading) {
    Change.Valued value =
        reading.change() instanceof Change.Valued valued && !(valued instanceof Change.Remove)
            ? valued
            : null;
    Rejection rejection = reading.rejection();
    return new TableRow(
        table,
        key,
        value != null ? value.id() : rejection != null ? rejection.id() : null,
        value == null ? null : value.fields(),
        value == null || value.version().equals(UNVERSIONED) ? null : value.version(),
        reading.event().life(),
        requireNonNull(reading.event().inStream()).table(),
        rejection == null ? "" : rejection.reason());
  }

  ItemId id() {
    return requireNonNull(item);
  }
}
