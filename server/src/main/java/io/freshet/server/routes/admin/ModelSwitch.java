package io.freshet.server.routes.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.assembly.Reveals;
import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Plan;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Stored;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches derived groups to their next models, once every item has its new values. Where that
 * needs no operator, the node that leads the control group does it.
 */
public final class ModelSwitch {
  private static final Logger LOG = LoggerFactory.getLogger(ModelSwitch.class);
  private static final Duration TICK = Duration.ofSeconds(1);

  /** The key of the last index whose switch may leave values pending. */
  private static final String INCOMPLETE = "config/incomplete-switch";

  private final Backend backend;
  private CompletableFuture<?> attempt = completedFuture(true);

  private ModelSwitch(Backend backend) {
    this.backend = backend;
  }

  public static void start(Backend backend) {
    var loop = backend.environment().loop();
    ModelSwitch models = new ModelSwitch(backend);
    loop.execute(() -> {
      backend.rebuilds().switchOnlyIf(models::mayEndBuild);
      loop.repeat(TICK, models::tick);
    });
  }

  /** Lets the build of this switch end while items owe their values. */
  static CompletableFuture<Plan> allowIncomplete(Backend backend, Plan plan) {
    return backend
        .metadata()
        .put(INCOMPLETE, Stored.encode(plan.target().index()))
        .thenApply(_ -> plan);
  }

  /** Whether the index that is being built is that of a switch. */
  static boolean isUnderWay(Configuration present) {
    Configuration target = present.building();
    return target != null
        && present.nextModels().stream().anyMatch(next -> target.servedGroup(next.id()) != null);
  }

  /** Items may have been written during the build. */
  private CompletableFuture<Boolean> mayEndBuild(Configuration present) {
    if (!isUnderWay(present)) {
      return completedFuture(true);
    }
    long index = requireNonNull(present.building()).index();
    return backend
        .metadata()
        .get(INCOMPLETE)
        .thenApply(leave -> leave.isPresent() && Stored.decode(leave.get(), Long.class) == index)
        .thenCompose(mayBePending ->
            mayBePending
                ? completedFuture(true)
                : backend.sources().missingNextValues(present, false).thenApply(Optional::isEmpty))
        .exceptionally(failure -> {
          LOG.debug("the next models' values could not be checked", failure);
          return false;
        });
  }

  /**
   * Queries bring vectors of one model, so only an operator knows when those may change. A build
   * that was given up is not begun again unasked.
   */
  static boolean needsOperator(Configuration settled) {
    return settled.nextModels().stream()
            .flatMap(group -> group.fields().stream())
            .anyMatch(field -> field.type() == FieldType.VECTOR)
        || !settled.transition().abandoned().isEmpty()
        || Reveals.needsYes(settled.switchModels());
  }

  /**
   * The plan of the switch. It is refused while values are missing.
   *
   * @param mayBePending whether items may still owe them
   */
  static CompletableFuture<Plan> plan(
      Backend backend, Configuration present, boolean mayBePending) {
    Plan plan = present.switchModels();
    if (present.building() != null) {
      return completedFuture(plan);
    }
    return backend
        .sources()
        .missingNextValues(present, mayBePending)
        .thenApply(missing -> {
          if (missing.isPresent()) {
            throw new Refusal(
                ErrorCode.CONFLICT,
                "nothing was switched, because "
                    + missing.get()
                    + ". `freshet config progress` counts what is owed");
          }
          return plan;
        });
  }

  private void tick() {
    ClusterMap map = backend.view().map();
    Configuration present = map == null ? null : map.configuration();
    if (attempt.isDone()
        && present != null
        && !present.nextModels().isEmpty()
        && present.transition().second() == null
        && backend.environment().self().equals(backend.admin().status().leader())
        && !needsOperator(present)) {
      attempt =
          plan(backend, present, false)
              .thenCompose(backend.rebuilds()::install)
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  LOG.debug("the next models do not serve yet", failure);
                }
              });
    }
  }
}
