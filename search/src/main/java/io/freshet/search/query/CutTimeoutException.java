package io.freshet.search.query;

import io.freshet.model.Fence;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;

/** The deadline passed before the awaited writes became searchable. They are not lost. */
public final class CutTimeoutException extends UnavailableException {
  CutTimeoutException(Fence awaited, Fence cut, Duration timeout) {
    super(describe(awaited, cut, timeout));
  }

  private static String describe(Fence awaited, Fence cut, Duration timeout) {
    int shard =
        awaited.sequences().keySet().stream()
            .filter(at -> cut.sequence(at) < awaited.sequence(at))
            .findFirst()
            .orElseThrow();
    return "the awaited write was not searchable within %d ms: shard %d is at %d of %d"
        .formatted(timeout.toMillis(), shard, cut.sequence(shard), awaited.sequence(shard));
  }
}
