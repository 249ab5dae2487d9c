package io.freshet.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.consensus.Journal.Position;
import io.freshet.runtime.Disk;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Simulated nodes with the same groups open, and a record of what must stay true of each. */
final class TestCluster {
  static final String GROUP = "main";

  /** Small enough that tests reach checkpoints and copies within a few hundred entries. */
  static final long HEAP_BYTES = 1 << 20;

  /** What has been applied, acknowledged and read in one group. */
  static final class History {
    final Map<Long, Long> hashes = new HashMap<>();
    long seen;
    long acknowledged;
    long reads;
  }

  private record Host(Consensus consensus, Map<String, Replica<Journal, Position>> replicas) {}

  final World world;
  final List<NodeId> founders;
  final List<String> violations = new ArrayList<>();

  /** How many unwritten entries fill a machine that is made from now on. */
  int machineRoom = Integer.MAX_VALUE;

  private final Map<String, History> histories = new LinkedHashMap<>();
  private final Map<NodeId, Host> hosts = new LinkedHashMap<>();
  private List<NodeId> desired = List.of();

  TestCluster(World world, int founderCount, String... groups) {
    this.world = world;
    this.founders = IntStream.range(0, founderCount).mapToObj(TestCluster::id).toList();
    for (String group : groups) {
      histories.put(group, new History());
    }
    founders.forEach(this::start);
  }

  static TestCluster ofThree() {
    TestCluster cluster = new TestCluster(new World(1), 3, GROUP);
    cluster.write(1);
    cluster.world.runFor(Duration.ofSeconds(2));
    return cluster;
  }

  static NodeId id(int number) {
    return new NodeId("n" + number);
  }

  SimulatedNode node(NodeId id) {
    return world.node(id);
  }

  /** Starts a new process. It always names the founders, as a node with a wiped disk would. */
  void start(NodeId id) {
    node(id).setHeapBytes(HEAP_BYTES);
    Host host = new Host(new Consensus(node(id).restart()), new LinkedHashMap<>());
    hosts.put(id, host);
    histories.keySet().forEach(group -> open(id, group));
  }

  void open(NodeId id, String group) {
    Replica<Journal, Position> replica =
        consensus(id)
            .open(
                group,
                founders,
                store ->
                    new Journal(store, at -> agree(group, at))
                        .withRoom(machineRoom, node(id).environment().loop()::execute));
    replica.reconcile(desired);
    hosts.get(id).replicas().put(group, replica);
  }

  private void agree(String group, Position position) {
    Long earlier = history(group).hashes.putIfAbsent(position.count(), position.hash());
    if (earlier != null && earlier != position.hash()) {
      violations.add(group + " has two entries at " + position.count() + ", at " + world.now());
    }
  }

  void reconcile(List<NodeId> nodes) {
    desired = nodes;
    hosts.values().forEach(host -> host.replicas().values().forEach(r -> r.reconcile(nodes)));
  }

  Consensus consensus(NodeId id) {
    return hosts.get(id).consensus();
  }

  History history(String group) {
    return histories.get(group);
  }

  Replica<Journal, Position> replica(NodeId id) {
    return replica(id, GROUP);
  }

  Replica<Journal, Position> replica(NodeId id, String group) {
    return hosts.get(id).replicas().get(group);
  }

  /** The running nodes that think they lead. */
  List<NodeId> leaders(String group) {
    return hosts.keySet().stream()
        .filter(id -> node(id).isUp() && !node(id).isPaused() && replica(id, group).isLeader())
        .toList();
  }

  NodeId awaitLeader(String group) {
    world.runUntil(() -> leaders(group).size() == 1);
    return leaders(group).getFirst();
  }

  NodeId leader() {
    return awaitLeader(GROUP);
  }

  List<NodeId> followers() {
    NodeId leader = leader();
    return replica(leader).members().voters().stream().filter(id -> !id.equals(leader)).toList();
  }

  /** Proposes an entry, which must come after all that was acknowledged or read before. */
  CompletableFuture<Position> propose(NodeId at, String group, int bytes) {
    byte[] entry = new byte[bytes];
    world.random().nextBytes(entry);
    History history = history(group);
    long before = history.seen;
    return replica(at, group)
        .propose(ByteString.copyFrom(entry))
        .thenApply(position -> {
          history.acknowledged++;
          see(group, position.count(), before + 1);
          return position;
        });
  }

  /** Reads the head, which must reflect all that was acknowledged or read before. */
  CompletableFuture<Void> read(NodeId at, String group) {
    Replica<Journal, Position> replica = replica(at, group);
    long before = history(group).seen;
    return replica
        .readBarrier()
        .thenRun(() -> {
          history(group).reads++;
          see(group, replica.machine().head().count(), before);
        });
  }

  private void see(String group, long count, long least) {
    if (count < least) {
      violations.add(group + " went back from " + least + " to " + count + ", at " + world.now());
    }
    history(group).seen = Math.max(history(group).seen, count);
  }

  /** Writes entries of 1,000 bytes, one after another. */
  void write(int count) {
    for (int i = 0; i < count; i++) {
      world.await(propose(leader(), GROUP, 1000));
    }
  }

  /** Waits until exactly these nodes vote and answer, and checks that each holds all the data. */
  void assertConverges(String group, List<NodeId> nodes) {
    Members expected = new Members(nodes.stream().sorted().toList(), List.of());
    world.runUntil(() ->
        leaders(group).size() == 1
            && nodes.stream()
                .map(id -> replica(id, group))
                .allMatch(r -> r.members().equals(expected) && r.leader() != null));
    Position last = world.await(propose(awaitLeader(group), group, 10));
    for (NodeId id : nodes) {
      Replica<Journal, Position> replica = replica(id, group);
      world.runUntil(() -> replica.machine() != null && replica.machine().head().equals(last));
      assertThat(replica.machine().recomputed()).isEqualTo(last);
    }
    assertThat(violations).isEmpty();
  }

  void assertConverges() {
    assertConverges(GROUP, founders);
  }

  double count(NodeId id, String counter) {
    return node(id).environment().meters().counter("freshet.raft." + counter).count();
  }

  List<String> segments(NodeId id) {
    return node(id).disk().files().stream().filter(name -> name.startsWith("raft/log/")).toList();
  }

  /** The note by which a running node's next process may prove its disk. */
  Disk.Note note(NodeId id) {
    return node(id).environment().disk().note("disk-proof-v1 " + id.address());
  }
}
