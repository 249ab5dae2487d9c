package io.freshet.model.json;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Jackson, set up with Freshet's limits, and the wording that its readers share. */
public final class Json {
  public static final int MAX_NESTING = 64;
  private static final int MAX_QUOTED_CHARS = 80;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .rootValueSeparator("")
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_NESTING)
                  .maxNumberLength(400)
                  .build())
          .build();

  /** A stored value lies two levels down in a backup's line, and 0.3.0 could store Infinity. */
  private static final JsonFactory BACKUPS =
      FACTORY
          .rebuild()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              FACTORY.streamReadConstraints().rebuild().maxNestingDepth(MAX_NESTING + 2).build())
          .build();

  /** Refuses duplicate keys, trailing text and deep nesting. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder(FACTORY)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private static final ObjectReader EXACT =
      MAPPER.reader().with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private Json() {}

  /** Reads one JSON value. Empty input gives a missing node. */
  public static JsonNode readTree(byte[] utf8) {
    return readTree(MAPPER.reader(), utf8);
  }

  /** The same for a source's values, whose numbers keep every digit. */
  public static JsonNode readExactTree(byte[] utf8) {
    return readTree(EXACT, utf8);
  }

  private static JsonNode readTree(ObjectReader reader, byte[] utf8) {
    requireUtf8(utf8, 0, utf8.length);
    try {
      return reader.readTree(utf8);
    } catch (JacksonException e) {
      throw malformed(e);
    } catch (NumberFormatException e) {
      throw new InvalidInputException("malformed JSON: a number's exponent is out of range");
    }
  }

  /** The UTF-8 bytes of what {@code content} writes. */
  public static byte[] render(Consumer<JsonGenerator> content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    try (JsonGenerator out = MAPPER.createGenerator(bytes)) {
      content.accept(out);
    }
    return bytes.toByteArray();
  }

  static JsonParser parser(byte[] utf8, int offset, int length) {
    requireUtf8(utf8, offset, length);
    return FACTORY.createParser(ObjectReadContext.empty(), utf8, offset, length);
  }

  static JsonParser backupParser(byte[] utf8, int offset, int length) {
    requireUtf8(utf8, offset, length);
    return BACKUPS.createParser(ObjectReadContext.empty(), utf8, offset, length);
  }

  /** A parser that stands on the tree's first token. */
  static JsonParser parser(JsonNode tree) {
    JsonParser in = tree.traverse(ObjectReadContext.empty());
    in.nextToken();
    return in;
  }

  /** Jackson's complaint, worded for the user. */
  public static InvalidInputException malformed(JacksonException e) {
    // Jackson ends some messages with the names of its own settings, which users cannot change.
    String cause =
        switch (e) {
          case UnexpectedEndOfInputException _ -> "it ends too early";
          case StreamConstraintsException _ -> e.getOriginalMessage().replaceAll(", from `.*`", "");
          case JacksonException _ when e.getOriginalMessage().startsWith("Trailing token") ->
              "a second value follows the first, where each needs a line of its own";
          default ->
              e.getOriginalMessage()
                  .replaceAll("(?s)(: enable `| \\(for | \\(not recognized| for `).*", "");
        };
    TokenStreamLocation at = e.getLocation();
    String place =
        at == null || at.getColumnNr() < 1
            ? ""
            : " at "
                + (at.getLineNr() > 1 ? "line " + at.getLineNr() + ", " : "")
                + "column "
                + at.getColumnNr();
    return new InvalidInputException(
        "malformed JSON" + place + ": " + Ascii.truncate(cause, 200, "..."));
  }

  /** Refuses the value that the parser stands on, which should have been {@code wanted}. */
  static InvalidInputException expected(String wanted, JsonParser in) {
    String found =
        switch (in.currentToken()) {
          case null -> "nothing";
          case NOT_AVAILABLE -> "nothing";
          case START_OBJECT -> "an object";
          case START_ARRAY -> "an array";
          case VALUE_STRING -> "the string " + Names.quote(in.getString());
          default -> Ascii.truncate(String.valueOf(in.getString()), MAX_QUOTED_CHARS, "...");
        };
    return new InvalidInputException("expected " + wanted + ", but found " + found);
  }

  static InvalidInputException at(String place, InvalidInputException cause) {
    return new InvalidInputException(place + ": " + cause.getMessage());
  }

  private static void requireUtf8(byte[] bytes, int offset, int length) {
    if (!Utf8.isWellFormed(bytes, offset, length)) {
      throw new InvalidInputException("the text is not valid UTF-8");
    }
  }
}
