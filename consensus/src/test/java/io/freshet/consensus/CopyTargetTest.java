package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Page;
import io.freshet.consensus.wire.PageRequest;
import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.UnavailableException;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyTargetTest {
  private final World world = new World(1);
  private final Environment source = world.node("source").environment();
  private final Environment env = world.node("target").environment();
  private final CopyTarget target = new CopyTarget(env, new Stores(env), Limits.forHeap(2L << 30));
  private final List<CopyTarget.Copy> copies = new ArrayList<>();

  /** The source answers nothing before this time. */
  private Duration sourceIsBusyUntil = Duration.ZERO;

  private Duration lastAsked = Duration.ZERO;

  /** Copies pages of one value of 1 MiB each, whose checksums are off by {@code error}. */
  private void copy(int pages, int error) {
    source
        .rpc()
        .serve(
            CopySource.PAGE,
            (_, asked) -> {
              if (world.now().minus(lastAsked).toSeconds() >= 30) {
                return failedFuture(new UnavailableException("the copy has expired"));
              }
              lastAsked = world.now();
              int page = asked.getFrom().isEmpty() ? 1 : asked.getFrom().byteAt(0) + 1;
              ByteString pairs =
                  Pairs.newBuilder()
                      .addKeys(ByteString.copyFrom(new byte[] {(byte) page}))
                      .addValues(ByteString.copyFrom(new byte[1 << 20]))
                      .build()
                      .toByteString();
              Duration wait = Comparators.max(Duration.ZERO, sourceIsBusyUntil.minus(world.now()));
              return Futures.delay(source.loop(), wait)
                  .thenApply(_ ->
                      Page.newBuilder()
                          .setPairs(pairs)
                          .setChecksum(CopySource.checksum(pairs) + error)
                          .setLast(page == pages)
                          .build());
            });
    PageRequest request = PageRequest.newBuilder().setGroup("g").setCopy(1).build();
    target.start(source.self(), request, false, () -> true, _ -> {}, copies::add);
    world.runUntil(() -> !target.isBusy());
  }

  @Test
  void copyKeepsToItsRate() {
    copy(49, 0);
    assertThat(copies).hasSize(1);
    assertThat(world.now()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void copyOutlastsAStallOfItsOwnDisk() {
    world.schedule(Duration.ofMillis(300), () -> world.node("target").disk().hang());
    world.schedule(Duration.ofSeconds(80), () -> world.node("target").disk().heal());
    copy(60, 0);

    assertThat(copies).hasSize(1);
    KeyValueStore store = copies.getFirst().store().data();
    assertThat(IntStream.rangeClosed(1, 60))
        .allMatch(page -> store.get(new byte[] {(byte) (int) page}) != null);
  }

  @Test
  void copyWaitsForASourceThatIsOnlySlow() {
    world.schedule(Duration.ofMillis(300), () -> sourceIsBusyUntil = Duration.ofSeconds(25));
    copy(60, 0);
    assertThat(copies).hasSize(1);
  }

  @Test
  void pageThatFailsItsChecksumLeavesNothingBehind() {
    copy(2, 1);
    assertThat(copies).isEmpty();
    assertThat(env.disk().list("raft/stores")).isEmpty();
  }
}
