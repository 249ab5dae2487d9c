package io.freshet.testbed.load;

import io.freshet.model.Outcome;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Search;
import io.freshet.testbed.workload.Write;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The system under test. Each call asks the node that it names, or {@link Http#ANY}. */
public interface Target {
  /** Why a batch is written. */
  enum Lane {
    LIVE,
    BULK,
    /** The first load: all 12 groups of each item, one after the other. */
    INITIAL
  }

  /**
   * One group of a served record.
   *
   * @param fields null while the version is only announced
   */
  record Shown(long version, @Nullable JsonNode fields) {}

  /** A hit. */
  record Served(String id, Map<Group, Shown> groups) {}

  /**
   * What became of each write of a batch, in order.
   *
   * @param reason the reason given for one of the failures, if there were any
   */
  record Written(List<Outcome> outcomes, String reason) {
    public static Written all(int count, Outcome outcome, String reason) {
      return new Written(Collections.nCopies(count, outcome), reason);
    }
  }

  Http http();

  /** Whether a read that goes backwards breaks a promise of this system. */
  boolean promisesMonotonicReads();

  /** Into how many even ranges of their hashes a first load deals the ids. */
  default int shards() {
    return 1;
  }

  Written write(int node, List<Write> writes, Lane lane);

  /** Returns once every copy holds what a first load has written, if its answers do not say so. */
  default void awaitCopies() {}

  /** Runs a viewer's query, for hits that hold the catalog group. */
  Http.Reply search(int node, Search search);

  /** Searches for some items by id, for hits that hold at least the given groups. */
  Http.Reply search(int node, List<Integer> items, Set<Group> groups);

  /** The hits of a search that succeeded. */
  List<Served> hits(Http.Reply reply);

  /**
   * Called once a search by id shows a probe's write: whether a search for the new value matches
   * too. It is true of a value that is only stored, and of a takedown unless its lookup is owed.
   */
  boolean confirms(int node, Write probe);

  /** Whether {@link #confirms} searches for the value, and so needs no search by id before it. */
  default boolean findsByValue(Write probe) {
    return false;
  }
}
