package io.freshet.model.config;

import io.freshet.model.InvalidInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;

/** A value of the YAML text, or the absence of one, that knows its place for error messages. */
public final class Setting {
  private static final int MAX_CHARS = 256 * 1024;
  private static final int MAX_DEPTH = 32;

  /** The parser fails if its buffer ends within a surrogate pair, so it holds the whole text. */
  private static final LoadSettings WHOLE_TEXT =
      LoadSettings.builder().setBufferSize(MAX_CHARS).build();

  private static final YAMLMapper YAML =
      YAMLMapper.builder(
              YAMLFactory.builder()
                  .loadSettings(WHOLE_TEXT)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .build();

  private final JsonNode value;
  private final JsonPointer pointer;
  private final String path;
  private final int line;
  private final Map<JsonPointer, Integer> lines;

  private Setting(
      JsonNode value, JsonPointer pointer, String path, int line, Map<JsonPointer, Integer> lines) {
    this.value = value;
    this.pointer = pointer;
    this.path = path;
    this.line = lines.getOrDefault(pointer, line);
    this.lines = lines;
  }

  public static Setting root(String yaml) {
    if (yaml.length() > MAX_CHARS) {
      throw new InvalidInputException(
          "the configuration has " + yaml.length() + " characters; the limit is " + MAX_CHARS);
    }
    try {
      Map<JsonPointer, Integer> lines = linesOfKeys(yaml);
      return new Setting(YAML.readTree(yaml), JsonPointer.empty(), "", 1, lines);
    } catch (JacksonException e) {
      // The library's own message quotes the text around the fault, which may hold a password.
      if (e.getCause() instanceof MarkedYamlEngineException cause) {
        throw notYaml(
            cause.getProblemMark().map(mark -> mark.getLine() + 1).orElse(1), cause.getProblem());
      }
      throw notYaml(
          e.getLocation() == null ? 1 : e.getLocation().getLineNr(), e.getOriginalMessage());
    }
  }

  /**
   * The text without one top-level key. It is cut out, so that the rest keeps its comments and gets
   * no longer. Where YAML's rarer forms allow no clean cut, the rest is written anew.
   */
  public static String without(String yaml, String key) {
    JsonNode rest = ((ObjectNode) root(yaml).json()).without(key);
    String cut = cutOut(yaml, key);
    try {
      return root(cut).json().equals(rest) ? cut : rest.toString();
    } catch (InvalidInputException e) {
      return rest.toString();
    }
  }

  private static String cutOut(String yaml, String key) {
    MappingNode root = (MappingNode) new Compose(WHOLE_TEXT).composeString(yaml).orElseThrow();
    List<NodeTuple> entries = root.getValue();
    for (int at = 0; at < entries.size(); at++) {
      if (((ScalarNode) entries.get(at).getKeyNode()).getValue().equals(key)) {
        Optional<Mark> end =
            at + 1 < entries.size()
                ? entries.get(at + 1).getKeyNode().getStartMark()
                : entries.get(at).getValueNode().getEndMark();
        String rest = yaml.substring(offset(yaml, end));
        return yaml.substring(0, offset(yaml, entries.get(at).getKeyNode().getStartMark()))
            + rest.replaceFirst("^\\s*,", "");
      }
    }
    return yaml;
  }

  private static int offset(String yaml, Optional<Mark> mark) {
    return yaml.offsetByCodePoints(0, mark.orElseThrow().getIndex());
  }

  private static Map<JsonPointer, Integer> linesOfKeys(String yaml) {
    Map<JsonPointer, Integer> lines = new HashMap<>();
    try (YAMLParser parser = (YAMLParser) YAML.createParser(yaml)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        int line = parser.currentTokenLocation().getLineNr();
        if (parser.isCurrentAlias()) {
          // The tree reader would take an alias for a string that holds the anchor's name.
          throw notYaml(line, "aliases (*name) are not supported; write the value out");
        }
        if (token == JsonToken.PROPERTY_NAME) {
          lines.put(parser.streamReadContext().pathAsPointer(), line);
        }
      }
    }
    return lines;
  }

  private static InvalidInputException notYaml(int line, String problem) {
    return new InvalidInputException("configuration line " + line + ": bad YAML: " + problem);
  }

  public InvalidInputException error(String problem) {
    return new InvalidInputException(
        "configuration line " + line + (path.isEmpty() ? "" : ", " + path) + ": " + problem);
  }

  public JsonNode json() {
    return value;
  }

  public boolean isGiven() {
    return !value.isMissingNode();
  }

  public Setting get(String key) {
    String childPath = path.isEmpty() ? key : path + "." + key;
    return new Setting(value.path(key), pointer.appendProperty(key), childPath, line, lines);
  }

  /** A map's keys, in the file's order. */
  public List<String> keys() {
    expect(value.isObject(), "a map of keys and values");
    return List.copyOf(value.propertyNames());
  }

  /** Checks that this is a map with none but these keys. */
  public void allowOnly(String... known) {
    for (String key : keys()) {
      if (!List.of(known).contains(key)) {
        throw get(key).error(Names.unknown("key", key, List.of(known)));
      }
    }
  }

  /** A list's values, of which there must be some. A lone value counts as a list of one. */
  public List<Setting> values() {
    if (!value.isArray()) {
      return List.of(this);
    }
    if (value.isEmpty()) {
      throw error("the list is empty");
    }
    return value.valueStream().map(each -> new Setting(each, pointer, path, line, lines)).toList();
  }

  public String text() {
    expect(value.isString(), "a string");
    return value.stringValue();
  }

  public String oneOf(String kind, List<String> choices) {
    if (!choices.contains(text())) {
      throw error(Names.unknown(kind, text(), choices));
    }
    return text();
  }

  public boolean flag() {
    expect(value.isBoolean(), "true or false");
    return value.booleanValue();
  }

  public boolean flagOr(boolean absent) {
    return isGiven() ? flag() : absent;
  }

  public long integer(long min, long max) {
    expect(value.isIntegralNumber() && value.canConvertToLong(), "a whole number");
    if (value.longValue() < min || value.longValue() > max) {
      throw error("must be from " + min + " to " + max + ", not " + value.longValue());
    }
    return value.longValue();
  }

  public float positiveNumber(int max) {
    expect(value.isNumber(), "a number");
    float number = value.numberValue().floatValue();
    if (!(number > 0 && number <= max)) {
      throw error("must be above 0 and at most " + max + ", not " + value);
    }
    return number;
  }

  private void expect(boolean holds, String wanted) {
    if (!holds) {
      String found = value.getNodeType().name().toLowerCase(Locale.ROOT);
      throw error(
          isGiven() && !value.isNull()
              ? "expected " + wanted + ", but found a YAML " + found
              : "missing; expected " + wanted);
    }
  }
}
