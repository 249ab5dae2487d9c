package io.freshet.cli.files;

import com.google.common.base.Splitter;
import io.freshet.cli.files.FileOptions.Escapes;
import io.freshet.cli.files.FileOptions.Quotes;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Delimited text. The header is the first line that has the id column; it shows the delimiter. */
final class CsvTable implements Table {
  private static final String DELIMITERS = ",;\t|";
  private static final int MAX_LINES_ABOVE_HEADER = 50;
  private static final int MAX_BREAKS_IN_HEADER = 100;
  private static final Splitter TABS = Splitter.on('\t').trimResults();
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"]++|\"\")*+\"");
  private static final Pattern RULE = Pattern.compile(":?-++:?");
  private static final CsvMapper CSV =
      CsvMapper.builder().enable(CsvReadFeature.TRIM_SPACES).build();

  private record Header(List<String> names, char delimiter, long line, boolean quoted) {}

  private final TextFile file;
  private final Header header;
  private final LaterHeaders laterHeaders;
  private final JsonParser parser;

  /** Whether quotes are taken to enclose cells only for want of a sign that they do not. */
  private final boolean quotesAssumed;

  /** Where the row begins that the parser read last. */
  private long line;

  private @Nullable List<String> ahead;

  CsvTable(TextFile file, Column id, FileOptions options) throws IOException {
    this.file = file;
    header = findHeader(id, options.quotes);
    Escapes escapes = Objects.requireNonNullElse(options.escapes, Escapes.NONE);
    Quotes told = options.quotes != null ? options.quotes : quotesWith(escapes);
    line = header.line();
    laterHeaders = new LaterHeaders(header.names(), id);
    boolean inDoubt = told == null && header.delimiter() == '\t';
    boolean plain = told == Quotes.NONE || (inDoubt && showsPlainQuotes());
    quotesAssumed = inDoubt && !plain;
    CsvSchema schema = schema(header.delimiter());
    parser =
        CSV.reader(plain ? schema.withoutQuoteChar() : schema)
            .createParser(
                escapes == Escapes.NONE
                    ? file.text
                    : new EscapedText(file.text, escapes, header.delimiter()));
  }

  /** Databases that escape their tabs enclose no cells, and escaped quotes are in quoted cells. */
  private @Nullable Quotes quotesWith(Escapes escapes) {
    return switch (escapes) {
      case NONE -> null;
      case QUOTES -> Quotes.CSV;
      case ALL -> isTabSeparated() && !header.quoted() ? Quotes.NONE : Quotes.CSV;
    };
  }

  @Override
  public boolean isTabSeparated() {
    return header.delimiter() == '\t';
  }

  @Override
  public List<String> header() {
    return header.names();
  }

  @Override
  public @Nullable Row next() {
    try {
      for (List<String> cells; (cells = peek()) != null; ) {
        long at = line;
        ahead = null;
        if (quotesAssumed && cells.stream().anyMatch(CsvTable::holdsRows)) {
          throw new InvalidInputException(
              "line "
                  + at
                  + ": a quote opens a cell that runs over what look like other rows; say what quotes mean with --quotes none or --quotes csv");
        }
        if (!cells.stream().allMatch(String::isBlank)
            && !isRule(cells)
            && !laterHeaders.isRepeat(at, cells, this::peek)) {
          return toRow(at, cells);
        }
      }
      return null;
    } catch (JacksonIOException e) {
      throw new UncheckedIOException(e.getCause());
    } catch (JacksonException e) {
      throw new InvalidInputException(
          "line "
              + line
              + ": the quotes do not match, so the rest of the file cannot be read ("
              + e.getOriginalMessage()
              + "). If quotes are only text in this file, say so with --quotes none. If backslashes escape them, say "
              + FileOptions.ESCAPES_ADVICE);
    }
  }

  @Override
  public double progress() {
    return file.progress();
  }

  @Override
  public boolean isTyped() {
    return false;
  }

  @Override
  public boolean impliesDecimalPoint() {
    return header.delimiter() == ',';
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** The next row's cells; null at the end. */
  private @Nullable List<String> peek() {
    if (ahead == null) {
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        return null;
      }
      line = header.line() + parser.currentLocation().getLineNr();
      ahead = readCells(parser);
    }
    return ahead;
  }

  /**
   * Spreadsheets quote the cells of tab-separated text, and databases do not. A file is of the
   * second kind if its first lines are all whole rows, and some cell begins with a quote that does
   * not enclose it.
   */
  private boolean showsPlainQuotes() throws IOException {
    List<List<String>> rows =
        file.peekLines().stream().filter(line -> !line.isBlank()).map(TABS::splitToList).toList();
    return rows.stream().allMatch(cells -> cells.size() == header.names().size())
        && rows.stream()
            .flatMap(List::stream)
            .anyMatch(cell -> cell.startsWith("\"") && !QUOTED.matcher(cell).matches());
  }

  /** The line under a Markdown table's header. */
  private boolean isRule(List<String> cells) {
    return header.delimiter() == '|'
        && cells.stream().allMatch(cell -> cell.isEmpty() || RULE.matcher(cell).matches());
  }

  private static boolean holdsRows(String cell) {
    return cell.indexOf('\t') >= 0 && (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0);
  }

  private Row toRow(long line, List<String> cells) {
    int width = header.names().size();
    int named = width;
    while (header.names().get(named - 1).isEmpty()) {
      named--;
    }
    if (cells.size() < named
        || (cells.size() > width
            && !cells.subList(width, cells.size()).stream().allMatch(String::isEmpty))) {
      return Row.bad(
          line,
          "the row has "
              + cells.size()
              + " cells, but the header has "
              + named
              + (cells.stream().anyMatch(cell -> cell.contains("\\"))
                  ? "; if its backslashes begin escapes, say " + FileOptions.ESCAPES_ADVICE
                  : ""));
    }
    @Nullable JsonNode[] nodes = new JsonNode[named];
    for (int column = 0; column < named; column++) {
      String cell = cells.get(column);
      if (cell.indexOf(TextFile.UNDECODABLE) >= 0) {
        return Row.bad(line, file.encodingProblem());
      }
      nodes[column] = cell.isEmpty() ? null : StringNode.valueOf(cell);
    }
    return new Row(line, nodes, null);
  }

  private Header findHeader(Column id, @Nullable Quotes told) throws IOException {
    String first = null;
    for (int line = 1; line <= MAX_LINES_ABOVE_HEADER; line++) {
      String text = file.text.readLine();
      if (text == null) {
        break;
      }
      if (text.indexOf('\0') >= 0) {
        throw new InvalidInputException(
            "line "
                + line
                + " holds a NUL character, so the file is binary or in another encoding; name that with --encoding, such as UTF-16LE");
      }
      first = first != null || text.isBlank() ? first : text;
      Optional<Header> found = asHeader(text, line, id);
      if (found.isEmpty() && told != Quotes.NONE && count('"', text) % 2 == 1) {
        found = asWrappedHeader(text, line, id, told == null);
      }
      if (found.isPresent()) {
        return found.get();
      }
    }
    if (first == null && file.text.lines().allMatch(String::isBlank)) {
      throw new EmptyFileException();
    }
    throw new InvalidInputException(
        "no header has the column "
            + Names.quote(id.header())
            + " and another; the file begins "
            + Names.quote(Objects.requireNonNullElse(first, ""))
            + ". Name the column of ids with --column id=NAME, or see --format and --encoding");
  }

  private static Optional<Header> asHeader(String text, long lastLine, Column id) {
    return DELIMITERS
        .chars()
        .mapToObj(delimiter ->
            new Header(
                split(text, (char) delimiter), (char) delimiter, lastLine, text.startsWith("\"")))
        .filter(candidate -> candidate.names().stream().filter(name -> !name.isEmpty()).count() > 1)
        .filter(candidate -> candidate.names().stream().anyMatch(id::isCalled))
        .filter(candidate -> candidate.names().stream().noneMatch(CsvTable::holdsRows))
        .max(Comparator.comparingInt(candidate -> candidate.names().size()));
  }

  /** A header whose quoted cells hold line breaks. Its further lines are read only if it is one. */
  private Optional<Header> asWrappedHeader(String start, long line, Column id, boolean inDoubt)
      throws IOException {
    List<String> below = file.peekLines();
    StringBuilder text = new StringBuilder(start);
    for (int more = 1; more <= Math.min(below.size(), MAX_BREAKS_IN_HEADER); more++) {
      text.append('\n').append(below.get(more - 1));
      Optional<Header> found = asHeader(text.toString(), line + more, id);
      if (found.isPresent()) {
        if (inDoubt && swallowsRows(found.get(), start, below.subList(0, more))) {
          throw new InvalidInputException(
              "line "
                  + line
                  + ": a quote in the header is not closed, and runs over what look like rows. Close it; if those lines do belong to a column's name, say so with --quotes csv");
        }
        for (int skipped = 0; skipped < more; skipped++) {
          file.text.readLine();
        }
        return found;
      }
    }
    return Optional.empty();
  }

  /**
   * Whether a wrapped header's first line and a further one each have room for all its columns. A
   * delimiter before a space is prose, unless the first line is spaced so too.
   */
  private static boolean swallowsRows(Header header, String first, List<String> further) {
    char delimiter = header.delimiter();
    long gaps = header.names().stream().filter(name -> !name.isEmpty()).count() - 1;
    String spaced = delimiter + " ";
    return count(delimiter, first) >= gaps
        && further.stream()
            .map(line -> first.contains(spaced) ? line : line.replace(spaced, ""))
            .anyMatch(line -> count(delimiter, line) >= gaps);
  }

  private static long count(char wanted, String text) {
    return text.chars().filter(c -> c == wanted).count();
  }

  /** The cells of one line; none if the line is not CSV with this delimiter. */
  private static List<String> split(String line, char delimiter) {
    try (JsonParser in = CSV.reader(schema(delimiter)).createParser(line)) {
      return in.nextToken() == JsonToken.START_ARRAY ? readCells(in) : List.of();
    } catch (JacksonException e) {
      return List.of();
    }
  }

  private static List<String> readCells(JsonParser in) {
    List<String> cells = new ArrayList<>();
    while (in.nextToken() == JsonToken.VALUE_STRING) {
      cells.add(in.getString());
    }
    return cells;
  }

  private static CsvSchema schema(char delimiter) {
    return CsvSchema.emptySchema().withColumnSeparator(delimiter);
  }
}
