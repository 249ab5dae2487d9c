package io.freshet.model.config;

import io.freshet.model.InvalidInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Lists how two configurations differ, and classes each difference. */
final class Differences {
  private final List<Plan.Step> steps = new ArrayList<>();

  private Differences() {}

  /**
   * @param before null if there is none, and so no records either
   * @throws InvalidInputException for a change that no rebuild could make
   */
  static List<Plan.Step> between(@Nullable Configuration before, Configuration after) {
    Differences found = new Differences();
    if (before == null) {
      after.groups().forEach(group -> found.inPlace("add group " + group.name()));
      found.sources(Map.of(), after.sources());
    } else {
      refuseIf(before.owner() != after.owner(), "change the owner");
      found.groups(before, after);
      found.sources(before.sources(), after.sources());
      if (!before.synonyms().equals(after.synonyms())) {
        found.inPlace("change the synonyms");
      }
      if (!before.schedule().hasTheBoundsOf(after.schedule())) {
        found.inPlace("change when items are served");
      }
    }
    return List.copyOf(found.steps);
  }

  private void groups(Configuration before, Configuration after) {
    for (GroupSpec group : before.groups()) {
      if (!group.isNextModel()) {
        rebuildIf(after.group(group.name()) == null, "remove group " + group.name());
      } else if (after.group(group.id()) == null) {
        inPlace("give up " + modelOf(group));
      }
    }
    for (GroupSpec group : after.groups()) {
      GroupSpec was = before.group(group.id());
      if (was != null && was.isNextModel() && !group.isNextModel()) {
        rebuildIf(true, "switch to " + modelOf(group));
      } else if (was != null) {
        options(was, group);
        fields(was, group, before);
      } else if (group.isNextModel()) {
        inPlace("derive every item with " + modelOf(group) + ", while the present model serves");
      } else if (group.id() < before.fieldIdsUsed().size()) {
        rebuildIf(true, "restore group " + group.name());
      } else if (group.required()) {
        rebuildIf(true, "add required group " + group.name());
      } else if (group.link() != null && after.valueCanHide(group)) {
        // A ban can reach only the items whose links are indexed, which the build waits for.
        rebuildIf(true, "add linked group " + group.name() + ", which can hide items");
      } else if (group.derive() != null && group.hasHideWhen() && !group.serveStale()) {
        // Every record that is indexed was built without its verdict.
        rebuildIf(true, "add derived group " + group.name() + ", which can hide items");
      } else {
        inPlace("add group " + group.name());
      }
    }
  }

  private static String modelOf(GroupSpec group) {
    return "model " + Objects.requireNonNull(group.derive()).model() + " of " + group.givenName();
  }

  private void options(GroupSpec was, GroupSpec now) {
    String of = " of " + now.name();
    refuseIf(was.numberedByStaging() != now.numberedByStaging(), "change versions" + of);
    if (was.many() && !now.many()) {
      throw new InvalidInputException(
          "nothing was applied, because group %s holds children. If its source is gone, give the group itself `many: true`"
              .formatted(now.name()));
    }
    refuseIf(now.many() && !was.many(), "make children of the values" + of);
    rebuildIf(!was.hideWhen().equals(now.hideWhen()), "change hide_when" + of);
    rebuildIf(was.required() != now.required(), "change required" + of);
    rebuildIf(was.serveStale() != now.serveStale(), "change serve_stale" + of);
    refuseIf(!Objects.equals(was.link(), now.link()), "change link" + of);
    if (was.versionUnit() != now.versionUnit()) {
      inPlace("change version_unit" + of);
    }
    if (was.deletePardons() != now.deletePardons()) {
      inPlace("change delete_pardons" + of);
    }
    if (!Objects.equals(was.lookup(), now.lookup())) {
      inPlace("change lookup" + of);
    }
    if (was.derive() != null && now.derive() != null) {
      derivation(now.givenName(), was.derive(), now.derive());
    } else {
      refuseIf(!Objects.equals(was.derive(), now.derive()), "add or remove derive" + of);
    }
  }

  private void derivation(String group, GroupSpec.Derivation was, GroupSpec.Derivation now) {
    String place = "configuration, groups." + group + ".derive.model: ";
    refuseIf(
        !Arrays.equals(was.inputGroups(), now.inputGroups()),
        "derive " + group + " from another group");
    if (!Set.copyOf(was.from()).equals(Set.copyOf(now.from()))) {
      throw new InvalidInputException(
          place + "raise it when the inputs change, so that every item is derived again");
    } else if (!was.settings().equals(now.settings())) {
      inPlace("change derive settings of " + group);
    }
  }

  private void fields(GroupSpec before, GroupSpec after, Configuration present) {
    String prefix = after.name() + ".";
    for (FieldSpec field : before.fields()) {
      rebuildIf(after.field(field.name()) == null, "remove field " + prefix + field.name());
    }
    for (FieldSpec now : after.fields()) {
      FieldSpec was = before.field(now.name());
      if (was == null) {
        boolean hasValues = now.id() < present.fieldIdsUsed().get(after.id());
        steps.add(
            new Plan.Step(
                (hasValues ? "restore field " : "add field ") + prefix + now.name(), hasValues));
        continue;
      }
      String of = " of " + prefix + now.name();
      refuseIf(!converts(present, before, was, now), "convert the stored values" + of);
      rebuildIf(was.type() != now.type(), "change type" + of + " to " + now.type().label());
      rebuildIf(was.indexed() != now.indexed(), "change index" + of);
      rebuildIf(was.phrases() != now.phrases(), "change phrases" + of);
      rebuildIf(was.language() != now.language(), "change analyzer" + of);
      rebuildIf(was.dimensions() != now.dimensions(), "change dimensions" + of);
      // A resend would no longer equal what is stored.
      refuseIf(was.precision() != now.precision(), "change the precision" + of);
      if (!Objects.equals(was.localTimes().zone(), now.localTimes().zone())
          && was.type() == now.type()) {
        refuseIf(
            !mayChangeZone(present, before, was, now),
            "move the stored times" + of + " to another zone");
        inPlace("change time_zone" + of);
      }
      if (was.returned() != now.returned()) {
        inPlace("change returned" + of + " to " + now.returned());
      }
      if (was.weight() != now.weight()) {
        inPlace("change weight" + of + " to " + now.weight());
      }
    }
  }

  /** No stored value may rest on the old zone. PostgreSQL's connector reads its table again. */
  private static boolean mayChangeZone(
      Configuration present, GroupSpec group, FieldSpec was, FieldSpec now) {
    return was.localTimes().readsLike(now.localTimes())
        || (!present.isRetyped(group)
            && (was.localTimes().needsZone() || "postgres".equals(present.connectorOf(group))));
  }

  /**
   * Parents are not checked by a build, and a derivation reads its inputs as they are stored, so
   * those allow less.
   */
  private static boolean converts(
      Configuration present, GroupSpec group, FieldSpec was, FieldSpec now) {
    if (was.type() == now.type()) {
      return group.link() == null || now.dimensions() == was.dimensions() || now.dimensions() == 0;
    }
    Set<FieldType> types = EnumSet.of(was.type(), now.type());
    FieldRef field = new FieldRef(group.id(), was.id());
    boolean isInput =
        present.groups().stream()
            .anyMatch(other -> other.derive() != null && other.derive().from().contains(field));
    return group.link() == null
        && !group.many()
        && Collections.disjoint(
            types, EnumSet.of(FieldType.VECTOR, FieldType.JSON, FieldType.GEO_POINT))
        && (!isInput || types.equals(EnumSet.of(FieldType.TEXT, FieldType.KEYWORD)));
  }

  private static void refuseIf(boolean differs, String description) {
    if (differs) {
      throw new InvalidInputException(
          "nothing was applied, because no rebuild can "
              + description
              + ". Add a group or a field under a new name, fill it, and then remove the old one");
    }
  }

  private void sources(Map<String, JsonNode> before, Map<String, JsonNode> after) {
    for (String name : before.keySet()) {
      if (!after.containsKey(name)) {
        inPlace("remove source " + name);
      }
    }
    after.forEach((name, settings) -> {
      if (!settings.equals(before.get(name))) {
        inPlace((before.containsKey(name) ? "change source " : "add source ") + name);
      }
    });
  }

  private void inPlace(String description) {
    steps.add(new Plan.Step(description, false));
  }

  private void rebuildIf(boolean differs, String description) {
    if (differs) {
      steps.add(new Plan.Step(description, true));
    }
  }
}
