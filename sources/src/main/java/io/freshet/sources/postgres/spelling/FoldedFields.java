package io.freshet.sources.postgres.spelling;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ticker;
import io.freshet.control.Metadata;
import io.freshet.model.CaseFolding;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The keyword fields that connectors stage in lower case, so that a filter on one may use any case.
 * Only a connector can know them, so each records its own in the control group before it stages
 * anything, and every gateway keeps a copy. Any thread may call.
 */
public final class FoldedFields {
  private static final String PREFIX = "sources/folded/";
  private static final int MAX_SOURCES = 1000;
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long USABLE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Queries go on while the control group is away, with the last copy. */
  private static final long PATIENCE_MILLIS = 250;

  /** How long a filter waits that the last copy cannot spell. */
  private static final long LONGEST_WAIT_MILLIS = 3000;

  /**
   * No source has this name. Values outlast their source, so its record has every field that was
   * ever folded.
   */
  private static final String EVER = "@ever";

  /** One source's, by their names in a filter. */
  public record Recorded(Map<String, CaseFolding> fields) {
    Recorded plus(Recorded later) {
      Map<String, CaseFolding> all = new HashMap<>(fields);
      all.putAll(later.fields);
      return new Recorded(all);
    }
  }

  private record Copy(Map<String, Recorded> records, long configuration, long askedAt) {}

  private final Metadata metadata;
  private final Ticker ticker;
  private final AtomicReference<@Nullable Copy> known = new AtomicReference<>();
  private CompletableFuture<?> reading = completedFuture(null);
  private long askedAt;
  private long askedUnder;
  private long unansweredSince;

  public FoldedFields(Metadata metadata, Ticker ticker) {
    this.metadata = metadata;
    this.ticker = ticker;
  }

  /** Returns once gateways know how the source stages these tables, or know that they may not. */
  public static void record(Metadata metadata, String source, List<Table> tables)
      throws InterruptedException {
    Recorded before = of(metadata, source).get();
    Recorded now = in(tables, before);
    remember(metadata, before == null ? now : before.plus(now));
    of(metadata, source).update(_ -> now);
    if (before == null ? !now.fields().isEmpty() : !before.equals(now)) {
      Thread.sleep(Duration.ofNanos(USABLE_NANOS));
    }
  }

  public static void forget(Metadata metadata, String source) throws InterruptedException {
    remember(metadata, ever(metadata));
    of(metadata, source).delete();
  }

  /** Notes that staging may hold folded values of these fields. */
  public static void remember(Metadata metadata, Recorded folded) throws InterruptedException {
    if (!folded.fields().isEmpty()) {
      of(metadata, EVER).update(before -> before == null ? folded : before.plus(folded));
    }
  }

  public static Recorded ever(Metadata metadata) throws InterruptedException {
    return ever(Task.await(read(metadata)));
  }

  static Recorded ever(Map<String, Recorded> records) {
    return records.values().stream().reduce(new Recorded(Map.of()), Recorded::plus);
  }

  static boolean mayFold(Configuration configuration, GroupSpec group) {
    return "postgres".equals(configuration.connectorOf(group));
  }

  public static Stored<Recorded> of(Metadata metadata, String source) {
    return new Stored<>(metadata, PREFIX + source, Recorded.class);
  }

  /** A broken table's values stay as they were staged. */
  public static Recorded in(List<Table> tables, @Nullable Recorded before) {
    Map<String, CaseFolding> fields = new HashMap<>();
    for (Table table : tables) {
      for (int i = 1; i < table.endOfFields(); i++) {
        String name = table.group().name() + "." + table.group().fields().get(i - 1).name();
        CaseFolding folding =
            table.isBroken() && before != null
                ? before.fields().getOrDefault(name, CaseFolding.NONE)
                : table.columns().get(i).folding();
        if (folding != CaseFolding.NONE) {
          fields.put(name, folding);
        }
      }
    }
    return new Recorded(fields);
  }

  /**
   * Spells filters by a copy that is current, or else by the last one.
   *
   * @param use is called again if the last copy leaves it unavailable
   */
  public <T> CompletableFuture<T> spell(
      Configuration configuration, Function<FilterSpelling, T> use) {
    CompletableFuture<?> read = refresh(configuration);
    FilterSpelling spelling = spelling(configuration);
    if (spelling.isCurrent()) {
      return completedFuture(spelling).thenApply(use);
    }
    // The queries that waited are parsed next, which must not hold up the node's loop.
    LongFunction<CompletableFuture<T>> within =
        millis ->
            read.copy()
                .completeOnTimeout(null, millis, TimeUnit.MILLISECONDS)
                .thenApplyAsync(
                    _ -> use.apply(spelling(configuration)), Thread::startVirtualThread);
    return within
        .apply(patienceLeft())
        .exceptionallyCompose(failure ->
            Futures.cause(failure) instanceof UnavailableException
                ? within.apply(LONGEST_WAIT_MILLIS)
                : CompletableFuture.failedFuture(failure));
  }

  /** Under steady traffic the copy is renewed on the side, and no query waits. */
  public synchronized CompletableFuture<?> refresh(Configuration configuration) {
    long now = ticker.read();
    boolean isDue = configuration.version() > askedUnder || now - askedAt >= FRESH_NANOS;
    if (isDue && !isFinal(known.get(), configuration)) {
      Copy last = known.get();
      if (askedUnder == 0 || (last != null && last.askedAt() == askedAt)) {
        unansweredSince = now;
      }
      askedAt = now;
      askedUnder = configuration.version();
      reading =
          read(metadata)
              .thenAccept(records ->
                  known.updateAndGet(copy ->
                      copy != null && copy.askedAt() - now > 0
                          ? copy
                          : new Copy(records, configuration.version(), now)))
              .exceptionally(_ -> null);
    }
    return reading;
  }

  private synchronized long patienceLeft() {
    return Math.max(
        0, PATIENCE_MILLIS - TimeUnit.NANOSECONDS.toMillis(ticker.read() - unansweredSince));
  }

  private FilterSpelling spelling(Configuration configuration) {
    Copy copy = known.get();
    return copy == null
        ? new FilterSpelling(configuration, null, false)
        : new FilterSpelling(
            configuration,
            copy.records(),
            (copy.configuration() >= configuration.version()
                    && ticker.read() - copy.askedAt() < USABLE_NANOS)
                || isFinal(copy, configuration));
  }

  /** Without a connector, no record changes until the configuration does. */
  private static boolean isFinal(@Nullable Copy copy, Configuration configuration) {
    return copy != null
        && copy.configuration() >= configuration.version()
        && configuration.groups().stream().noneMatch(group -> mayFold(configuration, group));
  }

  /** By source, after the record of {@link #EVER}. */
  private static CompletableFuture<Map<String, Recorded>> read(Metadata metadata) {
    return metadata
        .list(PREFIX, PREFIX, MAX_SOURCES)
        .thenApply(entries -> {
          Map<String, Recorded> records = new TreeMap<>();
          entries.forEach(entry ->
              records.put(
                  entry.key().substring(PREFIX.length()), Stored.decode(entry, Recorded.class)));
          return records;
        });
  }
}
