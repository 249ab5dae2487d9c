package io.freshet.runtime.level;

import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.io.UncheckedIOException;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The highest level that one node knows its cluster to have reached. It never falls. */
public final class Level {
  private static final Logger LOG = LoggerFactory.getLogger(Level.class);

  private final Release release;
  private final IntConsumer markFolder;
  private final Loop loop;
  private volatile int current;

  /**
   * @param markFolder durably closes the data folder to the releases that lack a level
   */
  public Level(Release release, int ofFolder, IntConsumer markFolder, Loop loop) {
    this.release = release;
    this.current = ofFolder;
    this.markFolder = markFolder;
    this.loop = loop;
  }

  public Release release() {
    return release;
  }

  /** The level whose formats this node writes and sends. Any thread may call. */
  public int current() {
    return current;
  }

  /** Whether the formats and defaults of release 0.7.0 are in force. Any thread may call. */
  public boolean isSince07() {
    return current >= Release.LEVEL_07;
  }

  /**
   * Takes in that this node's cluster has reached a level. It stops a node that is too old for it,
   * or cannot mark its folder, and gives false then.
   *
   * <p>Call it on the loop. Once in an upgrade it blocks for the mark, so that no message of the
   * new level is acted on before then.
   */
  public boolean reach(int reached) {
    if (reached > release.newestLevel()) {
      loop.fail(
          new UnavailableException(
              ("the cluster has finished its upgrade to level %d, and this node's %s is too old for"
                      + " that; start it with the release that the others run")
                  .formatted(reached, release)));
    } else if (reached > current) {
      try {
        markFolder.accept(reached);
        current = reached;
        LOG.info("This node now writes the formats of level {}", reached);
      } catch (UncheckedIOException e) {
        loop.fail(e);
      }
    }
    return current >= reached;
  }
}
