package io.freshet.sources.kafka.proof;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.freshet.model.Gap;
import io.freshet.sources.compare.Comparer;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.connect.CapturedTables;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.kafka.scan.TopicHead;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.scan.TopicTails;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.kafka.snapshot.SnapshotArrival;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.kafka.sweep.Sweeper;
import io.freshet.sources.kafka.sweep.TopicReload;
import io.freshet.sources.kafka.watch.CopiedTables;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.ReadScope;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks for proof that staging has every row of a source's topics. Each topic needs its own, and
 * finding nothing proves nothing. One thread uses it.
 */
final class ReadProof implements AutoCloseable {
  private static final String IMPORT = "run `freshet import --complete --fence`";
  private static final String START_OVER =
      "Have Debezium take a new initial snapshot, or " + IMPORT;

  /**
   * Why a read is not known to be whole.
   *
   * @param needsReload whether no further event of the present stream can prove it
   */
  record Lack(String what, String remedy, boolean needsReload) {
    static Lack forNow(String what, String remedy) {
      return new Lack(what, remedy, false);
    }

    static Lack forGood(String what, String remedy) {
      return new Lack(what, remedy, true);
    }
  }

  private final FirstRead read;
  private final KafkaSettings source;
  private final Activity activity;
  private final Sweeper sweeper;
  private final TopicTails tails;
  private final Map<Snapshot, SnapshotArrival> arrivals = new HashMap<>();
  private final Map<String, TopicHead> heads = new HashMap<>();
  private Map<String, SnapshotTime> eventsAtFirst = Map.of();

  ReadProof(FirstRead read, Sweeper sweeper) {
    this.read = read;
    this.sweeper = sweeper;
    source = read.source();
    activity = read.activity();
    tails = new TopicTails(source, read.context().configuration(), activity.secrets());
  }

  boolean areTopicsEmpty() {
    TopicScan scan = tails.scanOf(source.name);
    return TopicReload.sum(scan.ends(scan.partitions())) == 0;
  }

  /** Null once staging has every row. */
  @Nullable Lack look() throws InterruptedException {
    Comparer comparer = read.comparer();
    if (comparer != null) {
      String lack = comparer.lackSince(read.reads().gapsOf(source.name, read.group()));
      return lack == null ? null : Lack.forNow(lack, "That ends by itself");
    }
    if (source.isDebezium) {
      ConnectCheck connect = source.connectCheck;
      if (connect != null) {
        for (String topic : source.topics) {
          copiedBy(connect).note(topic);
        }
      }
      // The reader notes where snapshots begin and end.
      sweeper.awaitOtherPartitions();
    }
    Lack lack = lookAtEachTopic();
    if (lack != null) {
      return lack;
    }
    // Events may be dropped before they are read, and those that are read may show a new snapshot.
    sweeper.awaitOtherPartitions();
    return lookAtEachTopic();
  }

  private @Nullable Lack lookAtEachTopic() throws InterruptedException {
    try {
      for (String topic : source.topics) {
        Lack lack = source.isDebezium ? lackOfTable(topic) : lackOfPlain(topic);
        if (lack != null) {
          return lack;
        }
      }
      return null;
    } catch (IOException e) {
      return Lack.forNow(
          "Freshet "
              + Ascii.truncate(activity.secrets().redact(ConnectCheck.unanswered(e)), 250, "..."),
          "Run `freshet sources check`");
    }
  }

  private @Nullable Lack lackOfPlain(String topic) {
    if (isMissing(topic)) {
      return missing(topic);
    }
    return hasDroppedEvents(topic)
        ? Lack.forGood(dropped(topic), "Export the rows, and " + IMPORT)
        : null;
  }

  private @Nullable Lack lackOfTable(String topic) throws InterruptedException, IOException {
    List<SnapshotLog.Table> tables = sweeper.snapshots.tablesOf(topic);
    long since = newFieldSince(topic);
    if ((since != 0 || (!wereReadFromTheStart(tables) && hasDroppedEvents(topic)))
        && !haveWholeSnapshots(tables, since)) {
      return Lack.forGood(
          since != 0
              ? "the rows of " + topic + " were read without a field that now hides"
              : dropped(topic),
          START_OVER);
    }
    long copied = tables.stream().filter(SnapshotLog.Table::wasCopiedUnasked).count();
    if (copied == 0 && source.tables.size() <= 1) {
      return lackOfEmptyTable(topic);
    }
    if (copied == 0 || !sweeper.snapshots.hasCopiedEveryListedTable()) {
      return Lack.forNow(noSnapshot("one of the source's tables"), "Wait for the snapshot");
    }
    if (!hasEnded(topic, tables)) {
      return Lack.forNow(
          "nothing shows yet that every row of Debezium's snapshot has reached " + topic,
          source.connectCheck == null
              ? "Give the source `connect`, or wait for a change in each partition"
              : "Wait for Kafka Connect to commit the snapshot's end");
    }
    // Only a first table of one row marks no last one, unless compaction has taken it.
    boolean wasCutShort =
        source.tables.size() <= 1
            && tables.stream().anyMatch(SnapshotLog.Table::lacksItsFirstEnd)
            && headOf(topic).snapshotRows() > 1
            && !keepsEveryKey();
    return wasCutShort
        ? Lack.forGood("the snapshot in " + topic + " has no last row", START_OVER)
        : null;
  }

  /** A topic without a snapshot's row is whole only if its table was empty at that snapshot. */
  private @Nullable Lack lackOfEmptyTable(String topic) throws InterruptedException, IOException {
    ConnectCheck connect = source.connectCheck;
    boolean isMissing = isMissing(topic);
    if (!isMissing && headOf(topic).showsOlderRow()) {
      return Lack.forGood(noSnapshot(topic) + ", though its table had rows", START_OVER);
    }
    if (connect == null) {
      return isMissing
          ? missing(topic)
          : Lack.forNow(noSnapshot(topic), "Give the source `connect`, or wait for the snapshot");
    }
    for (CapturedTables writer : connect.writersOf(activity.secrets(), topic)) {
      // Debezium makes a topic only for a first row, but its name may also be misspelt.
      if (isMissing && !writer.listsByName(topic)) {
        return missing(topic);
      }
      if (!writer.copies(topic)) {
        return Lack.forGood(
            "its connector's settings do not copy the table of " + topic, START_OVER);
      }
      if (!copiedBy(connect).include(topic, writer)) {
        return Lack.forGood(
            noSnapshot(topic) + ". Its table was empty then, or was added to the connector later",
            START_OVER);
      }
    }
    if (eventsAtFirst.isEmpty()) {
      eventsAtFirst = tails.newestTimes();
    }
    // An offset from before those events may be from before an incremental snapshot's signal.
    return hasCommitted(topic, tails.snapshotTimes())
            && connect.isOnlyStreamingSince(
                activity.secrets(), topic, eventsAtFirst, gapsOpenedAt())
        ? null
        : Lack.forNow(
            noSnapshot(topic),
            "Wait for Kafka Connect to commit the snapshot's end, which needs a"
                + " heartbeat.interval.ms if all the connector's tables are empty");
  }

  private CopiedTables copiedBy(ConnectCheck connect) {
    return new CopiedTables(read.context(), connect, activity.secrets());
  }

  /** What the broker drops unread after that is a gap of its own. */
  private static boolean wereReadFromTheStart(List<SnapshotLog.Table> tables) {
    return tables.stream()
        .map(SnapshotLog.Table::lastSnapshot)
        .anyMatch(last -> last != null && last.oldest() == 0);
  }

  private boolean hasEnded(String topic, List<SnapshotLog.Table> tables)
      throws InterruptedException, IOException {
    if (!tails.isEveryPartitionPastSnapshot(source, topic)
        && (source.connectCheck == null || !hasCommitted(topic, tails.snapshotTimes()))) {
      return false;
    }
    for (SnapshotLog.Table table : tables) {
      Snapshot last = table.lastSnapshot();
      if (last != null
          && !arrivals
              .computeIfAbsent(last, _ -> new SnapshotArrival(source, activity, last))
              .isComplete()) {
        return false;
      }
    }
    return true;
  }

  private boolean hasCommitted(String topic, Map<String, SnapshotTime> taken) throws IOException {
    return requireNonNull(source.connectCheck).hasCommitted(activity.secrets(), topic, taken);
  }

  /** Whether the brokers still have all of an initial snapshot of each table, read since then. */
  private boolean haveWholeSnapshots(List<SnapshotLog.Table> tables, long sinceMillis)
      throws InterruptedException {
    for (SnapshotLog.Table table : tables) {
      Snapshot last = table.lastSnapshot();
      if (last == null || last.isOnDemand() || last.first().readAt() < sinceMillis) {
        return false;
      }
      try (TopicReload reload = new TopicReload(source, read.context(), activity)) {
        TopicReload.Extent extent = reload.extentOf(last);
        if (extent == null || !extent.isKnownWhole()) {
          return false;
        }
      }
    }
    return !tables.isEmpty();
  }

  /** Since when a field hides that the topic's last whole read did not fill; 0 if none does. */
  private long newFieldSince(String topic) throws InterruptedException {
    ReadScope last = read.reads().lastScope(source.name, read.group());
    return last != null
            && last.feeds().contains(topic)
            && !last.fields().containsAll(read.context().configuration().hidingFields(read.group()))
        ? gapsOpenedAt()
        : 0;
  }

  private long gapsOpenedAt() throws InterruptedException {
    List<Gap> open = read.reads().gapsOf(source.name, read.group());
    return open.isEmpty() ? System.currentTimeMillis() : open.getLast().openedAtMillis();
  }

  private boolean isMissing(String topic) {
    return tails.scanOf(source.name).partitionsOf(topic).isEmpty();
  }

  private boolean hasDroppedEvents(String topic) {
    TopicScan scan = tails.scanOf(source.name);
    return TopicReload.sum(scan.oldest(scan.partitionsOf(topic))) > 0 && !keepsEveryKey();
  }

  private boolean keepsEveryKey() {
    try (Topics topics = source.topics(activity)) {
      return topics.keepEveryKey();
    }
  }

  private TopicHead headOf(String topic) throws InterruptedException {
    TopicHead head = heads.computeIfAbsent(topic, TopicHead::new);
    head.readOn(tails.scanOf(source.name));
    return head;
  }

  private static Lack missing(String topic) {
    return Lack.forNow("there is no topic " + topic, "Create it, or correct its name");
  }

  private static String dropped(String topic) {
    return "the broker has dropped the first events of " + topic;
  }

  private static String noSnapshot(String where) {
    return "Freshet has noted no row of an initial snapshot in " + where;
  }

  @Override
  public void close() {
    tails.close();
  }
}
