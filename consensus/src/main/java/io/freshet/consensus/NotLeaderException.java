package io.freshet.consensus;

import io.freshet.runtime.UnavailableException;

/** This replica does not lead, and did nothing. */
public final class NotLeaderException extends UnavailableException {
  public NotLeaderException() {
    super("this replica is not the leader");
  }
}
