package io.freshet.control.node;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The values of one collection. */
public record PrefixedMetadata(Metadata all, String prefix) implements Metadata {
  @Override
  public CompletableFuture<Optional<Entry>> get(String key) {
    return all.get(prefix + key).thenApply(found -> found.map(this::own));
  }

  @Override
  public CompletableFuture<List<Entry>> list(String under, String after, int limit) {
    return all.list(prefix + under, prefix + after, limit)
        .thenApply(found -> found.stream().map(this::own).toList());
  }

  @Override
  public CompletableFuture<Long> count(String under) {
    return all.count(prefix + under);
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteString value) {
    return all.put(prefix + key, value);
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String key, long revision, ByteString value) {
    return all.compareAndSet(prefix + key, revision, value);
  }

  @Override
  public CompletableFuture<Void> delete(String key) {
    return all.delete(prefix + key);
  }

  private Entry own(Entry entry) {
    return new Entry(entry.key().substring(prefix.length()), entry.value(), entry.revision());
  }
}
