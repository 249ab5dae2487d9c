package io.freshet.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.json.Json;
import tools.jackson.databind.JsonNode;

/**
 * A place on the earth, in degrees. A {@code geo_point} field holds it as the text that {@link
 * #toJson} gives, so that equal points have equal bytes.
 */
public record GeoPoint(double lat, double lon) {
  private static final String BEFORE_LAT = "{\"lat\":";
  private static final String BEFORE_LON = ",\"lon\":";

  /**
   * @throws InvalidInputException if it is no place
   */
  public GeoPoint {
    if (!(Math.abs(lat) <= 90 && Math.abs(lon) <= 180)) {
      throw new InvalidInputException(
          "expected a lat from -90 to 90 and a lon from -180 to 180, but found %s and %s"
              .formatted(lat, lon));
    }
    // Adding zero turns -0.0 into 0.0.
    lat += 0.0;
    lon += 0.0;
  }

  /**
   * @throws InvalidInputException unless it is an object with just the two numbers
   */
  public static GeoPoint of(JsonNode json) {
    if (json.size() != 2 || !json.path("lat").isNumber() || !json.path("lon").isNumber()) {
      throw new InvalidInputException("expected a point such as {\"lat\": 48.2, \"lon\": 16.4}");
    }
    return new GeoPoint(
        json.get("lat").numberValue().doubleValue(), json.get("lon").numberValue().doubleValue());
  }

  /** Reads what {@link #toJson} gave. */
  public static GeoPoint ofStored(String json) {
    int comma = json.indexOf(',');
    return new GeoPoint(
        Double.parseDouble(json.substring(BEFORE_LAT.length(), comma)),
        Double.parseDouble(json.substring(comma + BEFORE_LON.length(), json.length() - 1)));
  }

  /** Whether {@link #toJson} could have given this text. */
  public static boolean isStored(String text) {
    try {
      return of(Json.readTree(text.getBytes(UTF_8))).toJson().equals(text);
    } catch (InvalidInputException _) {
      return false;
    }
  }

  public String toJson() {
    return BEFORE_LAT + lat + BEFORE_LON + lon + "}";
  }
}
