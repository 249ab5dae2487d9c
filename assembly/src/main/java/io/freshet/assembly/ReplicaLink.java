package io.freshet.assembly;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.model.ItemId;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.replica.ReplicaMethods;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.FetchRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An assembler's dealings with one search replica. A replica that is in step takes the shared
 * generations. One that is not is brought up on its own, by notices if staging still has them and
 * else by a scan. {@link Straggling} says who waits for it, and {@link Rest} when a load goes on
 * without it.
 */
final class ReplicaLink {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLink.class);

  /**
   * Short, since the link stands still until a lost message times out. Large generations get more.
   */
  private static final Duration PUBLISH_TIMEOUT = Duration.ofMillis(1500);

  private static final long BYTES_PER_EXTRA_MILLISECOND = 300;

  /** A replica with a publication this old is frozen or far behind, and serves no searches. */
  private static final Duration TRAILING = Duration.ofMillis(250);

  private static final Duration OVERDUE = Duration.ofMillis(800);

  // A probe lets a replica do its upkeep, and finds one that has lost its index. The longer nothing
  // has happened, the less there is of either.
  private static final long SHORTEST_PROBE_NANOS = Duration.ofMillis(400).toNanos();
  private static final long LONGEST_PROBE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int PROBES_FOR_EACH_QUIET = 16;

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

  /** Another would have to begin again, so a builder may take as long as a restart. */
  private static final Duration LONGEST_SILENCE_OF_A_BUILDER = Duration.ofSeconds(20);

  private static final int MAX_IN_FLIGHT = 32;
  private static final long MAX_BYTES_IN_FLIGHT = 16 << 20;
  private static final long OUT_OF_STEP = -1;

  private record Sent(long number, long atNanos, int bytes) {}

  /**
   * A scan for the rows changed after a sequence.
   *
   * @param fence the least that the next page must reflect
   * @param through the oldest sequence that any of its pages so far reflects
   */
  private record Scan(long incarnation, long after, long fence, long through, ByteString next) {
    Scan {
      verify(incarnation != 0, "a replica takes a page without one for an ordinary generation");
    }
  }

  private final Environment env;
  private final NodeId node;
  private final GenerationSource source;
  private final IndexLinks index;
  private final Supplier<Publication.Builder> publications;
  private final Runnable changed;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private final Straggling straggling;
  private final Rest rest;
  private @Nullable ReplicaState state;
  private @Nullable Scan scan;

  /** A page that gets no answer is sent again, so a stall does not cost the pages before it. */
  private @Nullable Scan scanBeforePage;

  /** A scan's page goes only once the one before it has been accepted. */
  private CompletableFuture<Boolean> lastAnswer = CompletableFuture.completedFuture(true);

  /** The replica will hold everything up to here once it has taken what is in flight. */
  private long promised = OUT_OF_STEP;

  private long sentCount;
  private long answeredNumber;
  private long lastSentNanos;
  private long heardAtNanos;
  private long changedAtNanos;
  private long pausedUntilNanos;
  private boolean fetching;
  private boolean hasAnswered;
  private boolean hasRested;
  private long collected;
  private long heldMebibytes;

  /** Whether its last call failed before the timeout, so that it is not merely slow. */
  private boolean hasFailed;

  // The last piece of a catch-up, from its fetch to the replica's answer.
  private boolean afterPiece;
  private long fetchedAtNanos;
  private long answeredAtNanos;

  /**
   * @param publications starts a publication, with the shard and its cut
   * @param changed runs after each reply
   */
  ReplicaLink(
      Environment env,
      NodeId node,
      GenerationSource source,
      IndexLinks index,
      Supplier<Publication.Builder> publications,
      Runnable changed) {
    this.env = env;
    this.node = node;
    this.source = source;
    this.index = index;
    this.publications = publications;
    this.changed = changed;
    this.straggling = new Straggling(env.loop().nanoTime());
    this.rest = new Rest(env.loop().nanoTime());
    this.pausedUntilNanos = env.loop().nanoTime();
    this.heardAtNanos = pausedUntilNanos;
  }

  long promised() {
    return promised;
  }

  /** Whether it can be sent a generation that starts at {@code front}. */
  boolean follows(long front) {
    return promised >= front
        && !rest.isOn()
        && inFlight.size() < MAX_IN_FLIGHT
        && bytesInFlight() < MAX_BYTES_IN_FLIGHT;
  }

  /** Whether it follows and answers in good time, so that it is worth waiting for. */
  boolean isPrompt(long front) {
    return follows(front) && answersWithin(OVERDUE);
  }

  /** Whether it is so close behind that a short wait would keep it at the cut. */
  boolean keepsUp(long front) {
    return follows(front) && answersWithin(TRAILING);
  }

  /** Whether it is applying generations, however slowly. One that a scan is filling is not. */
  boolean isAtWork(ClusterMap map) {
    return map.isAlive(node) && !hasFailed && scan == null && !takesNothing();
  }

  /** Whether the cut can rely on it, so that another replica may rest. */
  boolean carriesALoad(ClusterMap map) {
    return isAtWork(map) && hasAnswered && !straggling.isOut();
  }

  boolean isSilent() {
    return env.rpc().silence(node).compareTo(OVERDUE) > 0;
  }

  /**
   * Decides whether it rests in a load that is open.
   *
   * @param isSpare whether the shard takes a load, which two other replicas carry
   */
  void judgeRest(boolean isSpare) {
    boolean rested = rest.isOn();
    boolean holdsAlone =
        isSpare
            && straggling.holdsBulkRows()
            && index.othersThan(this).noneMatch(other -> other.straggling.holdsBulkRows());
    rest.judge(isSpare, holdsAlone, env.loop().nanoTime());
    if (!rested && rest.isOn()) {
      LOG.info("A load goes on without the search replica on {}, which has held it up", node);
    }
  }

  void restUnlessItIs(NodeId builder) {
    rest.order(!node.equals(builder), env.loop().nanoTime());
  }

  /** Whether it has answered of late. */
  boolean mayBuild() {
    return env.loop().nanoTime() - heardAtNanos < LONGEST_SILENCE_OF_A_BUILDER.toNanos();
  }

  /** Whether its first answer may yet come. */
  boolean isUnheard() {
    return !hasAnswered && answeredNumber == 0;
  }

  boolean hasAnswered() {
    return hasAnswered;
  }

  /** Whether it rested when it last answered. */
  boolean hasRested() {
    return hasRested;
  }

  /** Whether it had any of the index when it last answered, if only in a builder's files. */
  boolean hasAStart() {
    return straggling.sequence() > 0 || collected > 0;
  }

  /** The memory that its index took when it last answered. */
  long heldMebibytes() {
    return heldMebibytes;
  }

  boolean isCold() {
    return state != null && state.getCold();
  }

  /** Brings its {@link #straggling} up to date. */
  void judge(ClusterMap map, long front, long cutWaitedNanos) {
    long now = env.loop().nanoTime();
    if (isPrompt(front)) {
      straggling.keptUp(now);
    } else if (isAtWork(map) && (hasAnswered || answersWithin(OVERDUE))) {
      straggling.fellBehind(cutWaitedNanos, now);
    } else {
      straggling.droppedOut();
    }
  }

  Straggling straggling() {
    return straggling;
  }

  /** It is then only probed. */
  private boolean takesNothing() {
    return rest.isOn()
        || (state != null && (state.getOutOfHeap() || !state.getBuilder().isEmpty()));
  }

  private boolean answersWithin(Duration time) {
    return inFlight.isEmpty()
        || env.loop().nanoTime() - inFlight.element().atNanos() < time.toNanos();
  }

  boolean isOutOfHeap() {
    return state != null && state.getOutOfHeap();
  }

  boolean hasApplied(long sequence) {
    return state != null && state.getOldest() >= sequence;
  }

  /** The views that it held when it last answered. */
  List<Long> views() {
    return state == null ? List.of() : state.getViewsList();
  }

  /** Where its scan goes on; null before the first page and after the last. */
  @Nullable ItemId scanPosition() {
    return scan == null || scan.next().isEmpty()
        ? null
        : ItemId.fromUtf8(scan.next().toByteArray());
  }

  /** Whether it has yet to take the first page of a scan from this sequence, if it needs one. */
  boolean mayBeginAScan(long after) {
    return !hasApplied(after + 1) && !takesNothing() && scanPosition() == null;
  }

  void publish(Generation generation) {
    promised = Math.max(promised, generation.getThrough());
    send(ReplicaMethods.PUBLISH, publications.get().setGeneration(generation).build());
  }

  /**
   * When the link is idle: catches the replica up if it is behind the front, and else checks on it
   * now and then.
   *
   * @param pace if given, the catch-up is bulk work
   */
  void step(long front, @Nullable BuildPace pace) {
    long now = env.loop().nanoTime();
    // Staging reads a scan's next page while the replica takes the last.
    int mostInFlight = scan != null && pace == null && state != null ? 1 : 0;
    if (fetching || inFlight.size() > mostInFlight || now - pausedUntilNanos < 0) {
      return;
    }
    if (pace != null
        && afterPiece
        && !pace.allowsNext(answeredAtNanos - fetchedAtNanos, now - answeredAtNanos)) {
      return;
    }
    ReplicaState known = state;
    if (known != null && !takesNothing() && promised < front) {
      catchUp(known, front, pace != null);
    } else if (known == null || now - lastSentNanos > probePeriodNanos(now)) {
      send(ReplicaMethods.PUBLISH, probe());
    }
  }

  private Publication probe() {
    Publication.Builder probe = publications.get();
    if (rest.isOn()) {
      probe.setRestsForBytes(mostOfOthers(ReplicaState::getHeldMebibytes));
      probe.setRestsForDiskBytes(mostOfOthers(ReplicaState::getDiskMebibytes));
      NodeId builder = index.builder();
      NodeId giver = index.giverOf(node);
      probe.setBuilder(builder == null ? "" : builder.address());
      probe.setCollectsFrom(giver == null ? "" : giver.address());
    }
    return probe.build();
  }

  private long mostOfOthers(ToLongFunction<ReplicaState> mebibytes) {
    return index
            .othersThan(this)
            .flatMap(other -> Stream.ofNullable(other.state))
            .mapToLong(mebibytes)
            .max()
            .orElse(0)
        << 20;
  }

  private long probePeriodNanos(long now) {
    return Math.clamp(
        (now - changedAtNanos) / PROBES_FOR_EACH_QUIET, SHORTEST_PROBE_NANOS, LONGEST_PROBE_NANOS);
  }

  private void catchUp(ReplicaState known, long front, boolean paced) {
    if (scan != null && scan.incarnation() != known.getIncarnation()) {
      scan = null;
    }
    Scan running = scan;
    afterPiece = false;
    fetchedAtNanos = env.loop().nanoTime();
    fetching = true;
    if (running != null) {
      goOn(running, known, paced);
      return;
    }
    long after = known.getOldest();
    FetchRequest.Builder request =
        FetchRequest.newBuilder()
            .setAfter(after)
            .setFence(Math.max(front, known.getNewest()))
            .setLimit(paced ? BuildPace.SEQUENCES_PER_PIECE : 0);
    whenFetched(
        source.catchUp(request),
        reply -> {
          if (!index.isKnownTo(reply) || scan != null) {
            pause();
          } else if (reply.getTooOld() && rest.beginInPlaceOfAScan()) {
            LOG.info("A load goes on without the search replica on {}, which is far behind", node);
          } else if (reply.getTooOld()
              || (paced && after == 0 && reply.getThrough() < reply.getAsOf())) {
            // A build prefers a scan, which gives each item once and is not read on the loop.
            scan =
                new Scan(
                    known.getIncarnation(),
                    after,
                    reply.getAsOf(),
                    Long.MAX_VALUE,
                    ByteString.EMPTY);
          } else {
            publishNoticed(after, reply);
          }
        });
  }

  /**
   * What changes meanwhile comes after the scan in any case, so a page need not reach the front.
   */
  private void goOn(Scan running, ReplicaState known, boolean paced) {
    FetchRequest.Builder request =
        FetchRequest.newBuilder()
            .setAfter(running.after())
            .setFence(Math.max(known.getNewest(), running.fence()))
            .setScan(true)
            .setFrom(running.next())
            .setLimit(paced ? BuildPace.ROWS_PER_PAGE : 0);
    whenFetched(
        index.page(node, request),
        page -> {
          if (running.equals(scan)) {
            publishPage(running, page);
          } else {
            pause();
          }
        });
  }

  /** Goes on once the last publication has its answer too. It pauses if nothing was fetched. */
  private <T> void whenFetched(CompletableFuture<? extends @Nullable T> fetch, Consumer<T> next) {
    Futures.guard(
        env.loop(),
        fetch
            .thenCombine(lastAnswer, (fetched, _) -> fetched)
            .handle((fetched, _) -> {
              fetching = false;
              if (fetched == null) {
                pause();
              } else {
                next.accept(fetched);
              }
              changed.run();
              return true;
            }));
  }

  private void publishNoticed(long after, FetchReply reply) {
    Generation.Builder generation = index.build(after, reply);
    if (generation == null) {
      pause();
    } else if (reply.getThrough() == reply.getAsOf()) {
      publish(generation.build());
    } else {
      publishPiece(generation);
    }
  }

  /** Only the last page moves the replica on, since only all of them together cover the range. */
  private void publishPage(Scan running, ScanPage page) {
    long through = Math.min(running.through(), page.asOf());
    boolean last = page.next().isEmpty();
    scanBeforePage = running;
    scan =
        last
            ? null
            : new Scan(running.incarnation(), running.after(), page.asOf(), through, page.next());
    publishPiece(
        page.records().toBuilder()
            .setIncarnation(running.incarnation())
            .setThrough(last ? through : running.after()));
  }

  private void publishPiece(Generation.Builder piece) {
    afterPiece = true;
    promised = OUT_OF_STEP;
    Publication.Builder publication = publications.get().setGeneration(piece);
    publication.setPeerIsCurrent(
        index
            .othersThan(this)
            .anyMatch(other -> !other.views().isEmpty() && other.hasApplied(publication.getCut())));
    send(ReplicaMethods.PUBLISH_PIECE, publication.build());
  }

  private void send(Rpc.Method<Publication, ReplicaState> method, Publication publication) {
    lastSentNanos = env.loop().nanoTime();
    Sent sent =
        new Sent(++sentCount, lastSentNanos, publication.getGeneration().getRecords().size());
    inFlight.add(sent);
    Duration timeout = PUBLISH_TIMEOUT.plusMillis(bytesInFlight() / BYTES_PER_EXTRA_MILLISECOND);
    lastAnswer =
        env.rpc()
            .call(node, method, publication, timeout)
            .handle((reply, failure) -> {
              inFlight.remove(sent);
              answeredAtNanos = env.loop().nanoTime();
              if (sent.number() > answeredNumber) {
                answeredNumber = sent.number();
                changedAtNanos = Objects.equals(state, reply) ? changedAtNanos : answeredAtNanos;
                state = reply;
                hasFailed = failure != null && answeredAtNanos - sent.atNanos() < timeout.toNanos();
                if (failure == null) {
                  if (!hasAnswered && reply.getRested()) {
                    rest.takeOver(answeredAtNanos);
                  }
                  hasAnswered = true;
                  hasRested = reply.getRested();
                  collected = reply.getCollected();
                  heldMebibytes = reply.getHeldMebibytes();
                  heardAtNanos = answeredAtNanos;
                  straggling.reached(reply.getOldest(), answeredAtNanos);
                }
              }
              if (failure != null || (publication.hasGeneration() && !reply.getAccepted())) {
                if (failure == null) {
                  // A scan with a page missing would skip rows, so it starts again.
                  scan = null;
                } else if (publication.getGeneration().getIncarnation() != 0) {
                  scan = scanBeforePage;
                }
                promised = OUT_OF_STEP;
                pause();
              }
              if (inFlight.isEmpty() && state != null && scan == null) {
                promised = state.getOldest();
              }
              changed.run();
              return true;
            });
    Futures.guard(env.loop(), lastAnswer);
  }

  private long bytesInFlight() {
    return inFlight.stream().mapToLong(Sent::bytes).sum();
  }

  private void pause() {
    pausedUntilNanos = env.loop().nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
  }
}
