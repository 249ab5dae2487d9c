package io.freshet.testbed.load;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;

/** Says every ten seconds how far one part's first load has come, and its slowest range of ids. */
final class LoadProgress implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(10);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final int[] sizes;
  private final AtomicIntegerArray loaded;
  private long loadedBefore;

  /**
   * @param sizes how many items each range has
   */
  LoadProgress(int[] sizes, Consumer<String> listener) {
    this.sizes = sizes.clone();
    loaded = new AtomicIntegerArray(sizes.length);
    long millis = PERIOD.toMillis();
    var _ =
        timer.scheduleAtFixedRate(
            () -> listener.accept(nextLine()), millis, millis, TimeUnit.MILLISECONDS);
  }

  void loaded(int range, int items) {
    loaded.addAndGet(range, items);
  }

  private String nextLine() {
    long all = 0;
    long done = 0;
    int open = 0;
    double slowest = 1;
    for (int range = 0; range < sizes.length; range++) {
      int count = loaded.get(range);
      all += sizes[range];
      done += count;
      if (count < sizes[range]) {
        open++;
        slowest = Math.min(slowest, (double) count / sizes[range]);
      }
    }
    long rate = (done - loadedBefore) / PERIOD.toSeconds();
    loadedBefore = done;
    String line = "%,d of %,d items are in, at %,d a second".formatted(done, all, rate);
    return sizes.length == 1
        ? line
        : line + "; %d shards go on, the slowest at %.0f%%".formatted(open, 100 * slowest);
  }

  @Override
  public void close() {
    timer.close();
  }
}
