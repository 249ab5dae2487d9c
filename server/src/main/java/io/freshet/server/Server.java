package io.freshet.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.luben.zstd.util.Native;
import io.freshet.control.ClusterMap;
import io.freshet.control.CollectionId;
import io.freshet.control.Control;
import io.freshet.control.Warmth;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.ThreadPriority;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.network.PeerTls;
import io.freshet.runtime.system.MachineShare;
import io.freshet.runtime.system.RuntimeSettings;
import io.freshet.runtime.system.SystemRuntime;
import io.freshet.search.index.ShardIndexes;
import io.freshet.server.history.History;
import io.freshet.server.http.Door;
import io.freshet.server.http.HttpListener;
import io.freshet.server.http.Route;
import io.freshet.server.resources.HeapTrimmer;
import io.freshet.server.resources.NodeSizes;
import io.freshet.server.resources.ResourceWatch;
import io.freshet.server.routes.Api;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.status.RollCall;
import io.freshet.server.security.Keys;
import io.freshet.server.security.NodeCredentials;
import io.freshet.server.warm.AheadOfTimeCache;
import io.freshet.server.warm.Served;
import io.freshet.server.warm.Warming;
import io.freshet.sources.Sources;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real node: the {@link Node} on sockets and a disk, with its sources and its HTTP API. */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final Duration HANDOVER_TIME = Duration.ofSeconds(10);

  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Completes once the server has closed, or fails when the node stops itself. */
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  /** What has been started, the latest first. */
  private final Deque<AutoCloseable> started = new ArrayDeque<>();

  private @Nullable InvalidInputException refusalOfFirst;

  private Server() {}

  /** Returns once the node listens. It joins its cluster in the background. */
  public static Server start(ServerSettings settings) {
    return start(settings, EnumSet.allOf(Defence.class));
  }

  /** For the testbed, which takes defences away to show that its checkers notice. */
  public static Server start(ServerSettings settings, Set<Defence> defences) {
    Server server = new Server();
    Configuration first = settings.cluster().configuration();
    if (first != null) {
      Sources.validate(first);
      // A node that starts again must not wait for other servers.
      String[] files =
          settings.data().toFile().list((_, name) -> !name.equals(MachineShare.OTHER_NODES));
      server.refusalOfFirst =
          Sources.refusalAsFirst(first, files == null || files.length == 0).orElse(null);
    }
    try {
      server.startParts(settings, defences);
      return server;
    } catch (RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  /** Blocks until the server has closed, or the node has stopped itself for the given reason. */
  public Optional<Throwable> awaitStop() {
    return stopped.handle((_, failure) -> Optional.ofNullable(failure)).join();
  }

  /** Finishes the requests under way, hands leadership over, and makes everything durable. */
  @Override
  public synchronized void close() {
    while (!started.isEmpty()) {
      try {
        started.pop().close();
      } catch (Exception e) {
        LOG.warn("A part of the node did not stop cleanly", e);
      }
    }
    stopped.complete(true);
  }

  private synchronized void startParts(ServerSettings settings, Set<Defence> defences) {
    NodeCredentials credentials = settings.credentials();
    String adminDigest = credentials == null ? null : credentials.readAdminDigest();
    measureProcess(credentials);

    PeerTls tls = credentials == null ? null : credentials.peerTls();
    RuntimeSettings where =
        new RuntimeSettings(settings.self(), settings.peerBind(), settings.data(), tls);
    Environment environment =
        own(SystemRuntime.start(where, meters, defences, stopped::completeExceptionally))
            .environment();
    // If the disk failed just as this library was unpacked, its classes would stay broken for good.
    Native.load();
    environment.loop().execute(Server::favourThisThread);
    ShardIndexes indexes = own(new ShardIndexes(environment));
    Node node = startNode(settings, environment, indexes);
    Backend backend = node.backend();
    own(backend.sources());
    Backends backends = new Backends(backend);
    Warming warmUp = new Warming(() -> served(node, backends));
    Consumer<CollectionServices> opensWhenWarm =
        each -> each.warmOnce(() -> warmUp.mayOpen(each.id()));
    Set<CollectionWork> others = ConcurrentHashMap.newKeySet();
    started.push(() -> others.forEach(CollectionWork::close));
    unlessStopped(
        CompletableFuture.runAsync(
            () -> {
              node.collections().forEach(opensWhenWarm);
              node.serveCollections(
                  own -> indexesOf(own, indexes, settings.data()),
                  opensWhenWarm.andThen(services -> start(services, backends, others)));
              new History(backends, node.control().samples(), own -> ledShards(node, own));
            },
            environment.loop()));

    Keys keys =
        adminDigest == null
            ? null
            : new Keys(environment, node.control().view(), backend.metadata(), adminDigest);
    own(warmUp);
    warmUp.practiseUnless(node::isSearched);
    List<Route> routes = Api.routes(backends, warmUp, keys, meters, settings.node().roles());
    Door door = keys == null ? Door.forLoopback() : Door.withKeys(keys);
    own(new HttpListener(routes, door, environment.memory(), meters))
        .favoured()
        .listen(settings.httpBind(), credentials);
    own(new CollectionWork(backend));
    boolean hasCache = AheadOfTimeCache.isInUse();
    if (!hasCache) {
      LOG.info(
          "This node has no ahead-of-time cache that fits its JDK and options, so it needs longer to"
              + " warm up. See 'A cold start' in docs/tasks/deploy.md");
    }
    warmUp.start(
        new Warming.Plan(
            settings.rehearsal(), settings.data().resolve("rehearsal"), credentials, hasCache),
        node.control()::publish);
    LOG.info("Node {} serves {}", settings.self(), settings.node().url());
  }

  private static ShardIndexes indexesOf(Control collection, ShardIndexes first, Path data) {
    ShardIndexes own = first.on(collection.environment().disk());
    NodeSizes.serve(collection.environment(), collection.collection(), data, own);
    return own;
  }

  private static List<Integer> ledShards(Node node, Backend backend) {
    return node.collections().stream()
        .filter(each -> each.id().equals(backend.collection()))
        .flatMap(each -> each.shards().ledShards().stream())
        .toList();
  }

  private static List<Served> served(Node node, Backends backends) {
    return node.collections().stream()
        .flatMap(each ->
            Stream.ofNullable(backends.find(each.id().name()))
                .map(backend -> new Served(backend, each::loading, each.control()::hasCaughtUp)))
        .toList();
  }

  /** Runs on the loop, for each collection other than {@code default}. */
  private static void start(
      CollectionServices services, Backends backends, Set<CollectionWork> running) {
    services.shards().room().expectReports();
    Backend backend = services.backend();
    CollectionWork work = new CollectionWork(backend);
    running.add(work);
    backends.add(backend);
    services
        .control()
        .whenDropped(() -> {
          backends.drop(backend);
          running.remove(work);
          return CompletableFuture.runAsync(work::close, Thread::startVirtualThread);
        });
  }

  private Node startNode(ServerSettings settings, Environment environment, ShardIndexes indexes) {
    Loop loop = environment.loop();
    Node node =
        unlessStopped(
            Futures.onLoop(
                loop,
                () -> {
                  Node made =
                      new Node(
                          environment,
                          settings.node(),
                          refusalOfFirst == null
                              ? settings.cluster()
                              : settings.cluster().withConfiguration(null),
                          planned -> validate(planned, environment),
                          indexes);
                  // In the same task, so that no heartbeat says otherwise.
                  made.control().publish(Warmth.COLD);
                  made.shards().room().expectReports();
                  NodeSizes.serve(environment, CollectionId.DEFAULT, settings.data(), indexes);
                  RollCall.serve(environment.rpc());
                  made.control().view().watch(this::stopIfRefusedAsFirst);
                  return completedFuture(made);
                }));
    started.push(() -> {
      if (!stopped.isDone()) {
        unlessStopped(node.stop().orTimeout(HANDOVER_TIME.toSeconds(), TimeUnit.SECONDS));
      }
    });
    own(
        new ResourceWatch(
            environment,
            settings.data(),
            node::collections,
            indexes::heldBytes,
            indexes::reservedDiskBytes));
    own(new HeapTrimmer(settings.data()));
    return node;
  }

  private static void validate(Configuration planned, Environment environment) {
    Sources.validate(planned);
    if (!environment.level().isSince07()) {
      NewSettings.requireNoneIn(planned);
    }
  }

  /** A cluster that has a configuration goes on with it, whatever this node's file says. */
  private void stopIfRefusedAsFirst(ClusterMap map) {
    if (refusalOfFirst != null && map.configuration() == null) {
      stopped.completeExceptionally(
          new UnavailableException("its configuration is refused: " + refusalOfFirst.getMessage()));
    }
  }

  private static void favourThisThread() {
    if (!ThreadPriority.URGENT.take()) {
      LOG.info(
          "This node may not raise its loop's priority, so changes will take longer while its cores"
              + " are busy. On Linux, allow it with LimitNICE=-10 or `ulimit -e 30`");
    }
  }

  private void measureProcess(@Nullable NodeCredentials credentials) {
    if (credentials != null) {
      long expiry = credentials.expiry().getEpochSecond();
      Gauge.builder("freshet.certificate.expiry.timestamp.seconds", () -> expiry).register(meters);
    }
    new ProcessorMetrics().bindTo(meters);
    new FileDescriptorMetrics().bindTo(meters);
    new JvmMemoryMetrics().bindTo(meters);
    own(new JvmGcMetrics()).bindTo(meters);
  }

  /** Waits for work on the loop, which never ends if the node stops itself meanwhile. */
  private <T extends @Nullable Object> T unlessStopped(CompletableFuture<T> work) {
    CompletableFuture.anyOf(work, stopped).join();
    return work.join();
  }

  private <T extends AutoCloseable> T own(T part) {
    started.push(part);
    return part;
  }
}
