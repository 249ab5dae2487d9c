package io.freshet.model.config;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives groups and fields their ids: a known name keeps its own, and a new name gets one that was
 * never used.
 */
final class Ids {
  private final Map<String, Integer> byName = new LinkedHashMap<>();
  private final List<Integer> fieldIdsUsed = new ArrayList<>();

  Ids() {}

  Ids(Configuration earlier) {
    fieldIdsUsed.addAll(earlier.fieldIdsUsed());
    earlier.groups().forEach(group -> assign(group.name(), group));
  }

  Ids(ByteReader in) {
    for (int left = in.varint32(); left > 0; left--) {
      fieldIdsUsed.add(in.varint32());
    }
    for (int left = in.varint32(); left > 0; left--) {
      byName.put(in.string(), in.varint32());
    }
  }

  /**
   * Gives removed groups and fields their old ids, and so their stored values. A removed derived
   * group stays new, since it is computed again from inputs that may have changed meanwhile.
   */
  Ids withThoseOf(Configuration earlier) {
    for (GroupSpec group : earlier.groups()) {
      if (group.derive() == null) {
        byName.putIfAbsent(group.name(), group.id());
      }
      if (byName.getOrDefault(group.name(), -1) == group.id()) {
        group
            .fields()
            .forEach(field -> byName.putIfAbsent(group.name() + "." + field.name(), field.id()));
      }
    }
    return this;
  }

  /** Makes a group's name, and those of its fields, new again. */
  void forget(String group) {
    byName.keySet().removeIf(name -> name.equals(group) || name.startsWith(group + "."));
  }

  /** Gives a name the ids of a group and of its fields. */
  void assign(String name, GroupSpec group) {
    forget(name);
    byName.put(name, group.id());
    group.fields().forEach(field -> byName.put(name + "." + field.name(), field.id()));
  }

  void writeTo(ByteWriter out) {
    out.varint(fieldIdsUsed.size());
    fieldIdsUsed.forEach(out::varint);
    out.varint(byName.size());
    byName.forEach((name, id) -> out.string(name).varint(id));
  }

  int ofGroup(String group) {
    return byName.computeIfAbsent(
        group,
        _ -> {
          fieldIdsUsed.add(0);
          return fieldIdsUsed.size() - 1;
        });
  }

  /** A new group's first field id is then given to no field. */
  void reserveFirstField(String group) {
    int groupId = ofGroup(group);
    fieldIdsUsed.set(groupId, Math.max(1, fieldIdsUsed.get(groupId)));
  }

  int ofField(String group, String field) {
    int groupId = ofGroup(group);
    return byName.computeIfAbsent(
        group + "." + field, _ -> fieldIdsUsed.set(groupId, fieldIdsUsed.get(groupId) + 1));
  }

  List<Integer> fieldIdsUsed() {
    return List.copyOf(fieldIdsUsed);
  }
}
