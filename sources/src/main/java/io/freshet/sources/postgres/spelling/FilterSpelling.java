package io.freshet.sources.postgres.spelling;

import io.freshet.model.CaseFolding;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Spells a filter's keywords as they are staged, by what one gateway knows of the {@link
 * FoldedFields}. Where that may be out of date, a key's filter errs towards showing less.
 *
 * @param records by source; null if none have been read
 * @param isCurrent whether no connector can have staged a value under a later record
 */
public record FilterSpelling(
    Configuration configuration,
    @Nullable Map<String, FoldedFields.Recorded> records,
    boolean isCurrent) {
  private static final List<String> WITH_FILTERS =
      List.of("filter", "boost_when", "query", "post_filter");
  private static final String AGGREGATIONS = "aggregations";

  private enum Staged {
    AS_WRITTEN,
    /** As far as this gateway knows. */
    LIKELY_AS_WRITTEN,
    FOLDED,
    /** A former source's values are folded, and later ones are not. */
    BOTH_WAYS,
    UNKNOWN
  }

  /**
   * Changes a search's own filters in place.
   *
   * @throws UnavailableException if a spelling matters, and is not known
   */
  public JsonNode ofSearch(JsonNode search) {
    WITH_FILTERS.forEach(key -> spell(search.path(key), false, false));
    spellInAggregations(search);
    return search;
  }

  public static boolean mayHaveFilters(JsonNode search) {
    return search.has(AGGREGATIONS) || WITH_FILTERS.stream().anyMatch(search::has);
  }

  /** The names of aggregations and of their buckets are the user's, and may look like fields. */
  private void spellInAggregations(JsonNode outer) {
    for (JsonNode aggregation : outer.path(AGGREGATIONS)) {
      aggregation.path("filters").forEach(filter -> spell(filter, false, false));
      spellInAggregations(aggregation);
    }
  }

  /** The same for a key's filter. */
  public JsonNode ofKey(JsonNode filter) {
    if (records == null) {
      throw unknown();
    }
    spell(filter, true, false);
    return filter;
  }

  /** Whether a filter on the field once ignored case, and can no longer. */
  public boolean hasEnded(String name) {
    GroupSpec group = groupOf(name);
    return group != null
        && everFolded(name) != CaseFolding.NONE
        && staged(group, name) != Staged.FOLDED;
  }

  private Staged staged(GroupSpec group, String name) {
    if (records == null) {
      return Staged.UNKNOWN;
    }
    boolean wasFolded = everFolded(name) != CaseFolding.NONE;
    if (!FoldedFields.mayFold(configuration, group)) {
      return wasFolded ? Staged.BOTH_WAYS : Staged.AS_WRITTEN;
    }
    FoldedFields.Recorded record = records.get(configuration.sourcesOf(group).getFirst());
    if (record != null ? record.fields().containsKey(name) : wasFolded) {
      return Staged.FOLDED;
    }
    if (record != null && isCurrent && !wasFolded) {
      return Staged.AS_WRITTEN;
    }
    return record != null || isCurrent ? Staged.LIKELY_AS_WRITTEN : Staged.UNKNOWN;
  }

  private CaseFolding everFolded(String name) {
    return records == null
        ? CaseFolding.NONE
        : FoldedFields.ever(records).fields().getOrDefault(name, CaseFolding.NONE);
  }

  private @Nullable GroupSpec groupOf(String name) {
    int dot = name.indexOf('.');
    return dot < 0 ? null : configuration.group(name.substring(0, dot));
  }

  private void spell(JsonNode filter, boolean isOfKey, boolean isNegated) {
    if (!(filter instanceof ObjectNode object)) {
      filter.forEach(part -> spell(part, isOfKey, isNegated));
      return;
    }
    for (String key : List.copyOf(object.propertyNames())) {
      GroupSpec group = groupOf(key);
      FieldSpec field =
          group == null ? null : group.field(key.substring(group.name().length() + 1));
      if (group == null || field == null) {
        spell(object.get(key), isOfKey, isNegated != (key.equals("not") || key.equals("none")));
      } else if (field.type() == FieldType.KEYWORD && staged(group, key) != Staged.AS_WRITTEN) {
        Keyword keyword =
            new Keyword(
                staged(group, key),
                everFolded(key),
                group.hideWhen().getOrDefault(field.id(), Set.of()),
                isOfKey);
        object.set(key, keyword.condition(object.get(key), isNegated));
      }
    }
  }

  private static UnavailableException unknown() {
    return new UnavailableException(
        "this node has yet to learn from the control group which fields of the filter ignore case");
  }

  /**
   * @param listed the values of {@code hide_when}, which are staged as they are listed
   */
  private record Keyword(Staged staged, CaseFolding folding, Set<Object> listed, boolean isOfKey) {
    JsonNode condition(JsonNode given, boolean isNegated) {
      if (!(given instanceof ObjectNode operators)) {
        return oneOf(given, isNegated);
      }
      for (String key : List.copyOf(operators.propertyNames())) {
        JsonNode operand = operators.get(key);
        operators.set(
            key,
            switch (key) {
              case "not" -> condition(operand, !isNegated);
              case "in" -> oneOf(operand, isNegated);
              case "all" ->
                  Json.MAPPER
                      .createArrayNode()
                      .addAll(
                          valuesOf(operand).stream()
                              .map(value -> oneOf(value, isNegated))
                              .toList());
              case "regex" -> operand;
              default -> bound(operand);
            });
      }
      return operators;
    }

    private JsonNode bound(JsonNode given) {
      return given.isString()
          ? StringNode.valueOf(spellings(given.asString(), false).iterator().next())
          : given;
    }

    private JsonNode oneOf(JsonNode given, boolean isNegated) {
      ArrayNode choices = Json.MAPPER.createArrayNode();
      for (JsonNode value : valuesOf(given)) {
        if (value.isString()) {
          spellings(value.asString(), isNegated).forEach(choices::add);
        } else {
          choices.add(value);
        }
      }
      return given.isArray() || choices.size() > 1 ? choices : choices.get(0);
    }

    private static List<JsonNode> valuesOf(JsonNode given) {
      return given.isArray() ? given.valueStream().toList() : List.of(given);
    }

    private Set<String> spellings(String text, boolean isNegated) {
      Set<String> all = new LinkedHashSet<>();
      all.add(staged == Staged.FOLDED ? folding.fold(text) : text);
      if (staged == Staged.FOLDED || staged == Staged.BOTH_WAYS) {
        addFolded(all, text, folding);
      } else if (staged == Staged.UNKNOWN || (isOfKey && isNegated)) {
        addFolded(all, text, CaseFolding.ASCII);
        addFolded(all, text, CaseFolding.UNICODE);
      }
      if (staged == Staged.UNKNOWN && all.size() > 1) {
        throw unknown();
      }
      return all;
    }

    private void addFolded(Set<String> all, String text, CaseFolding by) {
      String folded = by.fold(text);
      all.add(folded);
      listed.stream()
          .map(Object::toString)
          .filter(each -> by.fold(each).equals(folded))
          .forEach(all::add);
    }
  }
}
