package io.freshet.model.config;

/** How far the restore of a cluster has come. The order is part of the stored format. */
public enum Restoring {
  /** None is under way. */
  NO,
  /**
   * The cluster answers no query and takes no write but the backup's, which that would keep out.
   */
  LOADING,
  /** It takes writes, and still answers no query. */
  CATCHING_UP
}
