package io.freshet.sources.kafka.sweep;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Doubt;
import io.freshet.model.ItemId;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.rows.FormerIds;
import io.freshet.sources.kafka.rows.LetterReader;
import io.freshet.sources.kafka.rows.OutdatedLetters;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Epochs;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.kafka.snapshot.SnapshotArrival;
import io.freshet.sources.kafka.snapshot.SnapshotEnds;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.reload.Evidence;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.StandingTakedowns;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The thread that does a source's slow work beside its stream: truncations, {@link
 * NamelessDeletes}, and the reloads that make up for lost events. All of it is durable before the
 * stream goes on, so a start finds what is left.
 */
public final class Sweeper implements FormerIds.Finder {
  private static final Duration IDLE = Duration.ofMillis(200);
  private static final long LOOK_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int PAGE = 100;

  public final SnapshotLog snapshots;
  public final StandingTakedowns takedowns;

  private final KafkaSettings source;
  private final Context context;
  private final Activity activity;
  private final Gaps gaps;
  private final Epochs epochs;
  private final Questions questions;
  private final Reloads reloads;
  private final UnendedSnapshot unended;
  private final SnapshotEnds missingEnds;
  private final DeadLetters letters;
  private final StartOvers startOvers;
  private final Stored<Questions.Approval> approval;
  private final AtomicLong calls = new AtomicLong();
  private final AtomicLong choresRead = new AtomicLong(1);
  private final Lock namelessLock = new ReentrantLock();
  private final Queue<SnapshotArrival> postponed = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Floors> floors = new AtomicReference<>();

  /** The first of the postponed snapshots, once an operator has been asked whether it is whole. */
  private @Nullable SnapshotArrival inQuestion;

  private boolean mayFindAnEnd;

  private volatile long answered;
  private volatile long choresSettled;
  private volatile long namelessSettled;
  private volatile long lastNameless = choresRead.get();
  private volatile long readUpToNanos = System.nanoTime();

  public Sweeper(
      KafkaSettings source, Context context, Activity activity, Gaps gaps, Epochs epochs) {
    this.epochs = epochs;
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.gaps = gaps;

    questions = new Questions(context, activity, gaps, source.group.name());
    takedowns = new StandingTakedowns(context, activity, source.group);
    reloads = new Reloads(source, context, activity, questions, takedowns);
    letters = new DeadLetters(context, activity);
    snapshots = new SnapshotLog(source, context, this::noteChores);
    startOvers = new StartOvers(reloads, snapshots);
    approval = Questions.approval(context, source.name);
    unended = new UnendedSnapshot(source, context, snapshots);
    missingEnds = new SnapshotEnds(source, activity, snapshots);
  }

  /** Asks for a reload of the compacted topics that begins after this call. */
  @Override
  public void callFor() {
    calls.incrementAndGet();
  }

  /** The same after an outage that has outlasted tombstones. It returns once the gap is durable. */
  public void callForAfterGap(TopicPartition partition, long offset) throws InterruptedException {
    reloads.openCompactionGap(partition, offset);
    callFor();
  }

  public boolean isOwed() {
    return answered < calls.get();
  }

  /** Call it once a nameless delete is durable. */
  public void noteNamelessDelete() {
    lastNameless = choresRead.incrementAndGet();
  }

  /** Call it once a truncation or a snapshot's start or end is durable. */
  public void noteChores() {
    choresRead.incrementAndGet();
  }

  /** Says that all is staged that the existing topics held at this {@link System#nanoTime}. */
  public void hasReadUpTo(long nanos) {
    readUpToNanos = nanos;
  }

  @Override
  public boolean mayHaveNamelessDeletes() {
    return namelessSettled < lastNameless;
  }

  /** The reader may call too, since this thread may be waiting for it. */
  public void settleNamelessDeletes() throws InterruptedException {
    namelessLock.lockInterruptibly();
    try {
      long read = choresRead.get();
      if (read > namelessSettled) {
        new NamelessDeletes(source, context, activity).settle();
        namelessSettled = read;
      }
    } finally {
      namelessLock.unlock();
    }
  }

  public Floors.@Nullable Floor floorAbove(ReadEvent event) throws InterruptedException {
    if (floors.get() == null) {
      floors.compareAndSet(null, Floors.load(context, source));
    }
    return requireNonNull(floors.get()).above(source, event, epochs.beganAt());
  }

  /** Does for rows that came after a truncation's sweep what that would have done. */
  public void sweepUnder(Floors.Floor floor, Set<ItemId> ids, Topics topics)
      throws InterruptedException {
    Truncation truncation = Truncation.of(floor, epochs.beganAt(), source, topics);
    endLetters(truncation);
    takedowns.sweepOver(truncation, ids);
  }

  /** What it has yet to do; null if nothing. */
  public @Nullable String work() {
    if (choresSettled < choresRead.get()) {
      return "looking for rows that were truncated, or deleted without their ids, or that a snapshot lacks";
    }
    if (!postponed.isEmpty()) {
      return "a snapshot's rows may still be on their way to a quiet partition";
    }
    return isOwed() ? "looking for deletes that were compacted away unread" : null;
  }

  public void run() throws InterruptedException {
    questions.renewOldOne();
    if (source.comparisons != null) {
      questions.closeThoseOnReloads();
    }
    // A backup holds the letters that ask, and not the question.
    if (questions.areOpen()) {
      approval.update(now -> now == null ? Questions.Approval.WANTED : now);
      withholdRowsInQuestion();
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
        mayFindAnEnd = mayFindAnEnd && missingEnds.look(this::awaitOtherPartitions);
        mayBeAsking |= settlePostponed();
        mayBeAsking |= reloads.fromLookup();
        mayBeAsking |= source.isDebezium && startOvers.review(this);
        takedowns.review();
        lookForReplayedChores();
        lookAt = System.nanoTime() + LOOK_GAP_NANOS;
      }
    }
  }

  static boolean hasChores(DeadLetters letters) throws InterruptedException {
    return !letters.startingWith(Letter.TRUNCATION, 1).isEmpty()
        || !letters.startingWith(Letter.NAMELESS_DELETE, 1).isEmpty();
  }

  /** Any node may replay a letter, and find it to be one. */
  private void lookForReplayedChores() throws InterruptedException {
    try {
      if (source.isDebezium && hasChores(letters)) {
        noteNamelessDelete();
      }
    } catch (UnavailableException _) {
      // No replay ends while the letters' shard is away, and the stream does not need it.
    }
  }

  /** Says whether any question is still open. */
  private boolean takeAnswers() throws InterruptedException {
    // In this order, since a yes keeps its questions from being discarded.
    boolean areOpen = questions.areOpen();
    Questions.Approval answer = approval.get();
    if (answer == Questions.Approval.GIVEN) {
      settleTruncations(true);
      vouchForArrival();
      startOvers.settleApproved();
      reloads.settleApproved(snapshots);
    } else if (areOpen || (answer != null && awaitsComparison())) {
      return true;
    }
    if (answer != null) {
      if (source.isDebezium) {
        new RowsInQuestion(source, context, activity).release();
      }
      approval.delete();
    }
    reloads.endUndecidedGap();
    unended.review(questions, startOvers);
    return false;
  }

  private boolean awaitsComparison() throws InterruptedException {
    return source.comparisons != null
        && !context.gaps().of(source.name, Doubt.UNCOMPARED).isEmpty();
  }

  /** Takes a yes for the snapshot that was asked about. After a start it is not yet postponed. */
  private void vouchForArrival() throws InterruptedException {
    if (postponed.isEmpty()) {
      for (Snapshot snapshot : snapshots.endingAt(snapshots.unjudgedEnds())) {
        if (questions.isOpen(snapshot.nameOfArrival())) {
          postponed.add(new SnapshotArrival(source, activity, snapshot));
        }
      }
    }
    for (SnapshotArrival arrival : postponed) {
      if (questions.isOpen(arrival.snapshot.nameOfArrival())) {
        arrival.vouch();
      }
    }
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
      unended.review(questions, startOvers);
      mayFindAnEnd = missingEnds.look(this::awaitOtherPartitions);
      choresSettled = read;
    }
    if (call > answered) {
      if (source.isDebezium) {
        awaitOtherPartitions();
      }
      reloads.fromCompactedTopics(false);
      answered = call;
    }
    return hasWork;
  }

  /** One that is postponed is not yet noted as judged, so a start finds it again. */
  private void settleSnapshots() throws InterruptedException {
    Set<Snapshot.Marker> ends = snapshots.unjudgedEnds();
    if (!ends.isEmpty()) {
      unended.review(questions, startOvers);
      awaitOtherPartitions();
      // Its first row may have been read only now.
      unended.review(questions, startOvers);
      for (Snapshot snapshot : snapshots.endingAt(ends)) {
        // They keep their order, since the one that is judged last stays noted.
        if (postponed.isEmpty() && reloads.fromSnapshot(snapshot, snapshots, false, true)) {
          questions.close(snapshot.nameOfArrival());
          snapshots.noteJudged(snapshot);
        } else if (postponed.stream().noneMatch(each -> each.snapshot.equals(snapshot))) {
          postponed.add(new SnapshotArrival(source, activity, snapshot));
        }
      }
    }
  }

  /** Says whether it has settled one, or asked about it. */
  private boolean settlePostponed() throws InterruptedException {
    SnapshotArrival next = postponed.peek();
    if (next == null) {
      return false;
    }
    if (next.isComplete()) {
      questions.close(next.snapshot.nameOfArrival());
      awaitOtherPartitions();
      var _ = reloads.fromSnapshot(next.snapshot, snapshots, false, false);
    } else if (inQuestion == null && next.isSilent()) {
      questions.askAboutReload(
          next.snapshot.nameOfArrival(),
          "without `connect`, nothing shows that no row of Debezium's snapshot is still on its way"
              + " to a quiet partition. So any gap stays open, and rows that it lacks were kept");
      inQuestion = next;
      return true;
    } else if (inQuestion == null || questions.isOpen(next.snapshot.nameOfArrival())) {
      return false;
    } else {
      // An operator has said no.
      snapshots.noteSettled(next.snapshot);
    }
    snapshots.noteJudged(next.snapshot);
    unended.review(questions, startOvers);
    inQuestion = null;
    postponed.remove();
    return true;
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
          Event event =
              new LetterReader(source).reread(context, List.of(letter)).getFirst().event();
          if (letter.group() == source.group.id() && event instanceof ReadEvent truncation) {
            settle(truncation, topics, approved);
          }
          letters.remove(List.of(letter));
        }
      }
    }
  }

  private void settle(ReadEvent event, Topics topics, boolean approved)
      throws InterruptedException {
    Truncation truncation = Truncation.of(event, epochs.beganAt(), source, topics);
    if (truncation.ofTopic().size() > 1) {
      floors.set(Floors.raise(context, source, event));
      // An event that any reader has taken without the floor is in its partition by now.
      awaitOtherPartitions();
    }
    endLetters(truncation);
    Sweep.Tally tally =
        takedowns.sweep(truncation).run(approved ? Sweep.Scope.GONE_AND_UNSURE : Sweep.Scope.GONE);
    if (!approved && tally.unsure() > 0) {
      if (reloads.leavesToComparison(
          "its table was truncated, and some values may be from before that")) {
        // It has the rows that the comparison leaves released, also after a crash.
        approval.update(now -> now == null ? Questions.Approval.WANTED : now);
      } else {
        questions.askAboutTruncation(event);
      }
      new RowsInQuestion(source, context, activity).withhold(truncation);
    }
    if (!approved && truncation.isOfUnlistedTable()) {
      gaps.report(
          "unlisted:" + event.event().position(),
          event,
          "a table that is not among the source's tables was truncated. If it is one of them under a"
              + " new name, send this event again with the old name. Then discard this letter");
    }
  }

  /** Earlier releases withheld fewer rows while they asked about a truncation. */
  private void withholdRowsInQuestion() throws InterruptedException {
    for (Letter letter : letters.startingWith(Questions.ON_TRUNCATIONS, PAGE)) {
      Event event = new LetterReader(source).reread(context, List.of(letter)).getFirst().event();
      if (letter.group() == source.group.id() && event instanceof ReadEvent truncation) {
        try (Topics topics = source.topics(activity)) {
          new RowsInQuestion(source, context, activity)
              .withhold(Truncation.of(truncation, epochs.beganAt(), source, topics));
        }
      }
    }
  }

  private void endLetters(Truncation truncation) throws InterruptedException {
    new OutdatedLetters(source, context, letters)
        .afterTruncation(row -> truncation.judge(row) == Evidence.Verdict.GONE);
  }

  /** An event is in one partition, and the rows before it may still be unread in the others. */
  public void awaitOtherPartitions() throws InterruptedException {
    long since = System.nanoTime();
    while (readUpToNanos - since < 0) {
      Thread.sleep(100);
    }
  }
}
