package io.freshet.model.config;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.List;
import java.util.Set;

/**
 * The one definition of the values that can hide an item: those of {@code hide_when} and {@code
 * serve}, and the links and inputs that lead to them. A classifier's next model counts already,
 * since its values decide from the switch on.
 */
final class HidingFields {
  private final ImmutableSetMultimap<Integer, Integer> byGroup;

  HidingFields(List<GroupSpec> groups, Schedule schedule) {
    SetMultimap<Integer, Integer> found = TreeMultimap.create();
    groups.forEach(group -> found.putAll(group.id(), group.hideWhen().keySet()));
    schedule.bounds().forEach(bound -> found.put(bound.group(), bound.field()));
    for (GroupSpec next : groups) {
      if (next.isNextModel()
          && groups.stream()
              .anyMatch(served -> served.name().equals(next.givenName()) && served.hasHideWhen())) {
        next.fields().forEach(field -> found.put(next.id(), field.id()));
      }
    }
    for (int known = 0; known < found.size(); ) {
      known = found.size();
      for (GroupSpec group : groups) {
        if (found.containsKey(group.id()) && !group.isOfChildRows()) {
          group.inputs().forEach(input -> found.put(input.group(), input.field()));
        }
      }
    }
    byGroup = ImmutableSetMultimap.copyOf(found);
  }

  Set<Integer> of(int group) {
    return byGroup.get(group);
  }
}
