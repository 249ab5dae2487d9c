package io.freshet.sources.postgres.session;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.WakeUps;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ReusedIdsTest {
  @Test
  void creationWakesTheResolverOfADebtThatTheTombstoneKept() throws InterruptedException {
    Configuration configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text}}
              verdict: {fields: {state: keyword}, hide_when: {state: [banned]}}
            """);
    int verdict = configuration.group("verdict").id();
    ItemId id = ItemId.of("a");
    Row tombstone =
        Row.tombstone(2, Version.of(1, 20, 1))
            .with(Cell.absent(verdict).withOwed(Version.of(1, 10, 1)).at(2));
    Staging staging =
        Reflection.newProxy(Staging.class, (_, _, _) -> completedFuture(Map.of(id, tombstone)));
    Version created = Version.of(1, 30, 1);
    WriteResult applied = new WriteResult(Outcome.APPLIED, created, 0, 3, null, null);
    Context.Writer writer =
        (_, _, changes) -> completedFuture(Collections.nCopies(changes.size(), applied));
    WakeUps wakeUps = new WakeUps();
    Semaphore bell = wakeUps.bell(verdict, 0);
    Context context =
        new Context(configuration, "c", () -> 1, staging, null, writer, wakeUps, null, null);

    new ReusedIds(context, List.of(verdict), _ -> true)
        .write(
            Origin.live("db"),
            List.of(new Change.Create(id, configuration.owner(), created, Fields.EMPTY)));

    assertThat(bell.availablePermits()).isPositive();
  }
}
