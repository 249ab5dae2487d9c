package io.freshet.search.query.request;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.freshet.model.GeoPoint;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.ValueReader;
import io.freshet.search.query.wire.Point;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A piece of the request's JSON that knows its place, so that every refusal can name it. */
public record Input(JsonNode json, String place) {
  private static final CharMatcher PLAIN = CharMatcher.inRange('\0', '~');
  private static final FieldSpec TEXT = plain(FieldType.TEXT);
  private static final FieldSpec LONG = plain(FieldType.LONG);
  private static final FieldSpec DOUBLE = plain(FieldType.DOUBLE);
  private static final FieldSpec BOOLEAN = plain(FieldType.BOOLEAN);

  public InvalidInputException refuse(String why) {
    return new InvalidInputException(place.isEmpty() ? why : place + ": " + why);
  }

  /** Runs a reader that knows no places, and adds this one to its refusal. */
  public <T> T placed(Supplier<T> reader) {
    try {
      return reader.get();
    } catch (InvalidInputException e) {
      throw refuse(String.valueOf(e.getMessage()));
    }
  }

  /** Checks that this is an object with only these keys. */
  public Input withKeys(List<String> known) {
    requireObject();
    for (String key : json.propertyNames()) {
      if (!known.contains(key)) {
        throw refuse(Names.unknown("key", key, known));
      }
    }
    return this;
  }

  /** The member of an object, unless it is absent or null. */
  public Optional<Input> optional(String key) {
    JsonNode member = json.get(key);
    return member == null || member.isNull() ? Optional.empty() : Optional.of(child(key, member));
  }

  public Input required(String key) {
    return optional(key).orElseThrow(() -> refuse("'" + key + "' is missing"));
  }

  public boolean flag(String key) {
    return optional(key).map(Input::flag).orElse(false);
  }

  public boolean flag() {
    return (Boolean) value(BOOLEAN);
  }

  private void requireObject() {
    if (!json.isObject()) {
      throw refuse("expected a JSON object");
    }
  }

  public Map<String, Input> members() {
    requireObject();
    Map<String, Input> members = new LinkedHashMap<>();
    json.properties().forEach(at -> members.put(at.getKey(), child(at.getKey(), at.getValue())));
    return members;
  }

  public Map<String, Input> members(int most) {
    requireAtMost(most);
    return members();
  }

  /** The elements of an array. A lone value counts as an array of one. */
  public List<Input> elements(int most) {
    if (!json.isArray()) {
      return List.of(this);
    }
    requireAtMost(most);
    List<Input> elements = new ArrayList<>(json.size());
    for (int i = 0; i < json.size(); i++) {
      elements.add(new Input(json.get(i), place + "[" + i + "]"));
    }
    return elements;
  }

  public String text() {
    return (String) value(TEXT);
  }

  public String text(int mostChars) {
    String text = text();
    if (text.length() > mostChars) {
      throw refuse("at most " + mostChars + " characters are allowed, not " + text.length());
    }
    return text;
  }

  public ByteString id() {
    String text = text();
    return ByteString.copyFrom(placed(() -> ItemId.of(text)).utf8());
  }

  public int integer(int min, int max) {
    long value = (Long) value(LONG);
    if (value < min || value > max) {
      throw refuse("expected a number from " + min + " to " + max + ", but found " + value);
    }
    return (int) value;
  }

  public double number() {
    return (Double) value(DOUBLE);
  }

  public double weight(int max) {
    double value = number();
    if (value < 0 || value > max) {
      throw refuse("expected a weight from 0 to " + max + ", but found " + value);
    }
    return value;
  }

  public Object value(FieldSpec field) {
    return placed(() -> ValueReader.read(json, field.unrounded()));
  }

  public Object value(FieldType type) {
    return value(plain(type));
  }

  public Point point() {
    GeoPoint point = placed(() -> GeoPoint.of(json));
    return Point.newBuilder().setLat(point.lat()).setLon(point.lon()).build();
  }

  public ZoneId zone() {
    try {
      return ZoneId.of(text());
    } catch (DateTimeException _) {
      throw refuse("expected a time zone such as Europe/Berlin or +05:30");
    }
  }

  /** One of a message's constants, by its name in lower case. */
  public <E extends Enum<E>> E choice(Class<E> choices) {
    List<String> names =
        Stream.of(choices.getEnumConstants())
            .map(one -> Ascii.toLowerCase(one.name()))
            .filter(name -> !name.equals("unrecognized"))
            .toList();
    return Enum.valueOf(choices, Ascii.toUpperCase(oneOf(names)));
  }

  public String oneOf(List<String> choices) {
    if (!choices.contains(text())) {
      throw refuse(Names.unknown("choice", text(), choices));
    }
    return text();
  }

  private void requireAtMost(int most) {
    if (json.size() > most) {
      throw refuse("at most " + most + " entries are allowed, not " + json.size());
    }
  }

  private Input child(String key, JsonNode member) {
    String step = key.length() <= 128 && PLAIN.matchesAllOf(key) ? key : Names.quote(key);
    return new Input(member, place.isEmpty() ? step : place + "." + step);
  }

  private static FieldSpec plain(FieldType type) {
    return new FieldSpec(0, "", type, false, 1, false, 0);
  }
}
