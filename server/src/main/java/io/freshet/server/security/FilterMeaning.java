package io.freshet.server.security;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.search.query.request.Sight;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * What a key's filter meant when the key was made. A read that cannot keep to that is refused.
 *
 * @param types of the fields that it names
 * @param withCase those of them that had already ceased to ignore case
 * @param isLost whether a field that it may need to rule items out was removed. No field of that
 *     name has all its values again
 */
public record FilterMeaning(Map<String, FieldType> types, Set<String> withCase, boolean isLost) {
  /** That of a key from before release 0.6.0, until the configuration is next changed. */
  static final FilterMeaning UNRECORDED = new FilterMeaning(Map.of(), Set.of(), false);

  /**
   * @param heedsCaseNow says of a field's name whether it has ceased to ignore case
   */
  public static FilterMeaning of(
      JsonNode filter, Configuration configuration, Predicate<String> heedsCaseNow) {
    return new FilterMeaning(
        Sight.typesIn(filter, configuration),
        Sight.namesIn(filter).stream().filter(heedsCaseNow).collect(Collectors.toSet()),
        false);
  }

  public boolean holds(JsonNode filter, Predicate<String> heedsCaseNow) {
    return !isLost
        && Sight.namesIn(filter).stream().filter(heedsCaseNow).allMatch(withCase::contains);
  }

  /** What must be stored before this configuration is replaced. */
  FilterMeaning leaving(JsonNode filter, Configuration present) {
    Map<String, FieldType> found = Sight.typesIn(filter, present);
    boolean lacksField = found.size() < Sight.namesIn(filter).size();
    boolean passesAbsence =
        filter.findValue("not") != null
            || filter.findValues("exists").stream().anyMatch(flag -> !flag.asBoolean());
    return new FilterMeaning(
        types.isEmpty() ? found : types, withCase, isLost || (lacksField && passesAbsence));
  }
}
