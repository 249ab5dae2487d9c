package io.freshet.consensus;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;

/** What all the replicas of a node share. */
record Services(
    Environment env,
    Limits limits,
    SharedLog log,
    Stores stores,
    StoreChecks storeChecks,
    DiskCheck check,
    Links links,
    CopySource copySource,
    CopyTarget copyTarget) {
  /** Recovers the log, which blocks. */
  static Services start(Environment env) {
    RaftQuorum.requireTrueMajority();
    Limits limits = Limits.forHeap(env.heapBytes());
    SharedLog log = new SharedLog(env, limits);
    Stores stores = new Stores(env);
    DiskCheck check = new DiskCheck(env, log);
    return new Services(
        env,
        limits,
        log,
        stores,
        new StoreChecks(env),
        check,
        new Links(env, log, check),
        new CopySource(env.loop(), stores, limits),
        new CopyTarget(env, stores));
  }

  Loop loop() {
    return env.loop();
  }
}
