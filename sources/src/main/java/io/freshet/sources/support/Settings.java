package io.freshet.sources.support;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Readers for the settings that several kinds of source have. */
public final class Settings {
  private Settings() {}

  public static int integer(Setting setting, int min, int max, int absent) {
    return setting.isGiven() ? (int) setting.integer(min, max) : absent;
  }

  /** How many values a second a source's background audit asks for. */
  public static int auditRate(Setting block) {
    return integer(block.get("audit_per_second"), 0, 100_000, 20);
  }

  public static String text(Setting setting, String absent) {
    return setting.isGiven() ? setting.text() : absent;
  }

  /** A map of plain values, each as text. */
  public static Map<String, String> textMap(Setting setting) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String key : setting.isGiven() ? setting.keys() : List.<String>of()) {
      JsonNode value = setting.get(key).json();
      values.put(
          key, value.isNumber() || value.isBoolean() ? value.asString() : setting.get(key).text());
    }
    return values;
  }

  /** Checks the keys of a block that may be left out. */
  public static Setting optionalBlock(Setting block, String... keys) {
    if (block.isGiven()) {
      block.allowOnly(keys);
    }
    return block;
  }

  /** The group that a connector writes. */
  public static GroupSpec writtenGroup(Setting name, Configuration configuration) {
    List<String> known = configuration.groups().stream().map(GroupSpec::name).toList();
    GroupSpec group = requireNonNull(configuration.group(name.oneOf("group", known)));
    if (group.derive() != null || group.numberedByStaging()) {
      throw name.error(
          "needs a group that its source numbers, but "
              + group.name()
              + (group.derive() != null ? " is derived" : " has versions: staging"));
    }
    return group;
  }

  public static boolean flag(Setting setting, boolean unset) {
    if (setting.isGiven() && !setting.json().isBoolean()) {
      throw setting.error("expected true or false");
    }
    return setting.isGiven() ? setting.json().booleanValue() : unset;
  }
}
