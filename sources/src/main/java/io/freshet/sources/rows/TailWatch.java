package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.SourceState;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at a Debezium connector's {@link Tails} on a thread of its own, for as long as {@link
 * NewItems} wait. A look counts once the sources that can hide have committed the offsets that it
 * found. If they take longer than a change may, it counts too, since replies then name them.
 */
public final class TailWatch implements Running {
  private static final Logger LOG = LoggerFactory.getLogger(TailWatch.class);
  private static final Duration GAP = Duration.ofMillis(100);
  private static final Duration UNTIL_NAMED = SourceState.PROMISED.plusMillis(250);

  /**
   * @param ends for each probe that can hide; null if it has failed
   */
  private record Look(
      StagedTails tails, @Nullable Map<TailProbe, Map<TopicPartition, Long>> ends) {}

  private final Supplier<List<TailProbe>> opener;
  private final Semaphore wanted = new Semaphore(0);
  private final Deque<Look> unstaged = new ArrayDeque<>();
  private final Task task;
  private Tails last = new Tails(System.nanoTime(), List.of(), false);
  private volatile @Nullable StagedTails staged;

  /**
   * @param opener gives the owner's probe, and then one for each source that can hide
   */
  public TailWatch(Activity activity, Supplier<List<TailProbe>> opener) {
    this.opener = opener;
    task = Task.heavy("kafka-tails-" + activity.name(), activity, this::watch);
  }

  /** The newest look that counts. Each call asks for another. */
  public @Nullable StagedTails staged() {
    wanted.release();
    return staged;
  }

  private void watch() throws InterruptedException {
    List<TailProbe> probes = opener.get();
    try {
      while (true) {
        wanted.acquire();
        wanted.drainPermits();
        look(probes);
        Thread.sleep(GAP);
      }
    } finally {
      probes.forEach(TailProbe::close);
    }
  }

  private void look(List<TailProbe> probes) {
    long began = System.nanoTime();
    List<Tails.Tail> tails = new ArrayList<>();
    Map<TailProbe, Map<TopicPartition, Long>> ends = new HashMap<>();
    Map<TailProbe, Map<TopicPartition, Long>> committed = new HashMap<>();
    boolean isWhole = true;
    for (TailProbe probe : probes) {
      try {
        tails.addAll(probe.look());
        if (probe.canHide()) {
          ends.put(probe, probe.ends());
          committed.put(probe, probe.committed());
        }
      } catch (InterruptException e) {
        throw e;
      } catch (KafkaException e) {
        // The source that reads those topics reports the cause.
        LOG.debug("a connector's last records cannot be read", e);
        isWhole = false;
      }
    }
    Tails now = new Tails(began, tails, probes.stream().anyMatch(TailProbe::seesMarkers));
    unstaged.add(new Look(new StagedTails(last, now), isWhole ? ends : null));
    last = now;
    Look newest = null;
    for (Look look : unstaged) {
      newest = counts(look, committed) ? look : newest;
    }
    if (newest != null) {
      long at = newest.tails().later().atNanos();
      unstaged.removeIf(look -> look.tails().later().atNanos() - at <= 0);
      staged = newest.tails();
    }
  }

  private static boolean counts(Look look, Map<TailProbe, Map<TopicPartition, Long>> committed) {
    if (System.nanoTime() - look.tails().later().atNanos() >= UNTIL_NAMED.toNanos()) {
      return true;
    }
    return look.ends() != null
        && committed.keySet().containsAll(look.ends().keySet())
        && look.ends().entrySet().stream()
            .allMatch(
                probe -> reach(requireNonNull(committed.get(probe.getKey())), probe.getValue()));
  }

  private static boolean reach(Map<TopicPartition, Long> offsets, Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream()
        .allMatch(end -> offsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  @Override
  public void close() {
    task.close();
  }
}
