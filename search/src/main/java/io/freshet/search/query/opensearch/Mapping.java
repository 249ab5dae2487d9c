package io.freshet.search.query.opensearch;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The fields of one collection, among all that a request names. A field that only the others have
 * has no value here. One that none has is a mistake.
 *
 * @param all each has only what the caller may read
 */
record Mapping(String collection, Configuration own, List<Configuration> all, long nowMillis) {
  record Weighted(NamedField field, double weight) {}

  private static final int MOST_FIELDS = 256;

  /** Empty if only other collections have it. */
  Optional<NamedField> field(String name, Input at) {
    anywhere(name, at);
    return Optional.ofNullable(NamedField.named(own, name));
  }

  /** The field in the first collection that has it. */
  NamedField anywhere(String name, Input at) {
    return everywhere(name).findFirst().orElseGet(() -> NamedField.find(own, name, at));
  }

  /** The same, for values that are compared between the collections. */
  NamedField ofOneType(Input name) {
    NamedField first = anywhere(name.text(), name);
    if (everywhere(name.text()).anyMatch(other -> other.spec().type() != first.spec().type())) {
      throw name.refuse(name.text() + " has different types in these collections");
    }
    return first;
  }

  /** The same, for a field that every collection must have. */
  NamedField shared(Input name) {
    NamedField field = ofOneType(name);
    if (everywhere(name.text()).count() < all.size()) {
      throw name.refuse("one of these collections has no field " + name.text());
    }
    return field;
  }

  private Stream<NamedField> everywhere(String name) {
    return all.stream().map(one -> NamedField.named(one, name)).filter(Objects::nonNull);
  }

  /** The indexed fields that a name, a group's name or a pattern with {@code *} stands for. */
  List<NamedField> matching(String pattern, Input at) {
    if (!pattern.contains("*") && all.stream().allMatch(one -> one.group(pattern) == null)) {
      return field(pattern, at).stream().toList();
    }
    return NamedField.all(own).stream()
        .filter(field -> field.spec().indexed() && field.spec().type() != FieldType.VECTOR)
        .filter(field -> fits(pattern, field.name()) || pattern.equals(field.group().name()))
        .toList();
  }

  /**
   * The fields in which to look for words, each of which may end in a weight such as {@code ^3}.
   */
  List<Weighted> searched(List<String> names, Input at) {
    Map<String, Weighted> fields = new LinkedHashMap<>();
    for (String name : names) {
      String[] parts = name.split("\\^", 2);
      Double weight = parts.length == 1 ? Double.valueOf(1) : Doubles.tryParse(parts[1]);
      if (weight == null || !(weight >= 0) || weight.isInfinite()) {
        throw at.refuse(
            "expected a field with a weight, such as title^3, but found " + Names.quote(name));
      }
      for (NamedField field : matching(parts[0], at)) {
        if (field.spec().type() != FieldType.GEO_POINT || !parts[0].contains("*")) {
          fields.merge(
              field.name(),
              new Weighted(field, weight),
              (one, other) -> new Weighted(field, one.weight * other.weight));
        }
      }
    }
    return List.copyOf(fields.values());
  }

  static List<String> names(Input list) {
    return list.elements(MOST_FIELDS).stream().map(name -> name.text(MOST_FIELDS)).toList();
  }

  /** Whether a name fits a pattern in which {@code *} stands for any text. */
  static boolean fits(String pattern, String name) {
    List<String> parts = Splitter.on('*').splitToList(pattern);
    if (parts.size() == 1 || !name.startsWith(parts.getFirst())) {
      return pattern.equals(name);
    }
    int at = parts.getFirst().length();
    for (String part : parts.subList(1, parts.size() - 1)) {
      at = name.indexOf(part, at);
      if (at < 0) {
        return false;
      }
      at += part.length();
    }
    return name.length() - at >= parts.getLast().length() && name.endsWith(parts.getLast());
  }
}
