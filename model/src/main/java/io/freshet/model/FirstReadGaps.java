package io.freshet.model;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.List;

/** The gaps that last until the groups that can hide items have been read once. */
public final class FirstReadGaps {
  private FirstReadGaps() {}

  /** Whether a group other than the owner may have a row that takes an item out of search. */
  public static boolean canHide(Configuration configuration, GroupSpec group) {
    return group.id() != configuration.owner() && configuration.valueCanHide(group);
  }

  public static Doubt kindOf(GroupSpec group) {
    return group.many() && group.hasHideWhen() ? Doubt.FIRST_READ_OF_BLOCKS : Doubt.FIRST_READ;
  }

  public static Gap of(String source, GroupSpec group, String detail) {
    String reason = reason(group, "its source is still reading it");
    return Gap.of(kindOf(group), source, group.id(), detail, reason);
  }

  public static String reason(GroupSpec group, String why) {
    return "%s can hide items, and does not count as read, because %s".formatted(group.name(), why);
  }

  public static String vouching(String source) {
    return "If you know that no row is missing, run `freshet sources resume %s`".formatted(source);
  }

  /** A source that also brings the items holds them back by itself, if there are none yet. */
  public static boolean bringsTheItems(Configuration configuration, String source) {
    return configuration
        .sourcesOf(requireNonNull(configuration.group(configuration.owner())))
        .contains(source);
  }

  /** Those that enter the cluster's map with the configuration that it is founded with. */
  public static List<Gap> atFounding(Configuration first) {
    List<Gap> gaps = new ArrayList<>();
    for (GroupSpec group : first.groups()) {
      for (String source : first.sourcesOf(group)) {
        if (canHide(first, group) && !bringsTheItems(first, source)) {
          gaps.add(of(source, group, "").datedAt(0));
        }
      }
    }
    return gaps;
  }

  /** Whether a map's gaps are still those, which the store of gaps has yet to take over. */
  public static boolean areOfFounding(List<Gap> gaps) {
    return !gaps.isEmpty() && gaps.getFirst().openedAtMillis() == 0;
  }
}
