package io.freshet.model;

import java.util.Set;

/**
 * The fields that can hide an item, and that an event or a reply has left out. Such a value may
 * replace the stored one only if that lifts no takedown.
 *
 * @param fields their ids
 * @param readAtMillis when it was read. Staging has no clock to tell whether an embargo has ended
 */
public record Unstated(Set<Integer> fields, long readAtMillis) {
  /** Begins the reason with which staging refuses such a value. */
  public static final String REFUSAL = "only a stated value can lift a takedown";
}
