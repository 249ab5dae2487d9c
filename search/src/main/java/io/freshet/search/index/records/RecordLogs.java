package io.freshet.search.index.records;

import io.freshet.packing.ValuePacking;
import java.util.List;

/**
 * Where a shard's records are.
 *
 * @param packed every item's {@link PackedRecord}
 * @param amendments the {@link Amendment} of each item that has changed since
 * @param values the large values that have changed since, with their group as the slot
 * @param longIds see {@link Ids}
 */
record RecordLogs(
    RecordLog packed,
    RecordLog amendments,
    RecordLog values,
    RecordLog longIds,
    ValuePacking packing) {
  static final int ONLY_SLOT = 0;
  static final List<String> FOLDERS = List.of("records", "amendments", "values", "ids");

  List<RecordLog> all() {
    return List.of(packed, amendments, values, longIds);
  }
}
