package io.freshet.assembly.audit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Empty;
import io.freshet.assembly.audit.wire.AuditCursor;
import io.freshet.assembly.audit.wire.AuditPage;
import io.freshet.assembly.audit.wire.Findings;
import io.freshet.control.ClusterMap;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reaches the shards' auditors, from any node and any thread. */
public final class Audits {
  static final Rpc.Method<AuditCursor, AuditPage> PAGE =
      new Rpc.Method<>("audit.page", AuditCursor.parser(), AuditPage.parser(), true);
  static final Rpc.Method<Empty, Findings> FINDINGS =
      new Rpc.Method<>("audit.findings", Empty.parser(), Findings.parser());

  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FINDINGS_TIMEOUT = Duration.ofSeconds(2);

  private final Rpc rpc;
  private final ClusterMap map;

  public Audits(Rpc rpc, ClusterMap map) {
    this.rpc = rpc;
    this.map = map;
  }

  /** Compares one page, and has what differs rebuilt. Fails with {@link UnavailableException}. */
  public CompletableFuture<AuditPage> page(AuditCursor cursor) {
    return auditorOf(map, cursor.getShard())
        .map(auditor -> rpc.call(auditor, PAGE, cursor, PAGE_TIMEOUT))
        .orElseGet(() ->
            failedFuture(
                new UnavailableException(
                    "shard " + cursor.getShard() + " has no live search replica")));
  }

  /** The replicas that differed and are not back yet, and the auditors that do not say. */
  public CompletableFuture<List<String>> problems() {
    return Futures.all(
            map.shards().stream()
                .flatMap(placement -> auditorOf(map, placement.shard()).stream())
                .distinct()
                .map(auditor ->
                    rpc.call(auditor, FINDINGS, Empty.getDefaultInstance(), FINDINGS_TIMEOUT)
                        .exceptionally(_ -> unread(auditor)))
                .toList())
        .thenApply(all -> all.stream().flatMap(one -> one.getProblemsList().stream()).toList());
  }

  private static Findings unread(NodeId auditor) {
    return Findings.newBuilder()
        .addProblems("the audit's findings on node " + auditor + " cannot be read")
        .build();
  }

  static Optional<NodeId> auditorOf(ClusterMap map, int shard) {
    return map.placement(shard).search().stream().filter(map::isAlive).findFirst();
  }
}
