package io.freshet.search.query.request;

import com.google.common.base.Preconditions;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.search.query.wire.Filter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a reader may see. Its names are looked up anew in each configuration, and one that is gone
 * never lets it see more.
 *
 * @param mayIncludeHidden whether it may ask for hidden items
 * @param filter as in a search; null for every item
 * @param fields groups and {@code group.field} names; null for all
 * @param cutMillis what {@code now} means in the filter; 0 until it is fixed
 */
public record Sight(
    boolean mayIncludeHidden,
    @Nullable JsonNode filter,
    @Nullable List<String> fields,
    long cutMillis) {
  public static final Sight ALL = new Sight(true, null, null);

  public Sight(boolean mayIncludeHidden, @Nullable JsonNode filter, @Nullable List<String> fields) {
    this(mayIncludeHidden, filter, fields, 0);
  }

  /** Whether it must be given the time of the cut, since no gateway's own clock may decide. */
  public boolean needsTime() {
    return cutMillis == 0 && filter != null && Times.mayBeIn(filter);
  }

  public Sight at(long millis) {
    return new Sight(mayIncludeHidden, filter, fields, millis);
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
    try {
      return parseFilter(configuration, cutMillis);
    } catch (InvalidInputException _) {
      throw new ForbiddenReadException(
          "the filter of this key no longer fits the configuration; it needs a new key");
    }
  }

  private Filter parseFilter(Configuration configuration, long nowMillis) {
    return filter == null
        ? Filter.getDefaultInstance()
        : new FilterParser(configuration, new Times(nowMillis)).parse(new Input(filter, "filter"));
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
