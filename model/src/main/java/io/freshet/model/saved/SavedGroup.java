package io.freshet.model.saved;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import io.freshet.model.GeoPoint;
import io.freshet.model.InvalidInputException;
import io.freshet.model.KnownFields;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A group as the cluster that wrote a block had it.
 *
 * @param fields their names by the ids that they had there
 */
record SavedGroup(String name, boolean many, Map<Integer, String> fields) {
  static void write(ByteWriter out, GroupSpec group) {
    out.string(group.name()).varint(group.many() ? 1 : 0).varint(group.fields().size());
    group.fields().forEach(field -> out.varint(field.id()).string(field.name()));
  }

  static SavedGroup read(ByteReader in) {
    SavedGroup group = new SavedGroup(in.string(), in.varint() == 1, new HashMap<>());
    for (int left = in.varint32(); left > 0; left--) {
      group.fields.put(in.varint32(), in.string());
    }
    return group;
  }

  /** Call this before a value is decoded, which takes room for each id up to its last. */
  void requireNamed(Fields saved) {
    int width = saved.width();
    // A list of children has its ledger as field 0.
    if (width > 1 && !fields.containsKey(width - 1)) {
      throw new InvalidInputException("a saved value of " + name + " has a field without a name");
    }
  }

  /** The same value under the ids of another cluster's group. */
  Fields renumber(Fields saved, GroupSpec group) {
    @Nullable Object[] old = saved.toArray(fields.size());
    @Nullable Object[] values = new Object[group.fieldSlots()];
    for (int id = 0; id < old.length; id++) {
      Object value = old[id];
      if (value != null) {
        String fieldName = fields.getOrDefault(id, "");
        FieldSpec field = group.field(fieldName);
        if (field == null || !(value instanceof Fields.Marker || fits(field, value))) {
          throw new InvalidInputException(
              "group %s has no field %s of the saved type".formatted(name, Names.quote(fieldName)));
        }
        values[field.id()] = value;
      }
    }
    return Fields.of(values);
  }

  /** Without the fields that have been removed. */
  Map<Integer, Version> renumber(Map<Integer, Version> byField, GroupSpec group) {
    Map<Integer, Version> renumbered = new HashMap<>();
    byField.forEach((id, version) -> {
      FieldSpec field = group.field(fields.getOrDefault(id, ""));
      if (field != null) {
        renumbered.put(field.id(), version);
      }
    });
    return renumbered;
  }

  boolean hasTheIdsOf(GroupSpec group) {
    return group.fields().stream().allMatch(field -> field.name().equals(fields.get(field.id())));
  }

  KnownFields renumber(KnownFields saved, GroupSpec group) {
    BitSet known = new BitSet();
    fields.forEach((id, fieldName) -> {
      FieldSpec field = group.field(fieldName);
      if (field != null && !saved.lacks(id)) {
        known.set(field.id());
      }
    });
    return KnownFields.of(group.fieldSlots(), known::get);
  }

  private static boolean fits(FieldSpec field, Object value) {
    return switch (field.type()) {
      case TEXT, JSON -> value instanceof String;
      case GEO_POINT -> value instanceof String text && GeoPoint.isStored(text);
      case KEYWORD ->
          value instanceof String
              || (value instanceof List<?> list
                  && (list.isEmpty() || list.getFirst() instanceof String));
      case LONG -> value instanceof Long;
      case DOUBLE -> value instanceof Double;
      case BOOLEAN -> value instanceof Boolean;
      case TIMESTAMP -> value instanceof Instant;
      case VECTOR ->
          value instanceof float[] vector
              && (field.dimensions() == 0 || vector.length == field.dimensions());
    };
  }
}
