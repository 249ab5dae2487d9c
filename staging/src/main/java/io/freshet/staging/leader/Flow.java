package io.freshet.staging.leader;

import io.freshet.staging.wire.Batch;

/** The classes of work that have a {@link Window} each, so that none can shut another out. */
enum Flow {
  LIVE,
  /** Copies of parents for the items of live writes. */
  LINKS,
  FAN_OUTS,
  BULK;

  static Flow of(Batch batch) {
    if (batch.getBulk()) {
      return batch.hasLinks() ? FAN_OUTS : BULK;
    }
    return batch.hasLinks() ? LINKS : LIVE;
  }

  /** Whether it may use only the time that live writes leave. */
  boolean isPaced() {
    return this == FAN_OUTS || this == BULK;
  }
}
