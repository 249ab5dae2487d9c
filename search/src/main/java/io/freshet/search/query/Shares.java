package io.freshet.search.query;

import io.freshet.search.query.wire.Search;

/** What to ask at first of a node that has only a share of the items. */
public final class Shares {
  private Shares() {}

  public static Search narrow(Search search, double share) {
    Search.Builder asked = search.toBuilder().setDepth(Rankings.depthForShare(search.getDepth(), share));
    if (asked.hasVector()) {
      asked.getVectorBuilder().setNeeded(Rankings.neighboursForShare(search.getDepth(), share));
    }
    return asked.build();
  }
}
