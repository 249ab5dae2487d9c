package io.freshet.sources.kafka;

import io.freshet.sources.reload.Evidence;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The thread that does a source's slow work beside its stream: truncations, {@link
 * NamelessDeletes}, and the reloads that make up for lost events. All of it is durable before the
 * stream goes on, so a start finds what is left.
 */
final class Sweeper {
  private static final Duration IDLE = Duration.ofMillis(200);
  private static final long LOOK_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** An event may reach its partition so much sooner than earlier ones reach theirs. */
  private static final long STRAGGLERS_MILLIS = 10_000;

  private static final int PAGE = 100;

  /** A truncation that is swept once more, for the rows that were still on their way. */
  private record Repeat(Truncation truncation, long atNanos) {}

  final SnapshotLog snapshots;

  private final KafkaSource source;
  private final Context context;
  private final Activity activity;
  private final Gaps gaps;
  private final Questions questions;
  private final Reloads reloads;
  private final DeadLetters letters;
  private final Stored<Questions.Approval> approval;
  private final AtomicLong calls = new AtomicLong();
  private final AtomicLong choresRead = new AtomicLong(1);
  private final Lock namelessLock = new ReentrantLock();
  private final Queue<Snapshot> postponed = new ConcurrentLinkedQueue<>();
  private final Queue<Repeat> repeats = new ArrayDeque<>();
  private volatile long answered;
  private volatile long choresSettled;
  private volatile long namelessSettled;
  private volatile long lastNameless = choresRead.get();
  private volatile long readUpToNanos = System.nanoTime();

  Sweeper(KafkaSource source, Context context, Activity activity, Gaps gaps) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.gaps = gaps;
    questions = new Questions(context, activity, gaps, source.group.name());
    reloads = new Reloads(source, context, activity, questions);
    letters = new DeadLetters(context, activity);
    approval = Questions.approval(context, source.name);
    snapshots = new SnapshotLog(source, context, this::noteChores);
  }

  /** Asks for a reload of the compacted topics that begins after this call. */
  void callFor() {
    calls.incrementAndGet();
  }

  /** The same after an outage that has outlasted tombstones. It returns once the gap is durable. */
  void callForAfterGap(TopicPartition partition, long offset) throws InterruptedException {
    reloads.openCompactionGap(partition, offset);
    callFor();
  }

  boolean isOwed() {
    return answered < calls.get();
  }

  /** Call it once a nameless delete is durable. */
  void noteNamelessDelete() {
    lastNameless = choresRead.incrementAndGet();
  }

  /** Call it once a truncation or a snapshot's end is durable. */
  void noteChores() {
    choresRead.incrementAndGet();
  }

  /** Says that all is staged that the existing topics held at this {@link System#nanoTime}. */
  void hasReadUpTo(long nanos) {
    readUpToNanos = nanos;
  }

  boolean mayHaveNamelessDeletes() {
    return namelessSettled < lastNameless;
  }

  /** The reader may call too, since this thread may be waiting for it. */
  void settleNamelessDeletes() throws InterruptedException {
    namelessLock.lockInterruptibly();
    try {
      long read = choresRead.get();
      if (read > namelessSettled) {
        new NamelessDeletes(source, context, activity, gaps).settle();
        namelessSettled = read;
      }
    } finally {
      namelessLock.unlock();
    }
  }

  /** What it has yet to do; null if nothing. */
  @Nullable String work() {
    if (choresSettled < choresRead.get() || !postponed.isEmpty()) {
      return "looking for rows that were truncated, or deleted without their ids, or that a snapshot lacks";
    }
    return isOwed() ? "looking for deletes that were compacted away unread" : null;
  }

  void run() throws InterruptedException {
    // A backup holds the letters that ask, and not the question.
    if (questions.areOpen()) {
      approval.update(now -> now == null ? Questions.Approval.WANTED : now);
    }
    if (reloads.canEndACompactionGap()) {
      callFor();
    }
    boolean mayBeAsking = true;
    for (long lookAt = System.nanoTime(); ; Thread.sleep(IDLE)) {
      boolean looks = System.nanoTime() - lookAt >= 0;
      if (mayBeAsking && (looks || work() != null)) {
        mayBeAsking = takeAnswers();
      }
      mayBeAsking |= doChores();
      if (looks) {
        mayBeAsking |= reloads.fromLookup();
        lookAt = System.nanoTime() + LOOK_GAP_NANOS;
      }
    }
  }

  /** Says whether any question is still open. */
  private boolean takeAnswers() throws InterruptedException {
    // In this order, since a yes keeps its questions from being discarded.
    boolean areOpen = questions.areOpen();
    Questions.Approval answer = approval.get();
    if (answer == Questions.Approval.GIVEN) {
      settleTruncations(true);
      reloads.settleApproved(snapshots);
    } else if (areOpen) {
      return true;
    }
    if (answer != null) {
      approval.delete();
    }
    reloads.endUndecidedGap();
    return false;
  }

  /** Says whether there were any. */
  private boolean doChores() throws InterruptedException {
    long read = choresRead.get();
    long call = calls.get();
    boolean hasWork = read > choresSettled || call > answered;
    if (read > choresSettled) {
      settleNamelessDeletes();
      settleTruncations(false);
      settleSnapshots();
      choresSettled = read;
    }
    Snapshot due = postponed.peek();
    if (due != null && !isEarly(due, System.currentTimeMillis())) {
      awaitOtherPartitions();
      settle(due, false);
      postponed.remove();
      hasWork = true;
    }
    if (!repeats.isEmpty() && System.nanoTime() - repeats.element().atNanos() > 0) {
      awaitOtherPartitions();
      var _ = reloads.sweep(repeats.element().truncation()).run(Sweep.Scope.GONE);
      repeats.remove();
    }
    if (call > answered) {
      reloads.fromCompactedTopics(false);
      answered = call;
    }
    return hasWork;
  }

  private void settleSnapshots() throws InterruptedException {
    Set<Snapshot.Marker> ends = snapshots.unjudgedEnds();
    if (!ends.isEmpty()) {
      long now = System.currentTimeMillis();
      awaitOtherPartitions();
      for (Snapshot snapshot : snapshots.endingAt(ends)) {
        if (postponed.isEmpty()) {
          settle(snapshot, isEarly(snapshot, now));
        } else if (!postponed.contains(snapshot)) {
          // They keep their order, since the one that is judged last stays noted.
          postponed.add(snapshot);
        }
      }
    }
  }

  /** One that waits is not yet noted as judged, so a start finds it again. */
  private void settle(Snapshot snapshot, boolean isEarly) throws InterruptedException {
    if (reloads.fromSnapshot(snapshot, snapshots, false, isEarly)) {
      snapshots.noteJudged(snapshot);
    } else {
      postponed.add(snapshot);
    }
  }

  private static boolean isEarly(Snapshot snapshot, long nowMillis) {
    return nowMillis - snapshot.last().readAt() < STRAGGLERS_MILLIS;
  }

  /** The event waits as a dead letter until its rows are withdrawn, so it outlasts a crash. */
  private void settleTruncations(boolean approved) throws InterruptedException {
    String prefix = approved ? Questions.ON_TRUNCATIONS : Letter.TRUNCATION;
    for (List<Letter> page = letters.startingWith(prefix, PAGE);
        !page.isEmpty();
        page = letters.startingWith(prefix, PAGE)) {
      awaitOtherPartitions();
      try (Topics topics = source.topics(activity)) {
        for (Letter letter : page) {
          Event event = source.reread(context, List.of(letter)).getFirst().event();
          if (letter.group() == source.group.id() && event instanceof ReadEvent truncation) {
            settle(Truncation.of(truncation, source, topics), approved);
          }
          letters.remove(List.of(letter));
        }
      }
    }
  }

  private void settle(Truncation truncation, boolean approved) throws InterruptedException {
    new OutdatedLetters(source, context, letters)
        .afterTruncation(row -> truncation.judge(row) == Evidence.Verdict.GONE);
    Sweep.Tally tally =
        reloads.sweep(truncation).run(approved ? Sweep.Scope.GONE_AND_UNSURE : Sweep.Scope.GONE);
    if (!approved && truncation.ofTopic().size() > 1) {
      repeats.add(new Repeat(truncation, System.nanoTime() + STRAGGLERS_MILLIS * 1_000_000));
    }
    if (!approved && tally.unsure() > 0) {
      questions.askAboutTruncation(truncation.event());
    }
    if (!approved && truncation.isOfUnlistedTable()) {
      gaps.report(
          "unlisted:" + truncation.event().event().position(),
          truncation.event(),
          "a table that is not among the source's tables was truncated. If it is one of them under a"
              + " new name, send this event again with the old name. Then discard this letter");
    }
  }

  /** An event is in one partition, and the rows before it may still be unread in the others. */
  private void awaitOtherPartitions() throws InterruptedException {
    long since = System.nanoTime();
    while (readUpToNanos - since < 0) {
      Thread.sleep(100);
    }
  }
}
