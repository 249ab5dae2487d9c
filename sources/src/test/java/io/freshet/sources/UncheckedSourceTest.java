package io.freshet.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.Test;

/** A Debezium source needs its checks or a waiver, unless it is in force without them. */
class UncheckedSourceTest {
  // Neither secret is set, so no server is contacted.
  private static final String CONNECT = ", connect: {url: '${env:FRESHET_TEST_NO_CONNECT}'}";
  private static final String DATABASE = ", database: {url: '${env:FRESHET_TEST_NO_DATABASE}'}";
  private static final String WAIVER = ", unchecked: true";

  private static Configuration with(String settings) {
    return with("videos", settings);
  }

  private static Configuration with(String topics, String settings) {
    return Configuration.parse(
        """
        owner: catalog
        groups: {catalog: {fields: {title: text}}}
        sources: {rows: {type: kafka, brokers: b, topic: [%s], group: catalog, format: debezium%s}}
        """
            .formatted(topics, settings));
  }

  @Test
  void newSourceNeedsBothChecksOrTheWaiver() {
    for (String lacking : new String[] {"", CONNECT, DATABASE, ", unchecked: false"}) {
      assertThatThrownBy(Sources.requireChecked(null, with(lacking))::join)
          .hasMessageContainingAll("connect:", "database:", "unchecked: true");
      assertThat(Sources.refusalAsFirst(with(lacking), false)).isPresent();
    }
    for (String enough : new String[] {CONNECT + DATABASE, WAIVER}) {
      Sources.requireChecked(null, with(enough)).join();
      assertThat(Sources.refusalAsFirst(with(enough), true)).isEmpty();
    }
  }

  @Test
  void sourceInForceGoesOnWithTheTopicsThatItHas() {
    Sources.requireChecked(with(""), with(", readers: 2")).join();
    Sources.requireChecked(with(""), with(CONNECT)).join();

    assertThatThrownBy(
            Sources.requireChecked(with(""), with("videos, clips", ", shared_ids: false"))::join)
        .hasMessageContaining("unchecked: true");
  }

  @Test
  void checksAreNotDroppedWithoutTheWaiver() {
    Sources.requireChecked(with(CONNECT + DATABASE), with(WAIVER)).join();

    assertThatThrownBy(Sources.requireChecked(with(CONNECT + DATABASE), with(CONNECT))::join)
        .hasMessageContaining("unchecked: true");
  }

  @Test
  void onlyASourceWithBothChecksHasNoNote() {
    assertThat(Sources.unchecked(with(CONNECT), false)).hasSize(1);
    assertThat(Sources.unchecked(with(WAIVER), false)).isEmpty();
    assertThat(Sources.unchecked(with(WAIVER), true)).hasSize(1);
    assertThat(Sources.unchecked(with(CONNECT + DATABASE), false)).isEmpty();
  }
}
