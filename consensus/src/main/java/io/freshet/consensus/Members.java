package io.freshet.consensus;

import io.freshet.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The nodes of a group, sorted. A learner receives the log but is no part of any majority. */
public record Members(List<NodeId> voters, List<NodeId> learners) {
  /** A node is a learner until its replacement is complete and its former incarnation is gone. */
  static Members of(List<Member> members, List<Member> voting) {
    List<NodeId> voters = new ArrayList<>();
    List<NodeId> learners = new ArrayList<>();
    members.stream()
        .collect(Collectors.groupingBy(Member::node, TreeMap::new, Collectors.toList()))
        .forEach((node, lives) -> {
          boolean votes = lives.size() == 1 && voting.contains(lives.getFirst());
          (votes ? voters : learners).add(node);
        });
    return new Members(List.copyOf(voters), List.copyOf(learners));
  }
}
