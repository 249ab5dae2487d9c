package io.freshet.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.consensus.Consensus;
import io.freshet.control.cut.Incarnation;
import io.freshet.control.group.ControlServer;
import io.freshet.control.layout.Layout;
import io.freshet.control.node.ControlSeat;
import io.freshet.control.node.Deputy;
import io.freshet.control.node.DroppedFiles;
import io.freshet.control.node.Heartbeats;
import io.freshet.control.node.LeaderLink;
import io.freshet.control.node.LocalLayout;
import io.freshet.control.node.MetadataClient;
import io.freshet.control.node.Reception;
import io.freshet.control.node.WatermarkExchange;
import io.freshet.control.recovery.Holdings;
import io.freshet.control.recovery.Promises;
import io.freshet.control.recovery.Recovery;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Lags;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.Request;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a node's {@link Control} that all its collections share. Use it on the loop. */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Duration COMPLAINT_PERIOD = Duration.ofSeconds(10);

  final Environment env;
  final Consensus consensus;
  final Consumer<Configuration> validator;
  final LocalLayout local;
  final Incarnation incarnation;
  final WatermarkExchange watermarks;
  final LeaderLink link;
  final ControlSeat seat;
  final Heartbeats heartbeats;
  final Metadata metadata;
  final Recovery recovery;

  private final DroppedFiles droppedFiles;
  private final SortedMap<Long, Control> collections = new TreeMap<>();
  private Consumer<Control> starter = _ -> {};

  Membership(
      Environment env,
      Consensus consensus,
      NodeSettings node,
      ClusterSettings cluster,
      Consumer<Configuration> validator) {
    this.env = env;
    this.consensus = consensus;
    this.validator = validator;
    local = new LocalLayout(env);
    Promises promises = new Promises(env, local);
    incarnation = new Incarnation(env);
    watermarks = new WatermarkExchange(env.loop(), local::latest, incarnation.current());
    link = new LeaderLink(env, local, node, watermarks);
    seat = new ControlSeat(env, consensus, local, link, node, cluster);
    Deputy deputy = new Deputy(env, local, link);
    Reception reception = new Reception(env, local, link, seat, deputy);
    new ControlServer(env, seat, reception, this::exchange, cluster, this::seal).start();
    heartbeats =
        new Heartbeats(
            env,
            local,
            link,
            deputy,
            node,
            cluster.configuration(),
            incarnation::current,
            consensus);
    metadata = new MetadataClient(env, link);
    recovery = new Recovery(env, consensus, local, seat.groups());
    new Holdings(
        env,
        consensus,
        local,
        seat.groups(),
        promises,
        this::describeSelf,
        this::describeCollections);
    droppedFiles = new DroppedFiles(env, consensus, local, seat);
    local.onChange(this::followCollections);
    env.loop().execute(this::followCollections);
    env.loop().repeat(COMPLAINT_PERIOD, this::complainUntilJoined);
  }

  private Lags exchange(Request heartbeat, boolean asLeader) {
    link.samples().heard(heartbeat.getSamplesMap(), asLeader);
    return watermarks.answer(heartbeat.getProofs(), asLeader);
  }

  void add(Control collection) {
    collections.put(collection.collection().number(), collection);
  }

  void startCollectionsBy(Consumer<Control> given) {
    starter = given;
    collections.tailMap(1L).values().forEach(given);
    followCollections();
  }

  /** A dropped one ends first, since a new one may have its name. */
  private void followCollections() {
    Layout layout = local.latest();
    for (Control open : List.copyOf(collections.values())) {
      if (!layout.has(open.collection())) {
        LOG.info("The collection {} has been dropped", open.collection().name());
        collections.remove(open.collection().number());
        droppedFiles.removeAfter(open.collection().number(), open.end());
      }
    }
    for (Layout.Part part : layout.collections().values()) {
      if (!collections.containsKey(part.id().number()) && !local.hasLeft()) {
        starter.accept(new Control(this, part.id()));
      }
    }
    droppedFiles.sweepOnce();
  }

  private CompletableFuture<List<Long>> seal(CollectionId id, Epoch epoch) {
    Control collection = collections.get(id.number());
    return collection == null
        ? failedFuture(new UnavailableException("this node has not heard of the collection yet"))
        : collection.seal(epoch);
  }

  private NodeReport.Builder describeSelf() {
    return NodeReport.newBuilder()
        .setSelf(heartbeats.self())
        .setIncarnation(incarnation.current())
        .setIsRecovering(recovery.isRunning())
        .setHearsLeader(link.recentLeader() != null);
  }

  private CompletableFuture<NodeReport> describeCollections() {
    NodeReport.Builder all = NodeReport.newBuilder();
    return Futures.all(
            collections.values().stream()
                .map(one ->
                    one.describe()
                        .thenApply(own ->
                            one.collection().isDefault()
                                ? all.mergeFrom(own)
                                : all.putCollections(one.collection().number(), own)))
                .toList())
        .thenApply(_ -> all.build());
  }

  /** Until then the node can check no API key, so its log is the only place to say why. */
  private void complainUntilJoined() {
    String problem =
        local.latest().exists()
            ? null
            : requireNonNull(collections.get(0L)).admin().status().problem();
    if (problem != null) {
      LOG.warn("This node has not joined a cluster: {}", problem);
    }
  }
}
