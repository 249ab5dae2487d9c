package io.freshet.testbed.bench;

import io.freshet.cli.cluster.Quillmarket;
import io.freshet.testbed.load.ModerationSource;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Quillmarket's configuration, as a run needs it. */
public final class Configurations {
  private Configurations() {}

  /**
   * @param vectors whether embeddings are indexed, and not only stored
   * @param extraGroups YAML that maps the names of further groups to their settings
   */
  public static String quillmarket(
      boolean vectors, @Nullable ModerationSource moderation, String extraGroups) {
    YAMLMapper yaml = YAMLMapper.shared();
    ObjectNode root = (ObjectNode) yaml.readTree(Quillmarket.yaml());
    if (!vectors) {
      root.withObject("/groups/embedding/fields/vector").put("index", false);
    }
    if (moderation != null) {
      root.withObject("/groups/moderation").set("lookup", yaml.readTree(moderation.lookup()));
    }
    if (!extraGroups.isBlank()) {
      root.withObject("/groups").setAll((ObjectNode) yaml.readTree(extraGroups));
    }
    return yaml.writeValueAsString(root);
  }
}
