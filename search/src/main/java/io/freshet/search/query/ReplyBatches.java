package io.freshet.search.query;

import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers together the calls that came together from one node, so that their replies share a packet
 * and a wake-up of each loop. A slow call keeps the others back for a few milliseconds at most.
 */
final class ReplyBatches {
  private static final Duration LONGEST_DELAY = Duration.ofMillis(6);

  private final Loop loop;
  private final Map<NodeId, Batch> arriving = new HashMap<>();

  ReplyBatches(Loop loop) {
    this.loop = loop;
  }

  /** Adds a call to those that its node has sent in this turn of the loop. Call it on the loop. */
  Batch join(NodeId caller) {
    if (arriving.isEmpty()) {
      loop.execute(arriving::clear);
    }
    Batch batch = arriving.computeIfAbsent(caller, _ -> new Batch());
    batch.add();
    return batch;
  }

  final class Batch {
    private List<Runnable> finished = new ArrayList<>();
    private int unfinished;
    private Loop.@Nullable Timer timer;

    private synchronized void add() {
      if (++unfinished > 1 && timer == null) {
        timer = loop.schedule(LONGEST_DELAY, this::send);
      }
    }

    /** Any thread may call, once for each call. The reply is given on the loop. */
    synchronized void finish(Runnable reply) {
      finished.add(reply);
      if (--unfinished == 0) {
        loop.execute(this::send);
      }
    }

    private void send() {
      List<Runnable> replies;
      synchronized (this) {
        replies = finished;
        finished = new ArrayList<>();
        if (timer != null) {
          timer.cancel();
        }
        timer = unfinished > 0 ? loop.schedule(LONGEST_DELAY, this::send) : null;
      }
      replies.forEach(Runnable::run);
    }
  }
}
