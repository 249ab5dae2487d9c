package io.freshet.search.query.request;

import com.google.common.base.Preconditions;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.json.Json;
import io.freshet.search.query.wire.Filter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a reader may see. Its names are looked up anew in each configuration, and one that is gone
 * never lets it see more.
 *
 * @param mayIncludeHidden whether it may ask for hidden items
 * @param filter as in a search; null for every item
 * @param types that the filter's fields must still have, by name
 * @param fields groups and {@code group.field} names; null for all
 * @param cutMillis what {@code now} means in the filter; 0 until it is fixed
 * @param reader the name of its key, by which searches are shared out
 */
public record Sight(
    boolean mayIncludeHidden,
    @Nullable JsonNode filter,
    Map<String, FieldType> types,
    @Nullable List<String> fields,
    long cutMillis,
    String reader) {
  public static final Sight ALL = new Sight(true, null, null);

  public Sight(boolean mayIncludeHidden, @Nullable JsonNode filter, @Nullable List<String> fields) {
    this(mayIncludeHidden, filter, Map.of(), fields, 0);
  }

  public Sight(
      boolean mayIncludeHidden,
      @Nullable JsonNode filter,
      Map<String, FieldType> types,
      @Nullable List<String> fields,
      long cutMillis) {
    this(mayIncludeHidden, filter, types, fields, cutMillis, "");
  }

  /** Whether it must be given the time of the cut, since no gateway's own clock may decide. */
  public boolean needsTime() {
    return cutMillis == 0 && filter != null && Times.mayBeIn(filter);
  }

  public Sight at(long millis) {
    return new Sight(mayIncludeHidden, filter, types, fields, millis, reader);
  }

  /**
   * @throws InvalidInputException if the filter or a field does not fit the configuration
   */
  public void check(Configuration configuration) {
    parseFilter(configuration, 0);
    if (fields != null) {
      Input names = new Input(Json.MAPPER.valueToTree(fields), "fields");
      for (Input name : names.elements(Limits.NAMED_FIELDS)) {
        if (configuration.group(name.text()) == null) {
          NamedField.find(configuration, name.text(), name);
        }
      }
    }
  }

  public void requireHidden() {
    if (!mayIncludeHidden) {
      throw new ForbiddenReadException("include_hidden needs a key with the role hidden");
    }
  }

  /** The configuration without the fields that it may not read. */
  public Configuration narrow(Configuration configuration) {
    List<String> names = fields;
    return names == null
        ? configuration
        : configuration.onlyWith((group, field) ->
            names.contains(group.name()) || names.contains(new NamedField(group, field).name()));
  }

  /** What an item must pass. It may speak of fields that the reader cannot read. */
  public Filter scope(Configuration configuration) {
    Preconditions.checkState(!needsTime());
    types.forEach((name, was) -> {
      FieldType now = typeOf(name, configuration);
      if (now != was && !(was == FieldType.LONG && now == FieldType.DOUBLE)) {
        throw outdated();
      }
    });
    try {
      return parseFilter(configuration, cutMillis);
    } catch (InvalidInputException _) {
      throw outdated();
    }
  }

  public static ForbiddenReadException outdated() {
    return new ForbiddenReadException(
        "the filter of this key no longer fits the configuration; it needs a new key");
  }

  /** The {@code group.field} names in a filter. */
  public static Set<String> namesIn(JsonNode filter) {
    Set<String> names = new HashSet<>();
    filter.propertyNames().stream().filter(key -> key.contains(".")).forEach(names::add);
    filter.valueStream().filter(JsonNode::isContainer).forEach(part -> names.addAll(namesIn(part)));
    return names;
  }

  /** The types of those that a configuration has. */
  public static Map<String, FieldType> typesIn(JsonNode filter, Configuration configuration) {
    Map<String, FieldType> found = new HashMap<>();
    namesIn(filter).forEach(name -> found.computeIfAbsent(name, _ -> typeOf(name, configuration)));
    return found;
  }

  private static @Nullable FieldType typeOf(String name, Configuration configuration) {
    NamedField field = NamedField.named(configuration, name);
    return field == null ? null : field.spec().type();
  }

  private Filter parseFilter(Configuration configuration, long nowMillis) {
    return filter == null
        ? Filter.getDefaultInstance()
        : new FilterParser(configuration, new Times(nowMillis), null)
            .parse(new Input(filter, "filter"));
  }

  /** As {@link RequestParser#parse}, for a search that sees no more than this. */
  public SearchRequest read(JsonNode body, Configuration configuration, long nowMillis) {
    SearchRequest request;
    try {
      request = RequestParser.parse(body, narrow(configuration), nowMillis);
    } catch (InvalidInputException refused) {
      if (fields == null) {
        throw refused;
      }
      // Throws if the request is wrong for any reader.
      RequestParser.parse(body, configuration, nowMillis);
      throw new ForbiddenReadException(
          "this key may read only " + fields + ", so " + refused.getMessage());
    }
    if (request.search().getIncludeHidden()) {
      requireHidden();
    }
    return filter == null ? request : request.within(scope(configuration));
  }
}
