package io.freshet.search.query.route;

import io.freshet.runtime.UnavailableException;

/** The replicas of some shard had no room for a search. Asking again at once would not help. */
public final class ReplicasBusyException extends UnavailableException {
  ReplicasBusyException(String message) {
    super(message);
  }
}
