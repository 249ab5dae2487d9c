package io.freshet.testbed.load;

import io.freshet.testbed.load.Probes.Probe;
import io.freshet.testbed.load.Target.Lane;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Offers one phase's live changes on schedule. It holds no queue: the backlog is the distance
 * between the next change and the one that is due, and probes wait their turn in it.
 */
final class LiveWriter {
  /** How long the backlog is still worked off after the window has closed. */
  private static final Duration OVERTIME = Duration.ofSeconds(5);

  private final Plan plan;
  private final Phase phase;
  private final Window window;
  private final Sender sender;
  private final @Nullable ModerationSource moderation;
  private final Progress progress;
  private final long first;
  private final AtomicLong owned = new AtomicLong();

  LiveWriter(
      Plan plan,
      Phase phase,
      Window window,
      Sender sender,
      @Nullable ModerationSource moderation,
      Progress progress) {
    this.plan = plan;
    this.phase = phase;
    this.window = window;
    this.sender = sender;
    this.moderation = moderation;
    this.progress = progress;
    first = progress.next();
  }

  /** Returns once everything that was sent is acknowledged. */
  void run(Probes.Watch probes) {
    ChangeStream stream = new ChangeStream(plan.seed(), plan.items(), phase.mix());
    long batch = (long) Plan.BATCH * plan.parts();
    try (Tasks requests = new Tasks(plan.connections())) {
      for (boolean last = false; !last; ) {
        requests.awaitRoom();
        long now = System.nanoTime();
        long until = Math.min(now, window.closed());
        long from = progress.next();
        long backlog = isFlatOut() ? Long.MAX_VALUE : dueBy(until) - from;
        boolean full = backlog > batch;
        long to = from + Math.min(backlog, batch);
        List<Probe> riders = probes.dueBy(full ? dueTime(to) : until);
        if (to > from || !riders.isEmpty()) {
          progress.take(to);
          requests.start(() -> {
            send(stream, from, to, riders, probes);
            progress.finish(from, to);
          });
        }
        last = until < now && (!full || isFlatOut() || now - until > OVERTIME.toNanos());
        if (!full) {
          Tasks.sleepUntil(now + Plan.BATCH_GAP.toNanos() * plan.parts());
        }
      }
    }
    if (plan.parts() > 1 && progress.next() > first) {
      window
          .measurement()
          .figure(Measurement.PART_SHARE, (double) owned.get() / (progress.next() - first));
    }
    if (!isFlatOut()) {
      window
          .measurement()
          .count(Measurement.UNSENT, (dueBy(window.closed()) - progress.next()) / plan.parts());
    }
  }

  private void send(
      ChangeStream stream, long from, long to, List<Probe> riders, Probes.Watch probes) {
    List<Write> writes = new ArrayList<>();
    for (long number = from; number < to; number++) {
      Write write = stream.at(number);
      if (plan.owns(write.item())) {
        writes.add(write);
      }
    }
    int changes = writes.size();
    owned.addAndGet(changes);
    riders.forEach(probe -> writes.add(probe.write()));
    if (writes.isEmpty()) {
      return;
    }
    if (moderation != null) {
      writes.replaceAll(write -> write.group() == Group.MODERATION ? write.announced() : write);
      moderation.commit(
          writes.stream().filter(write -> write.group() == Group.MODERATION).toList());
    }
    long sent = System.nanoTime();
    long due = isFlatOut() || changes == 0 ? sent : dueTime(from);
    probes.sent(riders);
    sender.send(writes, Lane.LIVE, window);
    window.timeSince(Measurement.ACKNOWLEDGEMENT, due);
    window.countSince(Measurement.CHANGES, changes, sent);
    probes.acknowledged(riders);
  }

  private boolean isFlatOut() {
    return phase.changes() == Phase.FLAT_OUT;
  }

  /** The number of the first change that is not due yet. */
  private long dueBy(long time) {
    return first + (long) ((time - window.start()) * phase.changes() / 1e9);
  }

  private long dueTime(long number) {
    return window.start() + (long) ((number + 1 - first) * 1e9 / phase.changes());
  }
}
