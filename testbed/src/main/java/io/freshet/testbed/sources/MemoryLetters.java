package io.freshet.testbed.sources;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.staging.LetterStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Dead letters in memory. It counts no bytes, so there is always room. */
class MemoryLetters implements LetterStore {
  private final Map<String, NavigableMap<String, Entry>> bySource = new HashMap<>();

  @Override
  public synchronized CompletableFuture<List<Entry>> keep(String source, List<Entry> letters) {
    return completedFuture(
        letters.stream()
            .map(letter -> of(source).computeIfAbsent(letter.position(), _ -> letter))
            .toList());
  }

  @Override
  public synchronized CompletableFuture<Void> remove(String source, List<String> positions) {
    positions.forEach(of(source)::remove);
    return CompletableFuture.allOf();
  }

  @Override
  public synchronized CompletableFuture<Optional<Entry>> get(String source, String position) {
    return completedFuture(Optional.ofNullable(of(source).get(position)));
  }

  @Override
  public synchronized CompletableFuture<List<Entry>> list(String source, String after, int limit) {
    return completedFuture(
        of(source).tailMap(after, false).values().stream().limit(limit).toList());
  }

  @Override
  public synchronized CompletableFuture<Size> size(String source) {
    return completedFuture(new Size(of(source).size(), 0));
  }

  @Override
  public synchronized CompletableFuture<List<String>> sources() {
    return completedFuture(bySource.keySet().stream().filter(name -> !of(name).isEmpty()).toList());
  }

  private NavigableMap<String, Entry> of(String source) {
    return bySource.computeIfAbsent(source, _ -> new TreeMap<>());
  }
}
