package io.freshet.control.layout;

import java.util.List;

/**
 * What one set of copies asks of its nodes.
 *
 * @param favoured where its copies had best be
 * @param onlyFavoured whether load is no reason to move to any other node
 */
record Needs(Capacity.Fit fit, List<String> favoured, boolean onlyFavoured) {
  /** For a duty that holds no items. */
  static Needs none() {
    return new Needs(Capacity.anywhere(), List.of(), false);
  }
}
