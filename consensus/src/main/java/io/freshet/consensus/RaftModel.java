package io.freshet.consensus;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Endpoint;
import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.Membership;
import io.freshet.consensus.wire.MembershipChange;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Turns the library's entries and memberships into ours and back. Payloads are never copied. */
final class RaftModel {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  /** The operation of the entry that opens a term. */
  static final Object NEW_TERM = "new term";

  private RaftModel() {}

  static Entry toWire(LogEntry entry) {
    Entry.Builder wire = Entry.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
    if (entry.getOperation() instanceof ByteString data) {
      wire.setData(data);
    } else if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      wire.setChange(
          MembershipChange.newBuilder()
              .setKind(
                  switch (change.getMode()) {
                    case ADD_LEARNER -> MembershipChange.Kind.ADD_LEARNER;
                    case ADD_OR_PROMOTE_TO_FOLLOWER -> MembershipChange.Kind.PROMOTE;
                    case REMOVE_MEMBER -> MembershipChange.Kind.REMOVE;
                  })
              .setSubject(((Member) change.getEndpoint()).toWire())
              .setResult(
                  membership(entry.getIndex(), change.getMembers(), change.getVotingMembers())));
    }
    return wire.build();
  }

  static LogEntry fromWire(Entry entry) {
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(entry.getIndex())
        .setTerm(entry.getTerm())
        .setOperation(
            switch (entry.getContentCase()) {
              case DATA -> entry.getData();
              case CHANGE -> operation(entry.getChange());
              case CONTENT_NOT_SET -> NEW_TERM;
            })
        .build();
  }

  private static UpdateRaftGroupMembersOp operation(MembershipChange change) {
    RaftGroupMembersView result = view(change.getResult());
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMode(mode(change.getKind()))
        .setEndpoint(Member.of(change.getSubject()))
        .setMembers(result.getMembers())
        .setVotingMembers(result.getVotingMembers())
        .build();
  }

  static MembershipChangeMode mode(MembershipChange.Kind kind) {
    return switch (kind) {
      case ADD_LEARNER -> MembershipChangeMode.ADD_LEARNER;
      case PROMOTE -> MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
      case REMOVE -> MembershipChangeMode.REMOVE_MEMBER;
      case UNRECOGNIZED -> throw new IllegalStateException("an unknown membership change");
    };
  }

  static Membership membership(
      long index, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
    Membership.Builder wire = Membership.newBuilder().setIndex(index);
    for (RaftEndpoint member : members) {
      Endpoint endpoint = ((Member) member).toWire();
      if (voters.contains(member)) {
        wire.addVoters(endpoint);
      } else {
        wire.addLearners(endpoint);
      }
    }
    return wire.build();
  }

  static RaftGroupMembersView view(Membership membership) {
    List<RaftEndpoint> voters = new ArrayList<>();
    membership.getVotersList().forEach(voter -> voters.add(Member.of(voter)));
    List<RaftEndpoint> all = new ArrayList<>(voters);
    membership.getLearnersList().forEach(learner -> all.add(Member.of(learner)));
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(membership.getIndex())
        .setMembers(all)
        .setVotingMembers(voters)
        .build();
  }

  /** To the library, a snapshot is only its manifest. */
  static SnapshotEntry snapshot(Checkpoint checkpoint) {
    return FACTORY
        .createSnapshotEntryBuilder()
        .setIndex(checkpoint.getIndex())
        .setTerm(checkpoint.getTerm())
        .setGroupMembersView(view(checkpoint.getMembers()))
        .setSnapshotChunks(List.of())
        .build();
  }
}
