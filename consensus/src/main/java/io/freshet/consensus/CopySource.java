package io.freshet.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Page;
import io.freshet.consensus.wire.PageRequest;
import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves snapshots of this node's stores to replicas that the log can no longer bring up to date.
 */
final class CopySource {
  static final Rpc.Method<PageRequest, Page> PAGE =
      new Rpc.Method<>("raft.v1.page", PageRequest.parser(), Page.parser(), true);

  private static final int IDLE_TICKS = 300;

  private record View(Checkpoint checkpoint, StoreImage image) {}

  /** A page, and the key from which the next one starts. */
  private record Read(Page page, ByteString next) {}

  private record Reader(String group, NodeId node) {}

  private static final class Session {
    final long copy;
    final CompletableFuture<View> view;
    int idleTicks;

    /** The page after the last one that was served, which is read while that one travels. */
    @Nullable CompletableFuture<Read> ahead;

    ByteString aheadFrom = ByteString.EMPTY;

    Session(long copy, CompletableFuture<View> view) {
      this.copy = copy;
      this.view = view;
    }
  }

  private final Loop loop;
  private final DiskWorker worker;
  private final Limits limits;
  private final Map<Reader, Session> sessions = new LinkedHashMap<>();

  CopySource(Loop loop, Stores stores, Limits limits) {
    this.loop = loop;
    this.worker = stores.worker();
    this.limits = limits;
  }

  /** Serves one page. Any page may be asked for again until the session ends. */
  CompletableFuture<Page> serve(NodeId from, PageRequest request, RunningReplica<?, ?> replica) {
    Reader reader = new Reader(request.getGroup(), from);
    Session session = sessions.get(reader);
    if (session == null || session.copy != request.getCopy()) {
      if (!request.getFrom().isEmpty()) {
        return failedFuture(new UnavailableException("the copy has expired"));
      }
      // The reader will start from this membership, so it has to be in it.
      if (!replica.raft().members().contains(new Member(from, request.getIncarnation()))) {
        return failedFuture(new UnavailableException("the reader is not a member yet"));
      }
      if (!replica.raft().applyThrough(request.getLeast())) {
        return failedFuture(new UnavailableException("the reader is further on than this replica"));
      }
      if (session != null) {
        release(session);
      }
      replica.raft().overflow().keepFrom(replica.raft().checkpoint(), from);
      KeyValueStore data = replica.store().data();
      session =
          new Session(
              request.getCopy(),
              replica
                  .writeBack()
                  .thenCompose(at -> worker.call(() -> new View(at, imageOf(data, request)))));
      sessions.put(reader, session);
    }
    Session current = session;
    current.idleTicks = 0;
    replica.raft().overflow().used();
    return current.view.thenCompose(view -> {
      CompletableFuture<Read> ahead =
          current.aheadFrom.equals(request.getFrom()) ? current.ahead : null;
      current.ahead = null;
      return (ahead != null ? ahead : readIfOpen(reader, current, view, request.getFrom()))
          .thenApply(read -> {
            // Leaves a short while to ask for a lost last page again.
            current.idleTicks = read.page().getLast() ? IDLE_TICKS * 2 / 3 : 0;
            if (!read.page().getLast()) {
              current.ahead = readIfOpen(reader, current, view, read.next());
              current.aheadFrom = read.next();
            }
            return read.page();
          });
    });
  }

  private StoreImage imageOf(KeyValueStore data, PageRequest request) {
    return request.getAsFiles()
        ? new StoreImage.OfFiles(data.files(), limits.pageOfFilesBytes())
        : new StoreImage.OfKeys(data.snapshot(), limits.pageBytes());
  }

  /** The worker closes a session's snapshot only after the reads that were begun before its end. */
  private CompletableFuture<Read> readIfOpen(
      Reader reader, Session session, View view, ByteString from) {
    return session.equals(sessions.get(reader))
        ? worker.call(() -> read(view, from))
        : failedFuture(new UnavailableException("the copy has ended"));
  }

  /** The first key that is above this one. */
  static ByteString justAfter(ByteString key) {
    return key.concat(ByteString.copyFrom(new byte[1]));
  }

  private static Read read(View view, ByteString from) {
    Pairs.Builder pairs = Pairs.newBuilder();
    boolean hasMore = view.image().read(from, pairs);
    ByteString encoded = pairs.build().toByteString();
    Page page =
        Page.newBuilder()
            .setCheckpoint(view.checkpoint())
            .setPairs(encoded)
            .setChecksum(checksum(encoded))
            .setLast(!hasMore)
            .setOfFiles(view.image() instanceof StoreImage.OfFiles)
            .build();
    return new Read(
        page, page.getLast() ? ByteString.EMPTY : justAfter(pairs.getKeysList().getLast()));
  }

  static int checksum(ByteString bytes) {
    return Hashing.crc32c().hashBytes(bytes.asReadOnlyByteBuffer()).asInt();
  }

  void tick() {
    for (Iterator<Session> all = sessions.values().iterator(); all.hasNext(); ) {
      Session session = all.next();
      if (++session.idleTicks > IDLE_TICKS) {
        all.remove();
        release(session);
      }
    }
  }

  /** Ends a group's sessions, and completes once their snapshots are closed. */
  CompletableFuture<Void> end(String group) {
    List<Reader> readers = sessions.keySet().stream().filter(r -> r.group().equals(group)).toList();
    return CompletableFuture.allOf(
        readers.stream()
            .map(reader -> release(requireNonNull(sessions.remove(reader))))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> release(Session session) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Outcomes.handle(
        loop,
        session.view.thenCompose(view -> worker.run(view.image()::close)),
        _ -> done.complete(null),
        _ -> done.complete(null));
    return done;
  }
}
