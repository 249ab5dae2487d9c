package io.freshet.assembly.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.assembly.audit.wire.AuditCursor;
import io.freshet.assembly.audit.wire.AuditPage;
import io.freshet.assembly.audit.wire.Verdict;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.replica.SearchReplicas;
import io.freshet.staging.Staging;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in audits: it answers for its replicas, and audits the shards that fall to it. */
public final class Auditor {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final int ROWS_WHEN_ASKED = 1000;
  private static final int ROWS_IN_BACKGROUND = 250;
  private static final Duration BACKGROUND_PAUSE = Duration.ofSeconds(10);

  private final Environment env;
  private final ClusterView cluster;
  private final Staging staging;
  private final Executor worker;
  private final Digests digests;
  private final Repairs repairs;
  private final Counter compared;
  private final Counter differences;
  private AuditCursor background = AuditCursor.getDefaultInstance();

  /** Call it on the loop. */
  public Auditor(Environment env, ClusterView cluster, Staging staging, SearchReplicas replicas) {
    this.env = env;
    this.cluster = cluster;
    this.staging = staging;
    worker = env.workers().serial("audit");
    digests = new Digests(env, cluster, replicas, worker);
    repairs = new Repairs(env, cluster, staging, replicas, digests);
    compared = env.meters().counter("freshet.audit.records");
    differences = env.meters().counter("freshet.audit.differences");
    env.rpc().serve(Audits.PAGE, (_, cursor) -> audit(cursor, ROWS_WHEN_ASKED));
    env.loop().schedule(BACKGROUND_PAUSE, this::auditInBackground);
  }

  private void auditInBackground() {
    ClusterMap map = cluster.map();
    int shards = map == null ? 0 : map.shards().size();
    for (int i = 0; map != null && i < shards; i++) {
      int shard = (background.getShard() + i) % shards;
      if (Audits.auditorOf(map, shard).equals(Optional.of(env.self()))) {
        AuditCursor following = AuditCursor.newBuilder().setShard((shard + 1) % shards).build();
        auditInBackground(
            i == 0 ? background : AuditCursor.newBuilder().setShard(shard).build(), following);
        return;
      }
    }
    env.loop().schedule(BACKGROUND_PAUSE, this::auditInBackground);
  }

  /**
   * A page that fails is tried again, and a replica that did not answer is asked about the next.
   */
  private void auditInBackground(AuditCursor cursor, AuditCursor nextShard) {
    audit(cursor, ROWS_IN_BACKGROUND)
        .whenComplete((page, failure) -> {
          if (failure == null) {
            background =
                page.hasNext() ? page.getNext().toBuilder().clearSkipped().build() : nextShard;
          } else if (!(Futures.cause(failure) instanceof UnavailableException)) {
            LOG.error("The audit of shard {} failed", cursor.getShard(), failure);
          }
          env.loop().schedule(BACKGROUND_PAUSE, this::auditInBackground);
        });
  }

  private CompletableFuture<AuditPage> audit(AuditCursor cursor, int rows) {
    ClusterMap map = cluster.map();
    Configuration configuration = map == null ? null : map.configuration();
    if (map == null || configuration == null) {
      return failedFuture(new UnavailableException("the cluster has no configuration yet"));
    }
    return new PageAudit(
            env.loop(),
            worker,
            staging,
            digests,
            configuration,
            cursor,
            rows,
            id -> isOwn(cursor.getShard(), id))
        .run(map.placement(cursor.getShard()).search())
        .thenApply(page -> {
          for (Verdict verdict : page.getVerdictsList()) {
            compared.increment(verdict.getCompared());
            differences.increment(verdict.getDifferencesCount());
            if (verdict.getDifferencesCount() > 0) {
              repairs.add(page.getShard(), configuration.index(), verdict);
            }
          }
          return page;
        });
  }

  /** By the newest map. It is false only for an item that the shard has handed to a child. */
  private boolean isOwn(int shard, ItemId id) {
    ClusterMap map = requireNonNull(cluster.map());
    return map.sharding().splitsOf(shard) == 0
        || Integer.compareUnsigned(id.hash(), map.lastHash(shard)) <= 0;
  }
}
