package io.freshet.testbed.faults.clients;

import java.util.Locale;

/** What a trial exercises beside plain writes and queries over HTTP. */
public enum Feature {
  /** Tokens, embeddings, and queries on them. */
  DERIVED,
  /** A real PostgreSQL server and a real Kafka broker. */
  CONNECTORS,
  /** Bad events for the broker. It needs {@link #CONNECTORS}. */
  LETTERS,
  /** The Java client. */
  CLIENT,
  PAGING,
  FEED,
  IMPORT,
  /** Backups under load, and a restore of the last one. */
  BACKUP,
  /** API keys, where the cluster has credentials. */
  KEYS,
  /** Withdrawals, and ids that are used again. */
  REUSE,
  /** The same search through all nodes at once. */
  RANKING,
  /** Query trees, aggregations and {@code /es}. */
  TREES;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
