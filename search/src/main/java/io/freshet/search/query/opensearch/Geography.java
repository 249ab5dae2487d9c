package io.freshet.search.query.opensearch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import io.freshet.search.query.request.Input;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** Reads points and distances in OpenSearch's spellings, and the clauses that filter by them. */
final class Geography {
  private static final Pattern DISTANCE = Pattern.compile("(.*?)([a-zA-Z]*)");
  private static final Pattern WELL_KNOWN_TEXT =
      Pattern.compile("(?i)POINT *\\( *(\\S+) +([^ )]+) *\\)");
  private static final int MOST_CHARS = 128;
  private static final ImmutableMap<String, Double> METERS =
      ImmutableMap.<String, Double>builder()
          .putAll(unit(1, "m", "meters"))
          .putAll(unit(1000, "km", "kilometers"))
          .putAll(unit(0.01, "cm", "centimeters"))
          .putAll(unit(0.001, "mm", "millimeters"))
          .putAll(unit(1609.344, "mi", "miles"))
          .putAll(unit(0.9144, "yd", "yards"))
          .putAll(unit(0.3048, "ft", "feet"))
          .putAll(unit(0.0254, "in", "inch"))
          .putAll(unit(1852, "nmi", "NM", "nauticalmiles"))
          .buildOrThrow();

  private Geography() {}

  private static Map<String, Double> unit(double meters, String... names) {
    return Maps.toMap(List.of(names), _ -> meters);
  }

  static double metersOfUnit(Input unit) {
    return requireNonNull(METERS.get(unit.oneOf(METERS.keySet().asList())));
  }

  static double meters(Input given) {
    Matcher parts =
        DISTANCE.matcher(Literals.textAt(Literals.text(given), given).text(MOST_CHARS).strip());
    if (!parts.matches()) {
      throw given.refuse("expected a distance such as 12km");
    }
    return Literals.number(Literals.textAt(parts.group(1), given))
        * (parts.group(2).isEmpty() ? 1 : metersOfUnit(Literals.textAt(parts.group(2), given)));
  }

  /**
   * An object with lat and lon, {@code [lon, lat]}, {@code "lat,lon"} or {@code "POINT (lon lat)"}.
   */
  static ObjectNode point(Input given) {
    if (given.json().isObject()) {
      Literals.withKeys(given, "lat", "lon");
      return point(given.required("lat"), given.required("lon"));
    }
    if (given.json().isArray() && given.json().size() == 2 && given.json().get(0).isNumber()) {
      return point(given.elements(2).getLast(), given.elements(2).getFirst());
    }
    String text = given.json().isString() ? given.text(MOST_CHARS) : "";
    Matcher known = WELL_KNOWN_TEXT.matcher(text);
    List<String> parts =
        known.matches()
            ? List.of(known.group(2), known.group(1))
            : Splitter.on(',').splitToList(text);
    if (parts.size() != 2) {
      throw given.refuse(
          "expected one point, such as {\"lat\": 48.2, \"lon\": 16.4}. Freshet does not support a geohash or a list of points");
    }
    return point(Literals.textAt(parts.getFirst(), given), Literals.textAt(parts.getLast(), given));
  }

  private static ObjectNode point(Input lat, Input lon) {
    ObjectNode point =
        Nodes.object().put("lat", Literals.number(lat)).put("lon", Literals.number(lon));
    new Input(point, lat.place()).point();
    return point;
  }

  /** The member of a clause that names the field, once the usual settings are checked. */
  static Map.Entry<String, Input> field(Input clause, String... more) {
    Literals.setting(clause, "distance_type", "arc");
    Literals.setting(clause, "validation_method", "strict");
    String[] usual = {"distance_type", "validation_method", "ignore_unmapped"};
    return Literals.only(
        clause,
        "field beside the supported settings",
        ObjectArrays.concat(usual, more, String.class));
  }

  static ObjectNode distance(Input clause, Mapping mapping) {
    Map.Entry<String, Input> place = field(clause, "distance", "boost");
    double meters = meters(clause.required("distance"));
    if (meters <= 0) {
      throw clause.refuse("the distance must be above 0");
    }
    ObjectNode condition = Nodes.object();
    condition.putObject("within").put("meters", meters).set("of", point(place.getValue()));
    return filter(place, condition, mapping);
  }

  static ObjectNode box(Input clause, Mapping mapping) {
    Literals.setting(clause, "type", "memory", "indexed");
    Map.Entry<String, Input> place = field(clause, "type", "boost");
    Input box =
        Literals.withKeys(
            place.getValue(),
            "top_left",
            "bottom_right",
            "top_right",
            "bottom_left",
            "top",
            "bottom",
            "left",
            "right");
    ObjectNode corners = Nodes.object();
    corners
        .putObject("south_west")
        .put("lat", edge(box, "bottom", "lat"))
        .put("lon", edge(box, "left", "lon"));
    corners
        .putObject("north_east")
        .put("lat", edge(box, "top", "lat"))
        .put("lon", edge(box, "right", "lon"));
    return filter(place, Nodes.object().set("box", corners), mapping);
  }

  private static double edge(Input box, String side, String axis) {
    for (Map.Entry<String, Input> given : box.members().entrySet()) {
      if (given.getKey().contains(side)) {
        return given.getKey().equals(side)
            ? Literals.number(given.getValue())
            : point(given.getValue()).get(axis).doubleValue();
      }
    }
    throw box.refuse("the box has no " + side + " edge");
  }

  private static ObjectNode filter(
      Map.Entry<String, Input> place, ObjectNode condition, Mapping mapping) {
    return mapping
        .field(place.getKey(), place.getValue())
        .map(field -> Nodes.condition(field, condition))
        .orElseGet(Nodes::none);
  }
}
