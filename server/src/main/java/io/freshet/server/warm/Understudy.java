package io.freshet.server.warm;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.runtime.network.PeerTls;
import io.freshet.runtime.system.RuntimeSettings;
import io.freshet.runtime.system.SystemRuntime;
import io.freshet.search.index.ShardIndexes;
import io.freshet.server.Node;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.NodeCredentials;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A throwaway cluster of three or four small nodes inside this process. It runs the code of a real
 * one, down to the sockets and the disk, and shares nothing else with it. It has the real groups,
 * with a {@link StandIn} for their services. It listens only on loopback, under the node's
 * credentials if there are any.
 */
final class Understudy implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Understudy.class);
  private static final int STAGING_COPIES = 3;

  /** It has a shard for each node. No node holds every shard, so a search goes to several. */
  enum Shape {
    SMALL(3, 2),

    /** The least in which searches and writes pass through hubs, as they do in a fleet. */
    FLEET(4, 1);

    private final int nodes;
    private final int searchCopies;

    Shape(int nodes, int searchCopies) {
      this.nodes = nodes;
      this.searchCopies = searchCopies;
    }

    /** The one that runs the code which this cluster does. */
    static Shape like(@Nullable ClusterMap real) {
      return real != null && Math.min(real.shards().size(), real.nodes().size()) >= FLEET.nodes
          ? FLEET
          : SMALL;
    }
  }

  /** Each of its nodes sizes its caches and queues as if it had this part of the heap. */
  private static final int HEAP_DIVISOR = 32;

  private static final int PATIENCE_SECONDS = 20;

  private final Closer parts = Closer.create();
  private final List<Backend> backends = new ArrayList<>();

  private final StandIn services;

  private Understudy() throws IOException {
    services = parts.register(new StandIn());
  }

  static Understudy start(Path folder, Configuration real, @Nullable NodeCredentials credentials)
      throws IOException {
    return start(folder, real, credentials, Shape.SMALL);
  }

  static Understudy start(
      Path folder, Configuration real, @Nullable NodeCredentials credentials, Shape shape)
      throws IOException {
    Understudy understudy = new Understudy();
    Offstage.enter();
    try {
      understudy.startNodes(folder, understudy.services.replaceSources(real), credentials, shape);
      return understudy;
    } catch (IOException | RuntimeException failure) {
      understudy.close();
      throw failure;
    } finally {
      Offstage.leave();
    }
  }

  /** Removes its files, which a crash may have left. */
  static void remove(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  static InetSocketAddress freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return new InetSocketAddress(socket.getInetAddress(), socket.getLocalPort());
    }
  }

  StandIn services() {
    return services;
  }

  List<Backend> backends() {
    return backends;
  }

  Backend gateway() {
    return backends.getFirst();
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }

  private void startNodes(
      Path folder, Configuration configuration, @Nullable NodeCredentials credentials, Shape shape)
      throws IOException {
    parts.register(() -> remove(folder));
    // All listen before any speaks, so that none can reach another program's port.
    List<Environment> environments = new ArrayList<>();
    PeerTls tls = credentials == null ? null : credentials.peerTls();
    for (int node = 0; node < shape.nodes; node++) {
      environments.add(startRuntime(folder.resolve("node-" + node), tls));
    }
    List<NodeId> seeds =
        environments.stream().map(Environment::self).limit(STAGING_COPIES).toList();
    NodeSettings settings = new NodeSettings(EnumSet.allOf(Role.class), "", "", seeds);
    ClusterSettings cluster =
        ClusterSettings.of(shape.nodes)
            .withShards(shape.nodes)
            .withCopies(STAGING_COPIES, shape.searchCopies)
            .withConfiguration(configuration);
    List<Node> nodes = new ArrayList<>();
    List<ShardIndexes> indexes = environments.stream().map(ShardIndexes::new).toList();
    indexes.forEach(each -> parts.register(each::close));
    parts.register(() ->
        await(Futures.all(nodes.stream().map(node -> node.stop().thenApply(_ -> true)).toList())));
    for (int i = 0; i < shape.nodes; i++) {
      Environment env = environments.get(i);
      ShardIndexes own = indexes.get(i);
      Node node =
          await(
              Futures.onLoop(
                  env.loop(),
                  () -> completedFuture(new Node(env, settings, cluster, _ -> {}, own))));
      nodes.add(node);
      Backend backend = node.backend();
      backends.add(backend);
      parts.register(backend.sources()::close);
      backend.sources().start();
    }
  }

  private Environment startRuntime(Path folder, @Nullable PeerTls tls) throws IOException {
    InetSocketAddress address = freePort();
    NodeId id = new NodeId(address.getHostString() + ":" + address.getPort());
    SystemRuntime runtime =
        SystemRuntime.start(
            new RuntimeSettings(id, address, folder, tls),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            EnumSet.allOf(Defence.class),
            failure -> {
              Offstage.leave();
              LOG.warn("A node of the rehearsal has stopped: {}", failure.toString());
            });
    parts.register(runtime::close);
    Environment whole = runtime.environment();
    return new Environment(
        whole.loop(),
        whole.workers(),
        whole.rpc(),
        whole.disk(),
        new MemoryBudget(whole.heapBytes() / HEAP_DIVISOR, whole.loop()::nanoTime),
        whole.meters(),
        whole.defences(),
        whole.level());
  }

  private static <T> T await(CompletableFuture<T> work) {
    return work.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
  }
}
