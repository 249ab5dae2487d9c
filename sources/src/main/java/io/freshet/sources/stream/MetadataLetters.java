package io.freshet.sources.stream;

import io.freshet.control.Metadata;
import io.freshet.sources.support.Task;
import io.freshet.staging.LetterStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The dead letters that 0.1.0 left in the control group. They move to staging at first use. */
record MetadataLetters(Metadata metadata, String source) {
  private static final String PREFIX = "sources/dead/";

  /** Those that still have such letters. Blocks. */
  static List<String> sources(Metadata metadata) throws InterruptedException {
    List<String> sources = new ArrayList<>();
    String after = PREFIX;
    while (true) {
      List<Metadata.Entry> next = Task.await(metadata.list(PREFIX, after, 1));
      if (next.isEmpty()) {
        return sources;
      }
      String key = next.getFirst().key();
      sources.add(key.substring(PREFIX.length(), key.indexOf('/', PREFIX.length())));
      // The character after the slash, so above all of that source's keys.
      after = PREFIX + sources.getLast() + '0';
    }
  }

  CompletableFuture<List<LetterStore.Entry>> first(int limit) {
    return metadata
        .list(prefix(), prefix(), limit)
        .thenApply(entries -> entries.stream().map(this::letter).toList());
  }

  CompletableFuture<Void> remove(List<LetterStore.Entry> letters) {
    return CompletableFuture.allOf(
        letters.stream()
            .map(letter -> metadata.delete(prefix() + letter.position()))
            .toArray(CompletableFuture[]::new));
  }

  CompletableFuture<Long> count() {
    return metadata.count(prefix());
  }

  private LetterStore.Entry letter(Metadata.Entry entry) {
    return new LetterStore.Entry(entry.key().substring(prefix().length()), entry.value());
  }

  private String prefix() {
    return PREFIX + source + "/";
  }
}
