package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Finds where partitions end, from brokers whose {@link Leadership} is proved after the question
 * was put. It needs no right beyond a reader's. One thread uses it.
 */
final class ProvenEnds implements AutoCloseable {
  private final BrokerCalls calls;

  /** Each broker's last answer, until a call to it fails. A late one still counts as dissent. */
  private final Map<Integer, Map<TopicPartition, Leadership.View>> views = new HashMap<>();

  ProvenEnds(Map<String, Object> settings) {
    calls = new BrokerCalls(settings);
  }

  /**
   * @param unproven the partitions that have no end here
   * @param readable for each partition with a replica that its cluster has lost, and that may still
   *     answer clients: how far a consumer of the true leader gets, in spite of open transactions
   */
  record Found(
      Map<TopicPartition, Long> ends,
      Set<TopicPartition> unproven,
      Map<TopicPartition, Long> readable) {}

  /**
   * @param known the partitions, as any one broker has described them
   */
  Found find(Collection<PartitionInfo> known) throws InterruptedException {
    return new Look(known).finish();
  }

  private final class Look {
    private final List<String> names;
    private final Set<TopicPartition> partitions = new HashSet<>();
    private final Map<Integer, Node> asked = new HashMap<>();
    private final Set<Integer> heard = new HashSet<>();
    private final Set<TopicPartition> withLostReplica = new HashSet<>();

    Look(Collection<PartitionInfo> known) {
      names = known.stream().map(PartitionInfo::topic).distinct().toList();
      for (PartitionInfo each : known) {
        partitions.add(new TopicPartition(each.topic(), each.partition()));
        Optional.ofNullable(each.leader()).ifPresent(this::askWhoLeads);
        List.of(each.replicas()).forEach(this::askWhoLeads);
      }
    }

    Found finish() throws InterruptedException {
      calls.await(() -> partitions.stream().allMatch(each -> leader(each).isPresent()));
      views.keySet().retainAll(asked.keySet());
      Map<TopicPartition, Long> ends = ends(partitions, IsolationLevel.READ_UNCOMMITTED);
      return new Found(
          ends,
          Set.copyOf(Sets.difference(partitions, ends.keySet())),
          ends(withLostReplica, IsolationLevel.READ_COMMITTED));
    }

    private Map<TopicPartition, Long> ends(Set<TopicPartition> wanted, IsolationLevel isolation)
        throws InterruptedException {
      Map<Integer, Set<TopicPartition>> byLeader = new HashMap<>();
      for (TopicPartition partition : wanted) {
        leader(partition)
            .ifPresent(id -> byLeader.computeIfAbsent(id, _ -> new HashSet<>()).add(partition));
      }
      Map<TopicPartition, Long> ends = new HashMap<>();
      byLeader.forEach((id, led) ->
          calls.ask(
              requireNonNull(asked.get(id)),
              questionForEnds(led, isolation),
              reply -> reply.ifPresent(body -> noteEnds((ListOffsetsResponse) body, ends))));
      calls.await(() -> byLeader.values().stream().allMatch(ends.keySet()::containsAll));
      return Map.copyOf(ends);
    }

    private Optional<Integer> leader(TopicPartition partition) {
      return leadership(partition).proven(heard);
    }

    private void askWhoLeads(Node broker) {
      if (!broker.isEmpty() && asked.putIfAbsent(broker.id(), broker) == null) {
        calls.ask(
            broker,
            new MetadataRequest.Builder(names, false),
            reply ->
                reply.ifPresentOrElse(
                    body -> hear(broker, (MetadataResponse) body),
                    () -> views.remove(broker.id())));
      }
    }

    private void hear(Node broker, MetadataResponse answer) {
      Map<Integer, Node> live = answer.brokersById();
      Map<TopicPartition, Leadership.View> said = new HashMap<>();
      for (MetadataResponse.TopicMetadata topic : answer.topicMetadata()) {
        for (MetadataResponse.PartitionMetadata each : topic.partitionMetadata()) {
          said.put(
              each.topicPartition,
              new Leadership.View(
                  each.leaderId.orElse(-1),
                  each.leaderEpoch.orElse(-1),
                  Sets.intersection(Set.copyOf(each.inSyncReplicaIds), live.keySet())));
          if (!live.keySet().containsAll(each.replicaIds)) {
            withLostReplica.add(each.topicPartition);
          }
          Maps.filterKeys(live, each.replicaIds::contains).values().forEach(this::askWhoLeads);
        }
      }
      views.put(broker.id(), said);
      heard.add(broker.id());
      partitions.addAll(said.keySet());
    }

    private static ListOffsetsRequest.Builder questionForEnds(
        Set<TopicPartition> led, IsolationLevel isolation) {
      Map<TopicPartition, ListOffsetsPartition> latest =
          Maps.toMap(
              led,
              each ->
                  new ListOffsetsPartition()
                      .setPartitionIndex(each.partition())
                      .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
      return ListOffsetsRequest.Builder.forConsumer(true, isolation)
          .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(latest));
    }

    private static void noteEnds(ListOffsetsResponse answer, Map<TopicPartition, Long> ends) {
      for (var topic : answer.topics()) {
        for (var each : topic.partitions()) {
          if (each.errorCode() == Errors.NONE.code()) {
            ends.put(new TopicPartition(topic.name(), each.partitionIndex()), each.offset());
          }
        }
      }
    }
  }

  private Leadership leadership(TopicPartition partition) {
    Map<Integer, Leadership.View> byBroker = new HashMap<>();
    views.forEach((broker, said) -> byBroker.compute(broker, (_, _) -> said.get(partition)));
    return new Leadership(byBroker);
  }

  @Override
  public void close() {
    calls.close();
  }
}
