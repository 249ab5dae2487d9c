package io.freshet.search.query.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.control.Metadata;
import io.freshet.control.recovery.Inherited;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.OpenCalls;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.route.ShardsUnansweredException;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RankQuestion;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.StoredTable;
import io.freshet.search.query.wire.WordCounts;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A gateway's way to the table that holds at a cut. On the loop only. */
public final class WordTables {
  private static final int FORMAT = 2;

  /** Table n replaces table n - 2, so the present one stays while the next waits for its turn. */
  private static final int SLOTS = 2;

  private static final String PREFIX = "word-tables/";

  // A table lasts for a quarter as many changes as there have been, until that is very many.
  private static final int AGE_PER_LIFE = 4;
  private static final long LONG_LIFE = 1_000_000;
  private static final int ITEMS_PER_CHANGE_OF_A_LONG_LIFE = 2;

  // Where changes are few, it lasts only until a small share of the items may have other text.
  private static final int ITEMS_PER_CHANGE_OF_A_SHORT_LIFE = 32;
  private static final long SHORTEST_LIFE = 200;
  private static final Duration LEAST_TIME_BETWEEN_TABLES = Duration.ofSeconds(20);

  // Ids are hashed, so a few shards stand for all, unless they are nearly empty.
  private static final int SHARDS_COUNTED = 4;
  private static final int SHARDS_COUNTED_WHILE_YOUNG = 32;
  private static final long YOUNG = 1_000_000;

  private static final Duration TIME_TO_COUNT = Duration.ofSeconds(10);

  /** Longer than the control group takes to replace its leader. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** In case the news that a table is settled was lost. */
  private static final Duration REREAD_PERIOD = Duration.ofSeconds(5);

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(200);

  /**
   * @param provisional whether it stands in for the cut's own table, which could not be had
   */
  private record Choice(WordTable table, boolean provisional) {}

  private record Held(StoredTable terms, WordTable table) {}

  private final Loop loop;
  private final Executor worker;
  private final Rpc rpc;
  private final Metadata metadata;
  private final ReplicaChooser replicas;
  private final CountingTurn turn;

  /** At what share of a table's life it gets the next. Gateways differ, so that one makes it. */
  private final double earliness;

  /** By number. */
  private final NavigableMap<Long, Held> held = new TreeMap<>();

  private @Nullable CompletableFuture<Void> renewal;

  private int waitingSearches;
  private boolean isFailing;
  private long failedNanos;
  private long readNanos;

  /** When the renewals began of which none has succeeded yet. */
  private long tryingSinceNanos;

  public WordTables(Environment environment, Metadata metadata, ReplicaChooser replicas) {
    this.loop = environment.loop();
    this.worker = environment.workers().serial("word-tables");
    this.rpc = environment.rpc();
    this.metadata = metadata;
    this.replicas = replicas;
    this.turn = new CountingTurn(loop, metadata);
    this.earliness = 0.5 + 0.4 * Math.floorMod(replicas.seat(), 1000) / 1000;
    rpc.watchRecoveries(held::clear);
  }

  /**
   * The search with the statistics that it needs. It is there at once, unless the cut has outrun
   * every table that this gateway has.
   */
  public CompletableFuture<Search> complete(Search search, Attempt attempt) {
    return WordTable.isNeededBy(search)
        ? at(attempt).thenApply(choice -> choice.table.applyTo(search, choice.provisional))
        : completedFuture(search);
  }

  /** The same for a search whose hits nobody reads, so that any table will do. */
  public CompletableFuture<Search> completeForPractice(Search search, Attempt attempt) {
    return held.isEmpty() || !WordTable.isNeededBy(search)
        ? complete(search, attempt)
        : completedFuture(held.lastEntry().getValue().table.applyTo(search, false));
  }

  /**
   * Makes the cut's table if it is missing, and begins the next if that is due, as a search would.
   */
  public CompletableFuture<Boolean> prepare(Attempt attempt) {
    return at(attempt).thenApply(_ -> true);
  }

  /** Whether some search is waiting for a table. */
  public boolean isAwaited() {
    return waitingSearches > 0;
  }

  /** The stored tables may be older than those that gateways hold, so all begin again. */
  public static void recover(Inherited metadata) {
    metadata.deleteAll(PREFIX);
  }

  private CompletableFuture<Choice> at(Attempt attempt) {
    return at(attempt, loop.nanoTime() - attempt.earlierNanos());
  }

  /**
   * @param sinceNanos when the search first asked. One patience covers all its renewals and
   *     attempts
   */
  private CompletableFuture<Choice> at(Attempt attempt, long sinceNanos) {
    long age = attempt.cut().sum();
    boolean isDue = isNextDue(age, attempt.index());
    // A later index's table only stands in: other gateways may not have it yet.
    for (Held one : held.values()) {
      if (one.terms.getAfter() < age
          && age <= one.terms.getUntil()
          && one.terms.getIndex() >= attempt.index()) {
        if (isDue
            || (isUnsettled(one.terms) && loop.nanoTime() - readNanos > REREAD_PERIOD.toNanos())) {
          renewSoon(attempt);
        }
        return completedFuture(
            new Choice(
                one.table,
                one.terms.getIndex() > attempt.index()
                    || isUnsettled(one.terms)
                    || age < one.terms.getSettledFrom()));
      }
    }
    return isDue
        ? await(attempt, sinceNanos)
        : failedFuture(new ShardsUnansweredException("the cut is older than its word statistics"));
  }

  private boolean isNextDue(long age, long index) {
    if (held.isEmpty()) {
      return true;
    }
    StoredTable newest = held.lastEntry().getValue().terms;
    return newest.getIndex() < index
        || age - newest.getBorn() > earliness * (newest.getUntil() - newest.getBorn());
  }

  /** Searches go on without the control group, so in the end the last table will do. */
  private CompletableFuture<Choice> await(Attempt attempt, long sinceNanos) {
    long now = loop.nanoTime();
    boolean isTrying = renewal != null || (isFailing && now - failedNanos < PATIENCE.toNanos());
    long waited = Math.max(now - sinceNanos, isTrying ? now - tryingSinceNanos : 0);
    long patience = Math.min(PATIENCE.toNanos() - waited, (attempt.deadlineNanos() - now) / 4 * 3);
    Choice lastResort =
        new Choice(
            held.isEmpty() ? WordTable.EMPTY : held.lastEntry().getValue().table,
            /* provisional= */ true);
    if (patience <= 0) {
      renewSoon(attempt);
      return completedFuture(lastResort);
    }
    CompletableFuture<Choice> choice = new CompletableFuture<>();
    waitingSearches++;
    choice.whenComplete((_, _) -> waitingSearches--);
    Loop.Timer timer = loop.schedule(Duration.ofNanos(patience), () -> choice.complete(lastResort));
    renew(attempt)
        .whenComplete((_, failure) -> {
          timer.cancel();
          if (failure != null) {
            choice.completeExceptionally(
                new ShardsUnansweredException(
                    "no word statistics: " + Futures.cause(failure).getMessage()));
          } else if (!choice.isDone()) {
            Futures.forward(at(attempt, sinceNanos), choice);
          }
        });
    return choice;
  }

  private void renewSoon(Attempt attempt) {
    if (renewal == null
        && (!isFailing || loop.nanoTime() - failedNanos > PAUSE_AFTER_FAILURE.toNanos())) {
      Futures.guard(loop, renew(attempt));
    }
  }

  /** Reads the stored tables, and makes the next if it is still due. */
  private CompletableFuture<Void> renew(Attempt attempt) {
    if (renewal == null) {
      if (!isFailing || loop.nanoTime() - failedNanos >= PATIENCE.toNanos()) {
        tryingSinceNanos = loop.nanoTime();
      }
      renewal =
          turn.look()
              .thenCompose(before ->
                  metadata
                      .list(PREFIX, "", SLOTS)
                      .thenCompose(stored -> adoptOrMake(before, stored, attempt)))
              .whenCompleteAsync(
                  (_, failure) -> {
                    renewal = null;
                    isFailing = failure != null;
                    failedNanos = loop.nanoTime();
                  },
                  loop);
    }
    return renewal;
  }

  private CompletableFuture<Void> adoptOrMake(
      CountingTurn.State before, List<Metadata.Entry> stored, Attempt attempt) {
    return adopt(stored)
        .thenCompose(_ -> {
          return isNextDue(attempt.cut().sum(), attempt.index())
              ? turn.runOrAwait(before, () -> make(stored, attempt))
              : CompletableFuture.allOf();
        });
  }

  private CompletableFuture<Void> adopt(List<Metadata.Entry> stored) {
    return Futures.supply(loop, worker, () -> stored.stream().map(WordTables::read).toList())
        .thenAccept(tables -> {
          readNanos = loop.nanoTime();
          tables.stream().filter(one -> one.terms.getFormat() == FORMAT).forEach(this::hold);
        });
  }

  /** Takes up the editions that are stored now. */
  CompletableFuture<Void> reread() {
    return metadata.list(PREFIX, "", SLOTS).thenComposeAsync(this::adopt, loop);
  }

  static boolean isUnsettled(StoredTable table) {
    return table.getEdition() % 2 == 1;
  }

  static List<String> keys() {
    return IntStream.range(0, SLOTS).mapToObj(slot -> PREFIX + slot).toList();
  }

  private static Held read(Metadata.Entry entry) {
    return heldOf(parse(entry));
  }

  static StoredTable parse(Metadata.Entry entry) {
    try {
      return StoredTable.parseFrom(entry.value());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the control group holds a bad " + entry.key(), e);
    }
  }

  private static Held heldOf(StoredTable stored) {
    return new Held(stored.toBuilder().clearCounts().build(), new WordTable(stored.getCounts()));
  }

  private void hold(Held table) {
    if (table.terms.getRecovery() != rpc.recovery()) {
      return;
    }
    held.merge(
        table.terms.getNumber(),
        table,
        (had, read) -> read.terms.getEdition() < had.terms.getEdition() ? had : read);
    held.headMap(held.lastKey() - SLOTS, /* inclusive= */ true).clear();
  }

  private CompletableFuture<Void> make(List<Metadata.Entry> stored, Attempt attempt) {
    StoredTable last = held.isEmpty() ? null : held.lastEntry().getValue().terms;
    boolean follows = last != null && last.getIndex() >= attempt.index();
    long after = last != null && follows ? last.getUntil() : -1;
    StoredTable.Builder next =
        StoredTable.newBuilder()
            .setFormat(FORMAT)
            .setRecovery(rpc.recovery())
            .setNumber(last == null ? 0 : last.getNumber() + 1)
            .setIndex(last != null && follows ? last.getIndex() : attempt.index())
            .setAfter(after)
            .setMadeAge(attempt.cut().sum())
            .setMadeMillis(loop.wallMillis())
            .setBorn(Math.max(after, attempt.cut().sum()));
    String key = PREFIX + next.getNumber() % SLOTS;
    long revision =
        stored.stream()
            .filter(at -> at.key().equals(key))
            .mapToLong(Metadata.Entry::revision)
            .sum();
    return count(attempt, next, last == null ? 0 : changesToExpect(last, next))
        .thenCompose(table ->
            metadata
                .compareAndSet(key, revision, table.toByteString())
                .thenAcceptAsync(
                    isStored -> {
                      if (isStored) {
                        hold(heldOf(table));
                      }
                    },
                    loop));
  }

  /** The words that a count at this cut finds. */
  CompletableFuture<Set<String>> usedWords(Attempt attempt) {
    return count(attempt, StoredTable.newBuilder(), 0)
        .thenApply(fresh -> Set.copyOf(fresh.getCounts().getWordsList()));
  }

  /** Those that would come, at the rate since the last table, before another is worth its cost. */
  private static long changesToExpect(StoredTable last, StoredTable.Builder next) {
    return (next.getMadeAge() - last.getMadeAge())
        * LEAST_TIME_BETWEEN_TABLES.toMillis()
        / Math.max(1, next.getMadeMillis() - last.getMadeMillis());
  }

  /** It outlasts the search that set it off, since others wait for it too. */
  private CompletableFuture<StoredTable> count(
      Attempt by, StoredTable.Builder table, long expectedChanges) {
    int shards = by.map().shards().size();
    int wanted =
        Math.min(shards, by.cut().sum() < YOUNG ? SHARDS_COUNTED_WHILE_YOUNG : SHARDS_COUNTED);
    BitSet asked = new BitSet();
    for (int i = 0, first = loop.random().nextInt(shards); i < wanted; i++) {
      asked.set((first + i) % shards);
    }
    Attempt own =
        new Attempt(
            by.map(), by.cut(), loop.nanoTime() + TIME_TO_COUNT.toNanos(), 0, new OpenCalls());
    QueryRequest call =
        QueryRequest.newBuilder()
            .setRank(RankQuestion.newBuilder().setSearch(Search.newBuilder().setCountWords(true)))
            .build();
    return new Scatter(replicas, own, _ -> call.toBuilder())
        .ask(asked)
        .thenCompose(gathered -> {
          int counted = wanted - gathered.missing().cardinality();
          List<QueryReply> replies = (counted == 0 ? gathered.whole() : gathered).replies();
          return Futures.supply(
              loop,
              worker,
              () -> {
                WordCounts counts =
                    Census.sum(replies.stream().map(QueryReply::getWordCounts).toList());
                long life =
                    life(table.getBorn(), counts.getItems() * shards / counted, expectedChanges);
                return table.setCounts(counts).setUntil(table.getBorn() + life).build();
              });
        });
  }

  private static long life(long age, long items, long expectedChanges) {
    long longest =
        Math.min(age / AGE_PER_LIFE, Math.max(LONG_LIFE, items / ITEMS_PER_CHANGE_OF_A_LONG_LIFE));
    long shortest = Math.max(SHORTEST_LIFE, items / ITEMS_PER_CHANGE_OF_A_SHORT_LIFE);
    return Math.min(longest, Math.max(shortest, expectedChanges));
  }
}
