package io.freshet.search.query.route;

import io.freshet.runtime.UnavailableException;

/** No replica of some shard answered at this cut. A newer cut or map may help. */
public final class ShardsUnansweredException extends UnavailableException {
  public ShardsUnansweredException(String message) {
    super(message);
  }
}
