package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Finds the nodes that a fault is aimed at. Among equals, the seed decides. */
final class Victims {
  private final Nodes nodes;
  private final Operator operator;
  private final Random random;

  Victims(Nodes nodes, Operator operator, Random random) {
    this.nodes = nodes;
    this.operator = operator;
    this.random = random;
  }

  int any() {
    return any(nodes.all());
  }

  int withRole(String role) {
    return any(nodes.withRole(role));
  }

  int stagingOtherThan(Integer... excluded) {
    return withRoleOtherThan("staging", excluded);
  }

  int withRoleOtherThan(String role, Integer... excluded) {
    return any(
        nodes.withRole(role).stream().filter(it -> !List.of(excluded).contains(it)).toList());
  }

  /** Two of the three staging nodes, and two of the three control nodes. */
  List<Integer> majority() {
    int spared = random.nextInt(3);
    List<Integer> staging = nodes.withRole("staging");
    List<Integer> control = nodes.withRole("control");
    return Stream.concat(staging.stream(), control.stream())
        .filter(node -> !node.equals(staging.get(spared)) && !node.equals(control.get(spared)))
        .distinct()
        .toList();
  }

  boolean holdsStagingReplica(int node) {
    return operator
        .awaitAnswer("/v1/status")
        .path("shards")
        .findValues("staging")
        .toString()
        .contains(nodes.address(node));
  }

  int searchCopy() {
    JsonNode shards = operator.awaitAnswer("/v1/status").path("shards");
    String copies = shards.findValues("search").toString();
    return any(nodes.all().stream().filter(node -> copies.contains(nodes.address(node))).toList());
  }

  int shardLeader() {
    return leaderOf(random.nextInt(nodes.withRole("staging").size()));
  }

  int leaderOf(int shard) {
    return find(
        "a leader of shard " + shard, () -> operator.status().at("/shards/" + shard + "/leader"));
  }

  /** Takes the leader from a status at hand if that names one, which saves time. */
  int leaderOf(int shard, JsonNode status) {
    return nodes
        .named(status.at("/shards/" + shard + "/leader").asString(""))
        .orElseGet(() -> leaderOf(shard));
  }

  int controlLeader() {
    return find("a control leader", () -> operator.status().at("/control/leader"));
  }

  int connector(String source) {
    return find(
        "a node to run " + source,
        () ->
            operator
                .get("/v1/sources")
                .path("sources")
                .valueStream()
                .filter(entry -> entry.path("name").asString().equals(source))
                .findFirst()
                .orElse(MissingNode.getInstance())
                .path("node"));
  }

  private int find(String what, Supplier<JsonNode> address) {
    List<Integer> found = new ArrayList<>();
    operator.await(
        what,
        () -> {
          nodes.named(address.get().asString("")).ifPresent(found::add);
          return !found.isEmpty();
        });
    return found.getFirst();
  }

  private int any(List<Integer> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
