package io.freshet.runtime.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.level.Release;
import io.freshet.runtime.network.PeerTls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SystemRuntimeTest {
  private static final Rpc.Method<BytesValue, BytesValue> ECHO =
      new Rpc.Method<>("echo", BytesValue.parser(), BytesValue.parser());
  private static final Rpc.Method<BytesValue, BytesValue> LARGE_ECHO =
      new Rpc.Method<>("large", BytesValue.parser(), BytesValue.parser(), true);
  private static final Rpc.Method<BytesValue, BytesValue> HANG =
      new Rpc.Method<>("hang", BytesValue.parser(), BytesValue.parser());
  private static final BytesValue HELLO = BytesValue.of(ByteString.copyFromUtf8("hello"));
  private static final Duration FOREVER = Duration.ofHours(1);

  @TempDir Path folder;
  private final List<SystemRuntime> running = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final CompletableFuture<NodeId> hanging = new CompletableFuture<>();

  @AfterEach
  void stop() {
    running.forEach(SystemRuntime::close);
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private Environment start() throws IOException {
    return start(freePort(), null);
  }

  private Environment start(int port, PeerTls tls) {
    return start(port, tls, Release.THIS);
  }

  private Environment startIn(String cluster, int oldestLevel, int newestLevel) throws IOException {
    Environment node = start(freePort(), null, new Release("x", oldestLevel, newestLevel));
    join(node, cluster);
    return node;
  }

  private Environment start(int port, PeerTls tls, Release release) {
    RuntimeSettings settings =
        new RuntimeSettings(
            new NodeId("127.0.0.1:" + port),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            folder.resolve("node" + running.size()),
            tls,
            release);
    SystemRuntime runtime =
        SystemRuntime.start(
            settings, new SimpleMeterRegistry(), EnumSet.allOf(Defence.class), failure::complete);
    running.add(runtime);
    Rpc rpc = runtime.environment().rpc();
    rpc.serve(ECHO, (_, request) -> completedFuture(request));
    rpc.serve(LARGE_ECHO, (_, request) -> completedFuture(request));
    rpc.serve(
        HANG,
        (from, _) -> {
          hanging.complete(from);
          return new CompletableFuture<>();
        });
    return runtime.environment();
  }

  private static CompletableFuture<BytesValue> echo(Environment from, Environment to) {
    return from.rpc().call(to.self(), ECHO, HELLO, FOREVER);
  }

  private static void awaitEcho(Environment from, Environment to) {
    while (echo(from, to).exceptionally(_ -> null).join() == null) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private static int port(Environment node) {
    return Integer.parseInt(node.self().address().split(":")[1]);
  }

  private static CountDownLatch freeze(Environment node) {
    CountDownLatch thaw = new CountDownLatch(1);
    CountDownLatch frozen = new CountDownLatch(1);
    node.loop()
        .execute(() -> {
          frozen.countDown();
          Uninterruptibles.awaitUninterruptibly(thaw);
        });
    Uninterruptibles.awaitUninterruptibly(frozen);
    return thaw;
  }

  private static X509Bundle authority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private PeerTls tls(X509Bundle trusted, X509Bundle issuer) throws Exception {
    X509Bundle node = new CertificateBuilder().subject("CN=node").buildIssuedBy(issuer);
    Path files = Files.createTempDirectory(folder, "tls");
    return PeerTls.of(
        Files.writeString(files.resolve("ca.pem"), trusted.getCertificatePEM()),
        node.toKeyManagerFactory());
  }

  @Test
  void aTaskRepeatsUntilItCancelsItself() throws Exception {
    Loop loop = start().loop();
    AtomicInteger runs = new AtomicInteger();
    AtomicReference<Loop.Timer> timer = new AtomicReference<>();
    CompletableFuture<Integer> later = new CompletableFuture<>();
    Runnable task =
        () -> {
          if (runs.incrementAndGet() == 3) {
            timer.get().cancel();
            loop.schedule(Duration.ofMillis(50), () -> later.complete(runs.get()));
          }
        };
    loop.execute(() -> timer.set(loop.repeat(Duration.ofMillis(5), task)));
    assertThat(later.get()).isEqualTo(3);
  }

  @Test
  void nodesThatDialEachOtherAtOnceLoseNothingAndKeepOneConnection() throws IOException {
    List<Environment> nodes = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      nodes.add(start());
    }
    List<CountDownLatch> thaws = nodes.stream().map(SystemRuntimeTest::freeze).toList();
    List<CompletableFuture<BytesValue>> replies =
        nodes.stream().flatMap(from -> nodes.stream().map(to -> echo(from, to))).toList();
    thaws.forEach(CountDownLatch::countDown);
    assertThat(replies).allSatisfy(reply -> assertThat(reply.join()).isEqualTo(HELLO));
    for (Environment node : nodes) {
      while (node.meters().get("freshet.peer.connections").gauge().value() != 7) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
  }

  @Test
  void aLargeMessageArrivesWholeAndAnOversizedOneIsRefused() throws IOException {
    Environment a = start();
    NodeId b = start().self();
    byte[] bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    BytesValue large = BytesValue.of(ByteString.copyFrom(bytes));
    assertThat(a.rpc().call(b, LARGE_ECHO, large, FOREVER).join().equals(large)).isTrue();
    BytesValue oversized = BytesValue.of(ByteString.copyFrom(new byte[65 << 20]));
    assertThatThrownBy(a.rpc().call(b, LARGE_ECHO, oversized, FOREVER)::join)
        .hasMessageContaining("over the limit");
  }

  @Test
  void aWaitingCallFailsWhenItsPeerStopsAndCallsWorkAgainOnceItIsBack() throws IOException {
    Environment a = start();
    Environment b = start();
    CompletableFuture<BytesValue> reply = a.rpc().call(b.self(), HANG, HELLO, FOREVER);
    assertThat(hanging.join()).isEqualTo(a.self());
    running.get(1).close();
    assertThatThrownBy(reply::join).hasCauseInstanceOf(UnavailableException.class);
    assertThatThrownBy(echo(a, b)::join).hasMessageContaining("no connection to " + b.self());
    awaitEcho(a, start(port(b), null));
  }

  @Test
  void aFrozenPeerIsNoticedAndTheQueueForItIsBounded() throws IOException {
    Environment a = start();
    Environment b = start();
    awaitEcho(a, b);
    CountDownLatch thaw = freeze(b);
    BytesValue big = BytesValue.of(ByteString.copyFrom(new byte[8 << 20]));
    CountDownLatch send = freeze(a);
    List<CompletableFuture<BytesValue>> replies =
        Stream.generate(() -> a.rpc().call(b.self(), ECHO, big, FOREVER)).limit(10).toList();
    send.countDown();
    assertThatThrownBy(replies.getLast()::join).hasMessageContaining("not taking messages");
    assertThatThrownBy(replies.getFirst()::join).hasMessageContaining("silent");
    thaw.countDown();
    awaitEcho(a, b);
  }

  @Test
  void aNodeDialledByAnotherNameSaysWhichItGoesBy() throws IOException {
    Environment b = start();
    NodeId alias = new NodeId("localhost:" + port(b));
    assertThatThrownBy(start().rpc().call(alias, ECHO, HELLO, FOREVER)::join)
        .hasMessageContaining("goes by the address " + b.self());
  }

  private static void join(Environment node, String cluster) {
    CompletableFuture.runAsync(() -> node.rpc().joinCluster(cluster), node.loop()).join();
  }

  private static void reach(Environment node, int level) {
    CompletableFuture.runAsync(() -> node.level().reach(level), node.loop()).join();
  }

  @Test
  void aPeerMarksItsFolderBeforeItHearsAnythingOfAHigherLevel() throws IOException {
    Environment a = startIn("one", 3, 4);
    Environment b = startIn("one", 3, 4);
    Rpc.Signal<BytesValue> news = new Rpc.Signal<>("news", BytesValue.parser());
    CompletableFuture<Integer> heardAt = new CompletableFuture<>();
    b.rpc().listen(news, (_, _) -> heardAt.complete(b.level().current()));
    awaitEcho(a, b);
    reach(a, 4);
    assertThat(b.level().current()).isEqualTo(3);
    a.rpc().send(b.self(), news, HELLO);
    assertThat(heardAt.join()).isEqualTo(4);
    assertThat(folder.resolve("node1/FORMAT")).hasContent("freshet data 4");
  }

  @Test
  void aPeerThatCannotMarkItsFolderStopsAndHearsNothing() throws IOException {
    Environment a = startIn("one", 3, 4);
    Environment b = startIn("one", 3, 4);
    awaitEcho(a, b);
    Files.delete(folder.resolve("node1/FORMAT"));
    Files.createDirectory(folder.resolve("node1/FORMAT"));
    reach(a, 4);
    assertThatThrownBy(echo(a, b)::join).hasCauseInstanceOf(UnavailableException.class);
    assertThat(b.level().current()).isEqualTo(3);
    assertThat(failure.join()).hasMessageContaining("mark the level");
  }

  @Test
  void aMemberThatIsTooOldStopsItself() throws IOException {
    Environment newer = startIn("one", 3, 4);
    Environment older = startIn("one", 3, 3);
    awaitEcho(newer, older);
    reach(newer, 4);
    var _ = echo(newer, older);
    assertThat(failure.join()).hasMessageContainingAll("level 4", "too old");
    assertThat(folder.resolve("node1/FORMAT")).hasContent("freshet data 3");
  }

  @Test
  void aReleaseThatLacksTheClustersLevelWorksOnlyWithItsLike() throws IOException {
    Environment newer = startIn("one", 4, 5);
    for (Environment older :
        List.of(startIn("one", 3, 3), startIn("one", 3, 4), startIn("", 3, 4))) {
      assertThatThrownBy(echo(newer, older)::join).hasMessageContaining("Stop every node");
      assertThatThrownBy(echo(older, newer)::join).hasMessageContaining("Stop every node");
      assertThat(older.level().current()).isEqualTo(3);
    }
    awaitEcho(newer, startIn("one", 4, 5));
    awaitEcho(newer, startIn("", 4, 5));
    assertThat(newer.level().current()).isEqualTo(3);
    assertThat(failure).isNotDone();
  }

  @Test
  void aMemberThatMissedTheFinishOfTheLastUpgradeFollowsANewerRelease() throws IOException {
    Environment newer = startIn("one", 4, 5);
    reach(newer, 4);
    Environment late = startIn("one", 3, 4);
    awaitEcho(late, newer);
    assertThat(late.level().current()).isEqualTo(4);
  }

  @Test
  void aNewcomerIsRefusedUnlessItSpeaksTheLevelOfTheCluster() throws IOException {
    Environment member = startIn("one", 4, 5);
    reach(member, 4);
    assertThatThrownBy(echo(startIn("", 3, 3), member)::join).hasMessageContaining("too old");
    assertThatThrownBy(echo(startIn("", 5, 6), member)::join).hasMessageContaining("too new");
    Environment marked = startIn("", 4, 5);
    reach(marked, 5);
    assertThatThrownBy(echo(marked, member)::join).hasMessageContaining("too new");
    Environment fit = startIn("", 3, 4);
    awaitEcho(fit, member);
    assertThat(fit.level().current()).isEqualTo(3);
    join(fit, "one");
    assertThat(fit.level().current()).isEqualTo(4);
    assertThat(member.level().current()).isEqualTo(4);
    assertThat(failure).isNotDone();
  }

  @Test
  void nodesOfDifferentClustersAreRefusedAlsoOnAConnectionFromBeforeTheyJoined()
      throws IOException {
    Environment a = start();
    Environment b = start();
    Environment c = start();
    assertThat(echo(b, a).join()).isEqualTo(HELLO);
    assertThat(echo(c, a).join()).isEqualTo(HELLO);

    join(a, "ours");
    assertThat(echo(b, a).join()).isEqualTo(HELLO);
    join(b, "ours");
    join(c, "theirs");

    assertThat(echo(b, a).join()).isEqualTo(HELLO);
    assertThatThrownBy(echo(c, a)::join).hasCauseInstanceOf(UnavailableException.class);
    assertThatThrownBy(echo(a, c)::join).hasCauseInstanceOf(UnavailableException.class);
    assertThatThrownBy(echo(c, b)::join)
        .hasMessageContainingAll("belongs to cluster", "ours", "theirs");
  }

  @Test
  void aNodeOfAnEarlierReleaseGetsNoHello() throws IOException {
    Environment a = start();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port(a))) {
      socket.setSoTimeout(5000);
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(8).put("FRSH".getBytes(UTF_8)).putInt(1).array());
      assertThat(socket.getInputStream().readAllBytes()).hasSize(8);
    }
  }

  @Test
  void aStrangerOnThePeerPortIsTurnedAway() throws IOException {
    Environment a = start();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port(a))) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).hasSize(8);
    }
    assertThat(echo(start(), a).join()).isEqualTo(HELLO);
  }

  @Test
  void withTlsOnlyHoldersOfTheAuthoritysCertificatesAreHeard() throws Exception {
    X509Bundle authority = authority();
    Environment a = start(freePort(), tls(authority, authority));
    Environment b = start(freePort(), tls(authority, authority));
    assertThat(echo(b, a).join()).isEqualTo(HELLO);
    for (Environment outsider : List.of(start(freePort(), tls(authority, authority())), start())) {
      assertThatThrownBy(echo(outsider, a)::join).hasCauseInstanceOf(UnavailableException.class);
      assertThatThrownBy(echo(a, outsider)::join).hasCauseInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void aTakenPortIsRefusedByNumber() throws IOException {
    int port = port(start());
    assertThatThrownBy(() -> start(port, null)).hasMessageContaining("cannot listen", port);
  }

  @Test
  void aWorkerThatThrowsStopsTheNode() throws IOException {
    Environment a = start();
    Environment b = start();
    awaitEcho(a, b);
    b.workers()
        .serial("log")
        .execute(() -> {
          throw new IllegalStateException("a bug");
        });
    assertThat(failure.join()).hasRootCauseMessage("a bug");
    assertThatThrownBy(echo(a, b)::join).hasCauseInstanceOf(UnavailableException.class);
  }
}
