package io.freshet.testbed.faults.history;

import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Some ids have one writer, which takes numbered steps in order. So the number of the last step
 * says exactly what must be served. They do not start as the ids of an {@link Item} do, and the
 * other checks leave them alone.
 */
public interface Script {
  String ABSENT = "nothing";

  static Script of(String id) {
    if (id.startsWith(Family.PREFIX)) {
      return Family.SCRIPT;
    }
    if (id.startsWith(Listing.PREFIX)) {
      return Listing.SCRIPT;
    }
    return id.startsWith(Correction.PREFIX) ? Correction.SCRIPT : Life.SCRIPT;
  }

  /** The name under which the steps of this id are recorded. */
  default String writer(String id) {
    return id;
  }

  /** The last step whose state may be served once this one has been sent. */
  default long reach(long number) {
    return number;
  }

  /** The right answers to a step's lines, which may have been sent twice. */
  Set<String> outcomes(long number);

  /** What a query shows once this step is searchable, in the form of {@link #describe}. */
  String served(String id, long number);

  /** The same if a pass of erasure has gone over the id while it was deleted. */
  default String servedAfterErasure(String id, long number) {
    return served(id, number);
  }

  String describe(JsonNode record);
}
