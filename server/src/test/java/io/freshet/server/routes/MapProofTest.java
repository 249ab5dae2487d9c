package io.freshet.server.routes;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterSettings;
import io.freshet.control.Control;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MapProofTest {
  private final World world = new World(1);
  private final Control main = start("main", EnumSet.allOf(Role.class));
  private final Control gateway = start("gateway", EnumSet.of(Role.GATEWAY));

  private Control start(String name, Set<Role> roles) {
    Environment env = world.node(name).environment();
    return new Control(
        env,
        new Consensus(env),
        new NodeSettings(roles, "", "", List.of(new NodeId("main"))),
        ClusterSettings.of(2),
        _ -> {});
  }

  private CompletableFuture<Void> refuse() {
    return new MapProof(gateway.view(), gateway.admin())
        .guard(() -> {
          throw new InvalidInputException("unknown group");
        });
  }

  @Test
  void aRefusalIsFinalOnlyFromAMapThatProvesCurrent() {
    world.runFor(Duration.ofSeconds(10));
    world.await(main.admin().apply("{owner: a, groups: {a: {fields: {title: text}}}}"));
    assertThatThrownBy(() -> world.await(refuse())).isInstanceOf(InvalidInputException.class);

    world.network().isolate(new NodeId("gateway"));
    world.await(
        main.admin()
            .apply("{owner: a, groups: {a: {fields: {title: text}}, b: {fields: {note: text}}}}"));
    assertThatThrownBy(() -> world.await(refuse()))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("unknown group");

    world.network().heal();
    assertThatThrownBy(() -> world.await(refuse())).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> world.await(refuse())).isInstanceOf(InvalidInputException.class);
  }
}
