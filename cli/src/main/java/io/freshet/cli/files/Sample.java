package io.freshet.cli.files;

import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.ValueReader;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Proposes a type for each column of a file, from its first rows. */
public final class Sample {
  private static final int MAX_KEYWORD_CHARS = 64;
  private static final int MIN_VECTOR_LENGTH = 8;

  /** Codes that look like numbers, but are not counted with. */
  private static final Pattern CODE_NAME = Pattern.compile(".*((?i:[ _-]id)|[a-z]Id)");

  private Sample() {}

  /** By header, in the file's order, without the id column. */
  public static Map<String, FieldType> types(Location file, FileOptions options)
      throws IOException {
    Column id = Column.id(options);
    try (Table table = Table.open(file, options, id, _ -> true)) {
      List<Row> rows = table.firstRows();
      if (table.header().stream().noneMatch(id::isCalled)) {
        throw new InvalidInputException(
            Names.unknown("column", id.header(), table.header()) + " (see --column id=NAME)");
      }
      Map<String, FieldType> types = new LinkedHashMap<>();
      for (int column = 0; column < table.header().size(); column++) {
        String header = table.header().get(column);
        int index = column;
        if (!header.isBlank() && !id.isCalled(header)) {
          List<JsonNode> cells =
              rows.stream().flatMap(row -> Stream.ofNullable(row.cell(index))).toList();
          types.put(header, guess(header, cells, new Cells(table, options)));
        }
      }
      return types;
    }
  }

  private static FieldType guess(String header, List<JsonNode> cells, Cells reader) {
    if (cells.isEmpty()
        || CODE_NAME.matcher(header).matches()
        || cells.stream()
            .anyMatch(cell -> cell.isString() && cell.stringValue().matches("0\\d+"))) {
      return FieldType.KEYWORD;
    }
    for (FieldType type :
        List.of(
            FieldType.LONG,
            FieldType.DOUBLE,
            FieldType.BOOLEAN,
            FieldType.TIMESTAMP,
            FieldType.VECTOR)) {
      if (cells.stream().allMatch(cell -> fits(cell, type, reader))) {
        return type;
      }
    }
    if (cells.stream().anyMatch(Sample::isStructured)
        || !cells.stream()
            .allMatch(cell -> fits(cell, FieldType.KEYWORD, reader) || cell.isString())) {
      return FieldType.JSON;
    }
    List<JsonNode> values = cells.stream().map(cell -> asKeywords(cell, reader)).toList();
    boolean prose =
        values.stream().anyMatch(value -> value.isString() && isProse(value.stringValue()));
    return prose && values.stream().noneMatch(JsonNode::isArray)
        ? FieldType.TEXT
        : FieldType.KEYWORD;
  }

  /** Whether a value is more likely searched by its words than matched whole. */
  public static boolean isProse(String value) {
    return value.strip().contains(" ") || value.length() > MAX_KEYWORD_CHARS;
  }

  /** Whether keywords would lose its structure, or its numbers' meaning. */
  private static boolean isStructured(JsonNode cell) {
    return cell.isObject()
        || cell.valueStream().anyMatch(item -> item.isContainer() || item.isFloatingPointNumber());
  }

  private static JsonNode asKeywords(JsonNode cell, Cells reader) {
    try {
      return requireNonNull(reader.convert(cell, FieldType.KEYWORD, ""));
    } catch (InvalidInputException e) {
      return cell;
    }
  }

  private static boolean fits(JsonNode cell, FieldType type, Cells reader) {
    try {
      JsonNode value = reader.convert(cell, type, "");
      if (value == null) {
        return !cell.isArray();
      }
      ValueReader.read(value, new FieldSpec(0, "", type, true, 1, false, 0));
      return switch (type) {
        // 4.0 is a whole number, but its column is not one of counts.
        case LONG -> !cell.isBoolean() && value.decimalValue().scale() <= 0;
        case DOUBLE -> !cell.isBoolean();
        case VECTOR ->
            value.size() >= MIN_VECTOR_LENGTH && cell.valueStream().allMatch(JsonNode::isNumber);
        default -> true;
      };
    } catch (AmbiguityException e) {
      return true;
    } catch (InvalidInputException e) {
      return false;
    }
  }
}
