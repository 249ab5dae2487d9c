package io.freshet.staging.client;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.Atomicity;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.NamedPart;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Requests of one source to one shard that go as one. Each still gets its own answer. */
final class JoinedWrites {
  private record Part(WriteRequest request, CompletableFuture<WriteReply> reply) {
    NamedPart named() {
      return request.getPartsCount() == 1
          ? request.getParts(0)
          : NamedPart.newBuilder().setCount(request.getBatch().getCount()).build();
    }
  }

  private final List<Part> parts = new ArrayList<>();
  private int bytes;

  /**
   * Takedowns and deletes have a queue of their own at the leader, so they stay apart. So do lines
   * before a creation, since the same line of another request may be meant for the new item.
   */
  boolean takes(WriteRequest request) {
    if (parts.isEmpty()) {
      return true;
    }
    WriteRequest first = parts.getFirst().request();
    return first.getSource().equals(request.getSource())
        && first.getPaysDebts() == request.getPaysDebts()
        && first.getUrgent() + request.getUrgent() == 0
        && !joinsAtomicWrites(first.getBatch(), request.getBatch())
        && first.getConfiguration() == request.getConfiguration()
        && first.getBatch().getSplits() == request.getBatch().getSplits();
  }

  /** Two requests for one item must not fail as one, and a batch has one kind of atomicity. */
  private static boolean joinsAtomicWrites(Batch first, Batch next) {
    return first.getAtomicity() != next.getAtomicity()
        || next.getAtomicity() == Atomicity.ALL_OR_NONE;
  }

  CompletableFuture<WriteReply> add(WriteRequest request) {
    parts.add(new Part(request, new CompletableFuture<>()));
    bytes += request.getBatch().getChanges().size();
    return parts.getLast().reply();
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  int bytes() {
    return bytes;
  }

  WriteRequest.Builder request() {
    WriteRequest first = parts.getFirst().request();
    if (parts.size() == 1) {
      return first.toBuilder();
    }
    List<Batch> batches = parts.stream().map(part -> part.request().getBatch()).toList();
    Batch.Builder joined = first.getBatch().toBuilder();
    batches.forEach(batch -> joined.putAllSentFields(batch.getSentFieldsMap()));
    boolean areNamed = parts.stream().anyMatch(part -> part.request().getPartsCount() > 0);
    return first.toBuilder()
        .clearParts()
        .addAllParts(areNamed ? parts.stream().map(Part::named).toList() : List.of())
        .setBatch(
            joined
                .setCount(batches.stream().mapToInt(Batch::getCount).sum())
                .setChanges(ByteString.copyFrom(batches.stream().map(Batch::getChanges).toList())));
  }

  /** A failure or a refusal holds for all. Otherwise each gets its own decisions. */
  boolean answer(WriteReply reply, @Nullable Throwable failure) {
    if (failure != null) {
      parts.forEach(part -> part.reply().completeExceptionally(failure));
    } else if (parts.size() == 1 || !reply.getThrottled().isEmpty()) {
      parts.forEach(part -> part.reply().complete(reply));
    } else {
      ByteReader decisions = new ByteReader(reply.getDecisions());
      for (Part part : parts) {
        int from = decisions.position();
        int to = ChangeCodec.pastResults(decisions, part.request().getBatch().getCount());
        ByteString own = reply.getDecisions().substring(from, to);
        part.reply().complete(reply.toBuilder().setDecisions(own).build());
      }
    }
    return true;
  }
}
