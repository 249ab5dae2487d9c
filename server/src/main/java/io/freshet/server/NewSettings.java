package io.freshet.server;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * The settings that release 0.6.0 cannot read. Every node parses each stored text, and one that
 * cannot must stop, so no text with one of them is stored before the upgrade is finished. Every
 * plan passes this check, whether it is for a change, a rollback or a restore.
 */
final class NewSettings {
  /**
   * @param isUsedIn tests the whole text, as a tree
   */
  private record Entry(String name, Predicate<JsonNode> isUsedIn) {}

  private static final List<Entry> SINCE_07 =
      List.of(
          new Entry(
              "time_zone",
              text ->
                  text.path("groups")
                      .valueStream()
                      .flatMap(group -> group.path("fields").valueStream())
                      .anyMatch(field -> field.has("time_zone"))),
          new Entry(
              "paths.absent_is_null",
              text -> text.findValues("paths").stream().anyMatch(it -> it.has("absent_is_null"))),
          new Entry(
              "geo_point",
              text ->
                  text.path("groups")
                      .valueStream()
                      .flatMap(group -> group.path("fields").valueStream())
                      .anyMatch(field ->
                          (field.isObject() ? field.path("type") : field)
                              .asString("")
                              .equals("geo_point"))),
          new Entry(
              "type, unless it is postgres or kafka",
              text ->
                  text.path("sources")
                      .valueStream()
                      .anyMatch(it -> !it.path("type").asString("").matches("postgres|kafka"))),
          ofASource("paths/key_pattern"),
          ofASource("database"), //
          ofASource("exact_ids"),
          ofASource("shared_ids"),
          ofASource("unchecked"));

  private NewSettings() {}

  /**
   * @param path the keys below a source's name, joined by slashes
   */
  private static Entry ofASource(String path) {
    return new Entry(
        path.replace('/', '.'),
        text ->
            text.path("sources").valueStream().anyMatch(it -> !it.at("/" + path).isMissingNode()));
  }

  /**
   * @throws InvalidInputException if a node of release 0.6.0 could not read the configuration
   */
  static void requireNoneIn(Configuration configuration) {
    JsonNode text = Setting.root(configuration.yaml()).json();
    for (Entry setting : SINCE_07) {
      if (setting.isUsedIn().test(text)) {
        throw new InvalidInputException(
            "release 0.6.0 cannot read the setting %s, so run `freshet upgrade finish` first"
                .formatted(setting.name()));
      }
    }
  }
}
