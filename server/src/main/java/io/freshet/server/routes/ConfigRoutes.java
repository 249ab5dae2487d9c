package io.freshet.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Utf8;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/** Reading and changing the configuration. */
final class ConfigRoutes {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  private record Outline(long version, boolean applied, List<Plan.Step> steps) {}

  private final Backend backend;

  ConfigRoutes(Backend backend) {
    this.backend = backend;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/config", _ -> completedFuture(schema(backend.configuration())))
            .allowAnyKey(),
        Route.put("/v1/config", call -> yaml(call).thenCompose(this::apply)),
        Route.post(
            "/v1/config/plan",
            call ->
                yaml(call)
                    .thenCompose(backend.admin()::plan)
                    .thenApply(plan -> outline(plan, false))));
  }

  private static CompletableFuture<String> yaml(Call call) {
    return call.body()
        .thenApply(body -> {
          if (!Utf8.isWellFormed(body)) {
            throw new InvalidInputException("the configuration is not valid UTF-8");
          }
          return new String(body, UTF_8);
        });
  }

  private CompletableFuture<Reply> apply(String yaml) {
    return backend
        .admin()
        .apply(yaml)
        .thenCompose(plan -> {
          long deadline = backend.environment().loop().nanoTime() + MAX_WAIT.toNanos();
          return awaitInForce(plan, deadline);
        });
  }

  /** A configuration is in force once every shard's log holds it. */
  private CompletableFuture<Reply> awaitInForce(Plan plan, long deadline) {
    long version = plan.next().version();
    return backend
        .shardStatuses()
        .thenCompose(statuses -> {
          if (statuses.stream()
              .allMatch(status -> status.isPresent() && status.get().configuration() >= version)) {
            return completedFuture(outline(plan, true));
          }
          if (backend.environment().loop().nanoTime() - deadline > 0) {
            throw new Refusal(
                ErrorCode.TIMEOUT,
                "configuration "
                    + version
                    + " is accepted, but not yet in force in every shard; apply it again to go on waiting");
          }
          return backend.pause(POLL).thenCompose(_ -> awaitInForce(plan, deadline));
        });
  }

  private static Reply outline(Plan plan, boolean applied) {
    return Reply.value(new Outline(plan.next().version(), applied, plan.steps()));
  }

  /** Groups and fields only: the settings of sources and lookups may hold secrets. */
  private static Reply schema(Configuration configuration) {
    return Reply.object(out -> {
      out.writeNumberProperty("version", configuration.version());
      out.writeStringProperty(
          "owner", requireNonNull(configuration.group(configuration.owner())).name());
      out.writeObjectPropertyStart("groups");
      configuration.groups().forEach(group -> writeGroup(out, group));
      out.writeEndObject();
    });
  }

  private static void writeGroup(JsonGenerator out, GroupSpec group) {
    out.writeObjectPropertyStart(group.name());
    out.writeStringProperty("versions", group.numberedByStaging() ? "staging" : "source");
    out.writeObjectPropertyStart("fields");
    for (FieldSpec field : group.fields()) {
      out.writeStringProperty(field.name(), field.type().name().toLowerCase(Locale.ROOT));
    }
    out.writeEndObject();
    out.writeEndObject();
  }
}
