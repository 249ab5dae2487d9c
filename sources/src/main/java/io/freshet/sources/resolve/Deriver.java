package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Running;
import io.freshet.sources.values.Takedowns;
import io.freshet.staging.Staging;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Computes one derived group. A result is written at exactly its debt's version, so a slow one for
 * an old input loses. Bulk work has an endpoint of its own, and never queues in front of live work.
 */
public final class Deriver implements Running {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final DeriveSettings settings;
  private final Activity activity;
  private final Endpoint<Staging.Debt, Fields> live;
  private final Endpoint<Staging.Debt, Fields> bulk;
  private final InputRoom liveInputs;
  private final InputRoom bulkInputs;

  /**
   * @param inputBytes the most that the inputs of all its open claims may take
   */
  public Deriver(DeriveSettings settings, MeterRegistry meters, long inputBytes) {
    liveInputs = new InputRoom(inputBytes / 2);
    bulkInputs = new InputRoom(inputBytes / 2);
    this.settings = settings;
    activity = new Activity(settings.group.name(), "derive", meters);
    activity.enter("running", "");
    Endpoint.Transport<Staging.Debt, Fields> transport =
        settings.transport.apply(activity.secrets());
    Endpoint.Limits limits = settings.limits;
    Endpoint.Limits half =
        new Endpoint.Limits(limits.batchSize(), Math.ceilDiv(limits.concurrency(), 2));
    live = new Endpoint<>("url", transport, limits, Budget.UNLIMITED);
    bulk = new Endpoint<>("url", transport, half, Budget.UNLIMITED);
  }

  public Activity activity() {
    return activity;
  }

  public Payer payer(Resolver.Lane lane) {
    boolean isLive = lane == Resolver.Lane.LIVE;
    return new Payer() {
      @Override
      public CompletableFuture<Change> pay(Claim claim) {
        return derive(isLive ? live : bulk, claim);
      }

      @Override
      public InputRoom inputRoom() {
        return isLive ? liveInputs : bulkInputs;
      }
    };
  }

  private CompletableFuture<Change> derive(
      Endpoint<Staging.Debt, Fields> endpoint, Payer.Claim claim) {
    Staging.Debt debt = claim.debt();
    if (debt.version().lastPart() > settings.derivation.model()) {
      // An old model's result under the new model's version would never be corrected.
      return failedFuture(new UnavailableException("this node does not have the new model yet"));
    }
    return endpoint
        .ask(debt, claim.priority(), PATIENCE)
        .thenApply(fields ->
            new Change.Put(
                debt.id(),
                settings.group.id(),
                debt.version(),
                Takedowns.spellLoosely(settings.group, fields).noting(fields.unstated())));
  }

  @Override
  public void close() {
    live.close();
    bulk.close();
  }
}
