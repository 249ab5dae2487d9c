package io.freshet.assembly.audit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.freshet.assembly.audit.wire.Digest;
import io.freshet.assembly.audit.wire.DigestReply;
import io.freshet.assembly.audit.wire.DigestRequest;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.replica.SearchReplicas;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Asks search replicas for digests of their records, and answers for this node's. */
final class Digests {
  private static final Rpc.Method<DigestRequest, DigestReply> DIGEST =
      new Rpc.Method<>("audit.digest", DigestRequest.parser(), DigestReply.parser(), true);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(25);

  private final Environment env;
  private final ClusterView cluster;
  private final SearchReplicas replicas;
  private final Executor worker;

  Digests(Environment env, ClusterView cluster, SearchReplicas replicas, Executor worker) {
    this.env = env;
    this.cluster = cluster;
    this.replicas = replicas;
    this.worker = worker;
    env.rpc()
        .serve(DIGEST, (_, request) -> answer(request, env.loop().nanoTime() + PATIENCE.toNanos()));
  }

  /** Fails if the replica does not reach the request's fence within some seconds. */
  CompletableFuture<DigestReply> ask(NodeId node, DigestRequest request) {
    return env.rpc().call(node, DIGEST, request, PATIENCE.multipliedBy(2));
  }

  static Digest of(@Nullable ItemRecord record) {
    return record == null
        ? Digest.getDefaultInstance()
        : Digest.newBuilder()
            .setSequence(record.row().sequence())
            .setVisibility(record.visibility().name())
            .setRow(Hashing.farmHashFingerprint64().hashBytes(record.row().bytes()).asLong())
            .build();
  }

  private CompletableFuture<DigestReply> answer(DigestRequest request, long deadlineNanos) {
    ClusterMap map = cluster.map();
    Configuration configuration = map == null ? null : map.configuration();
    if (configuration == null || configuration.version() != request.getConfiguration()) {
      return failedFuture(new UnavailableException("its configuration is changing"));
    }
    IndexView view =
        replicas.acquireNewest(request.getShard(), configuration.index(), request.getFence());
    if (view != null) {
      return Futures.supply(env.loop(), worker, () -> read(view, request))
          .whenComplete((_, _) -> view.release());
    }
    return env.loop().nanoTime() - deadlineNanos > 0
        ? failedFuture(new UnavailableException("it is behind, or being rebuilt"))
        : Futures.delay(env.loop(), POLL).thenCompose(_ -> answer(request, deadlineNanos));
  }

  private static DigestReply read(IndexView view, DigestRequest request) {
    DigestReply.Builder reply = DigestReply.newBuilder().setSequence(view.sequence());
    try {
      request
          .getIdsList()
          .forEach(id -> reply.addDigests(of(view.get(ItemId.fromUtf8(id.toByteArray())))));
      if (view instanceof SearchView searchable && request.getOrdinalCount() > 0) {
        list(searchable, request, reply);
      }
    } catch (RuntimeException e) {
      // The index was closed meanwhile, or has noticed its own damage and is dropped for it.
      throw new UnavailableException("its index cannot be read: " + e);
    }
    return reply.build();
  }

  /** Lists what a search could find, whatever the records say. */
  private static void list(SearchView view, DigestRequest request, DigestReply.Builder reply) {
    int first = request.getFirstOrdinal();
    for (int ordinal = first; ordinal < first + request.getOrdinalCount(); ordinal++) {
      if (view.place(ordinal) >= 0) {
        reply.addListed(ByteString.copyFrom(view.id(ordinal).utf8()));
      }
    }
    if (first == 0) {
      int ordinals = view.ordinalLimit();
      while (ordinals > 0 && view.place(ordinals - 1) < 0) {
        ordinals--;
      }
      reply.setOrdinals(ordinals);
    }
  }
}
