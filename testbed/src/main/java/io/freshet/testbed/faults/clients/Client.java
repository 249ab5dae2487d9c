package io.freshet.testbed.faults.clients;

/** One kind of user of the cluster. It acts and records, and judges nothing. */
public interface Client extends AutoCloseable {
  /** Writes what must exist before the load starts. */
  default void create() {}

  void start(Pacer pacer);

  /** Once writing has stopped: waits until staging has what went to other servers first. */
  default void awaitArrival() {}

  /** Once the cluster has settled: records what this client is left with. */
  default void finish() {}

  @Override
  default void close() {}
}
