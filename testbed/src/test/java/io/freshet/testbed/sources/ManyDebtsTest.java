package io.freshet.testbed.sources;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.level.Release;
import io.freshet.sources.resolve.Endpoint;
import io.freshet.sources.resolve.Payer;
import io.freshet.sources.resolve.Resolver;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.WakeUps;
import io.freshet.staging.Origin;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A resolver with more debts than it can remember. */
class ManyDebtsTest {
  private static final int DEBTS = 60_000;

  private final Configuration configuration =
      Configuration.parse(
          "groups: {catalog: {fields: {title: text}}, tokens: {fields: {tokens: keyword}, derive: {from: [catalog.title], builtin: tokens}}}\nowner: catalog");
  private int group = configuration.owner();
  private int debts = DEBTS;
  private final MemoryStaging staging =
      new MemoryStaging(() -> configuration) {
        // A real shard gives no notice of a derived group's debt.
        @Override
        public synchronized CompletableFuture<Optional<List<Notice>>> notices(
            int shard, long after, int limit) {
          return super.notices(shard, after, limit)
              .thenApply(found ->
                  found.map(all ->
                      all.stream()
                          .filter(notice -> notice.group() == configuration.owner())
                          .toList()));
        }
      };
  private final Set<ItemId> tried = ConcurrentHashMap.newKeySet();
  private Resolver resolver;

  @AfterEach
  void stop() {
    resolver.close();
  }

  @Test
  void retryNeverPassesForAFirstTry() {
    AtomicInteger retries = new AtomicInteger();
    AtomicInteger disguised = new AtomicInteger();
    start(claim -> {
      if (!tried.add(claim.debt().id())) {
        retries.incrementAndGet();
        disguised.addAndGet(claim.priority() == Endpoint.Priority.FIRST_TRY ? 1 : 0);
      }
      return failedFuture(new UnavailableException("not yet"));
    });

    Rig.eventually(() -> assertThat(retries).hasValueGreaterThan(2 * DEBTS));
    assertThat(tried.size()).isEqualTo(DEBTS);
    assertThat(disguised).hasValue(0);
  }

  @Test
  void newDebtIsPaidWhileTheSweepIsStuckAmongTheOld() {
    newDebtPassesRetriesThatHang(DEBTS);
  }

  private void newDebtPassesRetriesThatHang(int old) {
    debts = old;
    AtomicInteger hanging = new AtomicInteger();
    AtomicBoolean owed = new AtomicBoolean();
    start(claim -> {
      if (claim.debt().id().toString().equals("new")) {
        return pay(claim);
      }
      if (tried.add(claim.debt().id())) {
        return failedFuture(new UnavailableException("not yet"));
      }
      // The earliest moment at which every place is taken.
      if (hanging.incrementAndGet() == 4096) {
        owe("new");
        owed.set(true);
      }
      return new CompletableFuture<>();
    });
    Rig.eventually(() -> assertThat(owed).isTrue());

    Rig.eventually(() -> assertThat(staging.row(ItemId.of("new")).cell(group).owed()).isNull());
  }

  @Test
  void newDebtIsPaidWhileRetriesFillEveryPlace() {
    newDebtPassesRetriesThatHang(10_000);
  }

  @Test
  void newDerivationIsPaidWhileTheSweepIsStuckAmongTheOld() {
    group = configuration.group("tokens").id();
    newDebtPassesRetriesThatHang(DEBTS);
  }

  @Test
  void backlogThatCanBePaidIsPaid() {
    start(this::pay);

    Rig.eventually(() -> assertThat(staging.debts(0, group, false, null, 1).join()).isEmpty());
  }

  private CompletableFuture<Change> pay(Payer.Claim claim) {
    return completedFuture(
        new Change.Put(claim.debt().id(), group, claim.debt().version(), Fields.EMPTY));
  }

  private void start(Payer payer) {
    IntStream.range(0, debts).forEach(n -> owe("old" + n));
    resolver =
        new Resolver(
            new Context(
                configuration,
                "test",
                () -> 1,
                staging,
                new MemoryMetadata(),
                staging::write,
                new WakeUps(),
                () -> Path.of("unused"),
                () -> Release.LEVEL_06),
            new Resolver.Scope(group, 0, Resolver.Lane.LIVE),
            payer,
            new Activity("catalog", "lookup", new SimpleMeterRegistry()));
  }

  private void owe(String id) {
    staging
        .write(
            configuration,
            Origin.live("test"),
            List.of(
                group == configuration.owner()
                    ? new Change.Announce(ItemId.of(id), group, Version.of(1))
                    : new Change.Put(
                        ItemId.of(id), configuration.owner(), Version.of(1), Fields.of("title"))))
        .join();
  }
}
