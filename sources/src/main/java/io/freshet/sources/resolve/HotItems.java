package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Lets the announcements of items that change often wait for their values. Each would otherwise be
 * owed before the last was paid, and the item would be pending for good. Nothing is acknowledged
 * while it waits. Any thread may call.
 */
public final class HotItems {
  /** How long such an announcement may wait before it is staged without its value. */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /** Long, since each gateway sees only its share of an item's announcements. */
  private static final Duration COOLING = Duration.ofMinutes(1);

  /** Later announcements need a request of their own, which follows a slow one after so long. */
  private static final Duration OVERLAP = Duration.ofMillis(300);

  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
  private static final int MOST_ITEMS = 16_384;

  /** Two ids with one hash share only their heat. */
  private record Mark(int group, int hash) {
    static Mark of(Change change) {
      return new Mark(change.group(), change.id().hash());
    }
  }

  private record Item(int group, ItemId id) {}

  /** Whether an item's last value came in time. */
  private enum LastWait {
    NONE,
    PAID,
    IN_VAIN
  }

  private record Waiter(Lookup lookup, Change announcement, CompletableFuture<Change> answer) {}

  private final HotQuestions questions;
  private final Multiset<Mark> unstaged = ConcurrentHashMultiset.create();
  private final Cache<Mark, LastWait> hot =
      CacheBuilder.newBuilder().maximumSize(MOST_ITEMS).expireAfterAccess(COOLING).build();

  /** By group, how the first waits of its items have ended lately. */
  private final Map<Integer, ReplicaLag> firstWaits = new ConcurrentHashMap<>();

  /** Each item here has one thread that asks about it. */
  private final Map<Item, List<Waiter>> waiting = new HashMap<>();

  public HotItems(HotQuestions questions) {
    this.questions = questions;
  }

  void noteArrival(Change announcement) {
    unstaged.add(Mark.of(announcement));
  }

  /** An item is hot once an announcement of it has gone to staging without its value. */
  void noteDeparture(Change announcement, boolean isAnswered) {
    if (!isAnswered) {
      hot.asMap().putIfAbsent(Mark.of(announcement), LastWait.NONE);
    }
    unstaged.remove(Mark.of(announcement));
  }

  boolean isHot(Change announcement) {
    return hot.getIfPresent(Mark.of(announcement)) != null;
  }

  /** Whether its item is hot or was announced again meanwhile, and its value may come in time. */
  boolean isWorthWaiting(Change announcement) {
    if (unstaged.count(Mark.of(announcement)) > 1) {
      hot.asMap().putIfAbsent(Mark.of(announcement), LastWait.NONE);
    }
    LastWait last = hot.getIfPresent(Mark.of(announcement));
    return last == LastWait.PAID
        || (last == LastWait.NONE && !firstWaitsOf(announcement).isBehind());
  }

  /** The change to stage in its place. It fails after {@link #LONGEST_WAIT}. */
  CompletableFuture<Change> valueFor(Lookup lookup, Change announcement) {
    CompletableFuture<Change> answer =
        new CompletableFuture<Change>().orTimeout(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS);
    Item item = new Item(announcement.group(), announcement.id());
    if (joinAsFirst(item, new Waiter(lookup, announcement, answer))) {
      Thread.startVirtualThread(() -> askWhileAnyWaits(item));
    }
    return answer.whenComplete((_, failure) -> noteWait(announcement, failure == null));
  }

  private void noteWait(Change announcement, boolean isPaid) {
    LastWait before =
        hot.asMap().put(Mark.of(announcement), isPaid ? LastWait.PAID : LastWait.IN_VAIN);
    if (before == LastWait.NONE) {
      firstWaitsOf(announcement).record(isPaid);
    }
  }

  private ReplicaLag firstWaitsOf(Change announcement) {
    return firstWaits.computeIfAbsent(announcement.group(), _ -> new ReplicaLag());
  }

  private synchronized boolean joinAsFirst(Item item, Waiter waiter) {
    boolean isFirst = !waiting.containsKey(item);
    waiting.computeIfAbsent(item, _ -> new ArrayList<>()).add(waiter);
    return isFirst;
  }

  private synchronized List<Waiter> stillWaiting(Item item) {
    List<Waiter> waiters = requireNonNull(waiting.get(item));
    waiters.removeIf(waiter -> waiter.answer().isDone());
    if (waiters.isEmpty()) {
      waiting.remove(item);
    }
    return List.copyOf(waiters);
  }

  private void askWhileAnyWaits(Item item) {
    Duration pause = FIRST_PAUSE;
    for (List<Waiter> round = stillWaiting(item); !round.isEmpty(); round = stillWaiting(item)) {
      boolean hasFailed =
          completedFuture(round)
              .thenCompose(this::ask)
              .handle((_, failure) -> failure != null)
              .completeOnTimeout(false, OVERLAP.toNanos(), TimeUnit.NANOSECONDS)
              .join();
      if (hasFailed) {
        Uninterruptibles.sleepUninterruptibly(pause);
      }
      pause = hasFailed ? Comparators.min(pause.multipliedBy(2), OVERLAP) : FIRST_PAUSE;
    }
  }

  /** One reply serves them all, and passes the fence of each. */
  private CompletableFuture<Void> ask(List<Waiter> round) {
    Lookup.Question least =
        round.stream()
            .map(waiter -> Lookup.Question.of(waiter.announcement()))
            .reduce((one, other) -> one.announced().isAfter(other.announced()) ? other : one)
            .orElseThrow();
    return questions
        .ask(round.getFirst().announcement().group(), least)
        .thenCompose(reply ->
            CompletableFuture.allOf(
                round.stream()
                    .map(waiter ->
                        waiter
                            .lookup()
                            .answerWith(reply, waiter.announcement())
                            .thenAccept(waiter.answer()::complete))
                    .toArray(CompletableFuture[]::new)));
  }
}
