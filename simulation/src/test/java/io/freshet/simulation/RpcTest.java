package io.freshet.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RpcTest {
  private static final Rpc.Method<StringValue, StringValue> ECHO =
      new Rpc.Method<>("echo", StringValue.parser(), StringValue.parser());
  private static final Rpc.Signal<StringValue> NOTE =
      new Rpc.Signal<>("note", StringValue.parser());
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final World world = new World(1);
  private final SimulatedNode a = world.node("a");
  private final SimulatedNode b = world.node("b");

  private CompletableFuture<StringValue> call(SimulatedNode to, StringValue request) {
    return a.environment().rpc().call(to.id(), ECHO, request, TIMEOUT);
  }

  private CompletableFuture<StringValue> callB() {
    return call(b, StringValue.of("hello"));
  }

  private static void serveEcho(SimulatedNode node) {
    node.environment().rpc().serve(ECHO, (_, request) -> completedFuture(request));
  }

  private List<String> sendNotes(int count) {
    List<String> heard = new ArrayList<>();
    b.environment().rpc().listen(NOTE, (_, note) -> heard.add(note.getValue()));
    for (int i = 0; i < count; i++) {
      a.environment().rpc().send(b.id(), NOTE, StringValue.of("%03d".formatted(i)));
    }
    world.runFor(TIMEOUT);
    return heard;
  }

  @Test
  void aCallGetsItsReply() {
    serveEcho(b);
    assertThat(world.await(callB()).getValue()).isEqualTo("hello");
  }

  @Test
  void aCallToItselfSkipsTheEncodingAndSurvivesIsolation() {
    serveEcho(a);
    world.network().isolate(a.id());
    StringValue request = StringValue.of("mine");
    assertThat(world.await(call(a, request))).isSameAs(request);
  }

  @Test
  void aHandlersFailureReachesTheCaller() {
    b.environment().rpc().serve(ECHO, (_, _) -> failedFuture(new UnavailableException("busy")));
    assertThatThrownBy(() -> world.await(callB()))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("busy");
  }

  @Test
  void aBrokenInvariantInAHandlerStopsItsNode() {
    b.environment()
        .rpc()
        .serve(
            ECHO,
            (_, request) ->
                completedFuture(request)
                    .thenApply(r -> {
                      verify(r.getValue().isEmpty(), "not empty");
                      return r;
                    }));
    assertThatThrownBy(() -> world.await(callB())).hasMessageContaining("b failed");
    assertThat(b.isUp()).isFalse();
  }

  @Test
  void anUnknownMethodIsRefusedByName() {
    assertThatThrownBy(() -> world.await(callB())).hasMessage("b does not serve echo");
  }

  @Test
  void aOneWayPartitionDeliversTheRequestButTimesOut() {
    List<StringValue> served = new ArrayList<>();
    b.environment()
        .rpc()
        .serve(
            ECHO,
            (_, request) -> {
              served.add(request);
              return completedFuture(request);
            });
    world.network().block(b.id(), a.id());
    assertThatThrownBy(() -> world.await(callB())).isInstanceOf(UnavailableException.class);
    assertThat(served).hasSize(1);
    assertThat(world.now()).isEqualTo(TIMEOUT);
  }

  @Test
  void aLostCallFailsLongBeforeItsTimeoutButASlowOneDoesNot() {
    b.environment().rpc().serve(ECHO, (_, _) -> new CompletableFuture<>());
    CompletableFuture<StringValue> slow = callB();
    world.network().block(a.id(), b.id());
    CompletableFuture<StringValue> lost = callB();
    world.network().heal();
    world.runFor(Duration.ofSeconds(2));
    assertThat(lost).isCompletedExceptionally();
    assertThat(slow).isNotDone();
  }

  @Test
  void killingThePeerFailsAWaitingCallAtOnce() {
    b.environment().rpc().serve(ECHO, (_, _) -> new CompletableFuture<>());
    CompletableFuture<StringValue> reply = callB();
    world.runFor(Duration.ofMillis(10));
    b.kill();
    world.runFor(Duration.ofMillis(10));
    assertThat(reply).isCompletedExceptionally();
  }

  @Test
  void aPausedPeerAnswersOnceItResumes() {
    serveEcho(b);
    b.pause();
    CompletableFuture<StringValue> reply = callB();
    world.runFor(Duration.ofSeconds(1));
    assertThat(reply).isNotDone();
    b.resume();
    assertThat(world.await(reply).getValue()).isEqualTo("hello");
  }

  @Test
  void aHealthyNetworkKeepsOrder() {
    assertThat(sendNotes(100)).hasSize(100).isSorted();
  }

  @Test
  void aBadNetworkLosesRepeatsAndReorders() {
    world
        .network()
        .setConditions(Conditions.HEALTHY.withLoss(0.2).withDuplication(0.2).withReordering(0.2));
    List<String> heard = sendNotes(100);
    List<String> distinct = heard.stream().distinct().toList();
    assertThat(distinct).hasSizeBetween(50, 99).hasSizeLessThan(heard.size());
    assertThat(distinct).isNotEqualTo(distinct.stream().sorted().toList());
  }
}
