package io.freshet.sources.kafka.read;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.rows.OutdatedLetters;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.sweep.Floors;
import io.freshet.sources.kafka.sweep.Sweeper;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.Origin;
import io.freshet.staging.wire.Atomicity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes a reader's events to its sink, but for those under their table's {@linkplain Floors floor}.
 * Such a row is staged and withdrawn in one step. So no query sees it, and its cell refuses every
 * copy, even from a connector that was replaced and does not know the floor. The consumer's thread
 * uses it.
 */
final class LateRows implements AutoCloseable {
  private final KafkaSettings source;
  private final Context context;
  private final Sweeper sweeper;
  private final Sink sink;
  private final Sink atomic;
  private final Map<Floors.Floor, Set<ItemId>> unswept = new HashMap<>();

  LateRows(KafkaSettings source, Context context, Activity activity, Sweeper sweeper, Sink sink) {
    this.source = source;
    this.context = context;
    this.sweeper = sweeper;
    this.sink = sink;
    atomic = new Sink(context, Origin.live(source.name).with(Atomicity.OWING_FAILURES), activity);
  }

  /** Keeps their order, and returns once the late ones among them have had all their effects. */
  void take(List<Reading> readings, Topics topics) throws InterruptedException {
    for (Reading whole : readings) {
      for (Reading reading : whole.parts()) {
        Floors.Floor floor =
            reading.event() instanceof ReadEvent event && event.log() != null
                ? sweeper.floorAbove(event)
                : null;
        if (floor != null) {
          takeLate(reading, floor);
        } else {
          sweep(topics);
          sink.take(reading);
        }
      }
    }
    sweep(topics);
  }

  private void takeLate(Reading reading, Floors.Floor floor) throws InterruptedException {
    Target target = reading.target();
    if (unswept.isEmpty()) {
      sink.flush();
    }
    Set<ItemId> ids = unswept.computeIfAbsent(floor, _ -> new HashSet<>());
    if (target != null) {
      ids.add(target.id());
    }
    if (target == null || !wouldBeServed(reading)) {
      atomic.take(reading);
    } else if (!buildsOnAnEmptiedValue(reading)) {
      atomic.takeTogether(List.of(reading, OutdatedLetters.withdrawalOf(reading, target)));
    }
  }

  /** Only the owner keeps its fields when it is withdrawn. */
  private boolean buildsOnAnEmptiedValue(Reading reading) {
    return reading.change() instanceof Change.Amend
        && source.group.id() != context.configuration().owner();
  }

  private boolean wouldBeServed(Reading reading) {
    return reading.change() instanceof Change.Valued value
        && !(value instanceof Change.Remove)
        && !(Sweep.mayHide(context, source.group) && context.hides(source.group, value.fields()));
  }

  /** Takedowns, debts and dead letters are left to the truncation's own rules. */
  private void sweep(Topics topics) throws InterruptedException {
    if (!unswept.isEmpty()) {
      atomic.flush();
      for (Map.Entry<Floors.Floor, Set<ItemId>> late : unswept.entrySet()) {
        sweeper.sweepUnder(late.getKey(), late.getValue(), topics);
      }
      unswept.clear();
    }
  }

  @Override
  public void close() {
    atomic.close();
  }
}
