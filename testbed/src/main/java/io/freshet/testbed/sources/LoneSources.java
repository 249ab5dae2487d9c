package io.freshet.testbed.sources;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Metadata;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Role;
import io.freshet.control.Sharding;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.model.config.Transition;
import io.freshet.runtime.Defence;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import io.freshet.runtime.system.RuntimeSettings;
import io.freshet.runtime.system.SystemRuntime;
import io.freshet.sources.Sources;
import io.freshet.staging.Staging;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** The real sources module with no cluster behind it: one node, whose stores are in memory. */
public final class LoneSources implements ClusterView, AutoCloseable {
  private final String clusterId = UUID.randomUUID().toString();
  private final Metadata metadata = new MemoryMetadata();
  private final List<Consumer<ClusterMap>> listeners = new CopyOnWriteArrayList<>();
  private final List<Sources> copies = new ArrayList<>();
  private final List<SystemRuntime> runtimes = new ArrayList<>();
  private final NodeId self = new NodeId("127.0.0.1:1");
  private final Path folder;
  private final Set<Defence> defences;
  private volatile Configuration configuration;
  private volatile int shards = 1;

  private volatile int level = Release.THIS.newestLevel();

  public LoneSources(String yaml, Path folder, Set<Defence> defences) {
    this.folder = folder;
    this.defences = defences;
    configuration = Configuration.parse(yaml);
  }

  public Metadata metadata() {
    return metadata;
  }

  public Configuration configuration() {
    return configuration;
  }

  /** Starts one more copy of the sources, which takes itself for the only one. */
  public Sources start(Staging staging) {
    return start(staging, Release.THIS.newestLevel());
  }

  public Sources start(Staging staging, int level) {
    return start(staging, metadata, level);
  }

  /**
   * @param control this copy's way to the {@link #metadata}
   */
  public Sources start(Staging staging, Metadata control, int level) {
    this.level = level;
    Sources.validate(configuration);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    SystemRuntime runtime =
        SystemRuntime.start(
            new RuntimeSettings(self, anyPort, folder.resolve("copy" + runtimes.size()), null),
            new SimpleMeterRegistry(),
            defences,
            failure ->
                LoggerFactory.getLogger(LoneSources.class).error("the loop failed", failure));
    runtimes.add(runtime);
    runtime.environment().level().reach(level);
    Sources sources = new Sources(runtime.environment(), staging, control, this);
    copies.add(sources);
    sources.start();
    return sources;
  }

  public void apply(String yaml) {
    configuration = configuration.next(yaml).next();
    listeners.forEach(listener -> listener.accept(map()));
  }

  /** Call it before the sources start. */
  public void restoring(Restoring step) {
    configuration = configuration.restoring(step);
  }

  /** Puts in force the configuration whose index is being built, if there is one. */
  public void finishBuild() {
    if (configuration.building() != null) {
      configuration = Transition.retire(Transition.switchOver(configuration));
      listeners.forEach(listener -> listener.accept(map()));
    }
  }

  /** Tells the sources of one more shard, as a split does. */
  public void addShard() {
    shards = map().shards().size() + 1;
    listeners.forEach(listener -> listener.accept(map()));
  }

  @Override
  public ClusterMap map() {
    Configuration current = configuration;
    SortedMap<String, NodeId> connectors = new TreeMap<>();
    current.sources().keySet().forEach(name -> connectors.put(name, self));
    NodeInfo node = new NodeInfo(self, Set.of(Role.SOURCE), "", "", true, false);
    return new ClusterMap(
        current.version(),
        clusterId,
        new TreeMap<>(Map.of(self, node)),
        new Sharding(
            IntStream.range(0, shards)
                .mapToObj(shard -> new Placement(shard, 0, List.of(self), List.of(), List.of()))
                .toList()),
        current,
        connectors,
        metadata
            .get(Metadata.GAPS)
            .join()
            .map(entry -> Gap.decode(entry.value()))
            .orElse(List.of()),
        level);
  }

  @Override
  public void watch(Consumer<ClusterMap> listener) {
    listeners.add(listener);
    listener.accept(map());
  }

  @Override
  public void close() {
    copies.forEach(Sources::close);
    runtimes.forEach(SystemRuntime::close);
  }
}
