package io.freshet.sources;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterView;
import io.freshet.control.Metadata;
import io.freshet.model.Change;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's connectors, lookups and derivations. Any thread may call. */
@SuppressWarnings("DoNotCallSuggester")
public final class Sources implements AutoCloseable {
  private final Staging staging;

  public Sources(Environment environment, Staging staging, Metadata metadata, ClusterView view) {
    this.staging = staging;
  }

  public static void validate(Configuration configuration) {}

  public static List<Finding> check(Configuration configuration) {
    throw new UnsupportedOperationException();
  }

  public void start() {}

  public CompletableFuture<List<WriteResult>> write(
      Configuration configuration, Origin origin, List<? extends Change> changes) {
    return staging.write(configuration, origin, changes);
  }

  public CompletableFuture<List<SourceStatus>> status() {
    return completedFuture(List.of());
  }

  public CompletableFuture<Void> resume(String source) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<List<DeadLetter>> deadLetters(String source, String after, int limit) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<DeadLetter.Replay> replay(String source, @Nullable String position) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Long> discard(String source, @Nullable String position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
