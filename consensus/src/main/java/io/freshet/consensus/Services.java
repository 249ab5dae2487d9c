package io.freshet.consensus;

import static com.google.common.base.Preconditions.checkState;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import java.util.HashSet;
import java.util.Set;

/**
 * What all the replicas of a node share.
 *
 * @param overflowFolders those that are in use, or have yet to be deleted
 */
record Services(
    Environment env,
    Limits limits,
    SharedLog log,
    Stores stores,
    StoreChecks storeChecks,
    DiskCheck check,
    Links links,
    CopySource copySource,
    CopyTarget copyTarget,
    DiskWorker overflowWorker,
    Set<String> overflowFolders) {
  /** Recovers the log, which blocks. */
  static Services start(Environment env) {
    RaftQuorum.requireTrueMajority();
    Limits limits = Limits.forHeap(env.heapBytes());
    SharedLog log = new SharedLog(env, limits);
    Stores stores = new Stores(env);
    DiskProof proof = new DiskProof(env);
    // Before anything is written, so that the next start finds the same.
    if (log.isDamaged() || proof.showsDamageTo(log)) {
      for (StoredGroup group : log.groups()) {
        checkState(
            !group.isOnlyCopy(env.self()),
            "raft/log is damaged, and holds the only copy of %s",
            group.name());
      }
    }
    Overflow.deleteAll(env.disk());
    DiskCheck check = new DiskCheck(env, log, proof);
    return new Services(
        env,
        limits,
        log,
        stores,
        new StoreChecks(env),
        check,
        new Links(env, log, check),
        new CopySource(env.loop(), stores, limits),
        new CopyTarget(env, stores, limits),
        new DiskWorker(env, "raft-overflow"),
        new HashSet<>());
  }

  Loop loop() {
    return env.loop();
  }
}
