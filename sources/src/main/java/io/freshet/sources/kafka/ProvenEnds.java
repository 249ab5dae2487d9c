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
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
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
   * @param disputed those for which some broker names another leader
   */
  record Found(
      Map<TopicPartition, Long> ends, Set<TopicPartition> unproven, Set<TopicPartition> disputed) {}

  /**
   * @param topics as any one broker has described them
   */
  Found find(Collection<TopicDescription> topics) throws InterruptedException {
    return new Look(topics).finish();
  }

  private final class Look {
    private final List<String> names;
    private final Set<TopicPartition> partitions = new HashSet<>();
    private final Map<Integer, Node> asked = new HashMap<>();
    private final Set<Integer> heard = new HashSet<>();
    private final Map<TopicPartition, Long> ends = new HashMap<>();

    Look(Collection<TopicDescription> topics) {
      names = topics.stream().map(TopicDescription::name).toList();
      for (TopicDescription topic : topics) {
        for (TopicPartitionInfo each : topic.partitions()) {
          partitions.add(new TopicPartition(topic.name(), each.partition()));
          Optional.ofNullable(each.leader()).ifPresent(this::askWhoLeads);
          each.replicas().forEach(this::askWhoLeads);
        }
      }
    }

    Found finish() throws InterruptedException {
      calls.await(() -> partitions.stream().allMatch(each -> leader(each).isPresent()));
      views.keySet().retainAll(asked.keySet());
      Map<Integer, Set<TopicPartition>> byLeader = new HashMap<>();
      for (TopicPartition partition : partitions) {
        leader(partition)
            .ifPresent(id -> byLeader.computeIfAbsent(id, _ -> new HashSet<>()).add(partition));
      }
      byLeader.forEach((id, led) -> askForEnds(requireNonNull(asked.get(id)), led));
      calls.await(() -> byLeader.values().stream().allMatch(ends.keySet()::containsAll));
      return new Found(
          Map.copyOf(ends),
          Set.copyOf(Sets.difference(partitions, ends.keySet())),
          Set.copyOf(Sets.filter(partitions, each -> leadership(each).isDisputed())));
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
          Maps.filterKeys(live, each.replicaIds::contains).values().forEach(this::askWhoLeads);
        }
      }
      views.put(broker.id(), said);
      heard.add(broker.id());
      partitions.addAll(said.keySet());
    }

    private void askForEnds(Node leader, Set<TopicPartition> led) {
      Map<TopicPartition, ListOffsetsPartition> latest =
          Maps.toMap(
              led,
              each ->
                  new ListOffsetsPartition()
                      .setPartitionIndex(each.partition())
                      .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
      calls.ask(
          leader,
          ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
              .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(latest)),
          reply -> reply.ifPresent(body -> noteEnds((ListOffsetsResponse) body)));
    }

    private void noteEnds(ListOffsetsResponse answer) {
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
