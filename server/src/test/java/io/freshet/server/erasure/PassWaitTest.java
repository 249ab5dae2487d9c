package io.freshet.server.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PassWaitTest {
  private static final long NO_PASS_YET = Long.MAX_VALUE;

  private Order order = Order.first(0);

  @Test
  void aPassThatOnlyTheOrderRecordsEndsNoWait() {
    long round = nextRound();
    PassWait wait = PassWait.NONE.holdingFrom(round);

    nextRound();
    order = order.askingForPass().after(new Order.Pass(1, new TreeMap<>(), 1, null));

    assertThat(wait.completing(round, order)).isEmpty();
    assertThat(wait.completing(0, order)).isEmpty();
  }

  @Test
  void anIdThatNeedsNoPassDoesNotWaitForOneOverEverything() {
    PassWait wait = PassWait.NONE.wantingPassAt(nextRound());

    assertThat(wait.completing(0, order)).isEmpty();
    assertThat(wait.completing(nextRound(), order)).hasValue(2);
  }

  @Test
  void aHeldRoundEndsOnlyWithAPassThatBeganInOrAfterItHoweverPassesOverlap() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      PassWait wait = PassWait.NONE;
      List<Long> running = new ArrayList<>();
      TreeMap<Long, Long> madeByItsPass = new TreeMap<>();
      for (int step = 0; step < 30; step++) {
        switch (random.nextInt(running.isEmpty() ? 3 : 5)) {
          case 0 -> {
            wait = wait.holdingFrom(nextRound());
            madeByItsPass.put(order.round(), NO_PASS_YET);
          }
          case 1 -> wait = wait.wantingPassAt(nextRound());
          case 2 -> running.add(order.round());
          default -> {
            long began = running.remove(random.nextInt(running.size()));
            long made = nextRound();
            wait = wait.afterPass(began, made);
            madeByItsPass.headMap(began, true).replaceAll((_, first) -> Math.min(first, made));
          }
        }
        for (Map.Entry<Long, Long> held : madeByItsPass.entrySet()) {
          assertThat(wait.completing(held.getKey(), order).orElse(NO_PASS_YET))
              .as("seed %d", seed)
              .isGreaterThanOrEqualTo(held.getValue());
        }
      }
      assertThat(wait.afterPass(order.round(), nextRound()).completing(0, order)).isPresent();
    }
  }

  private long nextRound() {
    order = order.plus(order.fence());
    return order.round();
  }
}
