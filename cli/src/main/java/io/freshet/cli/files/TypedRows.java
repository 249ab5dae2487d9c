package io.freshet.cli.files;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.sources.values.ConversionTable;
import io.freshet.storage.Location;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** A file's rows, with a cell of the right type for each wanted column. */
public final class TypedRows implements Closeable {

  private static final int ABSENT = -1;
  private static final Pattern SUM = Pattern.compile("(?i)(grand )?totals?:?|sum:?");

  private final Location file;
  private final FileOptions options;
  private final Table table;
  private final List<Column> columns;
  private final CellText texts;
  private final Cells cells;
  private final Deque<Row> sample = new ArrayDeque<>();
  private int[] places = {};
  private List<int[]> spellings = List.of();
  private int headersSeen;
  private final List<RenamedKeys> guards;

  /** Keys such as {@code _score} that a row has had beside {@code score}, and so are not it. */
  private final Set<Integer> otherColumns = new HashSet<>();

  private TypedRows(Location file, Table table, List<Column> columns, FileOptions options) {
    this.file = file;
    this.options = options;
    this.table = table;
    this.columns = columns;
    texts = new CellText(table, options);
    cells = new Cells(table, options);
    columns.forEach(cells::learn);
    guards =
        columns.stream()
            .filter(column ->
                table.namesColumnsByRow()
                    && column.canHide()
                    && !options.columns.containsKey(column.name()))
            .map(column -> new RenamedKeys(file, options, table, columns, column))
            .toList();
  }

  /**
   * Opens a file, and refuses it if its start shows that it cannot be read safely.
   *
   * @param columns the id first
   */
  public static TypedRows open(Location file, List<Column> columns, FileOptions options)
      throws IOException {
    List<String> names = columns.stream().map(Column::name).toList();
    for (String renamed : options.columns.keySet()) {
      if (!names.contains(renamed)) {
        throw new InvalidInputException("--column: " + Names.unknown("field", renamed, names));
      }
    }
    for (String named : options.listSeparatorsByField.keySet()) {
      if (!names.contains(named)) {
        throw new InvalidInputException(
            "--list-separator: " + Names.unknown("field", named, names));
      }
    }
    Table table =
        Table.open(
            file,
            options,
            columns.getFirst(),
            header -> columns.stream().anyMatch(column -> column.isCalled(header)));
    try {
      TypedRows rows = new TypedRows(file, table, columns, options);
      rows.studySample();
      return rows;
    } catch (IOException | RuntimeException e) {
      table.close();
      throw e;
    }
  }

  /** The next row, with its cells in the order of the wanted columns; null after the last. */
  public @Nullable Row next() throws IOException {
    Row raw = sample.isEmpty() ? table.next() : sample.poll();
    if (raw == null) {
      return null;
    }
    for (RenamedKeys guard : guards) {
      String problem = guard.problemOf(raw);
      if (problem != null) {
        return Row.bad(raw.line(), problem);
      }
    }
    return isSumAtEnd(raw)
        ? Row.bad(
            raw.line(),
            "the last row looks like a spreadsheet's totals; if it is an item, move it up")
        : convert(raw);
  }

  public double progress() {
    return table.progress();
  }

  @Override
  public void close() throws IOException {
    table.close();
  }

  /** The first rows are converted twice: once for how the file spells its numbers and dates. */
  private void studySample() throws IOException {
    sample.addAll(table.firstRows());
    findColumns();
    if (table.header().isEmpty()) {
      return;
    }
    checkColumns();
    for (Row row : sample) {
      guards.forEach(guard -> guard.study(row));
      for (int column = 0; column < columns.size(); column++) {
        try {
          convert(row, column);
        } catch (InvalidInputException e) {
          // This pass only gathers evidence. The next one reports what stays wrong.
        }
      }
    }
    texts.endSample();
    cells.endSample();
    sample.forEach(this::convert);
  }

  private boolean isSumAtEnd(Row raw) throws IOException {
    JsonNode id = raw.cell(places[0]);
    if (table.isTyped() || id == null || !SUM.matcher(id.asString()).matches()) {
      return false;
    }
    if (sample.isEmpty()) {
      Optional.ofNullable(table.next()).ifPresent(sample::add);
    }
    return sample.isEmpty();
  }

  private Row convert(Row raw) {
    if (raw.problem() != null) {
      return raw;
    }
    if (headersSeen != table.header().size()) {
      findColumns();
    }
    @Nullable JsonNode[] values = new JsonNode[columns.size()];
    for (int column = 0; column < values.length; column++) {
      try {
        values[column] = convert(raw, column);
      } catch (AmbiguityException e) {
        throw new InvalidInputException(
            "line "
                + raw.line()
                + ", column "
                + columns.get(column).header()
                + ": "
                + e.getMessage());
      } catch (InvalidInputException e) {
        return Row.bad(raw.line(), columns.get(column).header() + ": " + e.getMessage());
      }
      if (values[column] == null && columns.get(column).required()) {
        return Row.bad(raw.line(), "the row has no " + columns.get(column).header());
      }
    }
    return new Row(raw.line(), values, null);
  }

  private @Nullable JsonNode convert(Row raw, int column) {
    JsonNode cell =
        table.namesColumnsByRow() ? underAnySpelling(raw, column) : raw.cell(places[column]);
    if (!table.isTyped() && places[column] != ABSENT && raw.problem() == null) {
      cell = texts.read(cell, columns.get(column));
    }
    if (cell == null) {
      return null;
    }
    FieldType type = columns.get(column).type();
    if (table.holdsJsonText(places[column])) {
      cell = fromJsonText(cell, type);
    }
    if (cell.isNull() && type != FieldType.JSON) {
      return null;
    }
    Column wanted = columns.get(column);
    return column == 0
        ? Cells.id(cell)
        : wanted.withTakedownsSpelled(cells.convert(cell, type, wanted.name()));
  }

  /** What the text means. An object stays as written where words are wanted. */
  private static JsonNode fromJsonText(JsonNode cell, @Nullable FieldType type) {
    if (cell.isArray()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(cell.valueStream().map(each -> fromJsonText(each, type)).toList());
    }
    if (!cell.isString()) {
      return cell;
    }
    JsonNode json = JsonLinesTable.parseJson(cell.stringValue());
    return (type == FieldType.TEXT || type == FieldType.KEYWORD) && ConversionTable.hasObject(json)
        ? cell
        : json;
  }

  /** In each row a column's own spelling wins, even as null, and two others leave it unclear. */
  private @Nullable JsonNode underAnySpelling(Row raw, int column) {
    String own = columns.get(column).header();
    boolean hasOwn = raw.names(places[column]) && table.header().get(places[column]).equals(own);
    JsonNode found = null;
    for (int place : spellings.get(column)) {
      if (hasOwn && raw.names(place) && !table.header().get(place).equalsIgnoreCase(own)) {
        otherColumns.add(place);
      }
      JsonNode cell = hasOwn || otherColumns.contains(place) ? null : raw.cell(place);
      if (cell != null && found != null) {
        throw new InvalidInputException("the row has it under more than one spelling");
      }
      found = cell != null ? cell : found;
    }
    return hasOwn ? raw.cell(places[column]) : found;
  }

  /** The places of the headers that name a column, its own first. Another's own is never one. */
  private int[] spellingsOf(Column column) {
    List<String> header = table.header();
    IntStream others =
        IntStream.range(0, header.size())
            .filter(place -> column.isCalled(header.get(place)))
            .filter(
                place -> columns.stream().noneMatch(any -> any.header().equals(header.get(place))));
    int own = column.header().isEmpty() ? ABSENT : header.indexOf(column.header());
    return (own == ABSENT ? others : IntStream.concat(IntStream.of(own), others)).toArray();
  }

  private void findColumns() {
    headersSeen = table.header().size();
    if (table.namesColumnsByRow()) {
      spellings = columns.stream().map(this::spellingsOf).toList();
      places = spellings.stream().mapToInt(all -> all.length == 0 ? ABSENT : all[0]).toArray();
      return;
    }
    places = columns.stream().mapToInt(this::place).toArray();
  }

  /** A column's own spelling wins over others. */
  private int place(Column column) {
    List<String> header = table.header();
    List<String> alike = header.stream().filter(column::isCalled).toList();
    List<String> candidates =
        alike.contains(column.header())
            ? alike.stream().filter(column.header()::equals).toList()
            : alike;
    if (candidates.size() > 1) {
      throw new InvalidInputException(
          "more than one column could be "
              + column.name()
              + ": "
              + candidates
              + "; rename one, or choose with --column "
              + column.name()
              + "=COLUMN");
    }
    return candidates.isEmpty() ? ABSENT : header.indexOf(candidates.getFirst());
  }

  private void checkColumns() throws IOException {
    List<Column> absent =
        IntStream.range(0, columns.size())
            .filter(column -> places[column] == ABSENT)
            .mapToObj(columns::get)
            .toList();
    new AbsentColumns(file, table, columns, options).refuse(absent);
  }
}
