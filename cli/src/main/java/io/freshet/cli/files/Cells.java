package io.freshet.cli.files;

import com.google.common.base.Splitter;
import io.freshet.model.config.FieldType;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue.Document;
import io.freshet.sources.values.ColumnValue.Scalar;
import io.freshet.sources.values.ConversionTable;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Reads one file's spellings of numbers, dates and lists. {@link ConversionTable} does the rest.
 */
final class Cells {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private static final Pattern ISO_DAY = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Set<String> INFINITIES = Set.of("inf", "-inf", "infinity", "-infinity");

  private final boolean typed;
  private final FileOptions options;
  private final Map<String, WrittenLists> lists = new HashMap<>();
  private final Numbers numbers;
  private final Times times;
  private boolean sampling = true;

  Cells(Table table, FileOptions options) {
    typed = table.isTyped();
    numbers = new Numbers(options.decimal, table.impliesDecimalPoint());
    times = new Times(options);
    this.options = options;
  }

  /**
   * @param type null for a version
   * @return null if the cell holds no value
   */
  @Nullable JsonNode convert(JsonNode cell, @Nullable FieldType type, String column) {
    if (type == FieldType.KEYWORD && cell.isString()) {
      return ConversionTable.convert(new Document(keywords(cell, column)), type);
    }
    if (typed && type == FieldType.JSON) {
      return cell;
    }
    if (!cell.isString() || type == FieldType.TEXT) {
      return type == null ? cell : ConversionTable.convert(new Document(cell), type);
    }
    String text = cell.stringValue().strip();
    if (NullMarks.isUsual(text)) {
      return null;
    }
    if (type != null && type != FieldType.JSON && isInfinity(text)) {
      return ConversionTable.convert(
          new Scalar(ColumnType.TEXT, text.toLowerCase(Locale.ROOT)), type);
    }
    return switch (type) {
      case null ->
          text.startsWith("[")
              ? JsonLinesTable.parseJson(text)
              : ISO_DAY.matcher(text).lookingAt()
                  // A field that shares the version's column does not lend it its zone.
                  ? NODES.stringNode(times.read(text, "").toString())
                  : NODES.numberNode(numbers.read(text, true));
      case LONG, DOUBLE -> NODES.numberNode(numbers.read(text, type == FieldType.LONG));
      case BOOLEAN -> ConversionTable.convert(new Document(cell), type);
      case TIMESTAMP -> NODES.stringNode(times.read(text, column).toString());
      case VECTOR, GEO_POINT -> ConversionTable.convert(new Scalar(ColumnType.TEXT, text), type);
      case JSON, TEXT, KEYWORD -> JsonLinesTable.parseJson(text);
    };
  }

  void learn(Column column) {
    times.learn(column);
  }

  /** The cells so far were the sample, which shows how the file spells numbers, dates and lists. */
  void endSample() {
    numbers.endSample();
    times.endSample();
    sampling = false;
    lists.values().forEach(WrittenLists::endSample);
  }

  private static boolean isInfinity(String text) {
    return INFINITIES.contains(text.toLowerCase(Locale.ROOT));
  }

  /**
   * A floating-point id may have lost digits, so it is left for the API to refuse, as a list is.
   */
  static JsonNode id(JsonNode cell) {
    boolean isWhole =
        cell.isIntegralNumber() || (cell.isBigDecimal() && cell.decimalValue().scale() == 0);
    return isWhole || cell.isBoolean() ? NODES.stringNode(cell.asString()) : cell;
  }

  private JsonNode keywords(JsonNode cell, String column) {
    String text = cell.stringValue();
    WrittenLists ofColumn = lists.computeIfAbsent(column, this::newLists);
    JsonNode written =
        typed
            ? ofColumn.readString(text.strip())
            : NullMarks.isUsual(text) ? null : ofColumn.read(text.strip());
    if (written != null) {
      return written;
    }
    Splitter splitter = ofColumn.splitter;
    if (splitter == null) {
      return cell;
    }
    ArrayNode list = NODES.arrayNode();
    splitter.split(text).forEach(list::add);
    return list.size() == 1 ? list.get(0) : list;
  }

  private WrittenLists newLists(String column) {
    WrittenLists made = new WrittenLists(column, options);
    if (!sampling) {
      made.endSample();
    }
    return made;
  }
}
