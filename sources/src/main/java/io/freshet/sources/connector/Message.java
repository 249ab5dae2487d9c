package io.freshet.sources.connector;

import tools.jackson.databind.JsonNode;

/**
 * What a {@link Connector.Reader} says. Rows and removals may be repeated and come in any order,
 * since an id's highest version wins.
 */
public sealed interface Message {
  /**
   * All of an id's fields, as a put of the HTTP API has them.
   *
   * @param version rises with every change of the id's row
   */
  record Row(String id, long version, JsonNode fields) implements Message {}

  /**
   * The source has deleted the id's row. In the owner group that deletes the item for good.
   *
   * @param version above that of the row
   */
  record Removal(String id, long version) implements Message {}

  /**
   * Every change up to the checkpoint has been given.
   *
   * @param checkpoint at most a few hundred characters, which only the connector reads
   * @param isAtEnd whether that includes every change that was made before this poll began. Without
   *     such a barrier every few seconds, replies name the source as stale
   */
  record Barrier(String checkpoint, boolean isAtEnd) implements Message {}

  /** Changes since the last barrier can no longer be read. The driver then reads all rows anew. */
  record Loss(String reason) implements Message {}
}
