package io.freshet.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.Configuration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewSettingsTest {
  private static Configuration with(String settings) {
    return Configuration.parse(
        """
        owner: catalog
        groups: {catalog: {fields: {database: text, unchecked: boolean}}}
        sources: {rows: {type: kafka, brokers: b, topic: t, group: catalog, format: debezium%s}}
        """
            .formatted(settings));
  }

  @ParameterizedTest
  @ValueSource(strings = {"absent_is_null", "key_pattern"})
  void newPathWaitsForTheFinish(String key) {
    assertThatThrownBy(() -> NewSettings.requireNoneIn(with(", paths: {" + key + ": database}")))
        .hasMessageContainingAll("paths." + key, "upgrade finish");
  }

  @ParameterizedTest
  @ValueSource(strings = {"unchecked: true", "unchecked: false", "database: {url: 'mysql://a/b'}"})
  void settingThatTheLastReleaseCannotReadWaitsForTheFinish(String setting) {
    NewSettings.requireNoneIn(with(""));

    assertThatThrownBy(() -> NewSettings.requireNoneIn(with(", " + setting)))
        .hasMessageContainingAll(setting.substring(0, setting.indexOf(':')), "upgrade finish");
  }

  @ParameterizedTest
  @ValueSource(strings = {"geo_point", "{type: geo_point, index: false}"})
  void pointWaitsForTheFinish(String type) {
    Configuration configuration =
        Configuration.parse("{owner: catalog, groups: {catalog: {fields: {place: " + type + "}}}}");

    assertThatThrownBy(() -> NewSettings.requireNoneIn(configuration))
        .hasMessageContainingAll("geo_point", "upgrade finish");
  }
}
