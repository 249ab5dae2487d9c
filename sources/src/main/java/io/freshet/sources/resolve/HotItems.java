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
import java.util.function.IntSupplier;

/**
 * Lets the announcements of items that change often wait for their values. Each would otherwise be
 * owed before the last was paid, and the item would be pending for good. Nothing is acknowledged
 * while it waits. Any thread may call.
 */
public final class HotItems {
  /** How long such an announcement may wait before it is staged without its value. */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /** How long one item's failure keeps those from waiting whose values have not just come. */
  private static final Duration DISTRUST = Duration.ofMinutes(1);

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

  /** Its times are readings of {@link System#nanoTime}. */
  private static final class Heat {
    volatile long seenAt = System.nanoTime();
    volatile long paidAt = seenAt - LONGEST_WAIT.toNanos();
    volatile boolean wasLate;
  }

  private record Waiter(Lookup lookup, Change announcement, CompletableFuture<Change> answer) {}

  private final HotQuestions questions;
  private final Multiset<Mark> unstaged = ConcurrentHashMultiset.create();
  private final IntSupplier nodes;
  private final Cache<Mark, Heat> hot = CacheBuilder.newBuilder().maximumSize(MOST_ITEMS).build();

  /** By group, when an item's values last began to come too late. */
  private final Map<Integer, Long> failedAt = new ConcurrentHashMap<>();

  /** Each item here has one thread that asks about it. */
  private final Map<Item, List<Waiter>> waiting = new HashMap<>();

  public HotItems(HotQuestions questions, IntSupplier nodes) {
    this.questions = questions;
    this.nodes = nodes;
  }

  /** Says whether its item is hot. Each node sees only its share of an item's announcements. */
  boolean noteArrival(Change announcement) {
    Mark mark = Mark.of(announcement);
    boolean isAlone = unstaged.add(mark, 1) == 0;
    Heat heat = hot.getIfPresent(mark);
    if (heat != null
        && isAlone
        && !isWithin(LONGEST_WAIT.multipliedBy(nodes.getAsInt()), heat.seenAt)) {
      hot.invalidate(mark);
      return false;
    }
    return heat != null;
  }

  /** An item is hot once an announcement of it has gone to staging without its value. */
  void noteDeparture(Change announcement, boolean isAnswered) {
    Mark mark = Mark.of(announcement);
    Heat heat = isAnswered ? hot.getIfPresent(mark) : heated(mark);
    if (heat != null) {
      heat.seenAt = System.nanoTime();
    }
    unstaged.remove(mark);
  }

  /** Whether its item is hot or was announced again meanwhile, and its value may come in time. */
  boolean isWorthWaiting(Change announcement) {
    Mark mark = Mark.of(announcement);
    Heat heat = unstaged.count(mark) > 1 ? heated(mark) : hot.getIfPresent(mark);
    Long failure = failedAt.get(mark.group());
    return heat != null
        && !heat.wasLate
        && (failure == null || !isWithin(DISTRUST, failure) || isWithin(LONGEST_WAIT, heat.paidAt));
  }

  private Heat heated(Mark mark) {
    return hot.asMap().computeIfAbsent(mark, _ -> new Heat());
  }

  private static boolean isWithin(Duration time, long nanoTime) {
    return System.nanoTime() - nanoTime < time.toNanos();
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
    Heat heat = heated(Mark.of(announcement));
    if (isPaid) {
      heat.paidAt = System.nanoTime();
    } else if (!heat.wasLate) {
      failedAt.put(announcement.group(), System.nanoTime());
    }
    heat.wasLate = !isPaid;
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
