package io.freshet.sources.support;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/**
 * Tells a field that was left out from one whose key was renamed. A document is refused if it has
 * an unknown key where it lacks a field, and that field can hide the item, or no field is there. So
 * is one that has a hiding field's key further out than its place.
 */
public final class KeyDrift {
  private final GroupSpec group;
  private final Set<Integer> hiding;
  private final JsonPath container;
  private final Map<FieldSpec, JsonPath> places;

  /** Each place that is read or ignored, and every place on the way to one. */
  private final Set<JsonPointer> known = new HashSet<>();

  /**
   * @param others paths from the document's top that hold no field
   */
  KeyDrift(
      GroupSpec group,
      Set<Integer> hiding,
      JsonPath container,
      Map<FieldSpec, JsonPath> places,
      List<JsonPath> others) {
    this.group = group;
    this.hiding = hiding;
    this.container = container;
    this.places = places;
    others.forEach(path -> know(path.pointer()));
    places.values().forEach(place -> know(container.pointer().append(place.pointer())));
  }

  /** Whether the mapping reads this place, or something within it, or is told to ignore it. */
  public boolean knows(JsonPointer place) {
    return known.contains(place);
  }

  private void know(JsonPointer pointer) {
    for (JsonPointer step = pointer; step != null; step = step.head()) {
      known.add(step);
    }
  }

  /**
   * @throws InvalidInputException naming the field and the key
   */
  void check(JsonNode document) {
    JsonNode object = document.at(container.pointer());
    boolean hasAny =
        places.values().stream().anyMatch(place -> !object.at(place.pointer()).isMissingNode());
    if (hasAny && hiding.isEmpty()) {
      return;
    }
    places.forEach((field, place) -> {
      String stray = !hasAny || hiding.contains(field.id()) ? strayKey(object, place) : null;
      if (stray == null && hiding.contains(field.id())) {
        stray = movedKey(document, container.pointer().append(place.pointer()));
      }
      if (stray != null) {
        throw new InvalidInputException(
            ("%s.%s is missing, and the unknown key %s may be its new name; correct paths.fields,"
                    + " or list the key in paths.ignore")
                .formatted(group.name(), field.name(), Names.quote(stray)));
      }
    });
  }

  /** A key that nothing reads, in the object at which the way to a missing field ends. */
  private @Nullable String strayKey(JsonNode object, JsonPath place) {
    JsonPointer reached = place.pointer();
    while (object.at(reached).isMissingNode()) {
      reached = reached.head();
    }
    if (reached.equals(place.pointer())) {
      return null;
    }
    for (String key : object.at(reached).propertyNames()) {
      JsonPointer found = container.pointer().append(reached).appendProperty(key);
      if (!known.contains(found)) {
        return dotted(found);
      }
    }
    return null;
  }

  /** A missing field's own key, in any object on the way to its place. */
  private @Nullable String movedKey(JsonNode document, JsonPointer place) {
    if (!document.at(place).isMissingNode()) {
      return null;
    }
    for (JsonPointer outer = place.head(); outer != null; outer = outer.head()) {
      JsonPointer moved = outer.append(place.last());
      if (!known.contains(moved) && !document.at(moved).isMissingNode()) {
        return dotted(moved);
      }
    }
    return null;
  }

  private static String dotted(JsonPointer pointer) {
    return pointer.toString().substring(1).replace('/', '.');
  }
}
