package io.freshet.model.config;

import java.util.AbstractList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A configuration's groups, in its order, with what every change asks of them worked out once. */
final class Groups extends AbstractList<GroupSpec> implements RandomAccess {
  private final GroupSpec[] all;
  private final @Nullable GroupSpec[] byId;
  private final Map<String, GroupSpec> byName = new HashMap<>();
  private final List<GroupSpec> dependents;
  private final HidingFields hiding;
  private final BitSet filledByTables = new BitSet();

  Groups(List<GroupSpec> groups, Schedule schedule, Collection<JsonNode> sources) {
    hiding = new HidingFields(groups, schedule);
    all = groups.toArray(GroupSpec[]::new);
    byId = new GroupSpec[groups.stream().mapToInt(GroupSpec::id).max().orElse(-1) + 1];
    for (GroupSpec group : groups.reversed()) {
      byId[group.id()] = group;
      byName.put(group.name(), group);
      for (JsonNode source : sources) {
        if (source.path("type").asString("").equals("postgres")
            && Configuration.fills(source, group)) {
          filledByTables.set(group.id());
        }
      }
    }
    dependents =
        groups.stream().filter(group -> group.derive() != null || group.link() != null).toList();
  }

  @Nullable GroupSpec withId(int id) {
    return id >= 0 && id < byId.length ? byId[id] : null;
  }

  @Nullable GroupSpec named(String name) {
    return byName.get(name);
  }

  List<GroupSpec> dependents() {
    return dependents;
  }

  boolean isFilledByTable(int id) {
    return filledByTables.get(id);
  }

  HidingFields hiding() {
    return hiding;
  }

  @Override
  public GroupSpec get(int index) {
    return all[index];
  }

  @Override
  public int size() {
    return all.length;
  }
}
