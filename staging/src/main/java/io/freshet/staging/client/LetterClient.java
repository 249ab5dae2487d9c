package io.freshet.staging.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.ByteReader;
import io.freshet.model.ItemId;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.LetterStore;
import io.freshet.staging.Question;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LetterBatch;
import io.freshet.staging.wire.LetterCountQuestion;
import io.freshet.staging.wire.LetterSources;
import io.freshet.staging.wire.LettersQuestion;
import io.freshet.staging.wire.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reaches the shard that holds a source's dead letters. */
final class LetterClient implements LetterStore {
  /** Letters take their turns as one more source of live writes, so a flood crowds none out. */
  private static final String LANE = "dead letters";

  /**
   * A few letters give the index no work, and their source's changes wait for them, so they pass a
   * throttled shard. A flood takes its turn.
   */
  private static final int MAX_URGENT_BYTES = 16 << 10;

  private final StagingClient staging;
  private final ClusterView cluster;

  LetterClient(StagingClient staging, ClusterView cluster) {
    this.staging = staging;
    this.cluster = cluster;
  }

  @Override
  public CompletableFuture<List<Entry>> keep(String source, List<Entry> letters) {
    LetterBatch.Builder batch = LetterBatch.newBuilder().setSource(source);
    letters.forEach(letter ->
        batch.addKeepBuilder().setPosition(letter.position()).setContent(letter.content()));
    return write(batch.build())
        .thenApply(in -> {
          List<Entry> stored = new ArrayList<>();
          while (in.hasMore()) {
            Entry sent = letters.get(stored.size());
            byte[] held = in.sized();
            stored.add(
                held.length == 0 ? sent : new Entry(sent.position(), ByteString.copyFrom(held)));
          }
          return stored;
        });
  }

  @Override
  public CompletableFuture<Void> remove(String source, List<String> positions) {
    return write(LetterBatch.newBuilder().setSource(source).addAllRemove(positions).build())
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Optional<Entry>> get(String source, String position) {
    return position.isEmpty()
        ? completedFuture(Optional.empty())
        : from(source, position, 1)
            .thenApply(
                next -> next.stream().filter(entry -> entry.position().equals(position)).findAny());
  }

  @Override
  public CompletableFuture<List<Entry>> list(String source, String after, int limit) {
    return from(source, after + '\0', limit);
  }

  @Override
  public CompletableFuture<Size> size(String source) {
    return ask(
            source,
            Question.LETTER_COUNT,
            LetterCountQuestion.newBuilder().setSource(source).build())
        .thenApply(count -> new Size(count.getLetters(), count.getBytes()));
  }

  @Override
  public CompletableFuture<List<String>> sources() {
    int shards = shardCount();
    List<CompletableFuture<LetterSources>> replies =
        IntStream.range(0, shards)
            .mapToObj(shard -> staging.ask(shard, Question.LETTER_SOURCES))
            .toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        // A split may have moved some letters meanwhile.
        .thenCompose(_ -> shards == shardCount() ? completedFuture(names(replies)) : sources());
  }

  private static List<String> names(List<CompletableFuture<LetterSources>> replies) {
    return replies.stream().flatMap(reply -> reply.join().getNamesList().stream()).toList();
  }

  private int shardCount() {
    return requireNonNull(cluster.map()).shards().size();
  }

  private CompletableFuture<List<Entry>> from(String source, String position, int limit) {
    return ask(
            source,
            Question.LETTERS,
            LettersQuestion.newBuilder()
                .setSource(source)
                .setFrom(position)
                .setLimit(limit)
                .build())
        .thenApply(found ->
            found.getLettersList().stream()
                .map(letter -> new Entry(letter.getPosition(), letter.getContent()))
                .toList());
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> ask(
      String source, Question<Q, A> question, Q body) {
    int shard = shardOf(source);
    return staging
        .ask(shard, question, body)
        // A split may have moved the letters meanwhile.
        .thenCompose(answer ->
            shard == shardOf(source) ? completedFuture(answer) : ask(source, question, body));
  }

  private CompletableFuture<ByteReader> write(LetterBatch letters) {
    ClusterMap map = requireNonNull(cluster.map());
    int shard = map.shardOf(ItemId.of(letters.getSource()));
    WriteRequest request =
        WriteRequest.newBuilder()
            .setShard(shard)
            .setSource(LANE)
            .setUrgent(letters.getSerializedSize() <= MAX_URGENT_BYTES ? 1 : 0)
            .setBatch(
                Batch.newBuilder()
                    .setCount(1)
                    .setSplits(map.sharding().splitsOf(shard))
                    .setLetters(letters))
            .build();
    return staging
        .send(request)
        .thenApply(reply -> {
          if (!reply.getThrottled().isEmpty()) {
            throw new UnavailableException(
                "the dead letters' shard is busy: " + reply.getThrottled());
          }
          return new ByteReader(reply.getDecisions());
        });
  }

  private int shardOf(String source) {
    return requireNonNull(cluster.map()).shardOf(ItemId.of(source));
  }
}
