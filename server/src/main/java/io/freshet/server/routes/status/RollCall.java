package io.freshet.server.routes.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.freshet.control.ClusterMap;
import io.freshet.control.ControlStatus;
import io.freshet.control.NodeInfo;
import io.freshet.control.recovery.Prospect;
import io.freshet.control.recovery.Recovery;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the controllers that are missing while they have no leader. The map cannot tell then, since
 * only a leader marks a node as down.
 */
public final class RollCall {
  private static final Rpc.Method<Empty, Empty> METHOD =
      new Rpc.Method<>("node.present", Empty.parser(), Empty.parser());
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private RollCall() {}

  public static void serve(Rpc rpc) {
    rpc.serve(METHOD, (_, empty) -> completedFuture(empty));
  }

  static CompletableFuture<List<String>> problems(
      Rpc rpc, Recovery recovery, ClusterMap map, ControlStatus control) {
    if (control.leader() != null) {
      return completedFuture(List.of());
    }
    return Futures.all(control.controllers().stream().map(id -> answers(rpc, id)).toList())
        .thenApply(present -> describe(map, control.controllers(), present))
        .thenCombine(
            recovery.glance().thenApply(RollCall::remedy).exceptionally(_ -> List.of()),
            (absent, remedy) -> Stream.concat(absent.stream(), remedy.stream()).toList());
  }

  private static List<String> remedy(Prospect prospect) {
    if (!prospect.isRemedy()) {
      return List.of();
    }
    if (prospect.isUnfinished()) {
      return List.of("a recovery of the control group did not finish: run `freshet recover` again");
    }
    String emptied =
        prospect.emptied().isEmpty()
            ? ""
            : " The stores of its members on " + Prospect.named(prospect.emptied()) + " are gone.";
    return List.of(
        "the control group has lost its majority, and every shard still has its own."
            + emptied
            + " If the lost members cannot come back with their disks, run `freshet recover`");
  }

  private static CompletableFuture<Boolean> answers(Rpc rpc, NodeId node) {
    return rpc.call(node, METHOD, Empty.getDefaultInstance(), TIMEOUT)
        .handle((_, failure) -> failure == null);
  }

  private static List<String> describe(ClusterMap map, List<NodeId> asked, List<Boolean> present) {
    List<String> problems = new ArrayList<>();
    for (int i = 0; i < asked.size(); i++) {
      if (!present.get(i)) {
        NodeInfo node = map.nodes().get(asked.get(i));
        String url = node == null || node.url().isEmpty() ? "" : " at " + node.url();
        problems.add("node " + asked.get(i) + url + " does not answer");
      }
    }
    int missing = problems.size();
    if (missing > 0 && 2 * missing >= asked.size()) {
      problems.addFirst(
          "searches fail, since this node reaches only %d of the %d nodes of the control group"
              .formatted(asked.size() - missing, asked.size()));
    }
    return problems;
  }
}
