package io.freshet.sources.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

/** Three brokers hold one partition. Each one's port is its id, and no socket is opened. */
class ProvenEndsTest {
  private static final TopicPartition PARTITION = new TopicPartition("bans", 0);
  private static final Belief ALONE = new Belief("ours", 1, List.of(1), 10);
  private static final Belief ELECTED = new Belief("ours", 2, List.of(2, 3), 11);

  /** The first of the live brokers leads, and they are all in sync. */
  private record Belief(String cluster, int epoch, List<Integer> live, long end) {}

  @Test
  void brokerThatBelievesItselfAloneLosesToItsSuccessor() throws InterruptedException {
    assertThat(endsToldBy(1, Map.of(1, ALONE, 2, ELECTED, 3, ELECTED)))
        .containsEntry(PARTITION, 11L);
  }

  @Test
  void itProvesNothingWhileItsSuccessorIsUnconfirmed() throws InterruptedException {
    assertThat(endsToldBy(1, Map.of(1, ALONE, 2, ELECTED))).isEmpty();
  }

  @Test
  void brokerThatIsAloneIsBelieved() throws InterruptedException {
    assertThat(endsToldBy(1, Map.of(1, ALONE))).containsEntry(PARTITION, 10L);
  }

  @Test
  void neitherADeposedWitnessNorAForeignOneCounts() throws InterruptedException {
    assertThat(endsToldBy(2, Map.of(1, ALONE, 2, ELECTED, 3, ELECTED)))
        .containsEntry(PARTITION, 11L);
    assertThat(endsToldBy(1, Map.of(1, ALONE, 2, new Belief("other", 9, List.of(2), 99))))
        .containsEntry(PARTITION, 10L);
  }

  private static Map<TopicPartition, Long> endsToldBy(int first, Map<Integer, Belief> running)
      throws InterruptedException {
    Node leader = new Node(first, "broker", first);
    Node[] replicas = {leader};
    try (ProvenEnds ends =
        new ProvenEnds(List.of("broker:1", "broker:2", "broker:3"), new Brokers(running))) {
      return ends.find(List.of(new PartitionInfo("bans", 0, leader, replicas, replicas))).ends();
    }
  }

  /** Every call ends in time. */
  private static final class Brokers implements ProvenEnds.Calls {
    private final Map<Integer, Belief> running;
    private final Queue<Runnable> open = new ArrayDeque<>();

    Brokers(Map<Integer, Belief> running) {
      this.running = running;
    }

    @Override
    public void ask(
        Node broker,
        AbstractRequest.Builder<?> request,
        Consumer<Optional<AbstractResponse>> onEnd) {
      Optional<Belief> belief = Optional.ofNullable(running.get(broker.port()));
      open.add(() ->
          onEnd.accept(
              belief.map(own -> request.apiKey() == ApiKeys.METADATA ? said(own) : end(own))));
    }

    @Override
    public boolean await(BooleanSupplier isEnough) {
      while (!open.isEmpty()) {
        open.remove().run();
      }
      return isEnough.getAsBoolean();
    }

    private static AbstractResponse said(Belief belief) {
      MetadataResponseData data = new MetadataResponseData().setClusterId(belief.cluster());
      for (int id : belief.live()) {
        data.brokers()
            .add(new MetadataResponseBroker().setNodeId(id).setHost("broker").setPort(id));
      }
      MetadataResponsePartition partition =
          new MetadataResponsePartition()
              .setLeaderId(belief.live().getFirst())
              .setLeaderEpoch(belief.epoch())
              .setReplicaNodes(List.of(1, 2, 3))
              .setIsrNodes(belief.live());
      data.topics()
          .add(new MetadataResponseTopic().setName("bans").setPartitions(List.of(partition)));
      return new MetadataResponse(data, ApiKeys.METADATA.latestVersion());
    }

    private static AbstractResponse end(Belief belief) {
      ListOffsetsTopicResponse topic =
          new ListOffsetsTopicResponse()
              .setName("bans")
              .setPartitions(List.of(new ListOffsetsPartitionResponse().setOffset(belief.end())));
      return new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(topic)));
    }

    @Override
    public void close() {}
  }
}
