package io.freshet.control;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a new cluster starts. The founders' settings count, once; a running cluster keeps its own.
 *
 * @param nodes how many nodes the first placement waits for
 * @param shards 0 to let the planner choose, for the nodes that are there by then
 * @param stagingCopies the most Raft replicas of a shard; fewer while there are too few nodes
 * @param searchCopies the same for search replicas; 0 for three, and more where machines are spare
 *     or slow
 * @param replaceAfter how long a node may be away before its replicas are made anew elsewhere
 * @param configuration applied if the cluster has none; any node may offer it
 */
public record ClusterSettings(
    int nodes,
    int shards,
    int stagingCopies,
    int searchCopies,
    Duration replaceAfter,
    @Nullable Configuration configuration) {
  public static final int DEFAULT_COPIES = 3;
  private static final int MAX_NODES = 10_000;
  public static final int MAX_SHARDS = 4096;
  private static final int MAX_STAGING_COPIES = 5;
  private static final int MAX_SEARCH_COPIES = 100;

  /**
   * @throws InvalidInputException if a number is out of range
   */
  public ClusterSettings {
    requireRange("the number of nodes", nodes, 1, MAX_NODES);
    requireRange("the number of shards", shards, 0, MAX_SHARDS);
    checkStagingCopies(stagingCopies);
    checkSearchCopies(searchCopies);
    requireRange("the seconds before a node is replaced", replaceAfter.toSeconds(), 1, 86_400);
  }

  /** The defaults for a cluster that starts with this many nodes. */
  public static ClusterSettings of(int nodes) {
    return new ClusterSettings(nodes, 0, DEFAULT_COPIES, 0, Duration.ofSeconds(60), null);
  }

  public ClusterSettings withShards(int count) {
    return new ClusterSettings(
        nodes, count, stagingCopies, searchCopies, replaceAfter, configuration);
  }

  public ClusterSettings withCopies(int staging, int search) {
    return new ClusterSettings(nodes, shards, staging, search, replaceAfter, configuration);
  }

  public ClusterSettings withReplaceAfter(Duration grace) {
    return new ClusterSettings(nodes, shards, stagingCopies, searchCopies, grace, configuration);
  }

  public ClusterSettings withConfiguration(@Nullable Configuration first) {
    return new ClusterSettings(nodes, shards, stagingCopies, searchCopies, replaceAfter, first);
  }

  public static void checkStagingCopies(int copies) {
    requireRange("the number of staging copies", copies, 1, MAX_STAGING_COPIES);
  }

  public static void checkSearchCopies(int copies) {
    requireRange("the number of search copies", copies, 0, MAX_SEARCH_COPIES);
  }

  private static void requireRange(String what, long value, int min, int max) {
    if (value < min || value > max) {
      throw new InvalidInputException(
          what + " must be from " + min + " to " + max + ", not " + value);
    }
  }
}
