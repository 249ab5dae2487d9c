package io.freshet.sources.kafka.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Finds where partitions end, from brokers whose {@link Leadership} is proved after the question
 * was put. It needs no right beyond a reader's. One thread uses it.
 */
public final class ProvenEnds implements AutoCloseable {
  /**
   * A witness that is down must not make the source late. A later answer counts in the next look.
   */
  private static final Duration WAIT_FOR_WITNESSES = Duration.ofMillis(250);

  /** Calls to chosen brokers. */
  interface Calls extends AutoCloseable {
    /**
     * Replaces any call that still waits to be sent to this broker.
     *
     * @param onEnd runs within some {@link #await}, with nothing if the call failed
     */
    void ask(
        Node broker,
        AbstractRequest.Builder<?> request,
        Consumer<Optional<AbstractResponse>> onEnd);

    /** Carries the calls on until the test holds, and says whether it did so in time. */
    boolean await(BooleanSupplier isEnough) throws InterruptedException;

    @Override
    void close();
  }

  private final Calls calls;

  /**
   * The configured brokers. A replica that a broker takes for lost may have come back and been
   * elected, and only they can tell. Their ids are below -1, so none is taken for a leader.
   */
  private final List<Node> witnesses = new ArrayList<>();

  /** Each broker's last answer, until a call to it fails. A late one still counts as dissent. */
  private final Map<Integer, Map<TopicPartition, Leadership.View>> views = new HashMap<>();

  public ProvenEnds(Map<String, Object> settings) {
    this(
        new AdminClientConfig(settings).getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
        new BrokerCalls(settings));
  }

  ProvenEnds(List<String> configured, Calls calls) {
    this.calls = calls;
    for (String address : configured) {
      String host = Utils.getHost(address);
      Integer port = Utils.getPort(address);
      if (host != null && port != null) {
        witnesses.add(new Node(-2 - witnesses.size(), host, port));
      }
    }
  }

  /**
   * @param unproven the partitions that have no end here
   * @param readable for each partition with a replica that its cluster has lost, and that may still
   *     answer clients: how far a consumer of the true leader gets, in spite of open transactions
   */
  public record Found(
      Map<TopicPartition, Long> ends,
      Set<TopicPartition> unproven,
      Map<TopicPartition, Long> readable) {}

  /**
   * @param known the partitions, as any one broker has described them
   */
  public Found find(Collection<PartitionInfo> known) throws InterruptedException {
    return new Look(known).finish();
  }

  private final class Look {
    private final List<String> names;
    private final Set<TopicPartition> partitions = new HashSet<>();
    private final Map<Integer, Node> asked = new HashMap<>();
    private final Set<Integer> heard = new HashSet<>();
    private final Set<TopicPartition> withLostReplica = new HashSet<>();
    private final long begunNanos = System.nanoTime();
    private int openCalls;

    Look(Collection<PartitionInfo> known) {
      names = known.stream().map(PartitionInfo::topic).distinct().toList();
      for (PartitionInfo each : known) {
        partitions.add(new TopicPartition(each.topic(), each.partition()));
        Optional.ofNullable(each.leader()).ifPresent(this::askWhoLeads);
        List.of(each.replicas()).forEach(this::askWhoLeads);
      }
    }

    Found finish() throws InterruptedException {
      calls.await(() ->
          !awaitsWitnesses() && partitions.stream().allMatch(each -> leader(each).isPresent()));
      views.keySet().retainAll(asked.keySet());
      Map<TopicPartition, Long> ends = ends(partitions, IsolationLevel.READ_UNCOMMITTED);
      return new Found(
          ends,
          Set.copyOf(Sets.difference(partitions, ends.keySet())),
          ends(withLostReplica, IsolationLevel.READ_COMMITTED));
    }

    private boolean awaitsWitnesses() {
      return !withLostReplica.isEmpty()
          && openCalls > 0
          && System.nanoTime() - begunNanos < WAIT_FOR_WITNESSES.toNanos();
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
      ask(broker, answer -> hear(broker, answer));
    }

    private void ask(Node broker, Consumer<MetadataResponse> onAnswer) {
      if (!broker.isEmpty() && asked.putIfAbsent(broker.id(), broker) == null) {
        openCalls++;
        calls.ask(
            broker,
            new MetadataRequest.Builder(names, false),
            reply -> {
              openCalls--;
              reply.ifPresentOrElse(
                  body -> onAnswer.accept((MetadataResponse) body),
                  () -> views.remove(broker.id()));
            });
      }
    }

    private void hear(Node broker, MetadataResponse answer) {
      Map<Integer, Node> live = answer.brokersById();
      for (MetadataResponse.PartitionMetadata each : partitionsIn(answer)) {
        partitions.add(each.topicPartition);
        askLiveReplicas(each, live);
        if (!live.keySet().containsAll(each.replicaIds)) {
          withLostReplica.add(each.topicPartition);
          witnesses.forEach(
              witness -> ask(witness, said -> hearWitness(witness, said, answer.clusterId())));
        }
      }
      views.put(broker.id(), viewsIn(answer));
      heard.add(broker.id());
    }

    /** It may be deposed itself, so its replicas are asked only if it knows of a later election. */
    private void hearWitness(Node witness, MetadataResponse answer, @Nullable String cluster) {
      views.remove(witness.id());
      if (!Objects.equals(answer.clusterId(), cluster)) {
        return;
      }
      Map<Integer, Node> live = answer.brokersById();
      for (MetadataResponse.PartitionMetadata each : partitionsIn(answer)) {
        Map<Integer, Leadership.View> known = leadership(each.topicPartition).views();
        if (Maps.filterKeys(known, heard::contains).values().stream()
            .allMatch(view -> view.epoch() < each.leaderEpoch.orElse(-1))) {
          askLiveReplicas(each, live);
        }
      }
      views.put(witness.id(), viewsIn(answer));
    }

    private void askLiveReplicas(
        MetadataResponse.PartitionMetadata partition, Map<Integer, Node> live) {
      Maps.filterKeys(live, partition.replicaIds::contains).values().forEach(this::askWhoLeads);
    }

    private static List<MetadataResponse.PartitionMetadata> partitionsIn(MetadataResponse answer) {
      return answer.topicMetadata().stream()
          .flatMap(topic -> topic.partitionMetadata().stream())
          .toList();
    }

    private static Map<TopicPartition, Leadership.View> viewsIn(MetadataResponse answer) {
      Set<Integer> live = answer.brokersById().keySet();
      Map<TopicPartition, Leadership.View> said = new HashMap<>();
      for (MetadataResponse.PartitionMetadata each : partitionsIn(answer)) {
        said.put(
            each.topicPartition,
            new Leadership.View(
                each.leaderId.orElse(-1),
                each.leaderEpoch.orElse(-1),
                Sets.intersection(Set.copyOf(each.inSyncReplicaIds), live)));
      }
      return said;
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
