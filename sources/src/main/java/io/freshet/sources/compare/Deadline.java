package io.freshet.sources.compare;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.sources.support.SourceGaps;
import java.time.Duration;
import java.util.List;

/** Names a source whose takedowns and deletes were not compared in time. */
record Deadline(Subject subject, ProgressStore progress, Duration limit) {
  /** A gap takes some seconds to reach every node, so it opens this share of the limit early. */
  private static final int EARLY_SHARE = 30;

  /** A pass shows only that no takedown from before its start is missing. */
  void review() throws InterruptedException {
    SourceGaps gaps = subject.cluster().gaps();
    Progress now = progress.get();
    Duration allowed = limit.minus(limit.dividedBy(EARLY_SHARE));
    List<Gap> open = gaps.of(subject.source(), Doubt.OVERDUE);
    if (!subject.decides()
        || System.currentTimeMillis() - now.ids().beganAt() < allowed.toMillis()) {
      gaps.end(Proof.CLEAN_SCAN, subject.group().id(), open);
      return;
    }
    String problem = now.findings().problem();
    String reason =
        "its takedowns and deletes were not compared with its table in the last %d s. %s"
            .formatted(
                allowed.toSeconds(),
                now.findings().isStuck()
                    ? "Now " + problem
                    : "If that is how long the table takes to read, raise compare_hiding_seconds under `database`");
    if (open.isEmpty()) {
      gaps.open(Doubt.OVERDUE, subject.source(), subject.group().id(), "", reason);
    } else {
      gaps.explain(open.getFirst(), reason);
    }
  }
}
