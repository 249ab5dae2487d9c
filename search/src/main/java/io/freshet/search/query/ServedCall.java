package io.freshet.search.query;

import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexView;
import io.freshet.search.index.records.LargeReads;
import io.freshet.search.query.execute.fetch.RecordFetcher;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.RefusedException;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FetchQuestion;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryReply.Refusal;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RankBatch;
import io.freshet.search.query.wire.RankQuestion;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.ShardItem;
import io.freshet.search.query.wire.Standing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call that a search node has taken, from its place in the queue to its reply. It asks one
 * question, or one for each member of a batch. It is begun on the loop, and runs on query threads.
 */
final class ServedCall {
  private static final Logger LOG = LoggerFactory.getLogger(ServedCall.class);

  /** No gateway has reserved room for a batch's reply. */
  private static final int MOST_BYTES_OF_A_MEMBER = 256 << 10;

  /** What a node's calls share. */
  record Workshop(
      LongSupplier clock,
      CallQueue queue,
      Ranker ranker,
      RecentWaits waits,
      RankingLoad load,
      LargeReads reads) {}

  private interface Work {
    void answer(QueryReply.Builder reply) throws IOException;
  }

  private final Workshop node;
  private final QueryRequest request;
  private final SortedMap<Integer, IndexView> views;
  private final QueryReply.Builder envelope;
  private final Runnable whenEnded;
  private final CompletableFuture<QueryReply> answer = new CompletableFuture<>();
  private final List<Deadline> deadlines = new ArrayList<>();
  private final AtomicInteger unfinished;
  private final long arrivedNanos;

  /** Until its first question began. The rest of a batch waits for that one, which is no queue. */
  private int waitedMicros;

  /**
   * @param views by shard; the caller holds them until {@code whenEnded} runs
   * @param envelope the reply so far
   */
  ServedCall(
      Workshop node,
      QueryRequest request,
      SortedMap<Integer, IndexView> views,
      QueryReply.Builder envelope,
      Runnable whenEnded) {
    this.node = node;
    this.request = request;
    this.views = views;
    this.envelope = envelope;
    this.whenEnded = whenEnded;
    this.unfinished = new AtomicInteger(questionsOf(request));
    this.arrivedNanos = node.clock().getAsLong();
  }

  static int questionsOf(QueryRequest request) {
    return Math.max(
        1,
        request.getRankBatch().getSearchesCount()
            + request.getRankBatch().getQuestionsCount()
            + request.getFetchBatch().getMembersCount());
  }

  static boolean readsById(QueryRequest request) {
    return request.hasRank()
        ? !ShardsInPlay.namedItems(request.getRank().getSearch()).isEmpty()
        : !request.hasRankBatch();
  }

  /** Cancelling the reply stops the work. */
  CompletableFuture<QueryReply> start() {
    switch (request.getQuestionCase()) {
      case RANK -> startRanking(request.getRank());
      case FETCH, QUESTION_NOT_SET -> startFetch(request.getFetch());
      case RANK_BATCH -> startRankings(request.getRankBatch());
      case FETCH_BATCH -> startFetches(request.getFetchBatch().getMembersList());
    }
    answer.whenComplete((_, _) -> deadlines.forEach(Deadline::abandon));
    return answer;
  }

  private void startRanking(RankQuestion question) {
    Deadline deadline = newDeadline();
    Work work = reply -> answer(question, deadline, reply);
    if (!readsById(request)) {
      node.queue()
          .addSearch(
              deadline,
              request.getLot(),
              question.getSearch().getStanding(),
              () -> runAlone(deadline, work));
    } else {
      node.queue().addRead(deadline, () -> runAlone(deadline, work));
    }
  }

  private void startFetch(FetchQuestion question) {
    Deadline deadline = newDeadline();
    Work work = reply -> fetch(question.getFetch(), question.getItemsList(), deadline, reply);
    if (question.getFetch().getMaxBytes() > 0) {
      node.queue().addReservedRead(deadline, () -> runAlone(deadline, work));
    } else {
      node.queue().addRead(deadline, () -> runAlone(deadline, work));
    }
  }

  private void startRankings(RankBatch batch) {
    Standing standing = standingOf(batch);
    for (int place = 0; place < questionsOf(request); place++) {
      int member = place;
      Deadline deadline = newDeadline();
      Work work =
          batch.getQuestionsCount() > 0
              ? reply -> answer(batch.getQuestions(member), deadline, reply)
              : reply -> rank(Search.parseFrom(batch.getSearches(member)), deadline, reply);
      node.queue()
          .addSearch(
              deadline,
              request.getLot(),
              standing,
              () -> runMember(member, standing, deadline, work));
    }
  }

  /** A batch's members all stand in one line. One that cannot be read fails in its turn. */
  private static Standing standingOf(RankBatch batch) {
    try {
      return batch.getSearchesCount() > 0
          ? Search.parseFrom(batch.getSearches(0)).getStanding()
          : batch.getQuestionsCount() > 0
              ? batch.getQuestions(0).getSearch().getStanding()
              : Standing.getDefaultInstance();
    } catch (InvalidProtocolBufferException _) {
      return Standing.getDefaultInstance();
    }
  }

  /** They are so short that a second thread would cost more to wake than it saves. */
  private void startFetches(List<FetchQuestion> members) {
    Deadline deadline = newDeadline();
    Runnable all =
        () -> {
          for (FetchQuestion one : members) {
            Work work = reply -> fetch(one.getFetch(), one.getItemsList(), deadline, reply);
            runMember(one.getMember(), Standing.getDefaultInstance(), deadline, work);
          }
        };
    node.queue().addRead(deadline, all);
  }

  private void runAlone(Deadline deadline, Work work) {
    QueryReply.Builder reply = envelope.clone().setWaitedMicros(began());
    try {
      time(work, deadline, reply);
      answer.complete(reply.addAllShards(views.keySet()).build());
    } catch (CallQueue.PutOff later) {
      throw later;
    } catch (RefusedException e) {
      answer.complete(QueryReply.newBuilder().setRefusal(e.refusal()).build());
    } catch (IOException | RuntimeException e) {
      // A query may meet damage. Another replica answers, so the node stays up.
      LOG.warn("A query failed on shards {}", views.keySet(), e);
      answer.completeExceptionally(new UnavailableException("the query failed: " + e));
    }
    whenEnded.run();
  }

  /**
   * A member that is costly, large or fails is turned down. Asked alone, it shows what is wrong.
   */
  private void runMember(int member, Standing standing, Deadline deadline, Work work) {
    QueryReply.Builder reply = QueryReply.newBuilder();
    int waited = began();
    deadline.after(
        node.queue().costlyAfter(standing),
        () -> {
          throw new CallQueue.PutOff();
        });
    try {
      time(work, deadline, reply);
    } catch (IOException | RuntimeException _) {
      reply.clear().setRefusal(Refusal.TOO_SLOW);
    }
    if (reply.build().getSerializedSize() > MOST_BYTES_OF_A_MEMBER) {
      reply.clear().setRefusal(Refusal.TOO_LARGE);
    }
    reply
        .setMember(member)
        .setIndexIsReplaced(envelope.getIndexIsReplaced())
        .setWaitedMicros(waited)
        .addAllShards(views.keySet());
    synchronized (this) {
      envelope.addMembers(reply);
    }
    if (unfinished.decrementAndGet() == 0) {
      answer.complete(envelope.setWaitedMicros(waited).addAllShards(views.keySet()).build());
      whenEnded.run();
    }
  }

  private void time(Work work, Deadline deadline, QueryReply.Builder reply) throws IOException {
    long began = node.clock().getAsLong();
    deadline.check();
    work.answer(reply);
    reply.setWorkedMicros(node.queue().workOf(node.clock().getAsLong() - began) / 1000);
  }

  private void answer(RankQuestion question, Deadline deadline, QueryReply.Builder reply)
      throws IOException {
    rank(question.getSearch(), deadline, reply);
    if (question.hasFetch() && views.size() == request.getShardsCount()) {
      fetch(question.getFetch(), hits(question, reply), deadline, reply);
    }
  }

  private void rank(Search search, Deadline deadline, QueryReply.Builder reply) throws IOException {
    node.ranker().rank(search, request.getShardsList(), views, deadline, reply);
    if (!readsById(request)) {
      node.load().rankedOne();
    }
  }

  private static List<ShardItem> hits(RankQuestion question, QueryReply.Builder reply) {
    List<RankedItem> ranked =
        question.getSearch().hasVector() ? reply.getNeighboursList() : reply.getHitsList();
    return ranked.stream().skip(question.getFirstHit()).map(PageFetch::itemOf).toList();
  }

  private void fetch(
      Fetch fetch, List<ShardItem> items, Deadline deadline, QueryReply.Builder reply) {
    List<ShardItem> held =
        items.stream().filter(item -> views.containsKey(item.getShard())).toList();
    if (!held.isEmpty()) {
      new RecordFetcher(fetch, deadline).fetchInto(reply, held, views, node.reads());
    }
  }

  /** A costly search that starts again has waited for other costly ones, which is no overload. */
  private synchronized int began() {
    if (waitedMicros == 0) {
      long waited = node.clock().getAsLong() - arrivedNanos;
      node.waits().add(waited, questionsOf(request));
      waitedMicros = Math.clamp(waited / 1000, 1, Integer.MAX_VALUE);
    }
    return waitedMicros;
  }

  private Deadline newDeadline() {
    deadlines.add(new Deadline(node.clock(), Duration.ofMillis(request.getTimeoutMillis())));
    return deadlines.getLast();
  }
}
