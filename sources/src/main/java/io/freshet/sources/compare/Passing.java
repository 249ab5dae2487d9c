package io.freshet.sources.compare;

import com.google.common.base.Stopwatch;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.staging.rules.LogOrder;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Waits until the stream and the login's server have passed each other. Only then is a difference
 * between them no change on its way. See journal/comparison-with-the-database.md.
 */
final class Passing {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** A wait that is longer than Kafka Connect's usual time between two commits is reported. */
  private static final Duration USUAL_WAIT = Duration.ofSeconds(75);

  /** A connector that has been sent everything writes it within this. */
  private static final Duration QUIET_AFTER_SENDING = Duration.ofSeconds(5);

  /** Where the server does not say what it has sent, a connector this quiet is taken for idle. */
  private static final Duration QUIET = Duration.ofSeconds(30);

  /** Of two events that are further apart than this, the later one stands for both. */
  private static final long OUT_OF_ORDER_MILLIS = LogOrder.LONGEST_STATEMENT_MILLIS;

  /** Hears what a long wait is for; an empty text once it is over. */
  interface Listener {
    void waitsFor(String what) throws InterruptedException;
  }

  private final Server server;
  private final Feed feed;
  private final Set<ConnectorSettings> connectors;
  private final Listener listener;

  Passing(Server server, Feed feed, Set<ConnectorSettings> connectors, Listener listener) {
    this.server = server;
    this.feed = feed;
    this.connectors = connectors;
    this.listener = listener;
  }

  /** A mark, and what has been seen of the stream since it was taken. */
  final class Goal {
    private final Server.Mark mark;
    private long written = -1;
    private long quietSince;
    private boolean isReached;
    private boolean isProven;

    private Goal(Server.Mark mark) {
      this.mark = mark;
    }

    /** Whether the topics have every change that they will ever get from before the mark. */
    boolean isReached() throws SQLException, IOException, InterruptedException {
      if (!isReached) {
        isProven = isShown(feed.reached());
        isReached = isProven || isIdle();
      }
      return isReached;
    }

    /** Whether the stream has shown that. A connector that is silent may only be held up. */
    boolean isProven() {
      return isProven;
    }

    /** A change with a later time was made after the mark, whichever server has dated it. */
    long millis() {
      return mark.millis() + LogOrder.CLOCKS_MILLIS;
    }

    /** A change that was made after the mark follows, in the log, all that was committed before. */
    private boolean isShown(Feed.Reached reached) {
      long after = millis();
      return reached.changedUpTo() > after
          || reached.committed().stream()
              .map(StreamPoint::ofOffset)
              .allMatch(offset -> !offset.isCopying() && offset.millis() > after);
    }

    /** No offset moves while the captured tables are idle. */
    private boolean isIdle() throws SQLException {
      long before = written;
      written = -1;
      Duration needed = QUIET_AFTER_SENDING;
      for (ConnectorSettings connector : connectors) {
        Server.Sent sent = server.hasSent(connector, mark);
        if (sent == Server.Sent.NOT_ALL) {
          return false;
        }
        needed = sent == Server.Sent.ALL ? needed : QUIET;
      }
      try {
        written = feed.written();
      } catch (IOException _) {
        // An outage is no silence.
        return false;
      }
      long now = System.nanoTime();
      quietSince = written == before ? quietSince : now;
      return now - quietSince >= needed.toNanos();
    }
  }

  /** The goal that lies just after all that the server has shown so far. */
  Goal goal() throws SQLException {
    return new Goal(server.now());
  }

  /** Whether every partition has just had a change, so that the stream should soon pass a goal. */
  boolean isBusy() throws SQLException, IOException, InterruptedException {
    return feed.reached().changedUpTo() > server.now().millis() - LogOrder.CLOCKS_MILLIS;
  }

  private interface Condition {
    boolean holds() throws SQLException, IOException, InterruptedException;
  }

  /** Says that a wait has lost its purpose. */
  interface Reason {
    boolean isGone() throws InterruptedException;
  }

  /** Returns once staging has all that the stream brings up to the goal, or the reason is gone. */
  void awaitStream(Goal goal, Reason reason)
      throws SQLException, IOException, InterruptedException {
    await(
        () -> reason.isGone() || goal.isReached(),
        "Debezium has yet to pass the moment at which the table was read; see whether its connector runs and keeps up");
    feed.awaitStaged();
  }

  /** Returns once the server's queries see every change that staging has had so far. */
  void awaitServer() throws SQLException, IOException, InterruptedException {
    List<StreamPoint> points = newestOf(feed.reached());
    await(
        // After a move or a failover, the server may never have what the stream had then.
        () -> hasPassed(points) || hasPassed(newestOf(feed.reached())),
        "the server of `database` lacks changes that Debezium has sent. It must be the server that Debezium reads, or a replica that keeps up; a replica of MySQL needs GTIDs");
  }

  /** Returns once no snapshot is being copied, whose rows a pass would only take for missing. */
  void awaitEndOfCopy() throws SQLException, IOException, InterruptedException {
    Goal idle = goal();
    await(
        () -> {
          Feed.Reached reached = feed.reached();
          List<StreamPoint> events = reached.newest().stream().map(StreamPoint::ofEvent).toList();
          boolean isCopying = !events.isEmpty() && events.stream().allMatch(StreamPoint::isCopying);
          return !isCopying || idle.isReached();
        },
        "Debezium is still copying the table");
  }

  private boolean hasPassed(List<StreamPoint> points) throws SQLException {
    for (StreamPoint point : points) {
      if (!server.hasPassed(point)) {
        return false;
      }
    }
    return true;
  }

  /** An offset covers the events that are older than it, which may be of a former server's log. */
  private static List<StreamPoint> newestOf(Feed.Reached reached) {
    List<StreamPoint> points = new ArrayList<>();
    reached.committed().stream()
        .filter(JsonNode::isObject)
        .map(StreamPoint::ofOffset)
        .forEach(points::add);
    long committedAt = points.stream().mapToLong(StreamPoint::millis).min().orElse(0);
    reached.newest().stream()
        .map(StreamPoint::ofEvent)
        .filter(event -> event.millis() >= committedAt)
        .forEach(points::add);
    long newest = points.stream().mapToLong(StreamPoint::millis).max().orElse(0);
    points.removeIf(point -> point.millis() < newest - OUT_OF_ORDER_MILLIS);
    // A snapshot's row names no transaction, but its offset does.
    if (points.stream().anyMatch(point -> !point.gtids().isEmpty())) {
      points.removeIf(point -> point.gtids().isEmpty());
    }
    return points;
  }

  private void await(Condition condition, String what)
      throws SQLException, IOException, InterruptedException {
    Stopwatch waited = Stopwatch.createStarted();
    boolean isReported = false;
    for (; !condition.holds(); Thread.sleep(PAUSE)) {
      if (!isReported && waited.elapsed().compareTo(USUAL_WAIT) > 0) {
        listener.waitsFor(what);
        isReported = true;
      }
    }
    if (isReported) {
      listener.waitsFor("");
    }
  }
}
