package io.freshet.testbed.simulate;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.model.Change;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.search.query.ItemLookup;
import io.freshet.server.CollectionServices;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import io.freshet.testbed.simulate.ItemHistory.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes and reads through any node, resends as the interface says, and tells the checker.
 */
final class Clients {
  static final Duration FRESHNESS = Duration.ofSeconds(5);

  private static final Duration POLL_PAUSE = Duration.ofMillis(150);

  /** A change on its way, with what was known when it was first sent. */
  private record Pending(
      ItemHistory item, Change change, List<Answer> earlier, Duration sentAt, boolean healthy) {}

  /** Hears a change's final answer, and the answers that were known before it was sent. */
  interface Listener {
    void answered(ItemHistory item, Answer answer, List<Answer> earlier);
  }

  private final World world;
  private final Referee referee;
  private final Checker checker;
  private final Cluster cluster;
  private final Multiset<SimulatedNode> timedRequests = HashMultiset.create();
  private boolean healthy;
  private boolean mustAnswer;
  private Duration slowest = Duration.ZERO;
  private int unfinished;
  private long writes;
  private long reads;

  Clients(World world, Referee referee, Checker checker, Cluster cluster) {
    this.world = world;
    this.referee = referee;
    this.checker = checker;
    this.cluster = cluster;
  }

  /** Whether live writes sent from now on must be served within {@link #FRESHNESS}. */
  void expectFreshness(boolean expected) {
    healthy = expected;
  }

  /** Whether queries sent from now on must not fail. */
  void expectAnswers(boolean expected) {
    mustAnswer = expected;
  }

  /** How many changes still lack their answer, or the query that shows them fresh. */
  int unfinished() {
    return unfinished;
  }

  /** Whether a write that must be fresh, or a query for it, waits for this machine's reply. */
  boolean hasTimedRequestOn(SimulatedNode machine) {
    return timedRequests.contains(machine);
  }

  /** The longest that a timed write took from its sending to a query that showed it. */
  Duration slowest() {
    return slowest;
  }

  long writes() {
    return writes;
  }

  long reads() {
    return reads;
  }

  void write(Origin origin, List<? extends Change> changes) {
    write(origin, changes, (_, _, _) -> {});
  }

  /** The change counts as unfinished from now on. */
  void writeLater(Duration delay, Origin origin, Change change) {
    unfinished++;
    world.schedule(
        delay,
        () -> {
          unfinished--;
          write(origin, List.of(change));
        });
  }

  /** Sends changes again and again, until each has a final answer. */
  void write(Origin origin, List<? extends Change> changes, Listener listener) {
    unfinished += changes.size();
    List<Pending> batch = new ArrayList<>();
    for (Change change : changes) {
      ItemHistory item = checker.track(change.id());
      item.lives.sent(change, world.now());
      item.lateDeletes.sent(change, origin.bulk(), world.now());
      batch.add(new Pending(item, change, item.answersSoFar(), world.now(), healthy));
    }
    send(origin, batch, listener);
  }

  private void send(Origin origin, List<Pending> batch, Listener listener) {
    List<Change> changes = batch.stream().map(Pending::change).toList();
    ask(
        batch.stream().anyMatch(Pending::healthy) && !origin.bulk(),
        node -> node.staging().write(Schema.CONFIGURATION, origin, changes),
        results -> {
          List<Pending> again = new ArrayList<>();
          for (int i = 0; i < batch.size(); i++) {
            if (results.get(i).outcome().asksForResend()) {
              again.add(batch.get(i));
            } else {
              finish(batch.get(i), origin.bulk(), results.get(i), listener);
            }
          }
          resend(origin, again, listener);
        },
        () -> resend(origin, batch, listener));
  }

  private <T> void ask(
      boolean timed,
      Function<CollectionServices, CompletableFuture<T>> request,
      Consumer<T> answered,
      Runnable failed) {
    SimulatedNode machine = cluster.anyMachine();
    int count = timed ? 1 : 0;
    timedRequests.add(machine, count);
    cluster.ask(
        machine,
        request,
        answer -> {
          timedRequests.remove(machine, count);
          answered.accept(answer);
        },
        () -> {
          timedRequests.remove(machine, count);
          failed.run();
        });
  }

  private void resend(Origin origin, List<Pending> batch, Listener listener) {
    if (!batch.isEmpty()) {
      world.schedule(
          Duration.ofMillis(world.random().nextInt(20, 400)), () -> send(origin, batch, listener));
    }
  }

  private void finish(Pending pending, boolean bulk, WriteResult result, Listener listener) {
    writes++;
    Answer answer = new Answer(pending.change(), bulk, pending.sentAt(), world.now(), result);
    checker.answered(pending.item(), answer, pending.earlier());
    listener.answered(pending.item(), answer, pending.earlier());
    if (pending.healthy() && !bulk) {
      awaitServed(pending.item(), answer);
    } else {
      unfinished--;
    }
  }

  private void awaitServed(ItemHistory item, Answer answer) {
    Consumer<Boolean> polled =
        served -> {
          referee.require(
              world.now().minus(answer.sentAt()).compareTo(FRESHNESS) <= 0,
              Check.FRESH_WHEN_HEALTHY,
              "%s: %s was not served within 5 s",
              item.id,
              answer);
          if (served) {
            slowest = Comparators.max(slowest, world.now().minus(answer.sentAt()));
            unfinished--;
          } else {
            awaitServed(item, answer);
          }
        };
    world.schedule(
        POLL_PAUSE,
        () ->
            query(
                item,
                /* timed= */ true,
                found -> polled.accept(found.sequence() >= answer.result().sequence()),
                () -> polled.accept(false)));
  }

  /** Asks for the record as the index holds it, hidden or not. */
  void query(ItemHistory item, Consumer<ItemLookup> answered, Runnable failed) {
    query(item, /* timed= */ false, answered, failed);
  }

  private void query(
      ItemHistory item, boolean timed, Consumer<ItemLookup> answered, Runnable failed) {
    BiConsumer<@Nullable ItemRecord, Long> check = checker.beginQuery(item);
    boolean mayFail = !mustAnswer;
    ask(
        timed,
        node -> node.queries().inspect(item.id),
        found -> {
          reads++;
          check.accept(found.record(), found.sequence());
          answered.accept(found);
        },
        () -> {
          referee.require(mayFail, Check.FRESH_WHEN_HEALTHY, "a query for %s failed", item.id);
          failed.run();
        });
  }

  /** Asks as a viewer would, waiting for a write's token. */
  void get(ItemHistory item, WriteResult write) {
    BiConsumer<@Nullable ItemRecord, Long> check = checker.beginQuery(item);
    cluster.ask(
        cluster.anyMachine(),
        node -> node.queries().get(item.id, write.token()),
        found -> {
          reads++;
          ItemRecord record = found.record();
          referee.require(
              found.sequence() >= write.sequence()
                  && (record == null || record.visibility() == ItemRecord.Visibility.VISIBLE),
              Check.SERVED_EXACTLY_AT_THE_CUT,
              "a get that waited for %s gave %s",
              write.token(),
              found);
          if (record != null) {
            check.accept(record, found.sequence());
          }
        },
        () -> {});
  }

  void readStaging(ItemHistory item, Consumer<Row> answered, Runnable failed) {
    Consumer<Row> check = checker.beginStagingRead(item);
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().read(item.id),
        row -> {
          reads++;
          check.accept(row);
          answered.accept(row);
        },
        failed);
  }
}
