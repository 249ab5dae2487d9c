package io.freshet.model.json;

import io.freshet.model.InvalidInputException;
import io.freshet.model.Life;
import io.freshet.model.Version;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/** A version in JSON. One part is written as a number, and several as an array. */
public final class VersionJson {
  /** Derived and linked groups append to their input's version, so sources get fewer parts. */
  public static final int MAX_SOURCE_PARTS = 4;

  private VersionJson() {}

  /** Reads a version that a source gave. */
  public static Version read(JsonNode value) {
    try (JsonParser in = Json.parser(value)) {
      return fromSource(read(in));
    }
  }

  /** A life is written as a version is. */
  public static Life readLife(JsonNode value) {
    try {
      return new Life(read(value));
    } catch (InvalidInputException e) {
      throw new InvalidInputException("the life: " + e.getMessage());
    }
  }

  /** A time stands for its microseconds since 1970. */
  public static Version of(Instant time) {
    return Version.of(time.getEpochSecond() * 1_000_000 + time.get(ChronoField.MICRO_OF_SECOND));
  }

  public static void write(JsonGenerator out, Version version) {
    if (version.size() == 1) {
      out.writeNumber(version.part(0));
      return;
    }
    out.writeStartArray();
    for (int i = 0; i < version.size(); i++) {
      out.writeNumber(version.part(i));
    }
    out.writeEndArray();
  }

  static Version read(JsonParser in) {
    if (in.hasToken(JsonToken.VALUE_STRING) && ValueReader.looksLikeATime(in.getString())) {
      return of(ValueReader.timestamp(in.getString()));
    }
    if (!in.hasToken(JsonToken.START_ARRAY)) {
      return Version.of(ValueReader.integer(in));
    }
    long[] parts = new long[Version.MAX_PARTS];
    int count = 0;
    while (in.nextToken() != JsonToken.END_ARRAY) {
      if (count == parts.length) {
        throw tooManyParts();
      }
      parts[count++] = ValueReader.integer(in);
    }
    return Version.of(Arrays.copyOf(parts, count));
  }

  static Version fromSource(Version version) {
    if (version.size() > MAX_SOURCE_PARTS) {
      throw tooManyParts();
    }
    return version;
  }

  private static InvalidInputException tooManyParts() {
    return new InvalidInputException(
        "a source's version may have at most " + MAX_SOURCE_PARTS + " parts");
  }
}
