package io.freshet.model.config;

/**
 * How far the restore of a cluster has come, or its closed load. The order is part of the stored
 * format.
 */
public enum Restoring {
  /** Neither is under way. */
  NO,
  /**
   * The cluster answers no query and takes no write but the backup's, which that would keep out.
   */
  LOADING,
  /** It takes writes, and still answers no query. */
  CATCHING_UP,
  /** A closed load. Viewers are refused, so one replica of each shard can build its index alone. */
  BUILDING_ONCE,
  /** The closed load is over, and viewers are refused until a second replica has each index. */
  SHIPPING;

  public boolean isRestore() {
    return this == LOADING || this == CATCHING_UP;
  }

  /** Whether the shards are being filled for no viewer, so that each may be built once. */
  public boolean isFirstLoad() {
    return this == BUILDING_ONCE || this == LOADING;
  }

  public boolean isClosedLoad() {
    return this == BUILDING_ONCE || this == SHIPPING;
  }
}
