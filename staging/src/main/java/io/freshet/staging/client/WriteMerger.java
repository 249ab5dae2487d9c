package io.freshet.staging.client;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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

  private record Joined(WriteRequest request, CompletableFuture<WriteReply> reply) {}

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
    if (repeatable && mayWait(request)) {
      return lines.computeIfAbsent(key, Line::new).add(request);
    }
    Line line = lines.get(key);
    if (line != null) {
      line.flush();
    }
    return sender.send(request, repeatable);
  }

  private static boolean mayWait(WriteRequest request) {
    return request.getUrgent() == 0
        && !request.getCompares()
        && request.getAwaitedShards() == 0
        && request.getBatch().getChanges().size() <= LARGEST_SMALL_REQUEST_BYTES;
  }

  /** It lasts while a request of its key waits or is under way. */
  private final class Line {
    private final Key key;
    private List<Joined> waiting = new ArrayList<>();
    private int waitingBytes;
    private int underWay;
    private long sentAtNanos;
    private long gapNanos;
    private Loop.@Nullable Timer timer;

    Line(Key key) {
      this.key = key;
    }

    CompletableFuture<WriteReply> add(WriteRequest request) {
      if (!waiting.isEmpty() && !isAlike(waiting.getFirst().request(), request)) {
        flush();
      }
      Joined joined = new Joined(request, new CompletableFuture<>());
      waiting.add(joined);
      waitingBytes += request.getBatch().getChanges().size();
      long remaining = underWay == 0 ? 0 : sentAtNanos + gapNanos - loop.nanoTime();
      if (remaining <= 0 || waitingBytes >= ENOUGH_BYTES) {
        flush();
      } else if (waiting.size() == 1) {
        timer = loop.schedule(Duration.ofNanos(remaining), this::flush);
      }
      return joined.reply();
    }

    void flush() {
      if (waiting.isEmpty()) {
        return;
      }
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      List<Joined> sent = waiting;
      waiting = new ArrayList<>();
      waitingBytes = 0;
      underWay++;
      long startNanos = loop.nanoTime();
      sentAtNanos = startNanos;
      Futures.guard(
          loop,
          sender
              .send(joined(sent), true)
              .handle((reply, failure) -> {
                gapNanos = Math.min(LONGEST_WAIT.toNanos(), (loop.nanoTime() - startNanos) / 4);
                if (--underWay == 0 && waiting.isEmpty()) {
                  lines.remove(key);
                }
                if (failure != null) {
                  sent.forEach(each -> each.reply().completeExceptionally(failure));
                } else {
                  answer(sent, reply);
                }
                return true;
              }));
    }
  }

  private static boolean isAlike(WriteRequest one, WriteRequest other) {
    return one.getConfiguration() == other.getConfiguration()
        && one.getBatch().getSplits() == other.getBatch().getSplits();
  }

  private static WriteRequest joined(List<Joined> parts) {
    WriteRequest first = parts.getFirst().request();
    if (parts.size() == 1) {
      return first;
    }
    List<Batch> batches = parts.stream().map(part -> part.request().getBatch()).toList();
    return first.toBuilder()
        .setBatch(
            first.getBatch().toBuilder()
                .setCount(batches.stream().mapToInt(Batch::getCount).sum())
                .setChanges(ByteString.copyFrom(batches.stream().map(Batch::getChanges).toList())))
        .build();
  }

  /** A refusal holds for all. Otherwise each gets its own decisions. */
  private static void answer(List<Joined> parts, WriteReply reply) {
    if (parts.size() == 1 || !reply.getThrottled().isEmpty()) {
      parts.forEach(part -> part.reply().complete(reply));
      return;
    }
    ByteReader decisions = new ByteReader(reply.getDecisions());
    for (Joined part : parts) {
      int from = decisions.position();
      for (int left = part.request().getBatch().getCount(); left > 0; left--) {
        ChangeCodec.readResult(decisions, 0, 0);
      }
      ByteString own = reply.getDecisions().substring(from, decisions.position());
      part.reply().complete(reply.toBuilder().setDecisions(own).build());
    }
  }
}
