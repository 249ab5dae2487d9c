package io.freshet.control.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.control.group.Callbacks;
import io.freshet.control.wire.Command;
import io.freshet.control.wire.Listing;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.control.wire.Write;
import io.freshet.control.wire.Writes;
import io.freshet.control.wire.Written;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Metadata through the control leader. A node has one batch of writes on its way at a time, under a
 * rising number, so a write that is sent again or arrives late is applied at most once.
 */
public final class MetadataClient implements Metadata {
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final int MAX_KEY_BYTES = 1024;
  private static final int MAX_VALUE_BYTES = 256 << 10;
  private static final int BATCH_BYTES = 512 << 10;
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  private record Queued(Write write, CompletableFuture<Boolean> done) {}

  private final Environment env;
  private final LeaderLink link;
  private final Deque<Queued> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long session;
  private long batches;
  private boolean sending;

  public MetadataClient(Environment env, LeaderLink link) {
    this.env = env;
    this.link = link;
  }

  @Override
  public CompletableFuture<Optional<Entry>> get(String key) {
    return read(Request.newBuilder().setGet(key))
        .thenApply(reply -> entries(reply).stream().findFirst());
  }

  @Override
  public CompletableFuture<List<Entry>> list(String prefix, String after, int limit) {
    Listing.Builder listing =
        Listing.newBuilder().setPrefix(prefix).setAfter(after).setLimit(Math.max(0, limit));
    return read(Request.newBuilder().setList(listing)).thenApply(MetadataClient::entries);
  }

  @Override
  public CompletableFuture<Long> count(String prefix) {
    return read(Request.newBuilder().setCount(prefix)).thenApply(Reply::getNumber);
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteString value) {
    return write(writeOf(key, value).build()).thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String key, long revision, ByteString value) {
    return write(writeOf(key, value).setExpectedRevision(revision).build());
  }

  @Override
  public CompletableFuture<Void> delete(String key) {
    return write(Write.newBuilder().setKey(key).build()).thenRun(() -> {});
  }

  private static Write.Builder writeOf(String key, ByteString value) {
    return Write.newBuilder().setKey(key).setValue(value).setForKeys(key.startsWith(API_KEYS));
  }

  private CompletableFuture<Reply> read(Request.Builder request) {
    return Futures.onLoop(env.loop(), () -> link.call(request, LIMIT));
  }

  private static List<Entry> entries(Reply reply) {
    return reply.getValuesList().stream()
        .map(stored -> new Entry(stored.getKey(), stored.getValue(), stored.getRevision()))
        .toList();
  }

  private CompletableFuture<Boolean> write(Write write) {
    if (write.getKeyBytes().size() > MAX_KEY_BYTES || write.getValue().size() > MAX_VALUE_BYTES) {
      return failedFuture(
          new InvalidInputException(
              "a metadata key may have %d bytes and its value %d, but these have %d and %d"
                  .formatted(
                      MAX_KEY_BYTES,
                      MAX_VALUE_BYTES,
                      write.getKeyBytes().size(),
                      write.getValue().size())));
    }
    return Futures.onLoop(env.loop(), () -> enqueue(write));
  }

  private CompletableFuture<Boolean> enqueue(Write write) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      return failedFuture(new UnavailableException("too many metadata writes are waiting"));
    }
    Queued queued = new Queued(write, new CompletableFuture<>());
    queue.addLast(queued);
    queuedBytes += write.getSerializedSize();
    send();
    return queued.done();
  }

  private void send() {
    if (sending || queue.isEmpty()) {
      return;
    }
    sending = true;
    List<Queued> batch = session == 0 ? List.of() : takeBatch();
    Writes.Builder writes =
        Writes.newBuilder().setNode(env.self().address()).setSession(session).setNumber(++batches);
    batch.forEach(queued -> writes.addWrites(queued.write()));
    Callbacks.whenDone(
        env.loop(),
        link.call(Request.newBuilder().setCommand(Command.newBuilder().setWrites(writes)), LIMIT),
        reply -> answered(batch, reply),
        failure -> failed(batch, failure));
  }

  /** A key comes once in a batch, since all its writes get the same revision. */
  private List<Queued> takeBatch() {
    List<Queued> batch = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    long before = queuedBytes;
    while (!queue.isEmpty()
        && before - queuedBytes < BATCH_BYTES
        && keys.add(queue.getFirst().write().getKey())) {
      batch.add(queue.removeFirst());
      queuedBytes -= batch.getLast().write().getSerializedSize();
    }
    return batch;
  }

  private void answered(List<Queued> batch, Reply reply) {
    if (session == 0) {
      session = reply.getNumber();
    } else if (reply.getWrittenCount() != batch.size()) {
      session = 0;
      failed(batch, new UnavailableException("a later session of this node has written metadata"));
      return;
    }
    for (int i = 0; i < batch.size(); i++) {
      if (reply.getWritten(i) == Written.WRITTEN_FULL) {
        batch
            .get(i)
            .done()
            .completeExceptionally(
                new UnavailableException("the control group's metadata is full"));
      } else if (reply.getWritten(i) == Written.WRITTEN_DROPPED) {
        batch
            .get(i)
            .done()
            .completeExceptionally(new UnavailableException("the collection was dropped"));
      } else {
        batch.get(i).done().complete(reply.getWritten(i) == Written.WRITTEN_DONE);
      }
    }
    sending = false;
    send();
  }

  /** Those in the queue fail too, so that no write waits much longer than one call. */
  private void failed(List<Queued> batch, UnavailableException failure) {
    List<Queued> all = Stream.concat(batch.stream(), queue.stream()).toList();
    queue.clear();
    queuedBytes = 0;
    sending = false;
    all.forEach(queued -> queued.done().completeExceptionally(failure));
  }
}
