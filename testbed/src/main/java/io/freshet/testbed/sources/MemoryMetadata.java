package io.freshet.testbed.sources;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The control group's small values, in memory. */
final class MemoryMetadata implements Metadata {
  private final NavigableMap<String, Entry> entries = new TreeMap<>();
  private long revision;

  @Override
  public synchronized CompletableFuture<Optional<Entry>> get(String key) {
    return completedFuture(Optional.ofNullable(entries.get(key)));
  }

  @Override
  public synchronized CompletableFuture<List<Entry>> list(String prefix, String after, int limit) {
    return completedFuture(
        under(prefix).filter(entry -> entry.key().compareTo(after) > 0).limit(limit).toList());
  }

  @Override
  public synchronized CompletableFuture<Long> count(String prefix) {
    return completedFuture(under(prefix).count());
  }

  @Override
  public synchronized CompletableFuture<Void> put(String key, ByteString value) {
    entries.put(key, new Entry(key, value, ++revision));
    return CompletableFuture.allOf();
  }

  @Override
  public synchronized CompletableFuture<Boolean> compareAndSet(
      String key, long expected, ByteString value) {
    Entry entry = entries.get(key);
    return (entry == null ? 0 : entry.revision()) == expected
        ? put(key, value).thenApply(_ -> true)
        : completedFuture(false);
  }

  @Override
  public synchronized CompletableFuture<Void> delete(String key) {
    entries.remove(key);
    return CompletableFuture.allOf();
  }

  private Stream<Entry> under(String prefix) {
    return entries.tailMap(prefix).values().stream()
        .takeWhile(entry -> entry.key().startsWith(prefix));
  }
}
