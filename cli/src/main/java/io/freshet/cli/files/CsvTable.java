package io.freshet.cli.files;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Delimited text. The header is the first line that has the id column; it shows the delimiter. */
final class CsvTable implements Table {
  private static final String DELIMITERS = ",;\t|";
  private static final int MAX_LINES_ABOVE_HEADER = 50;
  private static final CsvMapper CSV =
      CsvMapper.builder().enable(CsvReadFeature.TRIM_SPACES).build();

  private record Header(List<String> names, char delimiter, long line) {}

  private final TextFile file;
  private final Header header;
  private final JsonParser parser;

  CsvTable(TextFile file, Column id) throws IOException {
    this.file = file;
    header = findHeader(id);
    parser = reader(header.delimiter()).createParser(file.text);
  }

  @Override
  public List<String> header() {
    return header.names();
  }

  @Override
  public @Nullable Row next() {
    long line = header.line();
    try {
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        line = header.line() + parser.currentLocation().getLineNr();
        List<String> cells = readCells(parser);
        // Files that were joined together repeat their header.
        if (!cells.stream().allMatch(String::isBlank) && !cells.equals(header.names())) {
          return toRow(line, cells);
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
              + ")");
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

  private Row toRow(long line, List<String> cells) {
    int width = header.names().size();
    int named = width;
    while (header.names().get(named - 1).isEmpty()) {
      named--;
    }
    if (cells.size() < named
        || (cells.size() > width
            && !cells.subList(width, cells.size()).stream().allMatch(String::isEmpty))) {
      return Row.bad(line, "the row has " + cells.size() + " cells, but the header has " + named);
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

  private Header findHeader(Column id) throws IOException {
    String first = null;
    for (int line = 1; line <= MAX_LINES_ABOVE_HEADER; line++) {
      String text = file.text.readLine();
      if (text == null) {
        break;
      }
      first = first != null || text.isBlank() ? first : text;
      long number = line;
      Optional<Header> found =
          DELIMITERS
              .chars()
              .mapToObj(
                  delimiter -> new Header(split(text, (char) delimiter), (char) delimiter, number))
              .filter(candidate ->
                  candidate.names().stream().filter(name -> !name.isEmpty()).count() > 1)
              .filter(candidate -> candidate.names().stream().anyMatch(id::isCalled))
              .max(Comparator.comparingInt(candidate -> candidate.names().size()));
      if (found.isPresent()) {
        return found.get();
      }
    }
    throw new InvalidInputException(
        first == null
            ? "the file is empty"
            : "no header has the column "
                + Names.quote(id.header())
                + " and another; the file begins "
                + Names.quote(first)
                + ". Name the column of ids with --column id=NAME, or see --format and --encoding");
  }

  /** The cells of one line; none if the line is not CSV with this delimiter. */
  private static List<String> split(String line, char delimiter) {
    try (JsonParser in = reader(delimiter).createParser(line)) {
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

  private static ObjectReader reader(char delimiter) {
    return CSV.reader(CsvSchema.emptySchema().withColumnSeparator(delimiter));
  }
}
