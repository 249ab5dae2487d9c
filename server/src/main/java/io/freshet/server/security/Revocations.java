package io.freshet.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.NodeInfo;
import io.freshet.control.Role;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Carries revocations between nodes, past the control group. A node that cannot reach that group
 * goes on with its last keys, so it asks the nodes that it would write to which of them are
 * revoked, and how lately the others were in force. Keys are named by their digests. Any thread may
 * call.
 */
final class Revocations {
  private static final Rpc.Method<StringValue, StringValue> ASK =
      new Rpc.Method<>("keys.ask.v2", StringValue.parser(), StringValue.parser());
  private static final Rpc.Method<StringValue, Empty> TELL =
      new Rpc.Method<>("keys.tell.v1", StringValue.parser(), Empty.parser());

  private static final int MOST_NODES_ASKED = 32;
  private static final Duration TIME_TO_READ = Duration.ofMillis(500);
  private static final Duration TIME_TO_ANSWER = Duration.ofMillis(900);
  private static final Splitter DIGESTS = Splitter.on(',').omitEmptyStrings();

  /** An answer lists {@code digest=verdict}. A verdict is this word, or an age in nanoseconds. */
  private static final String REVOKED = "revoked";

  /** What a node knows by itself. */
  interface Own {
    /** Those of the keys that a read of the control group, begun now, does not find. */
    CompletableFuture<List<String>> lacking(List<String> digests);

    void drop(List<String> digests);
  }

  private final Environment env;
  private final ClusterView cluster;
  private final KeyAges ages;
  private final Own own;
  private final Set<String> revoked = new LinkedHashSet<>();
  private final AtomicInteger nextNode = new AtomicInteger();

  Revocations(Environment env, ClusterView cluster, KeyAges ages, Own own) {
    this.env = env;
    this.cluster = cluster;
    this.ages = ages;
    this.own = own;
    env.loop()
        .execute(() -> {
          env.rpc().serve(ASK, (_, digests) -> answer(DIGESTS.splitToList(digests.getValue())));
          env.rpc()
              .serve(
                  TELL,
                  (_, digest) -> {
                    learn(List.of(digest.getValue()));
                    return completedFuture(Empty.getDefaultInstance());
                  });
        });
  }

  /** Notes how the keys in force have changed. A restore may bring a key back. */
  void noteRead(Set<String> before, Set<String> now) {
    remember(Sets.difference(before, now));
    synchronized (this) {
      revoked.removeAll(now);
    }
  }

  synchronized boolean knowsRevoked(String digest) {
    return revoked.contains(digest);
  }

  /** Tells every node, and names those that did not confirm. */
  CompletableFuture<List<NodeId>> announce(String digest) {
    learn(List.of(digest));
    return Futures.all(
            others(_ -> true).stream()
                .map(node ->
                    env.rpc()
                        .call(node, TELL, StringValue.of(digest), TIME_TO_ANSWER)
                        .handle((_, failure) -> Optional.of(node).filter(_ -> failure != null)))
                .toList())
        .thenApply(silent -> silent.stream().flatMap(Optional::stream).toList());
  }

  /** Completes once the nodes that can be reached have said which of these keys are revoked. */
  CompletableFuture<Void> askAbout(Set<String> digests) {
    List<NodeId> nodes = informants();
    long askedAt = ages.nowNanos();
    int first = nextNode.getAndAdd(MOST_NODES_ASKED);
    StringValue question = StringValue.of(String.join(",", digests));
    return CompletableFuture.allOf(
        IntStream.range(0, Math.min(nodes.size(), MOST_NODES_ASKED))
            .mapToObj(i ->
                env.rpc()
                    .call(
                        nodes.get(Math.floorMod(first + i, nodes.size())),
                        ASK,
                        question,
                        TIME_TO_ANSWER)
                    .thenAccept(answer -> take(answer.getValue(), askedAt))
                    .exceptionally(_ -> null))
            .toArray(CompletableFuture[]::new));
  }

  /** The staging nodes, and as many others as one round has room for. */
  private List<NodeId> informants() {
    Predicate<NodeInfo> stages = node -> node.roles().contains(Role.STAGING);
    List<NodeId> staging = others(stages);
    return Stream.concat(staging.stream(), others(stages.negate()).stream())
        .limit(Math.max(staging.size(), MOST_NODES_ASKED))
        .toList();
  }

  private CompletableFuture<StringValue> answer(List<String> digests) {
    return own.lacking(digests)
        .applyToEither(
            Futures.delay(env.loop(), TIME_TO_READ).thenApply(_ -> List.of()),
            lacking ->
                StringValue.of(
                    digests.stream()
                        .flatMap(digest ->
                            verdict(digest, lacking)
                                .map(verdict -> digest + "=" + verdict)
                                .stream())
                        .collect(Collectors.joining(","))));
  }

  private synchronized Optional<String> verdict(String digest, List<String> lacking) {
    return revoked.contains(digest) || lacking.contains(digest)
        ? Optional.of(REVOKED)
        : ages.of(digest).map(age -> Long.toString(age.toNanos()));
  }

  private void take(String answer, long askedAt) {
    DIGESTS
        .withKeyValueSeparator('=')
        .split(answer)
        .forEach((digest, verdict) -> {
          if (verdict.equals(REVOKED)) {
            learn(List.of(digest));
          } else {
            ages.noteInForce(digest, askedAt - Long.parseLong(verdict));
          }
        });
  }

  private void learn(List<String> digests) {
    remember(digests);
    own.drop(digests);
  }

  private synchronized void remember(Collection<String> digests) {
    revoked.addAll(digests);
    while (revoked.size() > Keys.MAX_KEYS) {
      revoked.remove(revoked.iterator().next());
    }
  }

  private List<NodeId> others(Predicate<NodeInfo> wanted) {
    ClusterMap map = cluster.map();
    return map == null
        ? List.of()
        : Maps.filterValues(map.nodes(), wanted::test).keySet().stream()
            .filter(node -> !node.equals(env.self()))
            .toList();
  }
}
