package io.freshet.cli.files;

import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.ValueReader;
import io.freshet.search.index.text.Scripts;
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

  /** Digits that a number would change: with a leading zero, a telephone's, or too many. */
  private static final Pattern CODE = Pattern.compile("0\\d+|\\+\\d{7,}|\\d{20,}");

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
            .anyMatch(cell -> cell.isString() && CODE.matcher(cell.stringValue()).matches())) {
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
    List<String> texts =
        values.stream().filter(JsonNode::isString).map(JsonNode::stringValue).toList();
    // Where a script has no spaces, a whole title looks like a single word.
    boolean prose =
        texts.stream().anyMatch(text -> isProse(text) || Scripts.UNSPACED.containsSome(text));
    return prose && !areLabels(texts) && values.stream().noneMatch(JsonNode::isArray)
        ? FieldType.TEXT
        : FieldType.KEYWORD;
  }

  /** Single words that recur, such as states and countries, are there to be filtered on. */
  public static boolean areLabels(List<String> values) {
    return !values.isEmpty()
        && values.stream().noneMatch(Sample::isProse)
        && 2 * values.stream().distinct().count() <= values.size();
  }

  /** Whether a value is more likely searched by its words than matched whole. */
  private static boolean isProse(String value) {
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
