package io.freshet.cli.files;

import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** One JSON object a line. Its keys are the columns. */
final class JsonLinesTable implements Table {
  private static final int MAX_COLUMNS = 10_000;

  /** Keeps every digit of a number, which a json field has to. */
  private static final ObjectReader JSON =
      Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final TextFile file;
  private final List<String> header = new ArrayList<>();
  private final Map<String, Integer> places = new HashMap<>();
  private long line;
  private boolean started;

  JsonLinesTable(TextFile file) {
    this.file = file;
  }

  @Override
  public List<String> header() {
    return header;
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (String text = file.text.readLine(); text != null; text = file.text.readLine()) {
      line++;
      if (!started && text.stripLeading().startsWith("[")) {
        throw new InvalidInputException(
            "this is a JSON array, not JSON Lines; convert it with jq -c '.[]'");
      }
      if (!text.isBlank()) {
        started = true;
        return parse(text);
      }
    }
    if (!started) {
      throw new EmptyFileException();
    }
    return null;
  }

  @Override
  public boolean namesColumnsByRow() {
    return true;
  }

  @Override
  public double progress() {
    return file.progress();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (JacksonException e) {
      throw Json.malformed(e);
    }
  }

  private Row parse(String text) {
    if (text.indexOf(TextFile.UNDECODABLE) >= 0) {
      return Row.bad(line, file.encodingProblem());
    }
    JsonNode object;
    try {
      object = parseJson(text);
    } catch (InvalidInputException e) {
      return Row.bad(line, String.valueOf(e.getMessage()));
    }
    if (!object.isObject()) {
      return Row.bad(line, "expected one JSON object a line");
    }
    object.propertyNames().forEach(this::learn);
    @Nullable JsonNode[] cells = new JsonNode[header.size()];
    object.forEachEntry((key, value) -> cells[requireNonNull(places.get(key))] = value);
    return new Row(line, cells, null);
  }

  private void learn(String key) {
    if (!places.containsKey(key)) {
      if (header.size() == MAX_COLUMNS) {
        throw new InvalidInputException(
            "line " + line + ": the file has over " + MAX_COLUMNS + " different keys");
      }
      places.put(key, header.size());
      header.add(key);
    }
  }
}
