package io.freshet.sources.kafka;

import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds the deletes that compaction has removed unread. It reads the topics again, beside the
 * stream, and withdraws the values whose ids they no longer hold. Where that would prove too
 * little, it leaves a dead letter instead.
 */
final class Sweep {
  private static final Duration IDLE = Duration.ofSeconds(2);
  private static final String MISSED = "deletes may have been compacted away unread. ";

  /** Kept in the control group while a sweep waits for an operator. */
  enum Approval {
    WANTED,
    GIVEN
  }

  private final KafkaSource source;
  private final Context context;
  private final Activity activity;
  private final int group;
  private final AtomicLong calls = new AtomicLong();
  private volatile long answered;

  Sweep(KafkaSource source, Context context, Activity activity) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    group = source.group.id();
  }

  static Stored<Approval> approval(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/sweep/" + source, Approval.class);
  }

  /** Asks for a sweep that begins after this call. */
  void callFor() {
    calls.incrementAndGet();
  }

  boolean isOwed() {
    return answered < calls.get();
  }

  void run() throws InterruptedException {
    Stored<Approval> approval = approval(context, activity.name());
    boolean mayBeApproved = true;
    while (true) {
      Approval now = mayBeApproved ? approval.get() : null;
      mayBeApproved = now != null;
      long call = calls.get();
      if (now == Approval.GIVEN) {
        var _ = sweep(true);
        approval.delete();
      } else if (call > answered && !isWholeInTopics()) {
        report(
            "Freshet cannot find them, as the topics are not known to hold every item of the group:"
                + " each needs cleanup.policy=compact alone and the right to describe its"
                + " configuration, and no other source may write the group. Send the deletes again");
      } else if (call > answered) {
        String doubt = sweep(false);
        if (doubt != null) {
          approval.update(_ -> Approval.WANTED);
          mayBeApproved = true;
          report(doubt + ". To withdraw them, resume the source. Then discard this letter");
        }
      }
      answered = call;
      Thread.sleep(mayBeApproved ? IDLE : IDLE.dividedBy(10));
    }
  }

  private boolean isWholeInTopics() {
    try (Topics topics = new Topics(source.admin(activity.secrets()), source.topics, activity)) {
      return source.isOnlyWriter && topics.keepEveryKey();
    }
  }

  private void report(String advice) throws InterruptedException {
    Sink sink = new Sink(context, Origin.live(activity.name()), activity);
    sink.reject(
        new Gap("sweep-" + source.group.name()), new Rejection(null, group, null, MISSED + advice));
    sink.flush();
  }

  /** Says what it has left for an operator to decide; null if nothing. */
  private @Nullable String sweep(boolean approved) throws InterruptedException {
    String doubt = null;
    try (TopicScan topics = new TopicScan(source, activity.secrets())) {
      long from = 0;
      do {
        IdHashes ids = new IdHashes(from);
        String left = new SweepPass(context, activity, group, topics, ids).run(approved);
        doubt = left != null ? left : doubt;
        from = ids.last() + 1;
      } while (from < IdHashes.END);
    }
    return doubt;
  }
}
