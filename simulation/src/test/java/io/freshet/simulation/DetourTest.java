package io.freshet.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls from a to b, which c or d could carry. */
class DetourTest {
  private static final Rpc.Method<StringValue, StringValue> WHO =
      new Rpc.Method<>("who", StringValue.parser(), StringValue.parser());
  private static final Rpc.Signal<StringValue> NOTE =
      new Rpc.Signal<>("note", StringValue.parser()).withDetours();

  private final World world = new World(1);
  private final SimulatedNode a = world.node("a");
  private final SimulatedNode b = world.node("b");
  private final List<SimulatedNode> carriers = List.of(world.node("c"), world.node("d"));
  private final Rpc rpc = a.environment().rpc();
  private final List<NodeId> callers = new ArrayList<>();

  @BeforeEach
  void serve() {
    rpc.useCarriers(_ -> carriers.stream().map(SimulatedNode::id).toList());
    b.environment().rpc().listen(NOTE, (from, _) -> callers.add(from));
    b.environment()
        .rpc()
        .serve(
            WHO,
            (from, request) -> {
              callers.add(from);
              return completedFuture(request);
            });
  }

  private CompletableFuture<StringValue> call(Rpc.Detour detour) {
    return rpc.call(b.id(), WHO.with(detour), StringValue.of("?"), Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCutLinkIsBypassedUntilItIsWhole(boolean there) {
    world.network().block(there ? a.id() : b.id(), there ? b.id() : a.id());
    world.runUntil(call(Rpc.Detour.OPEN_CALLS)::isDone, Duration.ofMillis(450));
    assertThat(callers).containsOnly(a.id());
    assertThat(rpc.isDetoured(b.id())).isTrue();
    world.network().heal();
    world.runFor(Duration.ofSeconds(1));
    assertThat(rpc.isDetoured(b.id())).isFalse();
  }

  @Test
  void onlyWhatMayBeSentAgainIs() {
    world.network().block(a.id(), b.id());
    var early = call(Rpc.Detour.NEW_CALLS);
    world.runFor(Duration.ofSeconds(1));
    var never = call(Rpc.Detour.NEVER);
    var late = call(Rpc.Detour.NEW_CALLS);
    world.runFor(Duration.ofSeconds(6));
    assertThat(List.of(early, never)).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(late).isCompleted();
    assertThat(callers).hasSize(1);
  }

  @Test
  void signalsAloneFindTheWay() {
    world.network().block(a.id(), b.id());
    for (int i = 0; i < 2; i++) {
      rpc.send(b.id(), NOTE, StringValue.of("!"));
      world.runFor(Duration.ofMillis(500));
    }
    assertThat(callers).containsExactly(a.id());
  }

  @Test
  void aLostCarrierIsReplaced() {
    world.network().block(a.id(), b.id());
    for (SimulatedNode lost : carriers) {
      world.await(call(Rpc.Detour.OPEN_CALLS));
      lost.pause();
      var answer = call(Rpc.Detour.OPEN_CALLS);
      world.runFor(Duration.ofMillis(2500));
      assertThat(answer).isCompleted();
      lost.resume();
    }
  }

  @Test
  void callsLeaveACarrierThatIsCutOffJustAsTheLinkHeals() {
    world.network().block(a.id(), b.id());
    world.await(call(Rpc.Detour.OPEN_CALLS));
    world.network().heal();
    carriers.forEach(carrier -> world.network().block(a.id(), carrier.id()));

    var repeatable = call(Rpc.Detour.OPEN_CALLS);
    var single = call(Rpc.Detour.NEW_CALLS);
    world.runFor(Duration.ofSeconds(2));

    assertThat(repeatable).isCompleted();
    assertThat(single).isCompletedExceptionally();
  }

  @Test
  void aFrozenPeerCostsAFewPingsHoweverManyCallsWait() {
    b.pause();
    List<String> added = new ArrayList<>();
    world.network().observe(message -> added.add(message.header().name()));
    for (int i = 0; i < 300; i++) {
      var _ = call(Rpc.Detour.OPEN_CALLS);
      world.runFor(Duration.ofMillis(10));
    }
    added.removeIf(WHO.name()::equals);
    assertThat(added).hasSizeBetween(3, 15);
    assertThat(rpc.isDetoured(b.id())).isFalse();
    assertThat(rpc.silence(b.id())).isGreaterThan(Duration.ofSeconds(2));
  }
}
