package io.freshet.assembly;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.freshet.control.Admin;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.ControlStatus;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.simulation.World;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RebuildsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        topic: {derive: {from: [catalog.title], model: 1}, fields: {name: keyword}}
      """;

  private Configuration present =
      Configuration.parse(YAML)
          .next(YAML.replace("model: 1", "model: 2"))
          .next()
          .switchModels()
          .next();
  private boolean hasAllValues;

  /** With no shards, the index is built at once. */
  @Test
  void builtIndexWaitsForTheValuesOfItemsThatCameMeanwhile() {
    World world = new World(1);
    Environment env = world.node("a").environment();
    ClusterView view =
        Reflection.newProxy(
            ClusterView.class,
            (_, _, _) ->
                new ClusterMap(1, "c", new TreeMap<>(), List.of(), present, new TreeMap<>()));
    Staging staging = Reflection.newProxy(Staging.class, (_, _, _) -> completedFuture(true));
    env.loop()
        .execute(() ->
            new Rebuilds(env, view, leader(env), staging, () -> completedFuture(true))
                .switchOnlyIf(_ -> completedFuture(hasAllValues)));

    world.runFor(Duration.ofSeconds(10));
    assertThat(present.building()).isNotNull();

    hasAllValues = true;
    world.runFor(Duration.ofSeconds(10));
    assertThat(present.nextModels()).isEmpty();
  }

  private Admin leader(Environment env) {
    return Reflection.newProxy(
        Admin.class,
        (_, method, arguments) -> {
          if (method.getName().equals("status")) {
            return new ControlStatus(env.self(), List.of(), 1, 1, 0, null, 0, false, Map.of());
          }
          present = (Configuration) arguments[0];
          return CompletableFuture.allOf();
        });
  }
}
