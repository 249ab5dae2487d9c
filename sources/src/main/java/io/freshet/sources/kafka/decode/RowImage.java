package io.freshet.sources.kafka.decode;

import static io.freshet.sources.kafka.decode.Columns.text;

import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.rows.RowFacts;
import io.freshet.sources.rows.ShiftedUuids;
import io.freshet.sources.rows.VanishedColumns;
import io.freshet.sources.support.JsonMapping;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the {@link RowFacts} in the envelopes of one source's events. Any thread may call. */
public final class RowImage {
  /** What Debezium may have put into a column of an old row that the database did not log. */
  private static final Pattern MAY_BE_A_DEFAULT =
      Pattern.compile("false|0\\.0*|\\{}|AA==|(1970-01-01|00:00:00).*");

  /** By field, the column that fills it. */
  final Map<FieldSpec, String> columns = new LinkedHashMap<>();

  public final VanishedColumns vanishedColumns;

  private final @Nullable String idColumn;
  private final boolean isOfChildren;

  RowImage(JsonMapping mapping) {
    isOfChildren = mapping.group().isOfChildRows();
    idColumn = columnAt(mapping.id().pointer());
    mapping
        .places()
        .forEach((field, place) -> {
          String column = columnAt(mapping.container().pointer().append(place.pointer()));
          if (column != null) {
            columns.put(field, column);
          }
        });
    vanishedColumns = new VanishedColumns(columns);
  }

  private static @Nullable String columnAt(JsonPointer path) {
    return path.matchesProperty("after") && !path.tail().matches()
        ? path.tail().getMatchingProperty()
        : null;
  }

  /** It also puts right, in the envelope, each UUID that is known to be shifted. */
  RowFacts read(Envelope envelope, KafkaEvent event) {
    boolean mayBeShifted = envelope.isOfMariaDb() && !envelope.is("r");
    JsonNode key = envelope.is("u") ? null : RecordKeys.columns(event.key());
    List<ItemId> spellings = List.of();
    boolean isIdInDoubt = false;
    if (mayBeShifted && isOfChildren) {
      spellings = spellingsOfChild(RecordKeys.columns(event.key()));
    } else if (mayBeShifted && idColumn != null) {
      List<String> readings = ShiftedUuids.readingsOf(text(envelope.row().path(idColumn)));
      spellings = readings.stream().map(ItemId::of).toList();
      isIdInDoubt = isInDoubt(envelope, idColumn);
    }
    if (mayBeShifted) {
      mendUuids(envelope, envelope.payload.path("before"));
      mendUuids(envelope, envelope.row());
    }
    return new RowFacts(
        envelope.is("d") ? List.of() : absentIn(envelope),
        key == null || isOfChildren || (event.key() != null && isJustTheId(key))
            ? null
            : key.toString(),
        key != null && hasMadeUpKey(envelope, key),
        spellings,
        isIdInDoubt,
        envelope.is("c") || envelope.is("d") ? envelope.commit() : null);
  }

  /**
   * @throws InvalidInputException if a field would get another value than its column has
   */
  void requireTrueValues(Envelope envelope) {
    for (String column : columns.values()) {
      if (envelope.isOfMariaDb() && !envelope.is("r") && isInDoubt(envelope, column)) {
        if (isOfChildren || !column.equals(idColumn)) {
          throw new InvalidInputException(
              ShiftedUuids.doubtAbout(text(envelope.row().path(column))));
        }
      }
      requireUnwrapped(envelope, column);
    }
    if (idColumn != null) {
      requireUnwrapped(envelope, idColumn);
    }
  }

  /** Only {@code column.propagate.source.type} shows that a column has no sign. */
  private static void requireUnwrapped(Envelope envelope, String column) {
    JsonNode value = envelope.row().path(column);
    if (value.isIntegralNumber()
        && value.canConvertToLong()
        && value.longValue() < 0
        && isUnsigned(envelope.schemaOf(column))) {
      throw new InvalidInputException(
          ("the unsigned column %s came as %s; set Debezium's bigint.unsigned.handling.mode=precise,"
                  + " and have it take a snapshot")
              .formatted(Names.quote(column), value));
    }
  }

  private static boolean isUnsigned(@Nullable JsonNode schema) {
    return schema != null
        && text(schema.path("parameters").path("__debezium.source.column.type"))
            .contains("UNSIGNED");
  }

  /** The mapped columns that the record's new row lacks; none if it is no envelope with one. */
  public List<String> absentIn(KafkaEvent event) {
    try {
      Envelope envelope = event.isTombstone() ? null : new Envelope(event.parse());
      return envelope != null && !envelope.is("d") && envelope.row().isObject()
          ? absentIn(envelope)
          : List.of();
    } catch (InvalidInputException e) {
      return List.of();
    }
  }

  /** A producer that only imitates the envelope, and names no connector, may leave out NULLs. */
  private List<String> absentIn(Envelope envelope) {
    if (envelope.connector().isEmpty()) {
      return List.of();
    }
    List<String> absent = List.of();
    for (String column : columns.values()) {
      // Protobuf leaves out a column that is NULL, but its schema has it.
      if (!envelope.row().has(column) && envelope.schemaOf(column) == null) {
        absent = absent.isEmpty() ? new ArrayList<>() : absent;
        absent.add(column);
      }
    }
    return absent;
  }

  /** Any other key than an object of columns was made by a transform, and is taken to be the id. */
  private boolean isJustTheId(JsonNode key) {
    return idColumn == null || !key.isObject() || (key.size() == 1 && key.has(idColumn));
  }

  /** The old row of a delete has true values in the columns of the replica identity alone. */
  private boolean hasMadeUpKey(Envelope envelope, JsonNode key) {
    if (!envelope.is("d") || !envelope.connector().equals("postgresql")) {
      return false;
    }
    return key.propertyStream()
            .filter(column -> isOfChildren || column.getKey().equals(idColumn))
            .anyMatch(column ->
                column.getValue().isValueNode()
                    && envelope.mayBeMadeUp(column.getValue(), column.getKey()))
        && envelope
            .row()
            .propertyStream()
            .filter(column -> column.getValue().isString() || column.getValue().isNumber())
            .anyMatch(column ->
                !key.has(column.getKey())
                    && !envelope.mayBeMadeUp(column.getValue(), column.getKey())
                    && !MAY_BE_A_DEFAULT.matcher(column.getValue().asString()).matches());
  }

  private static List<ItemId> spellingsOfChild(JsonNode key) {
    List<JsonNode> keys = List.of(key);
    for (Map.Entry<String, JsonNode> column : key.properties()) {
      List<String> readings = ShiftedUuids.readingsOf(text(column.getValue()));
      if (!readings.isEmpty()) {
        keys =
            keys.stream()
                .<JsonNode>flatMap(each ->
                    readings.stream()
                        .map(uuid -> each.asObject().deepCopy().put(column.getKey(), uuid)))
                .toList();
      }
    }
    return keys.size() == 1
        ? List.of()
        : keys.stream().map(each -> ChildEvents.keyOf(each.valueStream())).toList();
  }

  private static void mendUuids(Envelope envelope, JsonNode row) {
    if (row instanceof ObjectNode values) {
      for (String column : List.copyOf(values.propertyNames())) {
        List<String> readings = ShiftedUuids.readingsOf(text(values.path(column)));
        String valid = ShiftedUuids.onlyValidAmong(readings);
        if (valid != null && (envelope.schemaOf(column) == null || isUuid(envelope, column))) {
          values.put(column, valid);
        }
      }
    }
  }

  /** Without a schema the column may as well be text, and so is left as it is. */
  private static boolean isInDoubt(Envelope envelope, String column) {
    List<String> readings = ShiftedUuids.readingsOf(text(envelope.row().path(column)));
    return !readings.isEmpty()
        && ShiftedUuids.onlyValidAmong(readings) == null
        && isUuid(envelope, column);
  }

  private static boolean isUuid(Envelope envelope, String column) {
    JsonNode schema = envelope.schemaOf(column);
    return schema != null && text(schema.path("name")).equals("io.debezium.data.Uuid");
  }
}
