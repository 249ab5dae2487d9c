package io.freshet.testbed.faults.history;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An item or a creator of the test data. Its id tells how it behaves.
 *
 * @param run keeps apart the runs that share a cluster
 */
public record Item(String run, Pool pool, int number) {
  /**
   * Most pools give an item just one reason to be missing from an answer, so that its absence says
   * as much about its version as its presence would.
   */
  public enum Pool {
    /** Never hidden. Streams, bulk jobs, lookups, counters and registers all hit it. */
    PLAIN(24),
    /** Edited, deleted, and then written again. */
    DOOMED(100),
    /** Taken down and restored by a source that only announces. */
    MODERATED(24),
    /** Stays with one creator, who is renamed and banned. */
    FOLLOWING(24),
    /** Changes its creator with each edit. */
    MOVING(12),
    /** Carries the load and the fan-outs, and is read at the end. The trial sets its size. */
    BACKGROUND(0),
    /** Written once, so that no later write covers up its loss. There is no end of these. */
    ONCE(0),
    CREATOR(40),
    /** Never hidden. Connectors, derivations and the Java client write its groups. */
    STITCHED(24),
    /** Like {@link #ONCE}, with a story to derive from. */
    TOLD_ONCE(0),
    /** Like {@link #ONCE}, with a row and an event for the connectors. */
    SENT_ONCE(0),
    /** Never changes, and is paged through. */
    STILL(300),
    /** Comes only from files. */
    FILED(1000),
    /** Comes with a first load, before any other. There is no end of these. */
    LOADED(0);

    public final int size;

    Pool(int size) {
      this.size = size;
    }

    public List<Item> items(String run) {
      return items(run, size);
    }

    public List<Item> items(String run, int count) {
      return IntStream.range(0, count).mapToObj(number -> new Item(run, this, number)).toList();
    }
  }

  /** The pools that the main load reads all the time. */
  public static final List<Pool> WATCHED =
      List.of(Pool.PLAIN, Pool.DOOMED, Pool.MODERATED, Pool.FOLLOWING, Pool.MOVING);

  /** The creators below this number keep changing. */
  public static final int ACTIVE_CREATORS = 4;

  public static Item parse(String id) {
    List<String> parts = Splitter.on('-').splitToList(id);
    return new Item(parts.get(0), Pool.valueOf(parts.get(1)), Integer.parseInt(parts.get(2)));
  }

  public boolean isWatched() {
    return pool == Pool.STITCHED || WATCHED.contains(pool);
  }

  /** Whether all its adds come from one writer of the Java client, which keeps their order. */
  public boolean isCountedInOrder() {
    return pool == Pool.STITCHED && number % 2 == 0;
  }

  public String poolName() {
    return run + "-" + pool;
  }

  /** The creator that this version of its catalog group names. */
  public @Nullable Item creator(long catalogVersion) {
    return switch (pool) {
      case FOLLOWING -> new Item(run, Pool.CREATOR, number % ACTIVE_CREATORS);
      case MOVING ->
          new Item(run, Pool.CREATOR, (int) ((number + catalogVersion) % ACTIVE_CREATORS));
      case BACKGROUND -> new Item(run, Pool.CREATOR, number % Pool.CREATOR.size);
      default -> null;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return poolName() + "-" + number;
  }
}
