package io.freshet.sources.postgres.snapshot;

import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.EarlyReleases;
import io.freshet.sources.postgres.session.Rivals;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.Watermark;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.staging.Origin;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a range of a table's ids for a snapshot, on any node.
 *
 * @param context the session's, or one that is made alike
 * @param stream waits until staging has the log up to a position
 */
public record RangeCopy(
    Context context,
    Activity activity,
    List<Table> tables,
    Connection connection,
    Errands.Sender stream) {
  private static final int LARGEST_PAGE = 4000;
  private static final long TURN_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * @param server when the server that the stream comes from was started
   * @param after a cursor; null for the table's start
   * @param upTo the cursor of the range's last row; null for the table's end
   * @param page how many rows to ask for first
   */
  public record Order(
      Epoch epoch,
      String server,
      int group,
      @Nullable String after,
      @Nullable String upTo,
      int page) {}

  /**
   * @param reached every row up to this cursor is durable; null if the whole range is
   * @param page as in the next order
   * @param rival the parts of the highest {@linkplain Rivals rival}; empty if there was none
   */
  public record Receipt(@Nullable String reached, long rows, int page, long[] rival) {}

  /** It stops after a short turn, so that little is lost with its node. */
  public Receipt run(Order order) throws Exception {
    Rivals rivals = new Rivals(context, order.epoch());
    Context watched = EarlyReleases.ofSnapshot(rivals.before(context), order.epoch(), tables);
    Version version = order.epoch().snapshotVersion();
    TableReader reader = new TableReader(connection, Table.feeding(order.group(), tables), version);
    long began = System.nanoTime();
    String after = order.after();
    int limit = order.page();
    long rows = 0;
    try (Sink sink = new Sink(watched, Origin.bulk(activity.name()), activity)) {
      Held held = null;
      do {
        TableReader.Page page = reader.between(after, order.upTo(), limit);
        // Also after the last query: a row that it missed may have been deleted or moved.
        Held next = new Held(page.rows(), Watermark.mark(connection));
        // The stream has had the time of this query to pass the last.
        stage(held, sink, version);
        held = next;
        after = page.cursor();
        rows += page.rows().size();
        limit = page.rows().isEmpty() ? limit : nextLimit(page.rows());
      } while (after != null && rivals.highest() == null && System.nanoTime() - began < TURN_NANOS);
      stage(held, sink, version);
      sink.flush();
    }
    return new Receipt(after, rows, limit, partsOf(rivals.highest()));
  }

  /** Rows that may be staged once the stream has passed a position. */
  private record Held(List<Table.Tuple> rows, long mark) {}

  private void stage(@Nullable Held held, Sink sink, Version version) throws Exception {
    if (held != null) {
      stream.await(held.mark());
      for (Table.Tuple row : held.rows()) {
        row.stage(sink, version, version);
      }
      var _ = sink.send();
    }
  }

  static int nextLimit(List<Table.Tuple> rows) {
    long weight = rows.stream().mapToLong(Table.Tuple::weight).sum();
    return Math.clamp(TableReader.RESULT_BYTES * rows.size() / weight, 1, LARGEST_PAGE);
  }

  private static long[] partsOf(@Nullable Version version) {
    return version == null
        ? new long[0]
        : IntStream.range(0, version.size()).mapToLong(version::part).toArray();
  }
}
