package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A second configuration, which needs an index of its own: views are doubles, ranks are longs, and
 * two creators are hidden. A rank is large as a keyword and small as a long, and the catalog is
 * large at every other version, so both cross the line at which values are left out of records.
 */
final class Strict {
  private static final List<ItemId> BANNED = List.of(ItemId.of("item1"), ItemId.of("item5"));

  static final String YAML =
      Schema.CONFIGURATION
          .yaml()
          .replace("views: long", "views: double")
          .replace("rank: keyword", "rank: long")
          .replace("  catalog:\n", "  catalog:\n    hide_when: {creator: [by item1, by item5]}\n");

  private Strict() {}

  static boolean is(Configuration configuration) {
    return configuration.yaml().equals(YAML);
  }

  static boolean hides(ItemId id) {
    return BANNED.contains(id);
  }

  /** Whether the row's values have the types of the strict configuration, or of the first. */
  static boolean hasTypesOf(boolean strict, Row row) {
    Object views = value(row, Schema.ENGAGEMENT, 0);
    Object rank = value(row, Schema.QUALITY, Schema.RANK);
    return (views == null || (views instanceof Double) == strict)
        && (rank == null || (rank instanceof Long) == strict);
  }

  /** The row with the types of the first configuration. */
  static Row undo(Row row) {
    Row plain = row;
    if (value(row, Schema.ENGAGEMENT, 0) instanceof Double views) {
      plain = plain.with(row.cell(Schema.ENGAGEMENT).withFields(Fields.of(views.longValue())));
    }
    if (value(row, Schema.QUALITY, Schema.RANK) instanceof Long rank) {
      Cell quality = row.cell(Schema.QUALITY);
      @Nullable Object[] values = requireNonNull(quality.fields()).toArray(0);
      values[Schema.RANK] = Schema.rank(rank);
      plain = plain.with(quality.withFields(Fields.of(values)));
    }
    return plain;
  }

  private static @Nullable Object value(Row row, int group, int field) {
    Fields fields = row.cell(group).fields();
    return fields == null ? null : fields.get(field);
  }
}
