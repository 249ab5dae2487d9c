package io.freshet.search.query.statistics;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.freshet.control.ClusterView;
import io.freshet.control.Metadata;
import io.freshet.model.Cut;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.wire.StoredTable;
import io.freshet.search.query.wire.WordCounts;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Takes erased words out of the stored tables. That changes scores, so no two editions of a table
 * may score unmarked at one cut. A new edition's scores are provisional until every node has read
 * it and the cut has moved on since. It is then settled, from that cut on.
 */
public final class WordErasure {
  private static final Rpc.Method<Empty, Empty> REREAD =
      new Rpc.Method<>("query.reread-tables", Empty.parser(), Empty.parser());
  private static final Duration REREAD_TIMEOUT = Duration.ofSeconds(15);

  private final Environment environment;
  private final ClusterView cluster;
  private final Metadata metadata;
  private final WordTables tables;
  private final Executor worker;

  public WordErasure(
      Environment environment, ClusterView cluster, Metadata metadata, WordTables tables) {
    this.environment = environment;
    this.cluster = cluster;
    this.metadata = metadata;
    this.tables = tables;
    this.worker = environment.workers().serial("word-erasure");
    environment.rpc().serve(REREAD, (_, nothing) -> tables.reread().thenApply(_ -> nothing));
  }

  /**
   * Drops each word that a count at this cut does not find. Every slot is written, so that no count
   * from an earlier cut can be stored afterwards. It also settles what an earlier call did not.
   *
   * @param catchUp brings this node's map up to date
   * @param moveCut gives a cut that is past every one that was read before it was called
   */
  public CompletableFuture<Boolean> dropUnusedWords(
      Attempt attempt,
      Supplier<CompletableFuture<?>> catchUp,
      Supplier<CompletableFuture<Cut>> moveCut) {
    return tables
        .usedWords(attempt)
        .thenCompose(used -> changeAll(table -> keepOnly(used, table)))
        .thenCompose(written ->
            written.stream().noneMatch(WordTables::isUnsettled)
                ? completedFuture(true)
                : catchUp
                    .get()
                    .thenCompose(_ -> rereadEverywhere())
                    .thenCompose(_ -> moveCut.get())
                    .thenComposeAsync(
                        cut -> changeAll(table -> settle(table, written, cut)), environment.loop())
                    .thenCompose(_ -> rereadEverywhere()));
  }

  private CompletableFuture<Boolean> rereadEverywhere() {
    return Futures.all(
            requireNonNull(cluster.map()).nodes().keySet().stream()
                .map(node ->
                    environment
                        .rpc()
                        .call(node, REREAD, Empty.getDefaultInstance(), REREAD_TIMEOUT))
                .toList())
        .thenApply(_ -> true);
  }

  private static StoredTable keepOnly(Set<String> used, StoredTable table) {
    WordCounts all = table.getCounts();
    WordCounts.Builder kept = all.toBuilder().clearWords().clearCounts();
    for (int i = 0; i < all.getWordsCount(); i++) {
      if (used.contains(all.getWords(i))) {
        kept.addWords(all.getWords(i)).addCounts(all.getCounts(i));
      }
    }
    return kept.getWordsCount() == all.getWordsCount()
        ? table
        : table.toBuilder().setCounts(kept).setEdition((table.getEdition() + 1) | 1).build();
  }

  /** A later edition is for its own writer to settle. */
  private static StoredTable settle(StoredTable table, List<StoredTable> written, Cut cut) {
    boolean isOwn =
        written.stream()
            .anyMatch(own ->
                own.getNumber() == table.getNumber() && own.getEdition() == table.getEdition());
    return isOwn && WordTables.isUnsettled(table)
        ? table.toBuilder().setEdition(table.getEdition() + 1).setSettledFrom(cut.sum()).build()
        : table;
  }

  private CompletableFuture<List<StoredTable>> changeAll(UnaryOperator<StoredTable> change) {
    return Futures.all(WordTables.keys().stream().map(key -> change(key, change)).toList());
  }

  private CompletableFuture<StoredTable> change(String key, UnaryOperator<StoredTable> change) {
    return metadata
        .get(key)
        .thenComposeAsync(
            stored -> {
              StoredTable table =
                  change.apply(
                      stored
                          .map(WordTables::parse)
                          .orElse(StoredTable.newBuilder().setAfter(-1).build()));
              return metadata
                  .compareAndSet(
                      key, stored.map(Metadata.Entry::revision).orElse(0L), table.toByteString())
                  .thenComposeAsync(
                      isStored -> isStored ? completedFuture(table) : change(key, change),
                      environment.loop());
            },
            worker);
  }
}
