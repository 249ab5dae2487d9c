package io.freshet.search.index.terms;

/** Which searches an item's document is for. */
public enum Audience {
  ALL,
  /** Only those that include hidden items. */
  PRIVILEGED,
  /** None: the item's owner does not have it, though other groups may have values for its id. */
  NONE
}
