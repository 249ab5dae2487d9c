package io.freshet.consensus;

import static io.freshet.consensus.RaftModel.FACTORY;

import io.freshet.consensus.wire.Append;
import io.freshet.consensus.wire.AppendReply;
import io.freshet.consensus.wire.Candidacy;
import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.GroupMessage;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;

/** Turns the library's messages into ours and back. */
final class RaftMessages {
  private RaftMessages() {}

  /** Fills in the body of a message. An append is cut to the size limit, which is always safe. */
  static void encode(RaftMessage message, GroupMessage.Builder out) {
    switch (message) {
      case AppendEntriesRequest m -> out.setAppend(append(m));
      case AppendEntriesSuccessResponse m ->
          out.setAccepted(
              reply(
                  m.getLastLogIndex(),
                  m.getQuerySequenceNumber(),
                  m.getFlowControlSequenceNumber()));
      case AppendEntriesFailureResponse m ->
          out.setRefused(
              reply(
                  m.getExpectedNextIndex(),
                  m.getQuerySequenceNumber(),
                  m.getFlowControlSequenceNumber()));
      case PreVoteRequest m -> out.setPreVote(candidacy(m.getLastLogIndex(), m.getLastLogTerm()));
      case PreVoteResponse m -> out.setPreVoteGranted(m.isGranted());
      case VoteRequest m ->
          out.setVote(candidacy(m.getLastLogIndex(), m.getLastLogTerm()).setSticky(m.isSticky()));
      case VoteResponse m -> out.setVoteGranted(m.isGranted());
      case TriggerLeaderElectionRequest m ->
          out.setTakeOver(candidacy(m.getLastLogIndex(), m.getLastLogTerm()));
      default -> throw new IllegalArgumentException("no wire form for " + message);
    }
  }

  private static Append.Builder append(AppendEntriesRequest request) {
    Append.Builder append =
        Append.newBuilder()
            .setPreviousIndex(request.getPreviousLogIndex())
            .setPreviousTerm(request.getPreviousLogTerm())
            .setCommit(request.getCommitIndex())
            .setQuery(request.getQuerySequenceNumber())
            .setFlow(request.getFlowControlSequenceNumber());
    long bytes = 0;
    for (LogEntry entry : request.getLogEntries()) {
      Entry wire = RaftModel.toWire(entry);
      append.addEntries(wire);
      bytes += wire.getSerializedSize();
      if (bytes >= Limits.MESSAGE_BYTES) {
        break;
      }
    }
    return append;
  }

  private static AppendReply.Builder reply(long index, long query, long flow) {
    return AppendReply.newBuilder().setIndex(index).setQuery(query).setFlow(flow);
  }

  private static Candidacy.Builder candidacy(long lastIndex, int lastTerm) {
    return Candidacy.newBuilder().setLastIndex(lastIndex).setLastTerm(lastTerm);
  }

  static RaftMessage decode(Member sender, GroupMessage in) {
    String group = in.getGroup();
    int term = in.getTerm();
    return switch (in.getKindCase()) {
      case APPEND ->
          FACTORY
              .createAppendEntriesRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogIndex(in.getAppend().getPreviousIndex())
              .setPreviousLogTerm(in.getAppend().getPreviousTerm())
              .setLogEntries(
                  in.getAppend().getEntriesList().stream().map(RaftModel::fromWire).toList())
              .setCommitIndex(in.getAppend().getCommit())
              .setQuerySequenceNumber(in.getAppend().getQuery())
              .setFlowControlSequenceNumber(in.getAppend().getFlow())
              .build();
      case ACCEPTED ->
          FACTORY
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(in.getAccepted().getIndex())
              .setQuerySequenceNumber(in.getAccepted().getQuery())
              .setFlowControlSequenceNumber(in.getAccepted().getFlow())
              .build();
      case REFUSED ->
          FACTORY
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(in.getRefused().getIndex())
              .setQuerySequenceNumber(in.getRefused().getQuery())
              .setFlowControlSequenceNumber(in.getRefused().getFlow())
              .build();
      case PRE_VOTE ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(in.getPreVote().getLastIndex())
              .setLastLogTerm(in.getPreVote().getLastTerm())
              .build();
      case PRE_VOTE_GRANTED ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setGranted(in.getPreVoteGranted())
              .build();
      case VOTE ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(in.getVote().getLastIndex())
              .setLastLogTerm(in.getVote().getLastTerm())
              .setSticky(in.getVote().getSticky())
              .build();
      case VOTE_GRANTED ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setGranted(in.getVoteGranted())
              .build();
      case TAKE_OVER ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(in.getTakeOver().getLastIndex())
              .setLastLogTerm(in.getTakeOver().getLastTerm())
              .build();
      case PING, PONG, KIND_NOT_SET ->
          throw new IllegalArgumentException("not for the library: " + in.getKindCase());
    };
  }
}
