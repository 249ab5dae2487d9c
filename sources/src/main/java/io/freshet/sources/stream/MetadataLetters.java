package io.freshet.sources.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.Metadata;
import io.freshet.staging.LetterStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Dead letters in the control group, where 0.1.0 kept them. New ones go here only until every node
 * has been upgraded, since a replica that runs 0.1.0 would leave them out of its shard.
 */
public final class MetadataLetters implements LetterStore {
  private final Metadata metadata;

  public MetadataLetters(Metadata metadata) {
    this.metadata = metadata;
  }

  @Override
  public CompletableFuture<List<Entry>> keep(String source, List<Entry> letters) {
    List<CompletableFuture<Entry>> stored =
        letters.stream().map(letter -> keep(source, letter)).toList();
    return all(stored.stream())
        .thenApply(_ -> stored.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<Entry> keep(String source, Entry letter) {
    return metadata
        .compareAndSet(prefix(source) + letter.position(), 0, letter.content())
        .thenCompose(free ->
            free
                ? completedFuture(letter)
                : get(source, letter.position()).thenApply(held -> held.orElse(letter)));
  }

  @Override
  public CompletableFuture<Void> remove(String source, List<String> positions) {
    return all(positions.stream().map(position -> metadata.delete(prefix(source) + position)));
  }

  @Override
  public CompletableFuture<Optional<Entry>> get(String source, String position) {
    return metadata
        .get(prefix(source) + position)
        .thenApply(found -> found.map(entry -> letter(source, entry)));
  }

  @Override
  public CompletableFuture<List<Entry>> list(String source, String after, int limit) {
    return metadata
        .list(prefix(source), prefix(source) + after, limit)
        .thenApply(entries -> entries.stream().map(entry -> letter(source, entry)).toList());
  }

  /** The control group counts no bytes. */
  @Override
  public CompletableFuture<Size> size(String source) {
    return metadata.count(prefix(source)).thenApply(count -> new Size(count, 0));
  }

  private static Entry letter(String source, Metadata.Entry entry) {
    return new Entry(entry.key().substring(prefix(source).length()), entry.value());
  }

  private static String prefix(String source) {
    return "sources/dead/" + source + "/";
  }

  private static CompletableFuture<Void> all(Stream<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
