package io.freshet.assembly;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.runtime.NodeId;
import io.freshet.search.replica.wire.Generation;
import io.freshet.simulation.World;
import io.freshet.staging.wire.FetchRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedScanTest {
  private static final int PAGES = 10;
  private static final int PAGE_BYTES = 100;

  private final World world = new World(1);
  private final NodeId a = world.node("a").id();
  private final NodeId b = world.node("b").id();
  private final List<Integer> read = new ArrayList<>();
  private int failing = -1;
  private final SharedScan scan =
      new SharedScan(
          world.node("a").environment().loop(), 2 * PAGE_BYTES, request(0, 5), this::read);

  private static FetchRequest.Builder request(int page, long fence) {
    return FetchRequest.newBuilder().setScan(true).setFence(fence).setFrom(startOf(page));
  }

  private static ByteString startOf(int page) {
    return page % PAGES == 0 ? ByteString.EMPTY : ByteString.copyFrom(new byte[] {(byte) page});
  }

  private CompletableFuture<ScanPage> read(FetchRequest.Builder request) {
    int page = request.getFrom().isEmpty() ? 0 : request.getFrom().byteAt(0);
    read.add(page);
    Generation records =
        Generation.newBuilder()
            .setAsOf(request.getFence())
            .setRecords(ByteString.copyFrom(new byte[PAGE_BYTES]))
            .build();
    return completedFuture(page == failing ? null : new ScanPage(records, startOf(page + 1)));
  }

  private CompletableFuture<ScanPage> ask(NodeId node, int page, long fence) {
    CompletableFuture<ScanPage> answer = scan.ask(node, request(page, fence));
    pass(Duration.ofMillis(10));
    return answer;
  }

  private void pass(Duration time) {
    world.runFor(time);
    scan.step(Set.of(a, b));
    world.runFor(Duration.ofMillis(10));
  }

  @Test
  void eachPageIsReadOnceAndIsNewEnoughForTheLastToJoin() {
    CompletableFuture<ScanPage> first = ask(a, 0, 5);
    assertThat(read).isEmpty();
    assertThat(ask(b, 0, 9).join().asOf()).isEqualTo(9);
    assertThat(first.join().asOf()).isEqualTo(9);
    for (int page = 1; page < PAGES; page++) {
      assertThat(ask(a, page, 9).join().next()).isEqualTo(startOf(page + 1));
      assertThat(ask(b, page, 9).join().next()).isEqualTo(startOf(page + 1));
    }
    assertThat(read).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    assertThat(scan.isOver()).isTrue();
  }

  @Test
  void aMemberThatStandsStillHoldsTheOthersOnlyForAWhile() {
    var _ = ask(a, 0, 5);
    var _ = ask(b, 0, 5);
    var _ = ask(a, 1, 5);
    var _ = ask(a, 2, 5);
    CompletableFuture<ScanPage> held = ask(a, 3, 5);
    assertThat(held).isNotDone();

    pass(Duration.ofSeconds(11));
    assertThat(held.join().next()).isEqualTo(startOf(4));
    assertThat(ask(b, 1, 5)).isNull();
  }

  @Test
  void aReplicaThatNeverAsksIsNotAwaitedForEverAndCannotJoinLate() {
    CompletableFuture<ScanPage> first = ask(a, 0, 5);
    pass(Duration.ofSeconds(31));
    assertThat(first.join()).isNotNull();
    assertThat(ask(b, 0, 5)).isNull();
  }

  @Test
  void aMemberThatStartsAgainGetsNoPageThatIsTooOldForIt() {
    var _ = ask(a, 0, 5);
    var _ = ask(b, 0, 5);
    assertThat(ask(b, 0, 6).join()).isNull();
    assertThat(ask(b, 0, 6)).isNull();
  }

  @Test
  void aPageThatFailsIsReadAgainOnlyWhenItIsAskedFor() {
    failing = 1;
    var _ = ask(a, 0, 5);
    var _ = ask(b, 0, 5);
    pass(Duration.ofSeconds(1));
    assertThat(read).containsExactly(0, 1);

    failing = -1;
    assertThat(ask(a, 1, 5).join().next()).isEqualTo(startOf(2));
  }
}
