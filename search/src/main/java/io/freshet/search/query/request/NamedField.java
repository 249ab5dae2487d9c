package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.search.index.NumberLists;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.ValueType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A field of the configuration, under the name {@code group.field} by which requests know it. */
public record NamedField(GroupSpec group, FieldSpec spec) {
  static final Set<FieldType> NUMBERS =
      EnumSet.of(FieldType.LONG, FieldType.DOUBLE, FieldType.TIMESTAMP);
  static final Set<FieldType> COMPARABLE =
      EnumSet.of(
          FieldType.KEYWORD,
          FieldType.LONG,
          FieldType.DOUBLE,
          FieldType.BOOLEAN,
          FieldType.TIMESTAMP);

  public String name() {
    return group.name() + "." + spec.name();
  }

  public FieldId id() {
    return FieldId.newBuilder().setGroup(group.id()).setField(spec.id()).build();
  }

  /** The field that {@link #id} named under the same configuration. */
  public static NamedField of(Configuration configuration, FieldId id) {
    return all(configuration).stream().filter(at -> at.id().equals(id)).findFirst().orElseThrow();
  }

  public static List<NamedField> all(Configuration configuration) {
    List<NamedField> fields = new ArrayList<>();
    configuration.groups().forEach(group -> fields.addAll(all(group)));
    return fields;
  }

  static List<NamedField> all(GroupSpec group) {
    return group.fields().stream().map(field -> new NamedField(group, field)).toList();
  }

  public static @Nullable NamedField named(Configuration configuration, String name) {
    int dot = name.indexOf('.');
    GroupSpec group = dot < 0 ? null : configuration.group(name.substring(0, dot));
    FieldSpec field = group == null ? null : group.field(name.substring(dot + 1));
    return group != null && field != null ? new NamedField(group, field) : null;
  }

  public static NamedField find(Configuration configuration, String name, Input at) {
    NamedField found = named(configuration, name);
    if (found != null) {
      return found;
    }
    List<NamedField> known = all(configuration);
    List<String> withoutGroup =
        known.stream().filter(f -> f.spec.name().equals(name)).map(NamedField::name).toList();
    List<String> names = known.stream().map(NamedField::name).toList();
    throw at.refuse(Names.unknown("field", name, withoutGroup.isEmpty() ? names : withoutGroup));
  }

  /** Finds an indexed field of one of these types. */
  static NamedField indexed(
      Configuration configuration, String name, Set<FieldType> types, Input at) {
    NamedField field = find(configuration, name, at).requireType(types, at);
    if (!field.spec.indexed()) {
      throw at.refuse(name + " is only stored; it has index: false in the configuration");
    }
    return types.equals(NUMBERS) ? field.requireOneNumber(at) : field;
  }

  ValueType valueType() {
    return ValueType.valueOf(spec.type().name());
  }

  private boolean isListOfNumbers() {
    return group.many() && spec.type() != FieldType.KEYWORD;
  }

  NamedField requireOneNumber(Input at) {
    if (isListOfNumbers()) {
      throw at.refuse(name() + " has a value for each child, but this needs one for each item");
    }
    return this;
  }

  /** A list of numbers sorts by the one that comes first in the given direction. */
  FieldId sortedBy(boolean descending) {
    FieldRef end = NumberLists.end(new FieldRef(group.id(), spec.id()), descending);
    return isListOfNumbers() ? id().toBuilder().setField(end.field()).build() : id();
  }

  NamedField requireType(Set<FieldType> types, Input at) {
    if (!types.contains(spec.type())) {
      String allowed = types.stream().map(NamedField::spell).collect(Collectors.joining(" or "));
      String remedy =
          spec.type() == FieldType.TEXT && types.contains(FieldType.KEYWORD)
              ? "; to use its whole value, add a keyword field that holds it too"
              : "";
      throw at.refuse(
          name() + " is of type " + spell(spec.type()) + ", but this needs " + allowed + remedy);
    }
    return this;
  }

  private static String spell(FieldType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }
}
