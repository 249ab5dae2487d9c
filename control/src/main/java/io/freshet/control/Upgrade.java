package io.freshet.control;

import java.util.List;
import java.util.stream.Stream;

/**
 * How far a rolling upgrade is.
 *
 * @param level whose formats the nodes write
 * @param targetLevel the newest that any node has
 * @param obstacles why it cannot be finished now, in words
 */
public record Upgrade(int level, int targetLevel, List<String> obstacles, List<Node> nodes) {
  /** A node that is down is as it was last heard of. */
  public record Node(String id, String release, int oldestLevel, int newestLevel, boolean alive) {}

  public boolean isUnfinished() {
    return targetLevel > level;
  }

  public Upgrade with(List<String> moreObstacles) {
    return new Upgrade(
        level,
        targetLevel,
        Stream.concat(obstacles.stream(), moreObstacles.stream()).toList(),
        nodes);
  }
}
