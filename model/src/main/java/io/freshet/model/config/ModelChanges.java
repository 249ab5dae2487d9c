package io.freshet.model.config;

import io.freshet.model.InvalidInputException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A derived group's id belongs to one model, so two models' values never meet in one field. A text
 * that names another model leaves the group as it is served, and adds one for the next model. A
 * switch gives the name to that group.
 */
final class ModelChanges {
  private ModelChanges() {}

  /** The configuration that follows the present one when a text is applied. */
  static Configuration applying(Configuration present, String yaml, Supplier<Ids> freshIds) {
    long version = present.version() + 1;
    Configuration wanted = ConfigurationReader.read(version, yaml, freshIds.get());
    List<GroupSpec> changing =
        wanted.groups().stream()
            .filter(group -> hasOtherModel(present.group(group.name()), group))
            .toList();
    if (changing.isEmpty()) {
      return wanted;
    }
    Ids ids = freshIds.get();
    JsonNode served = Setting.root(yaml).json();
    JsonNode servedNow = Setting.root(present.servedYaml()).get("groups").json();
    for (GroupSpec group : changing) {
      ((ObjectNode) served.get("groups")).set(group.name(), servedNow.get(group.name()));
      if (hasOtherModel(present.group(group.name() + GroupSpec.NEXT), group)) {
        ids.forget(group.name() + GroupSpec.NEXT);
      }
    }
    try {
      return ConfigurationReader.read(version, yaml, served.toString(), ids);
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "nothing was applied, because the present model serves until the switch, and needs its inputs until then: "
              + e.getMessage());
    }
  }

  /** The configuration in which the next models serve. */
  static Configuration switched(Configuration present) {
    Ids ids = new Ids(present);
    present.nextModels().forEach(next -> ids.assign(next.givenName(), next));
    return ConfigurationReader.read(present.version() + 1, present.yaml(), ids);
  }

  private static boolean hasOtherModel(@Nullable GroupSpec was, GroupSpec now) {
    return was != null
        && was.derive() != null
        && now.derive() != null
        && was.derive().model() != now.derive().model();
  }
}
