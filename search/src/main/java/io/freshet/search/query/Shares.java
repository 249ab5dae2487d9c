package io.freshet.search.query;

import io.freshet.search.query.wire.Search;

/** What to ask at first of a node that has only a share of the items. */
public final class Shares {
  /** A node with more would skip too little to make up for being asked again now and then. */
  private static final double MOST_SHARE_OF_FEW_NEIGHBOURS = 0.26;

  private Shares() {}

  /** The result is equal to the search if the node must rank a whole page. */
  public static Search narrow(Search search, double share) {
    if (share >= 1) {
      return search;
    }
    Search.Builder asked =
        search.toBuilder().setDepth(Rankings.depthForShare(search.getDepth(), share));
    if (asked.hasVector() && search.getDepth() > 0 && share <= MOST_SHARE_OF_FEW_NEIGHBOURS) {
      asked.getVectorBuilder().setShare((float) share).setShown(search.getDepth());
    }
    return asked.build();
  }
}
