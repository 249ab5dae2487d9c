package io.freshet.model.config;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Reads which groups hold children. The group may say so, or the source that fills it. */
public final class ChildGroups {
  private ChildGroups() {}

  /** The file without its sources. A group that only they called {@code many} then says so. */
  public static String withoutSources(String yaml) {
    String cut = Setting.without(yaml, "sources");
    Setting rest = Setting.root(cut);
    Set<String> unsaid = namedIn(Setting.root(yaml));
    unsaid.removeAll(namedIn(rest));
    unsaid.retainAll(rest.get("groups").json().propertyNames());
    unsaid.forEach(name -> rest.get("groups").get(name).json().asObject().put("many", true));
    return unsaid.isEmpty() ? cut : rest.json().toString();
  }

  static Set<String> namedIn(Setting root) {
    Set<String> names = new HashSet<>();
    Setting groups = root.get("groups");
    for (String name : groups.keys()) {
      if (groups.get(name).json().has("many") && groups.get(name).get("many").flag()) {
        names.add(name);
      }
    }
    // The sources module checks these blocks.
    for (JsonNode source : root.get("sources").json()) {
      Stream.concat(Stream.of(source), source.path("tables").valueStream())
          .filter(feed -> feed.path("many").booleanValue(false))
          .forEach(feed -> names.add(feed.path("group").asString("")));
    }
    return names;
  }

  /**
   * @param kinds the keys that make it another kind of group
   */
  static void check(Setting group, List<String> kinds, List<FieldSpec> fields) {
    if (!kinds.isEmpty() || group.get("serve_stale").flagOr(false)) {
      throw group.error(
          "a group of children cannot have "
              + (kinds.isEmpty() ? "serve_stale" : kinds.getFirst()));
    }
    for (FieldSpec field : fields) {
      if (field.type() == FieldType.VECTOR || field.type() == FieldType.GEO_POINT) {
        throw group
            .get("fields")
            .get(field.name())
            .error(
                "an item has one %s for each field, so its children cannot fill one"
                    .formatted(field.type().label()));
      }
    }
  }
}
