package io.freshet.staging.client;

import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Joins a source's small live requests to one shard that follow each other closely. One that finds
 * none under way goes at once. Others wait for a quarter of the time that the leader lately took to
 * answer, which is long only while it waits for its tick anyway. On the loop only.
 */
final class WriteMerger {
  private static final Duration LONGEST_WAIT = Duration.ofMillis(10);
  private static final int LARGEST_SMALL_REQUEST_BYTES = 8 << 10;
  private static final int ENOUGH_BYTES = 32 << 10;

  private record Key(int shard, String source) {}

  private final Loop loop;
  private final WriteSender sender;
  private final Map<Key, Line> lines = new HashMap<>();

  WriteMerger(Loop loop, WriteSender sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** As {@link WriteSender#send}. A source's requests to a shard leave in their order. */
  CompletableFuture<WriteReply> send(WriteRequest request, boolean repeatable) {
    if (request.getBatch().getBulk()) {
      return sender.send(request, repeatable);
    }
    Key key = new Key(request.getShard(), request.getSource());
    if (repeatable && request.getUrgent() == 0 && isSmallAndUnawaited(request)) {
      return lines.computeIfAbsent(key, Line::new).add(request);
    }
    Line line = lines.get(key);
    if (line != null) {
      line.flush();
    }
    return sender.send(request, repeatable);
  }

  static boolean isSmallAndUnawaited(WriteRequest request) {
    return !request.getBatch().getBulk()
        && !request.getCompares()
        && request.getRepeats() == 0
        && request.getAwaitedShards() == 0
        && request.getBatch().getChanges().size() <= LARGEST_SMALL_REQUEST_BYTES;
  }

  /** It lasts while a request of its key waits or is under way. */
  private final class Line {
    private final Key key;
    private JoinedWrites waiting = new JoinedWrites();
    private int underWay;
    private long sentAtNanos;
    private long gapNanos;
    private Loop.@Nullable Timer timer;

    Line(Key key) {
      this.key = key;
    }

    CompletableFuture<WriteReply> add(WriteRequest request) {
      if (!waiting.takes(request)) {
        flush();
      }
      CompletableFuture<WriteReply> reply = waiting.add(request);
      long remaining = underWay == 0 ? 0 : sentAtNanos + gapNanos - loop.nanoTime();
      if (remaining <= 0 || waiting.bytes() >= ENOUGH_BYTES) {
        flush();
      } else if (timer == null) {
        timer = loop.schedule(Duration.ofNanos(remaining), this::flush);
      }
      return reply;
    }

    void flush() {
      if (waiting.isEmpty()) {
        return;
      }
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      JoinedWrites sent = waiting;
      waiting = new JoinedWrites();
      underWay++;
      long startNanos = loop.nanoTime();
      sentAtNanos = startNanos;
      Futures.guard(
          loop,
          sender
              .send(sent.request().build(), true)
              .handle((reply, failure) -> {
                gapNanos = Math.min(LONGEST_WAIT.toNanos(), (loop.nanoTime() - startNanos) / 4);
                if (--underWay == 0 && waiting.isEmpty()) {
                  lines.remove(key);
                }
                return sent.answer(reply, failure);
              }));
    }
  }
}
