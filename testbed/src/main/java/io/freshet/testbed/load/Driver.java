package io.freshet.testbed.load;

import com.google.common.collect.Iterators;
import io.freshet.testbed.load.Target.Lane;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Mix;
import io.freshet.testbed.workload.Write;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One run against one cluster: {@link #load} or {@link #resume}, some phases, then {@link #verify}.
 */
public final class Driver {
  /** Items -1 to -1000 are left to scenarios. No viewer's query finds them. */
  public static final int SCENARIO_ITEMS = 1000;

  /** For a bulk load: as many rows as the phase has time for. */
  public static final long UNTIL_TIME_IS_UP = Long.MAX_VALUE;

  private final Plan plan;
  private final Target target;
  private final Supplier<List<Usage>> usage;
  private final @Nullable ModerationSource moderation;
  private final Findings findings = new Findings();
  private final Ledger ledger;
  private final Sender sender;
  private final ReadChecker reads;
  private final Probes probes;
  private final Progress progress = new Progress();
  private final AtomicLong queries = new AtomicLong();
  private Duration patience = Duration.ofSeconds(60);
  private long resumedAt;
  private int directEvery;

  /**
   * @param usage what each node has used so far
   * @param moderation if given, moderation is sent as events, and looked up there
   */
  public Driver(
      Plan plan,
      Target target,
      Supplier<List<Usage>> usage,
      @Nullable ModerationSource moderation) {
    this.plan = plan;
    this.target = target;
    this.usage = usage;
    this.moderation = moderation;
    ledger = new Ledger(plan);
    sender = new Sender(target, ledger, findings);
    reads = new ReadChecker(plan.catalogue(), findings);
    probes = new Probes(plan, target, reads, findings, moderation != null);
  }

  public Plan plan() {
    return plan;
  }

  public Target target() {
    return target;
  }

  public Findings findings() {
    return findings;
  }

  /** What all nodes have used so far. */
  public double cpuSeconds() {
    return usage.get().stream().mapToDouble(Usage::cpu).sum();
  }

  /** Whether moderation is sent as events, whose values are looked up. */
  public boolean sendsEvents() {
    return moderation != null;
  }

  /** The number of the next live change. */
  public long position() {
    return progress.next();
  }

  /** Every change before this one is acknowledged. It is the position, unless the load gave up. */
  public long acknowledged() {
    return progress.acknowledged();
  }

  /** Sets how long a write may stay unsearchable before a check fails: a minute by default. */
  public void setPatience(Duration limit) {
    patience = limit;
  }

  /** From now on, one probe in so many is also {@linkplain DirectProbes timed directly}. */
  public void timeDirectly(int every) {
    directEvery = every;
  }

  /**
   * Writes every group of this part's items, and returns how many items a second that was. The time
   * runs until every copy has them.
   */
  public double load() {
    return load(_ -> {}, /* mayClose= */ false);
  }

  /**
   * The same, with a line of progress now and then.
   *
   * @param mayClose whether a large load keeps the cluster closed to viewers
   */
  public double load(Consumer<String> listener, boolean mayClose) {
    long began = System.nanoTime();
    ClosedLoad closed = new ClosedLoad(plan, target);
    boolean isClosed = mayClose && closed.begin();
    if (isClosed) {
      listener.accept("the cluster is closed for the load");
    }
    new InitialLoad(plan, sender).run(listener);
    if (isClosed) {
      listener.accept("these items are in, and the closed cluster now copies its files");
      closed.finish();
      listener.accept("the cluster is open");
    }
    target.awaitCopies();
    return plan.items() * 1e9 / plan.parts() / (System.nanoTime() - began);
  }

  /**
   * Takes up a cluster that earlier runs with this seed, items and mix have brought to a change.
   *
   * @param surelySent the changes from here on may be missing, and are sent first
   */
  public void resume(long surelySent, long nextChange, Mix mix) {
    ledger.reserve();
    ChangeStream stream = new ChangeStream(plan.seed(), plan.items(), mix);
    LongStream.range(0, surelySent)
        .parallel()
        .forEach(number -> ledger.acknowledged(stream.at(number)));
    Iterator<Write> doubtful =
        LongStream.range(surelySent, nextChange)
            .mapToObj(stream::at)
            .filter(write -> plan.owns(write.item()))
            .iterator();
    Iterators.partition(doubtful, Plan.BATCH)
        .forEachRemaining(batch -> sender.send(batch, Lane.LIVE));
    progress.skipTo(nextChange);
    resumedAt = nextChange;
  }

  /** Makes the probes' items. Call it once, before the first phase. */
  public void prepareProbes() {
    probes.prepare(sender, Duration.ofMinutes(2));
  }

  public Measurement run(Phase phase) {
    return run(phase, _ -> {});
  }

  /**
   * @param beside runs from when the window opens, which stays open until it returns
   */
  public Measurement run(Phase phase, Consumer<Window> beside) {
    Window window = new Window(phase);
    window.measurement().figure(Measurement.OFFERED, phase.changes());
    Probes.Watch watch = probes.new Watch(phase, window, directEvery);
    LiveWriter writer = new LiveWriter(plan, phase, window, sender, moderation, progress);
    Viewers viewers = new Viewers(plan, phase, window, target, reads, findings);
    try (Tasks tasks = new Tasks()) {
      try {
        tasks.start(() -> watch.poll(patience));
        tasks.start(() -> write(writer, watch));
        if (phase.queries() > 0) {
          tasks.start(() -> viewers.query(queries));
        }
        if (phase.probes() > 0) {
          tasks.start(() -> viewers.watchHotItems(progress::next));
        }
        measure(window, beside, tasks);
      } finally {
        window.close();
      }
    }
    return window.measurement();
  }

  private static void write(LiveWriter writer, Probes.Watch watch) {
    try {
      writer.run(watch);
    } finally {
      watch.writerEnded();
    }
  }

  private void measure(Window window, Consumer<Window> beside, Tasks load) {
    Tasks.sleepUntil(window.opens());
    long ownBefore = ownCpuNanos();
    List<Usage> before = usage.get();
    try {
      beside.accept(window);
      while (!window.timeIsUp() && !load.hasFailed()) {
        Tasks.sleep(Duration.ofMillis(10));
      }
    } finally {
      window.close();
      noteUsage(window, before, ownBefore);
    }
  }

  private void noteUsage(Window window, List<Usage> before, long ownBefore) {
    List<Usage> after = usage.get();
    double seconds = (window.closed() - window.opens()) / 1e9;
    Measurement measurement = window.measurement();
    measurement.figure(Measurement.SECONDS, seconds);
    Usage.between(before, after).forEach((name, used) -> measurement.figure(name, used / seconds));
    measurement.figure(Measurement.LOAD_CORES, (ownCpuNanos() - ownBefore) / 1e9 / seconds);
  }

  private static long ownCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  /**
   * Loads the nightly table of quality scores, as fast as the cluster admits it. Its rows carry the
   * version at which the table was read, so live scores since then must win. If there are more rows
   * than items, the table is read again.
   *
   * @param rows for all load machines together, or {@link #UNTIL_TIME_IS_UP}
   */
  public void bulkLoad(Window window, long rows, int connections) {
    bulkLoad(window, rows, connections, Phase.FLAT_OUT);
  }

  /** The same, at no more than {@code rate} rows a second from all load machines together. */
  public void bulkLoad(Window window, long rows, int connections, double rate) {
    long due = System.nanoTime();
    try (Tasks requests = new Tasks(connections)) {
      for (long left = rows; left > 0; left -= plan.items()) {
        long readAt = progress.next();
        int first = ChangeStream.oldestItem(readAt);
        Iterator<List<Integer>> batches =
            Iterators.partition(
                plan.owned(first, first + (int) Math.min(left, plan.items())).iterator(),
                Plan.BATCH);
        do {
          Tasks.sleepUntil(due);
          requests.awaitRoom();
          if (rows == UNTIL_TIME_IS_UP && window.timeIsUp()) {
            // Now, while the cluster is still busy with the last batches.
            window.close();
            return;
          }
          List<Integer> items = Iterators.getNext(batches, List.of());
          due += (long) (items.size() * 1e9 * plan.parts() / rate);
          requests.start(() -> sendRows(items, ChangeStream.version(readAt), window));
        } while (batches.hasNext());
      }
    }
  }

  private void sendRows(List<Integer> items, long version, Window window) {
    List<Write> rows = items.stream().map(item -> Write.put(item, Group.QUALITY, version)).toList();
    long sent = System.nanoTime();
    sender.send(rows, Lane.BULK, window);
    window.countSince(Measurement.BULK_ROWS, rows.size(), sent);
  }

  /**
   * Checks the final state.
   *
   * @param atMost how many of this part's items to read; they are spread evenly over all of them
   */
  public void verify(int atMost) {
    int end = endOfItems();
    int stride = Math.ceilDiv(Math.ceilDiv(end, plan.parts()), atMost);
    long earlierBulk = resumedAt == 0 ? Ledger.NONE : ChangeStream.version(resumedAt);
    new FinalState(plan, target, ledger, reads, findings, earlierBulk)
        .check(plan.owned(0, end).filter(item -> item / plan.parts() % stride == 0), patience);
  }

  /** Asks so many vector searches, and works out this part's share of the truth. */
  public Recall recall(int searches) {
    return Recall.measure(plan, ledger, endOfItems(), target.http(), searches);
  }

  private int endOfItems() {
    return ChangeStream.oldestItem(progress.next()) + plan.items() + 1;
  }

  /** The checks that failed, of those that the target promises to pass. */
  public Set<Findings.Check> failedChecks() {
    Set<Findings.Check> failed = findings.failed();
    if (!target.promisesMonotonicReads()) {
      failed.remove(Findings.Check.READS_NEVER_GO_BACKWARDS);
    }
    return failed;
  }
}
