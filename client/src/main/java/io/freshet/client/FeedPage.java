package io.freshet.client;

import java.util.List;

/**
 * A piece of the feed. An entry may come more than once.
 *
 * @param cursor where to go on; store it once the entries have been dealt with
 */
public record FeedPage<T>(List<T> entries, String cursor) {
  /** Says that a group of an item has reached a version, or been announced at it. */
  public record Notice(String id, String group, Version version) {}
}
