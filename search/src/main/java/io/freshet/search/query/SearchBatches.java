package io.freshet.search.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.freshet.model.Cut;
import io.freshet.runtime.Futures;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.Gathered;
import io.freshet.search.query.route.OpenCalls;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.route.Timetable;
import io.freshet.search.query.wire.FetchBatch;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RankBatch;
import io.freshet.search.query.wire.RankQuestion;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.Standing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins the questions of the searches that share a read of the cut, so that each node gets one call
 * for them all and gives one reply. Such searches rank in one turn of the loop, and so they also
 * fetch their hits in one.
 *
 * <p>A node turns down a member that is costly or fails. That one is then asked alone, so it holds
 * up the others only for a moment. On the loop only.
 */
final class SearchBatches {
  /** Bounds a reply, and the time for which a node works on one call. */
  private static final int MOST_MEMBERS = 64;

  private static final int MOST_DEPTH = 200;
  private static final int MOST_SEARCH_BYTES = 64 << 10;

  private final ReplicaChooser replicas;
  private final ViewLeases leases;
  private final SharedReads reads;
  private final Timetable timetable;

  /** A batch is answered whole, so a flood's searches must not share one with others. */
  private final Map<Standing.Line, IdentityHashMap<Cut, Batch>> rankings =
      new EnumMap<>(Standing.Line.class);

  private final IdentityHashMap<Cut, Batch> fetches = new IdentityHashMap<>();

  /**
   * @param alone makes its call for some of the shards
   * @param shared makes its part of a batch
   * @param search null for a fetch
   */
  private record Member(
      Attempt attempt,
      BitSet shards,
      Function<BitSet, QueryRequest.Builder> alone,
      Function<BitSet, QueryRequest.Builder> shared,
      @Nullable Search search,
      int mergedDepth,
      CompletableFuture<Gathered> answer) {}

  SearchBatches(
      ReplicaChooser replicas, ViewLeases leases, SharedReads reads, Timetable timetable) {
    this.timetable = timetable;
    this.reads = reads;
    this.replicas = replicas;
    this.leases = leases;
  }

  /** A large question or answer would delay the others, and gains nothing from a shared packet. */
  static boolean suits(SearchRequest request) {
    return !request.partial()
        && request.search().getDepth() <= MOST_DEPTH
        && request.search().getSerializedSize() <= MOST_SEARCH_BYTES;
  }

  /**
   * Ranks in every shard.
   *
   * @param mergedDepth how many of all the nodes' hits are kept
   * @param alone makes the same question as a call of its own
   */
  CompletableFuture<Gathered> rank(
      Attempt attempt,
      BitSet shards,
      Search search,
      int mergedDepth,
      Function<BitSet, RankQuestion> question,
      Function<BitSet, QueryRequest.Builder> alone) {
    return join(
        rankings.computeIfAbsent(search.getStanding().getLine(), _ -> new IdentityHashMap<>()),
        new Member(
            attempt,
            shards,
            alone,
            some -> QueryRequest.newBuilder().setRank(question.apply(some)),
            search,
            mergedDepth,
            new CompletableFuture<>()));
  }

  CompletableFuture<Gathered> fetch(
      Attempt attempt,
      BitSet shards,
      Function<BitSet, QueryRequest.Builder> shared,
      Function<BitSet, QueryRequest.Builder> alone) {
    return join(
        fetches, new Member(attempt, shards, alone, shared, null, 0, new CompletableFuture<>()));
  }

  private CompletableFuture<Gathered> join(IdentityHashMap<Cut, Batch> forming, Member member) {
    Cut cut = member.attempt().cut();
    Batch batch = forming.get(cut);
    if (batch == null || batch.members.size() == MOST_MEMBERS) {
      Batch next = new Batch();
      forming.put(cut, next);
      replicas
          .loop()
          .execute(() -> {
            forming.remove(cut, next);
            next.send();
          });
      batch = next;
    }
    batch.members.add(member);
    return member.attempt().calls().add(member.answer());
  }

  private Scatter alone(Member member) {
    Scatter scatter = new Scatter(replicas, member.attempt(), member.alone());
    return member.search() == null ? scatter : scatter.sharedBy(SearchRun.lot(member.attempt()));
  }

  private final class Batch {
    final List<Member> members = new ArrayList<>();
    private final OpenCalls calls = new OpenCalls();
    private int waiting;

    void send() {
      members.removeIf(member -> member.answer().isDone());
      if (!members.isEmpty() && members.getFirst().search() != null) {
        timetable.runsUntil(members.getFirst().answer());
      }
      if (members.size() == 1) {
        Member only = members.getFirst();
        Futures.forward(alone(only).askThroughRelays(only.shards()), only.answer());
      } else if (!members.isEmpty()) {
        sendTogether();
      }
    }

    private void sendTogether() {
      Attempt first = members.getFirst().attempt();
      long deadline = first.deadlineNanos();
      int failures = 0;
      BitSet shards = new BitSet();
      waiting = members.size();
      for (Member member : members) {
        deadline += Math.max(0, member.attempt().deadlineNanos() - deadline);
        failures = Math.max(failures, member.attempt().earlierFailures());
        shards.or(member.shards());
        member.answer().whenComplete((_, _) -> left());
      }
      boolean mayDetour = members.stream().anyMatch(member -> member.attempt().mayDetour());
      Attempt attempt =
          new Attempt(first.map(), first.cut(), deadline, failures, calls, mayDetour, 0);
      if (members.getFirst().search() == null) {
        fetch(attempt, shards);
        return;
      }
      CompletableFuture<Gathered> ranked = rank(attempt, shards);
      if (!replicas.isWide(attempt.map())) {
        reads.rankingUntil(members.size(), ranked);
      }
      failAllWith(ranked.thenAccept(this::deal));
    }

    private void failAllWith(CompletableFuture<?> step) {
      step.exceptionally(failure -> {
        members.forEach(member -> member.answer().completeExceptionally(failure));
        return null;
      });
    }

    private void left() {
      if (--waiting == 0) {
        calls.abandon();
      }
    }

    private CompletableFuture<Gathered> rank(Attempt attempt, BitSet shards) {
      ViewLeases.Lease lease = leases.new Lease(attempt, shards);
      if (!replicas.isWide(attempt.map())) {
        return new Scatter(
                replicas,
                attempt,
                some ->
                    questionsIn(some)
                        .setLot(SearchRun.lot(attempt))
                        .setHoldMillis(lease.millisForCall()))
            .ask(shards)
            .whenComplete((_, _) -> lease.end());
      }
      return ranking(attempt, lease).askThroughRelays(shards).whenComplete((_, _) -> lease.end());
    }

    private QueryRequest.Builder questionsIn(BitSet shards) {
      RankBatch.Builder batch = RankBatch.newBuilder();
      members.forEach(member -> batch.addQuestions(member.shared().apply(shards).getRank()));
      return QueryRequest.newBuilder().setRankBatch(batch);
    }

    /** Each search is encoded once, for all nodes. */
    private Scatter ranking(Attempt attempt, ViewLeases.Lease lease) {
      List<ByteString> searches =
          Lists.transform(members, member -> requireNonNull(member.search()).toByteString());
      QueryRequest call =
          QueryRequest.newBuilder()
              .setRankBatch(RankBatch.newBuilder().addAllSearches(searches))
              .setMergedDepth(members.stream().mapToInt(Member::mergedDepth).max().orElseThrow())
              .setLot(timetable.hasSeat() ? timetable.lotOfTurn() : SearchRun.lot(attempt))
              .build();
      return new Scatter(
              replicas, attempt, _ -> call.toBuilder().setHoldMillis(lease.millisForCall()))
          .sharedBy(call.getLot());
    }

    /** Each member waits only for the nodes that have its own hits. */
    private void fetch(Attempt attempt, BitSet shards) {
      List<Scatter.Part> parts = new Scatter(replicas, attempt, this::fetchesIn).askInParts(shards);
      for (int place = 0; place < members.size(); place++) {
        int number = place;
        Member member = members.get(number);
        List<Scatter.Part> own =
            parts.stream().filter(part -> part.shards().intersects(member.shards())).toList();
        failAllWith(
            Scatter.whole(own).thenAccept(all -> give(member, repliesFor(number, all), all)));
      }
      if (!replicas.isWide(attempt.map())) {
        reads.rankingUntil(members.size(), Scatter.whole(parts));
      }
    }

    private List<QueryReply> repliesFor(int member, Gathered all) {
      List<QueryReply> replies = new ArrayList<>();
      for (QueryReply node : all.replies()) {
        node.getMembersList().stream()
            .filter(reply -> reply.getMember() == member)
            .forEach(replies::add);
      }
      return replies;
    }

    private QueryRequest.Builder fetchesIn(BitSet shards) {
      FetchBatch.Builder batch = FetchBatch.newBuilder();
      for (int number = 0; number < members.size(); number++) {
        Member member = members.get(number);
        if (member.shards().intersects(shards)) {
          batch.addMembers(member.shared().apply(shards).getFetch().toBuilder().setMember(number));
        }
      }
      return QueryRequest.newBuilder().setFetchBatch(batch);
    }

    private List<List<QueryReply>> byMember(List<QueryReply> ofNodes) {
      List<List<QueryReply>> replies = new ArrayList<>();
      members.forEach(_ -> replies.add(new ArrayList<>()));
      for (QueryReply node : ofNodes) {
        node.getMembersList().forEach(reply -> replies.get(reply.getMember()).add(reply));
      }
      return replies;
    }

    private void deal(Gathered all) {
      List<List<QueryReply>> replies = byMember(all.replies());
      for (int number = 0; number < members.size(); number++) {
        give(members.get(number), replies.get(number), all);
      }
    }

    private void give(Member member, List<QueryReply> replies, Gathered all) {
      BitSet missing = (BitSet) all.missing().clone();
      missing.and(member.shards());
      BitSet turnedDown = new BitSet();
      replies.removeIf(reply -> {
        boolean refused = reply.getRefusal() != QueryReply.Refusal.NONE;
        if (refused) {
          reply.getShardsList().forEach(turnedDown::set);
        }
        return refused;
      });
      turnedDown.and(member.shards());
      Gathered own = new Gathered(replies, missing, all.obstacle());
      if (turnedDown.isEmpty() || !missing.isEmpty()) {
        member.answer().complete(own);
      } else {
        Futures.forward(alone(member).ask(turnedDown).thenApply(own::plus), member.answer());
      }
    }
  }
}
