package io.freshet.search.query.opensearch;

import com.google.common.base.Splitter;
import io.freshet.model.InvalidInputException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.filter.FilteringGeneratorDelegate;
import tools.jackson.core.filter.TokenFilter;

/**
 * Keeps only some parts of a reply while it is written, as {@code filter_path} asks. In a path,
 * {@code *} stands for any text in a name, and {@code **} for any number of names.
 */
public final class FilterPath extends TokenFilter {
  private static final int MOST_CHARS = 2048;
  private static final String ANY_DEPTH = "**";

  /** What is left of each path at this place of the reply. */
  private final Set<List<String>> paths;

  private final boolean keeps;
  private final boolean isRoot;

  private FilterPath(Set<List<String>> paths, boolean keeps, boolean isRoot) {
    this.paths = paths;
    this.keeps = keeps;
    this.isRoot = isRoot;
  }

  /**
   * @param given paths between commas. One that starts with a minus is left out
   */
  public static UnaryOperator<JsonGenerator> of(String given) {
    if (given.length() > MOST_CHARS) {
      throw new InvalidInputException("filter_path may have at most " + MOST_CHARS + " characters");
    }
    Set<List<String>> kept = new HashSet<>();
    Set<List<String>> dropped = new HashSet<>();
    for (String path : Splitter.on(',').trimResults().omitEmptyStrings().split(given)) {
      boolean drops = path.startsWith("-");
      (drops ? dropped : kept).add(Splitter.on('.').splitToList(path.substring(drops ? 1 : 0)));
    }
    return out -> filtered(filtered(out, kept, true), dropped, false);
  }

  private static JsonGenerator filtered(JsonGenerator out, Set<List<String>> paths, boolean keeps) {
    return paths.isEmpty()
        ? out
        : new FilteringGeneratorDelegate(
            out, new FilterPath(paths, keeps, true), Inclusion.INCLUDE_ALL_AND_PATH, true);
  }

  @Override
  public @Nullable TokenFilter includeProperty(String name) {
    Set<List<String>> rest = new HashSet<>();
    // A name with dots in it, as a highlighted field has, is several steps.
    Set<List<String>> open = paths;
    for (String step : Splitter.on('.').split(name)) {
      rest = new HashSet<>();
      for (List<String> path : open) {
        follow(path, step, rest);
      }
      if (rest.contains(List.of())) {
        return keeps ? INCLUDE_ALL : null;
      }
      open = rest;
    }
    if (rest.isEmpty()) {
      return keeps ? null : INCLUDE_ALL;
    }
    return new FilterPath(rest, keeps, false);
  }

  private static void follow(List<String> path, String name, Set<List<String>> rest) {
    List<String> tail = path.subList(1, path.size());
    if (path.getFirst().equals(ANY_DEPTH) && !tail.isEmpty()) {
      rest.add(path);
      follow(tail, name, rest);
    } else if (Mapping.fits(path.getFirst(), name)) {
      rest.add(tail);
    }
  }

  @Override
  public boolean includeEmptyObject(boolean contentsFiltered) {
    return isRoot || (!keeps && !contentsFiltered);
  }

  @Override
  public boolean includeEmptyArray(boolean contentsFiltered) {
    return !keeps && !contentsFiltered;
  }

  @Override
  protected boolean _includeScalar() {
    return !keeps;
  }
}
