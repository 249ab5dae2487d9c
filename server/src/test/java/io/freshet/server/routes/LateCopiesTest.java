package io.freshet.server.routes;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.server.http.Route;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@link OpenApiTest} builds the real routes, and so fails for any that the list lacks. */
class LateCopiesTest {
  @Test
  void aChangingRouteMustBeListed() {
    assertThatThrownBy(() -> LateCopies.of(Route.put("/v1/new", _ -> new CompletableFuture<>())))
        .hasMessageContaining("PUT /v1/new");
  }
}
