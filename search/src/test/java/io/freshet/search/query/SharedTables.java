package io.freshet.search.query;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.control.Metadata;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.query.wire.StoredTable;
import io.freshet.search.query.wire.WordCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** As much of the control group as the tables of word statistics need. */
final class SharedTables {
  /** Every table that was ever stored. */
  final List<StoredTable> history = new ArrayList<>();

  boolean isDown;
  int slowerByMillis;
  int calls;
  private long lastRevision;
  private final Map<String, Metadata.Entry> entries = new TreeMap<>();

  /** The one table that holds when there have been so many changes. */
  WordCounts at(long age) {
    return Iterables.getOnlyElement(
            history.stream().filter(at -> at.getAfter() < age && age <= at.getUntil()).toList())
        .getCounts();
  }

  boolean store(String key, long revision, ByteString value) {
    if (revision != (entries.containsKey(key) ? entries.get(key).revision() : 0)) {
      return false;
    }
    try {
      if (key.startsWith("word-tables/")) {
        history.add(StoredTable.parseFrom(value));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
    entries.put(key, new Metadata.Entry(key, value, ++lastRevision));
    return true;
  }

  /** Adds a word that no item has to the first table. */
  void plant(String word, long count) {
    StoredTable.Builder table = history.getFirst().toBuilder();
    Map<String, Long> counts = new TreeMap<>(Map.of(word, count));
    for (int i = 0; i < table.getCounts().getWordsCount(); i++) {
      counts.put(table.getCounts().getWords(i), table.getCounts().getCounts(i));
    }
    table
        .getCountsBuilder()
        .clearWords()
        .clearCounts()
        .addAllWords(counts.keySet())
        .addAllCounts(counts.values());
    String key = "word-tables/0";
    entries.put(key, new Metadata.Entry(key, table.build().toByteString(), ++lastRevision));
  }

  Metadata seenFrom(Loop loop) {
    return new Metadata() {
      private CompletableFuture<Void> delay() {
        return Futures.delay(
            loop, Duration.ofMillis(slowerByMillis + 1 + loop.random().nextInt(3)));
      }

      private <T> CompletableFuture<T> later(Supplier<T> answer) {
        calls++;
        return (loop.isCurrent() ? delay() : Futures.onLoop(loop, this::delay))
            .thenApply(_ -> {
              if (isDown) {
                throw new UnavailableException("the control group has no leader");
              }
              return answer.get();
            });
      }

      @Override
      public CompletableFuture<List<Entry>> list(String prefix, String after, int limit) {
        return later(
            () -> entries.values().stream().filter(at -> at.key().startsWith(prefix)).toList());
      }

      @Override
      public CompletableFuture<Boolean> compareAndSet(String key, long revision, ByteString value) {
        return later(() -> store(key, revision, value));
      }

      @Override
      public CompletableFuture<Optional<Entry>> get(String key) {
        return later(() -> Optional.ofNullable(entries.get(key)));
      }

      @Override
      public CompletableFuture<Long> count(String prefix) {
        throw new UnsupportedOperationException();
      }

      @Override
      public CompletableFuture<Void> put(String key, ByteString value) {
        return later(() -> new Entry(key, value, ++lastRevision))
            .thenAccept(entry -> entries.put(key, entry));
      }

      @Override
      public CompletableFuture<Void> delete(String key) {
        throw new UnsupportedOperationException();
      }
    };
  }
}
