package io.freshet.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FloodTest {
  private static final long MILLISECOND = 1_000_000;

  private final List<EmbeddedChannel> handedOn = new ArrayList<>();
  private boolean handshakesEnd = true;
  private int crowds;
  private final List<Boolean> ofACrowd = new ArrayList<>();
  private final EmbeddedChannel listener =
      new EmbeddedChannel(
          new NewConnections(16, 5000, _ -> handshakesEnd, () -> crowds++, ofACrowd::add));

  @Test
  void aCrowdHoldsUpNeitherAnotherHostNorALaterConnection() {
    connect("10.0.0.1", 2000);
    EmbeddedChannel other = connect("10.0.0.2", 1).getFirst();
    connect("10.0.0.1", 2000);
    EmbeddedChannel later = connect("10.0.0.1", 1).getFirst();
    assertThat(takeHandedOn()).hasSize(16);

    assertThat(afterATurnOf(1)).hasSize(16).contains(other, later);
    assertThat(crowds).isOne();
  }

  @Test
  void allThatWaitWithACrowdAreHandedOnAsItsOwnButNoneThatComesLater() {
    connect("10.0.0.1", 1000);
    takeHandedOn();
    assertThat(ofACrowd).hasSize(16).containsOnly(false);

    afterATurnOf(1000);
    connect("10.0.0.1", 1);
    ofACrowd.clear();
    while (handedOn.size() < 1001) {
      afterATurnOf(1000);
    }
    assertThat(ofACrowd.getFirst()).isFalse();
    assertThat(ofACrowd.subList(1, ofACrowd.size())).containsOnly(true);
  }

  @Test
  void theConnectionsOfAFewHundredClientsAreNoCrowd() {
    connect("10.0.0.1", 500);
    takeHandedOn();
    while (handedOn.size() < 500) {
      afterATurnOf(1);
    }
    assertThat(ofACrowd).containsOnly(false);
  }

  @Test
  void aCrowdMovesNoSlowerWhenTurnsGrowLong() {
    connect("10.0.0.1", 1000);
    takeHandedOn();
    assertThat(afterATurnOf(25)).hasSize(50);
    assertThat(afterATurnOf(10_000)).hasSize(128);
    assertThat(afterATurnOf(1)).hasSize(16);
  }

  @Test
  void handshakesThatDoNotEndHoldOthersUpOnlyForAMoment() {
    handshakesEnd = false;
    connect("10.0.0.1", 2000);
    takeHandedOn();
    IntStream.range(0, 100).forEach(_ -> afterATurnOf(1));
    assertThat(handedOn).hasSize(1024);

    assertThat(afterATurnOf(500)).isNotEmpty();
  }

  @Test
  void theOldestOfTooManyIsClosedAndSoAreAllWithThePort() {
    List<EmbeddedChannel> crowd = connect("10.0.0.1", 5017);
    assertThat(crowd).filteredOn(each -> !each.isOpen()).containsExactly(crowd.get(16));

    listener.close();
    assertThat(crowd.subList(16, 5017)).noneMatch(EmbeddedChannel::isOpen);
  }

  @Test
  void onlyAFloodsRefusalsAreLateAndNoneByMoreThanFiveSeconds() {
    RefusalPace pace = new RefusalPace(0);
    assertThat(IntStream.range(0, 5000).mapToObj(i -> pace.next(2L * i * MILLISECOND)))
        .containsOnly(Duration.ZERO);

    long now = 10_000 * MILLISECOND;
    List<Duration> flood = Stream.generate(() -> pace.next(now)).limit(20_000).toList();
    assertThat(flood.get(500)).isZero();
    assertThat(flood.get(1500)).hasSeconds(1);
    assertThat(flood.getLast()).hasSeconds(5);
    assertThat(pace.next(now + 5100 * MILLISECOND)).isZero();
  }

  /** It reads 10,000 searches a second, of which 7,000 come. */
  @Test
  void theQueueAfterAPauseIsNoFlood() {
    SocketQueue queue = new SocketQueue(0);
    long now = 300 * MILLISECOND;
    for (int search = 0; search < 50_000; search++) {
      long arrived = search * MILLISECOND / 7;
      now = Math.max(now + MILLISECOND / 10, arrived);
      assertThat(queue.isTooLong(now, () -> arrived)).isFalse();
    }
  }

  @Test
  void aQueueThatStaysIsAFloodAndIsThenKeptShort() {
    SocketQueue queue = new SocketQueue(0);
    assertThat(readFor(queue, 0, 2000, 90)).as("900 wait").isZero();
    assertThat(readFor(queue, 2000, 3000, 200)).isPositive();
    assertThat(readFor(queue, 3000, 4000, 20)).isPositive();
    assertThat(readFor(queue, 4000, 10_000, 5)).isZero();
    assertThat(readFor(queue, 10_000, 11_000, 90)).isZero();
  }

  /** Reads ten searches a millisecond, and counts those that found the queue too long. */
  private static int readFor(SocketQueue queue, int fromMillis, int toMillis, int waitMillis) {
    int found = 0;
    for (long now = fromMillis * MILLISECOND;
        now < toMillis * MILLISECOND;
        now += MILLISECOND / 10) {
      long arrived = now - waitMillis * MILLISECOND;
      found += queue.isTooLong(now, () -> arrived) ? 1 : 0;
    }
    return found;
  }

  private List<EmbeddedChannel> connect(String host, int count) {
    listener.freezeTime();
    SocketAddress address = new InetSocketAddress(host, 1);
    List<EmbeddedChannel> made =
        Stream.<EmbeddedChannel>generate(() -> new Client(address)).limit(count).toList();
    made.forEach(listener.pipeline()::fireChannelRead);
    return made;
  }

  private List<EmbeddedChannel> afterATurnOf(int millis) {
    EmbeddedChannel last = handedOn.getLast();
    listener.advanceTimeBy(millis, MILLISECONDS);
    last.runPendingTasks();
    last.advanceTimeBy(millis, MILLISECONDS);
    last.runPendingTasks();
    listener.runPendingTasks();
    return takeHandedOn();
  }

  private List<EmbeddedChannel> takeHandedOn() {
    List<EmbeddedChannel> taken = new ArrayList<>();
    while (!listener.inboundMessages().isEmpty()) {
      taken.add(listener.readInbound());
    }
    handedOn.addAll(taken);
    return taken;
  }

  private static final class Client extends EmbeddedChannel {
    private final SocketAddress address;

    Client(SocketAddress address) {
      this.address = address;
    }

    @Override
    protected SocketAddress remoteAddress0() {
      return address;
    }
  }
}
