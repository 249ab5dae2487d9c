package io.freshet.sources.kafka.decode;

import static io.freshet.sources.kafka.decode.Columns.text;

import com.google.common.base.CharMatcher;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.LocalTimes;
import io.freshet.sources.registry.ConnectJson;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue;
import io.freshet.sources.values.ColumnValue.Scalar;
import tools.jackson.databind.JsonNode;

/**
 * Debezium and Avro write a time without a zone as if it were in UTC, and only the schema tells it
 * from one that is. Such a time must be read in its field's zone.
 */
final class ZonelessTimes {
  private static final String DEBEZIUM = "io.debezium.time.";

  private ZonelessTimes() {}

  /**
   * The value without a zone that it only seems to have.
   *
   * @param column its schema, which may be missing
   */
  static ColumnValue asStored(
      ColumnValue value, JsonNode column, boolean fromDebezium, FieldSpec field) {
    LocalTimes times = field.localTimes();
    if (!(times.shiftsTimes() || times.needsZone())
        || !(value instanceof Scalar(ColumnType type, String time))) {
      return value;
    }
    if (fromDebezium && !column.isObject() && (type == ColumnType.INTEGER || time.endsWith("Z"))) {
      throw new InvalidInputException(
          "without a schema, the event does not say whether this time has a zone. Let Connect send schemas."
              + " If the column has a zone, or its times are in UTC, give the field `time_zone: UTC` instead");
    }
    return (type == ColumnType.TIMESTAMP && lacksZone(text(column.path("name")), fromDebezium))
        ? new Scalar(type, CharMatcher.is('Z').trimTrailingFrom(time))
        : value;
  }

  /** Connect's own type is a moment, but Debezium uses it only for columns without a zone. */
  private static boolean lacksZone(String name, boolean fromDebezium) {
    return !name.endsWith("ZonedTimestamp")
        && (fromDebezium || name.startsWith(DEBEZIUM) || name.startsWith(ConnectJson.LOCAL));
  }
}
