package io.freshet.testbed.sources;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.control.Admin;
import io.freshet.control.Upgrade;
import io.freshet.runtime.level.Release;
import io.freshet.server.http.Route;
import io.freshet.server.routes.admin.UpgradeRoutes;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeObstaclesTest extends KafkaFixture {
  private static final String OLD_NODE = "node b:1 still runs release 0.5.0";

  /** An upgraded node may remove a source's obstacle by itself, so the nodes come first. */
  @Test
  void refusedFinishNamesTheOldNodeBeforeTheSource() {
    try (StandInConnect connect = new StandInConnect(topic)) {
      start("group: catalog, format: debezium, reuses_ids: false" + connect.setting());
    }
    Route finish = new UpgradeRoutes(withAnOldNode(), rig.sources).routes().getLast();

    assertThatThrownBy(() -> finish.endpoint().answer(null).join())
        .message()
        .containsSubsequence(OLD_NODE, "no running connector");
  }

  private static Admin withAnOldNode() {
    Upgrade upgrade =
        new Upgrade(Release.LEVEL_06 - 1, Release.LEVEL_06, List.of(OLD_NODE), List.of());
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "catchUp" -> completedFuture(null);
                  case "upgrade" -> upgrade;
                  default -> throw new AssertionError(method);
                });
  }
}
