package io.freshet.staging.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.staging.leader.Admission.Write;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.shard.Rewrites;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Cuts a write down to what its window has room for. The other changes are answered as those that
 * found their log entry full, so the sender's gateway sends them again at once.
 */
final class WriteStart {
  private WriteStart() {}

  /**
   * Neighbouring changes of one item stay together, as an atomic write needs.
   *
   * @param leastChanges so many go in any case
   */
  static Write of(Write whole, Window window, int leastChanges) {
    Multiset<Integer> units = HashMultiset.create();
    long trialRoom = window.trialRoom();
    ByteReader in = new ByteReader(whole.batch().getChanges());
    ItemId last = null;
    for (int count = 0; in.hasMore(); count++) {
      int start = in.position();
      Change change = ChangeCodec.read(in);
      if (trialRoom <= 0 && count >= leastChanges && !change.id().equals(last)) {
        return firstChanges(whole, count, start, new IndexWork(units, whole.work().dearKinds()));
      }
      int kind = IndexWork.kindOf(change);
      int more = IndexWork.unitsOf(in.position() - start);
      units.add(kind, more);
      trialRoom -= Math.clamp(units.count(kind) - window.shownRoom(kind), 0, more);
      last = change.id();
    }
    return whole;
  }

  private static Write firstChanges(Write whole, int count, int bytes, IndexWork work) {
    WriteRequest.Builder request = whole.request().toBuilder();
    request.setUrgent(Math.min(request.getUrgent(), count));
    request
        .getBatchBuilder()
        .setCount(count)
        .setChanges(whole.batch().getChanges().substring(0, bytes));
    CompletableFuture<WriteReply> reply = new CompletableFuture<>();
    var _ =
        reply.whenComplete((answer, failure) -> {
          if (failure != null) {
            whole.reply().completeExceptionally(failure);
          } else {
            whole.reply().complete(withRestCut(answer, whole.batch().getCount() - count));
          }
        });
    return new Write(
        request.build(),
        work,
        reply,
        whole.arrivedNanos(),
        whole.deadlineNanos(),
        whole.takesBefore());
  }

  private static WriteReply withRestCut(WriteReply answer, int rest) {
    if (answer.hasRedirect() || !answer.getThrottled().isEmpty()) {
      return answer;
    }
    ByteWriter cuts = new ByteWriter(64 * rest);
    for (int i = 0; i < rest; i++) {
      ChangeCodec.write(cuts, Rewrites.CUT);
    }
    return answer.toBuilder()
        .setDecisions(answer.getDecisions().concat(cuts.toByteString()))
        .build();
  }
}
