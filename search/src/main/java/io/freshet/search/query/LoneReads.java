package io.freshet.search.query;

import io.freshet.control.Cuts;
import io.freshet.model.Cut;
import io.freshet.runtime.Loop;
import io.freshet.search.query.admission.RecentRate;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the cut for queries that are in no large batch, such as gets. In a large cluster the usual
 * read goes through one keeper, which gathers many gateways' reads, and so takes two round trips
 * and a wait. As far as the keepers can bear it, this asks them directly. On the loop only.
 */
final class LoneReads {
  /** For all gateways together. Each such read costs every keeper a call or two. */
  private static final double DIRECT_READS_A_SECOND = 600;

  /** Of fewer gateways most are keepers themselves, whose usual read is the shortest. */
  private static final int LEAST_GATEWAYS = 12;

  private final Loop loop;
  private final Cuts cuts;
  private final RecentRate direct = new RecentRate(Duration.ofSeconds(2));
  private double allowedASecond;

  LoneReads(Loop loop, Cuts cuts) {
    this.loop = loop;
    this.cuts = cuts;
  }

  void shareAmong(int gateways) {
    allowedASecond = gateways < LEAST_GATEWAYS ? 0 : DIRECT_READS_A_SECOND / gateways;
  }

  CompletableFuture<Cut> read() {
    if (direct.perSecond(loop.nanoTime()) >= allowedASecond) {
      return cuts.read();
    }
    direct.add(1, loop.nanoTime());
    return cuts.readAtOnce();
  }
}
