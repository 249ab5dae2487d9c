package io.freshet.staging.leader;

import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteRequest;

/** One source's writes of one kind. Each sender has its own queue, and its part of a floor. */
record Sender(String source, Kind kind) {
  /** An urgent write with no more has a queue apart from its source's floods. */
  static final int FEW_CHANGES = 16;

  private static final int FEW_BYTES = 16 << 10;

  enum Kind {
    ORDINARY,
    /** They complete writes that were acknowledged, so a few go ahead of those that are not. */
    PAYMENTS,
    FEW_URGENT,
    MANY_URGENT,
    BANS,
    /** Bulk rows and the fan-outs of edits, which have no floor. */
    PACED
  }

  static Sender of(WriteRequest request) {
    return new Sender(request.getSource(), kindOf(request));
  }

  private static Kind kindOf(WriteRequest request) {
    Batch batch = request.getBatch();
    if (batch.hasLinks() && request.getUrgent() > 0) {
      return Kind.BANS;
    }
    if (batch.getBulk()) {
      return Kind.PACED;
    }
    if (!Admission.isAllUrgent(request)) {
      return request.getPaysDebts() ? Kind.PAYMENTS : Kind.ORDINARY;
    }
    boolean areFew = batch.getCount() <= FEW_CHANGES && batch.getChanges().size() <= FEW_BYTES;
    return areFew ? Kind.FEW_URGENT : Kind.MANY_URGENT;
  }

  boolean isUrgent() {
    return kind == Kind.FEW_URGENT || kind == Kind.MANY_URGENT || kind == Kind.BANS;
  }
}
