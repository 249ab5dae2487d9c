package io.freshet.runtime.level;

import static java.util.Objects.requireNonNullElse;

/**
 * A build of Freshet, and the levels whose formats it can read and write.
 *
 * @param name only for people, since nothing is decided by it
 * @param oldestLevel in a cluster that is below it, the release writes the formats of this level
 *     all the same, and so works with no release that has the cluster's
 */
public record Release(String name, int oldestLevel, int newestLevel) {
  /** That of release 0.5.0 and all before it, and of a cluster that has no shards yet. */
  public static final int FIRST_LEVEL = 3;

  /** That of release 0.6.0. */
  public static final int LEVEL_06 = 4;

  /** That of release 0.7.0. */
  public static final int LEVEL_07 = 5;

  private static final int OLDEST_LEVEL = 4;
  private static final int NEWEST_LEVEL = 5;

  public static final Release THIS =
      new Release(
          requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unpackaged"),
          OLDEST_LEVEL,
          NEWEST_LEVEL);

  public boolean speaks(int level) {
    return oldestLevel <= level && level <= newestLevel;
  }

  @Override
  public String toString() {
    return oldestLevel == newestLevel
        ? "release %s (level %d)".formatted(name, newestLevel)
        : "release %s (levels %d to %d)".formatted(name, oldestLevel, newestLevel);
  }
}
