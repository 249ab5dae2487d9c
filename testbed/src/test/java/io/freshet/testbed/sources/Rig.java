package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.assembly.RecordBuilder;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import io.freshet.runtime.Defence;
import io.freshet.runtime.level.Release;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.SourceStatus;
import io.freshet.sources.Sources;
import io.freshet.sources.support.SourceGaps;
import io.freshet.staging.LetterStore;
import io.freshet.staging.Origin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;

/** Real sources on a staging that a test can throttle, and that records what it applies. */
final class Rig implements AutoCloseable {
  final LoneSources node;
  final MemoryStaging staging;
  final List<Change> applied = Collections.synchronizedList(new ArrayList<>());
  final AtomicInteger throttledBatches = new AtomicInteger();
  final AtomicInteger largestBatch = new AtomicInteger();
  volatile Predicate<Origin> throttle = _ -> false;
  volatile Predicate<Change> tooLarge = _ -> false;
  volatile Predicate<Change> lacksRoom = _ -> false;
  volatile Predicate<Origin> arrivesTwice = _ -> false;
  volatile Runnable afterEachWrite = () -> {};
  volatile boolean roomForLetters = true;
  volatile int shardOfDebts;
  int level = Release.THIS.newestLevel();
  volatile CompletableFuture<Void> lettersGoIn = completedFuture(null);
  volatile Function<String, CompletableFuture<Void>> beforeListingLetters =
      _ -> completedFuture(null);
  volatile Runnable afterEachFence = () -> {};
  volatile Consumer<Change> afterEachChange = _ -> {};
  Sources sources;

  private record Gate(Predicate<Change> which, CompletableFuture<Void> opened) {}

  private volatile Gate gate = new Gate(_ -> false, new CompletableFuture<>());
  private final LetterStore letterStore =
      new MemoryLetters() {
        @Override
        public synchronized CompletableFuture<List<Entry>> keep(
            String source, List<Entry> letters) {
          return lettersGoIn.thenCompose(_ -> super.keep(source, letters));
        }

        @Override
        public synchronized CompletableFuture<List<Entry>> list(
            String source, String after, int limit) {
          return beforeListingLetters
              .apply(after)
              .thenCompose(_ -> super.list(source, after, limit));
        }

        @Override
        public synchronized CompletableFuture<Size> size(String source) {
          return super.size(source)
              .thenApply(size -> roomForLetters ? size : new Size(size.letters(), Long.MAX_VALUE));
        }
      };

  Rig(String yaml, Path folder) {
    this(yaml, folder, EnumSet.allOf(Defence.class));
  }

  Rig(String yaml, Path folder, Set<Defence> defences) {
    node = new LoneSources(yaml, folder, defences);
    staging =
        new MemoryStaging(node::configuration) {
          @Override
          public synchronized CompletableFuture<Fence> fence() {
            return super.fence().whenComplete((_, _) -> afterEachFence.run());
          }

          @Override
          public LetterStore letters() {
            return letterStore;
          }

          @Override
          public synchronized CompletableFuture<List<Debt>> debts(
              int shard, int group, boolean bulk, ItemId after, int limit) {
            return shard == shardOfDebts
                ? super.debts(shard, group, bulk, after, limit)
                : completedFuture(List.of());
          }

          @Override
          public synchronized CompletableFuture<List<WriteResult>> write(
              Configuration configuration, Origin origin, List<? extends Change> changes) {
            Gate closed = gate;
            if (!closed.opened().isDone()
                && changes.stream().map(Change::unplaced).anyMatch(closed.which())) {
              return closed.opened().thenCompose(_ -> write(configuration, origin, changes));
            }
            if (throttle.test(origin)) {
              throttledBatches.incrementAndGet();
              return completedFuture(
                  Collections.nCopies(
                      changes.size(), WriteResult.refused(Outcome.THROTTLED, "busy")));
            }
            largestBatch.accumulateAndGet(changes.size(), Math::max);
            List<WriteResult> results =
                changes.stream()
                    .map(change ->
                        tooLarge.test(
                                change.unplaced() instanceof Change.Replay replay
                                    ? replay.change()
                                    : change.unplaced())
                            ? WriteResult.refused(Outcome.THROTTLED, WriteResult.ITEM_TOO_LARGE)
                            : writeOne(configuration, origin, change))
                    .toList();
            afterEachWrite.run();
            changes.stream().filter(_ -> origin.isAtomic()).forEach(afterEachChange);
            IntStream.range(0, changes.size())
                .filter(i -> results.get(i).outcome() == Outcome.APPLIED)
                .forEach(i -> applied.add(changes.get(i).unplaced()));
            return completedFuture(results);
          }

          private WriteResult writeOne(Configuration configuration, Origin origin, Change change) {
            if (lacksRoom.test(change.unplaced())) {
              return WriteResult.refused(Outcome.THROTTLED, "the disk is nearly full");
            }
            if (arrivesTwice.test(origin)) {
              var _ = super.write(configuration, origin, List.of(change)).join();
            }
            WriteResult result =
                super.write(configuration, origin, List.of(change)).join().getFirst();
            if (!origin.isAtomic()) {
              afterEachChange.accept(change);
            }
            return result;
          }
        };
  }

  /** The stored parts of a Kafka source's offsets, as text. */
  String checkpoint(String source) {
    return node.metadata().list("sources/checkpoint/" + source, "", 1000).join().stream()
        .map(entry -> entry.value().toStringUtf8())
        .collect(Collectors.joining());
  }

  static void eventually(ThrowingRunnable assertion) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(assertion);
  }

  Rig start() {
    sources = node.start(staging, level);
    eventually(() -> assertThat(sources.status().join()).isNotEmpty());
    return this;
  }

  /** Keeps each write that has such a change waiting, until the future is completed. */
  CompletableFuture<Void> holdBack(Predicate<Change> which) {
    gate = new Gate(which, new CompletableFuture<>());
    return gate.opened();
  }

  void stop() {
    sources.close();
  }

  int group(String name) {
    return node.configuration().group(name).id();
  }

  Cell cell(String id, String group) {
    return staging.row(ItemId.of(id)).cell(group(group));
  }

  /** What a query would show of a group: its fields as JSON with single quotes, or why none. */
  String shown(String id, String group) {
    Row row = staging.row(ItemId.of(id));
    Cell cell = row.cell(group(group));
    if (!row.isDeleted() && cell.isWithdrawn() && cell.group() == node.configuration().owner()) {
      return "withdrawn";
    }
    if (row.isDeleted() || cell.owed() != null || cell.version() == null) {
      return row.isDeleted() ? "deleted" : cell.owed() != null ? "pending" : "absent";
    }
    GroupSpec spec = node.configuration().group(group);
    return new String(Json.render(out -> RecordWriter.writeFields(out, spec, cell.fields())), UTF_8)
        .replace('"', '\'');
  }

  boolean isServed(String id) {
    Row row = staging.row(ItemId.of(id));
    return !row.isDeleted() && new RecordBuilder(node.configuration()).whyHidden(row) == null;
  }

  void expect(String id, String group, String shown) {
    eventually(() ->
        assertThat(shown(id, group)).as("%s; %s", id, sources.status().join()).isEqualTo(shown));
  }

  /**
   * From now on, gathers what a query could be shown of some groups, each time it could see one.
   */
  Set<String> watchServed(String... groups) {
    Set<String> served = ConcurrentHashMap.newKeySet();
    afterEachChange =
        change -> {
          Row row = staging.row(change.id());
          if (!row.isDeleted() && new RecordBuilder(node.configuration()).whyHidden(row) == null) {
            String id = change.id().toString();
            served.add(
                Stream.of(groups)
                    .map(group -> shown(id, group))
                    .collect(Collectors.joining(" ", id + " ", "")));
          }
        };
    return served;
  }

  List<Change> appliedTo(String id) {
    return List.copyOf(applied).stream()
        .filter(change -> change.id().toString().equals(id))
        .toList();
  }

  WriteResult write(Change change) {
    return sources
        .write(node.configuration(), Origin.live("test"), List.of(change))
        .join()
        .getFirst();
  }

  SourceStatus status(String name) {
    return sources.status().join().stream()
        .filter(each -> each.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void expectState(String name, String state, String detail) {
    eventually(() -> {
      SourceStatus status = status(name);
      assertThat(status.state() + ": " + status.detail()).startsWith(state).contains(detail);
    });
  }

  List<Gap> gaps() throws InterruptedException {
    return new SourceGaps(node.metadata()).all();
  }

  List<DeadLetter> letters(String source) {
    return sources.deadLetters(source, "", 1000).join();
  }

  @Override
  public void close() {
    node.close();
  }
}
