package io.freshet.staging;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.control.ClusterMap;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The changes of one {@link Staging#write} that go to one shard, on their way there. */
final class ShardWrite {
  private static final int MAX_REQUEST_BYTES = 512 << 10;
  private static final int MAX_BULK_ROWS_PER_REQUEST = 256;

  /** On top of the wait for admission. Past it the leader is taken for frozen. */
  private static final Duration COMMIT_TIME = Duration.ofMillis(600);

  /** What the shards of one write share. Each fills its own places in {@code results}. */
  record Whole(
      LeaderRouter router,
      Switches switches,
      Configuration configuration,
      Origin origin,
      List<? extends Change> changes,
      WriteResult[] results) {}

  /** One request's changes, with their places in the whole. */
  private final class Part {
    final ByteWriter encoded = new ByteWriter(1024);
    final ImmutableIntArray.Builder places = ImmutableIntArray.builder();
    final List<Integer> urgent = new ArrayList<>();
    int count;
    boolean repeatable = true;
    boolean moved;

    void add(int place) {
      Change change = whole.changes().get(place);
      ChangeCodec.write(encoded, change);
      places.add(place);
      count++;
      repeatable &= !(change instanceof Change.Expect expect && expect.once() == null);
      if (!whole.origin().bulk() && isUrgent(change)) {
        urgent.add(place);
      }
    }

    boolean isFull() {
      return encoded.size() >= MAX_REQUEST_BYTES
          || (whole.origin().bulk() && count == MAX_BULK_ROWS_PER_REQUEST);
    }
  }

  private final Whole whole;
  private final int shard;
  private final int splits;
  private final List<Part> parts = new ArrayList<>();

  private ShardWrite(Whole whole, int shard, int splits) {
    this.whole = whole;
    this.shard = shard;
    this.splits = splits;
  }

  /** Sorts some of a write's changes by shard, and encodes them. */
  static List<ShardWrite> route(Whole whole, ClusterMap map, IntStream places) {
    ShardWrite[] byShard = new ShardWrite[map.shards().size()];
    List<ShardWrite> writes = new ArrayList<>();
    places.forEach(place -> {
      int shard = map.shardOf(whole.changes().get(place).id());
      if (byShard[shard] == null) {
        byShard[shard] = new ShardWrite(whole, shard, map.sharding().splitsOf(shard));
        writes.add(byShard[shard]);
      }
      byShard[shard].add(place);
    });
    return writes;
  }

  /** Completes once each change has its result. Call it on the loop. */
  static CompletableFuture<Void> sendAll(List<ShardWrite> writes) {
    return CompletableFuture.allOf(
        writes.stream().map(ShardWrite::send).toArray(CompletableFuture[]::new));
  }

  private void add(int place) {
    if (parts.isEmpty() || parts.getLast().isFull()) {
      parts.add(new Part());
    }
    parts.getLast().add(place);
  }

  private CompletableFuture<Boolean> send() {
    CompletableFuture<?> sent =
        whole.origin().bulk()
            ? CompletableFuture.allOf(
                parts.stream().map(this::send).toArray(CompletableFuture[]::new))
            : sendInOrder(0);
    return sent.thenCompose(
        _ -> parts.stream().anyMatch(part -> part.moved) ? followSplit() : completedFuture(true));
  }

  /** Sends what a sealed shard refused again, by the next map. Without one, it stays throttled. */
  private CompletableFuture<Boolean> followSplit() {
    IntStream places =
        parts.stream()
            .filter(part -> part.moved)
            .flatMapToInt(part -> part.places.build().stream());
    return whole
        .switches()
        .after(shard, splits)
        .thenCompose(map -> sendAll(route(whole, map, places)))
        .handle((_, _) -> true);
  }

  /** Once a part is refused, so are the later ones, or a change could overtake an earlier one. */
  private CompletableFuture<Boolean> sendInOrder(int index) {
    return send(parts.get(index))
        .thenCompose(refusal -> {
          if (refusal.isEmpty()) {
            return index + 1 == parts.size() ? completedFuture(true) : sendInOrder(index + 1);
          }
          List<Part> refused = parts.subList(index, parts.size());
          refused.stream().skip(1).forEach(part -> refuse(part, refusal.get()));
          boolean moved = refused.getFirst().moved;
          refused.forEach(part -> part.moved = moved);
          return refusal.get().outcome() == Outcome.THROTTLED && !moved
              ? sendUrgentOnly(refused)
              : completedFuture(true);
        });
  }

  /** Takedowns and deletes go through even when the changes beside them are throttled. */
  private CompletableFuture<Boolean> sendUrgentOnly(List<Part> refused) {
    ShardWrite urgent = new ShardWrite(whole, shard, splits);
    if (refused.stream().anyMatch(part -> part.urgent.size() < part.count)) {
      refused.forEach(part -> part.urgent.forEach(urgent::add));
    }
    return urgent.parts.isEmpty() ? completedFuture(true) : urgent.send();
  }

  /** Gives the refusal, if the part as a whole was refused. */
  private CompletableFuture<Optional<WriteResult>> send(Part part) {
    WriteRequest request =
        WriteRequest.newBuilder()
            .setShard(shard)
            .setConfiguration(whole.configuration().version())
            .setSource(whole.origin().source())
            .setUrgent(part.urgent.size())
            .setBatch(
                Batch.newBuilder()
                    .setBulk(whole.origin().bulk())
                    .setCount(part.count)
                    .setSplits(splits)
                    .setChanges(part.encoded.toByteString()))
            .build();
    return whole
        .router()
        .call(call(request, part.repeatable))
        .handle((reply, failure) -> {
          if (failure != null) {
            return refuse(
                part,
                WriteResult.refused(
                    Outcome.UNAVAILABLE, String.valueOf(Futures.cause(failure).getMessage())));
          }
          if (!reply.getThrottled().isEmpty()) {
            part.moved = reply.getMoved();
            return refuse(
                part,
                WriteResult.refused(
                    Outcome.THROTTLED, "shard " + shard + " is busy: " + reply.getThrottled()));
          }
          ByteReader decisions = new ByteReader(reply.getDecisions());
          part.places
              .build()
              .forEach(place ->
                  whole.results()[place] =
                      ChangeCodec.readResult(decisions, tokenShard(place), reply.getSequence()));
          return Optional.empty();
        });
  }

  private int tokenShard(int place) {
    return Parents.isParent(whole.changes().get(place).id()) ? shard + Parents.SPREAD_TOKEN : shard;
  }

  static LeaderRouter.Call<WriteRequest, WriteReply> call(
      WriteRequest request, boolean repeatable) {
    boolean bulk = request.getBatch().getBulk();
    Duration timeout = (bulk ? Admission.BULK_WAIT : Admission.LIVE_WAIT).plus(COMMIT_TIME);
    return new LeaderRouter.Call<>(
        request.getShard(),
        bulk ? StagingMethods.WRITE_BULK : StagingMethods.WRITE,
        request,
        () -> request.toBuilder().setRelay(true).build(),
        timeout,
        repeatable,
        ShardWrite::redirectOf);
  }

  private static @Nullable Redirect redirectOf(WriteReply reply) {
    return reply.hasRedirect() ? reply.getRedirect() : null;
  }

  private Optional<WriteResult> refuse(Part part, WriteResult refusal) {
    part.places.build().forEach(place -> whole.results()[place] = refusal);
    return Optional.of(refusal);
  }

  private boolean isUrgent(Change change) {
    GroupSpec group = whole.configuration().group(change.group());
    return change instanceof Change.Delete
        || (group != null
            && group.canHide()
            && switch (change) {
              case Change.Announce _ -> true;
              case Change.Put put -> group.hides(put.fields());
              case Change.Amend amend -> group.hides(amend.fields());
              case Change.Expect expect -> group.hides(expect.fields());
              case Change.Patch patch -> group.hides(patch.fields());
              default -> false;
            });
  }
}
