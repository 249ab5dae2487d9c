package io.freshet.sources.postgres.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.freshet.model.Version;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Errands;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one table for a snapshot. It cuts the ids into ranges as it goes, by counting along their
 * index, and has several nodes copy them side by side. The checkpoint is the start of the first
 * range that is not done. One thread uses it.
 */
final class TableCopy {
  private static final Logger LOG = LoggerFactory.getLogger(TableCopy.class);

  static final int FIRST_PAGE = 100;

  /** A range takes about one turn of a {@link RangeCopy}. */
  private static final int PAGES_A_RANGE = 25;

  private static final int PAGES_OF_A_FIRST_RANGE = 3;

  /** Bounds what is read again after a crash, if one range is slow. */
  private static final int RANGES_AHEAD_A_READER = 4;

  private static final long REST_NANOS = Duration.ofSeconds(30).toNanos();
  static final long CHECKPOINT_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Takes the cursor up to which the table is durable. */
  interface Checkpoint {
    void save(String cursor) throws InterruptedException;
  }

  private static final class Range {
    @Nullable String after;
    final @Nullable String upTo;
    boolean isDone;

    /** Where it is being read; null if nowhere. */
    @Nullable NodeId node;

    Range(@Nullable String after, @Nullable String upTo) {
      this.after = after;
      this.upTo = upTo;
    }
  }

  /**
   * @param receipt null if the other node has failed
   */
  private record Result(Range range, RangeCopy.@Nullable Receipt receipt) {}

  private final Session session;
  private final Table table;
  private final TableReader cutter;
  private final Errands errands;
  private final int readers;
  private final long began = System.nanoTime();

  /** In the ids' order, from the first that is not done. */
  private final Deque<Range> ranges = new ArrayDeque<>();

  private final Map<NodeId, Long> failedAt = new HashMap<>();
  private @Nullable String cutUpTo;
  private boolean isAllCut;
  private int page = FIRST_PAGE;

  /** The first page goes alone. It shows how large rows are, and that staging takes them. */
  private boolean isUnderWay;

  /**
   * @param after the cursor to start from; null for the table's start
   */
  TableCopy(Session session, Connection connection, Table table, @Nullable String after) {
    this.session = session;
    this.table = table;
    cutter = new TableReader(connection, table, session.epoch.snapshotVersion());
    errands = session.connections.errands;
    readers = session.connections.source.snapshotReaders;
    cutUpTo = after;
  }

  void run(Checkpoint checkpoint) throws SQLException, InterruptedException {
    ExecutorService threads =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("postgres-range-", 0).factory());
    CompletionService<Result> results = new ExecutorCompletionService<>(threads);
    String saved = cutUpTo;
    try {
      while (!isAllCut || !ranges.isEmpty()) {
        String reached = ranges.isEmpty() ? cutUpTo : ranges.getFirst().after;
        if (reached != null && !reached.equals(saved)) {
          checkpoint.save(reached);
          saved = reached;
        }
        session.activity.enter(
            "snapshot",
            "copying " + table.name() + (reached == null ? "" : ", past id " + reached));
        handOut(results);
        note(results.take().get());
      }
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    } finally {
      threads.shutdownNow();
    }
  }

  private void handOut(CompletionService<Result> results) throws SQLException {
    for (NodeId node : freeReaders()) {
      Range range = nextRange();
      if (range == null) {
        return;
      }
      range.node = node;
      RangeCopy.Order order =
          new RangeCopy.Order(
              session.epoch, session.server, table.group().id(), range.after, range.upTo, page);
      results.submit(
          () -> new Result(range, node.equals(errands.self()) ? copy(order) : send(node, order)));
    }
  }

  private List<NodeId> freeReaders() {
    failedAt.values().removeIf(time -> System.nanoTime() - time > REST_NANOS);
    List<NodeId> free = new ArrayList<>(errands.readers(readers, failedAt.keySet()));
    List<Range> taken = ranges.stream().filter(range -> range.node != null).toList();
    taken.forEach(range -> free.remove(range.node));
    if (ranges.isEmpty()) {
      // A small table is not worth a journey.
      free.remove(errands.self());
      free.addFirst(errands.self());
    }
    return free.subList(0, Math.min(free.size(), readers - taken.size()));
  }

  private @Nullable Range nextRange() throws SQLException {
    for (Range range : ranges) {
      if (range.node == null && !range.isDone) {
        return range;
      }
    }
    if (isAllCut || ranges.size() >= (isUnderWay ? RANGES_AHEAD_A_READER * readers : 1)) {
      return null;
    }
    Range range =
        new Range(cutUpTo, cutter.cursorAhead(cutUpTo, isUnderWay ? pagesARange() * page : page));
    ranges.add(range);
    cutUpTo = range.upTo;
    isAllCut = range.upTo == null;
    return range;
  }

  /**
   * The ranges under way are lost with the session, which another table may end every few seconds.
   */
  private int pagesARange() {
    return Math.clamp(
        Duration.ofNanos(System.nanoTime() - began).toSeconds(),
        PAGES_OF_A_FIRST_RANGE,
        PAGES_A_RANGE);
  }

  private RangeCopy.Receipt copy(RangeCopy.Order order) throws Exception {
    try (Connection connection = session.connect()) {
      return new RangeCopy(
              session.context,
              session.activity,
              session.tables,
              connection,
              session.watermark::await)
          .run(order);
    }
  }

  private RangeCopy.@Nullable Receipt send(NodeId node, RangeCopy.Order order)
      throws InterruptedException {
    String source = session.activity.name();
    try {
      RangeCopy.Receipt receipt =
          errands.send(
              node,
              session.context,
              source,
              order,
              session.watermark::await,
              RangeCopy.Receipt.class);
      session.activity.count(Math.toIntExact(receipt.rows()));
      return receipt;
    } catch (UnavailableException e) {
      LOG.warn(
          "source {} goes on with its snapshot without a node: {}", source, Activity.describe(e));
      return null;
    }
  }

  private void note(Result result) throws InterruptedException {
    Range range = result.range();
    RangeCopy.Receipt receipt = result.receipt();
    NodeId node = requireNonNull(range.node);
    range.node = null;
    if (receipt == null) {
      failedAt.put(node, System.nanoTime());
      return;
    }
    if (receipt.rival().length > 0) {
      session.rivals.note(Version.of(receipt.rival()));
      session.outbid();
    }
    isUnderWay = true;
    page = receipt.page();
    range.after = receipt.reached();
    range.isDone = receipt.reached() == null;
    while (!ranges.isEmpty() && ranges.getFirst().isDone) {
      ranges.removeFirst();
    }
  }
}
