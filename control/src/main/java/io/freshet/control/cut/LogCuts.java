package io.freshet.control.cut;

import io.freshet.control.Cuts;
import io.freshet.control.group.Callbacks;
import io.freshet.control.node.LeaderLink;
import io.freshet.control.wire.Command;
import io.freshet.control.wire.Releases;
import io.freshet.control.wire.Request;
import io.freshet.model.Fence;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node has one read and one batch of releases on their way at a time; the rest wait to share. */
public final class LogCuts implements Cuts {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private final Map<Integer, Long> unsent = new TreeMap<>();
  private final Lane reads = new Lane(() -> Request.newBuilder().setReadCut(true));
  private final Lane releases = new Lane(this::takeReleases);
  private final Loop loop;
  private final LeaderLink link;

  public LogCuts(Loop loop, LeaderLink link) {
    this.loop = loop;
    this.link = link;
  }

  @Override
  public CompletableFuture<Fence> read() {
    return reads.join();
  }

  @Override
  public CompletableFuture<Long> release(int shard, long sequence) {
    unsent.merge(shard, sequence, Math::max);
    return releases.join().thenApply(cut -> cut.sequence(shard));
  }

  private Request.Builder takeReleases() {
    Releases batch = Releases.newBuilder().putAllSequences(unsent).build();
    unsent.clear();
    return Request.newBuilder().setCommand(Command.newBuilder().setReleases(batch));
  }

  private final class Lane {
    private final Supplier<Request.Builder> requests;
    private @Nullable CompletableFuture<Fence> next;
    private boolean busy;

    Lane(Supplier<Request.Builder> requests) {
      this.requests = requests;
    }

    CompletableFuture<Fence> join() {
      if (next == null) {
        next = new CompletableFuture<>();
      }
      CompletableFuture<Fence> result = next.copy();
      send();
      return result;
    }

    private void send() {
      CompletableFuture<Fence> waiters = next;
      if (busy || waiters == null) {
        return;
      }
      busy = true;
      next = null;
      Callbacks.whenDone(
          loop,
          link.call(requests.get(), LIMIT),
          reply -> {
            ended();
            waiters.complete(new Fence(new TreeMap<>(reply.getCutMap())));
          },
          failure -> {
            ended();
            waiters.completeExceptionally(failure);
          });
    }

    private void ended() {
      busy = false;
      send();
    }
  }
}
