package io.freshet.server.warm;

import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import java.util.List;
import java.util.Objects;

/** Some real rows, which give made-up traffic the fields, words and sizes of the real one. */
record Sample(Configuration configuration, List<Row> rows) {
  /** Larger values would only slow a rehearsal down. */
  private static final int MAX_VALUE_BYTES = 32 << 10;

  List<Fields> valuesOf(GroupSpec group) {
    return rows.stream()
        .map(row -> row.cell(group.id()).fields())
        .filter(Objects::nonNull)
        .filter(fields -> fields.bytes().length <= MAX_VALUE_BYTES)
        .map(
            fields -> configuration.isReshaped(group) ? Conversions.convert(group, fields) : fields)
        .toList();
  }
}
