package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Page;
import io.freshet.consensus.wire.PageRequest;
import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.Environment;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CopyTargetTest {
  private final World world = new World(1);
  private final Environment source = world.node("source").environment();
  private final Environment env = world.node("target").environment();
  private final CopyTarget target = new CopyTarget(env, new Stores(env));
  private final List<CopyTarget.Copy> copies = new ArrayList<>();

  /** Copies pages of one value of 1 MiB each, whose checksums are off by {@code error}. */
  private void copy(int pages, int error) {
    AtomicInteger served = new AtomicInteger();
    source
        .rpc()
        .serve(
            CopySource.PAGE,
            (_, _) -> {
              ByteString pairs =
                  Pairs.newBuilder()
                      .addKeys(ByteString.copyFrom(new byte[] {(byte) served.incrementAndGet()}))
                      .addValues(ByteString.copyFrom(new byte[1 << 20]))
                      .build()
                      .toByteString();
              return completedFuture(
                  Page.newBuilder()
                      .setPairs(pairs)
                      .setChecksum(CopySource.checksum(pairs) + error)
                      .setLast(served.get() == pages)
                      .build());
            });
    PageRequest request = PageRequest.newBuilder().setGroup("g").setCopy(1).build();
    target.start(source.self(), request, () -> true, _ -> {}, copies::add);
    world.runUntil(() -> !target.isBusy());
  }

  @Test
  void copyKeepsToItsRate() {
    copy(49, 0);
    assertThat(copies).hasSize(1);
    assertThat(world.now()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void pageThatFailsItsChecksumLeavesNothingBehind() {
    copy(2, 1);
    assertThat(copies).isEmpty();
    assertThat(env.disk().list("raft/stores")).isEmpty();
  }
}
