package io.freshet.search.query.execute.segments;

import io.freshet.search.query.wire.QueryReply.Refusal;

/** Ends a query that has reached a limit. */
public final class RefusedException extends RuntimeException {
  private final Refusal refusal;

  public RefusedException(Refusal refusal) {
    super(refusal.name(), null, false, false);
    this.refusal = refusal;
  }

  public Refusal refusal() {
    return refusal;
  }
}
