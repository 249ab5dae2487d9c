package io.freshet.sources.kafka.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Activity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ends of a snapshot whose first or last row the stream has not brought. Compaction may
 * have taken either, an earlier release may have read the first, and Debezium marks the only row of
 * its first table as a first one. An end needs proof, since a sweep follows. The {@code Sweeper}'s
 * thread uses it.
 */
public final class SnapshotEnds {
  /** Enough of a partition's last offsets to reach past tombstones and transactions' markers. */
  private static final int TAIL = 16;

  /** Returns once all is staged that the topics hold now. */
  public interface Reader {
    void catchUp() throws InterruptedException;
  }

  private final KafkaSettings source;
  private final Activity activity;
  private final SnapshotLog log;

  /** The rows before which the topic has been searched, which is done once. */
  private final Set<Snapshot.Marker> searched = new HashSet<>();

  public SnapshotEnds(KafkaSettings source, Activity activity, SnapshotLog log) {
    this.source = source;
    this.activity = activity;
    this.log = log;
  }

  /** Takes one more look, and says whether another may find more. */
  public boolean look(Reader reader) throws InterruptedException {
    if (log.lackingAnEnd().isEmpty()) {
      return false;
    }
    reader.catchUp();
    boolean mayEnd = false;
    try (Topics topics = source.topics(activity)) {
      for (SnapshotLog.Table table : log.lackingAnEnd()) {
        SnapshotLog.Rows rows = requireNonNull(table.rows());
        Snapshot.Marker earliest = requireNonNull(rows.earliest());
        if (rows.lacksFirst()) {
          // With neither mark, only Connect shows that these are all the rows of a snapshot.
          if (rows.last() == null || rows.last().isBefore(earliest)) {
            boolean mayBeShown = source.connectCheck != null && topics.isCompacted(table.topic());
            mayEnd |= mayBeShown;
            if (!mayBeShown
                || !hasEnded(new Snapshot(table.topic(), earliest, earliest, 0), topics)) {
              continue;
            }
          }
          Snapshot.Marker first =
              searched.add(earliest) ? firstOf(table.topic(), earliest, topics) : null;
          if (first != null) {
            log.noteEnds(table, rows.between(first, rows.last()));
          }
        } else if (Boolean.FALSE.equals(rows.hasUnmarked()) || topics.isCompacted(table.topic())) {
          mayEnd = true;
          Snapshot.Marker first = requireNonNull(rows.first());
          Snapshot.Marker row = first.position() == earliest.position() ? first : earliest;
          if (hasEnded(new Snapshot(table.topic(), row, row, rows.oldest()), topics)) {
            reader.catchUp();
            log.noteEnds(table, rows.between(row, row.asEnd()));
          }
        }
      }
    }
    return mayEnd;
  }

  /** Null if the broker may have dropped rows from before the earliest that was read. */
  private Snapshot.@Nullable Marker firstOf(String topic, Snapshot.Marker earliest, Topics topics)
      throws InterruptedException {
    // A row that compaction took has a later event, which stands for it.
    if (topics.keepEveryKey()) {
      return earliest;
    }
    List<Snapshot.Marker> found = new ArrayList<>();
    try (TopicScan scan = new TopicScan(source, activity.secrets())) {
      Map<TopicPartition, Long> oldest = scan.oldest(topics.streams(topic::equals).values());
      Set<TopicPartition> cut =
          new HashSet<>(Maps.filterValues(oldest, offset -> offset > 0).keySet());
      scan.read(
          oldest,
          event -> {
            ReadEvent read = (ReadEvent) source.reader.read(event).event();
            Snapshot.Marker row =
                SnapshotLog.markerOf(read, event.sentAt())
                    .in(Bookmark.streamOf(topics.life(topic), event.partition()));
            if (row.position() != earliest.position() && row.isBefore(earliest)) {
              cut.remove(new TopicPartition(topic, event.partition()));
            } else if (read.is(Trait.FIRST_OF_SNAPSHOT)
                && row.place().table() == earliest.place().table()
                && row.position() == earliest.position()
                && !earliest.isBefore(row)) {
              found.add(row);
            }
          });
      return !found.isEmpty()
          ? found.getLast()
          : cut.isEmpty() && topics.isCompacted(topic) ? earliest : null;
    }
  }

  /**
   * Kafka Connect knows. Without it, each partition must end with a change from after the snapshot.
   */
  private boolean hasEnded(Snapshot snapshot, Topics topics) throws InterruptedException {
    if (source.connectCheck != null) {
      try {
        return snapshot.isCommittedBy(source.connectCheck, activity.secrets());
      } catch (IOException e) {
        activity.problem(ConnectCheck.unanswered(e));
        return false;
      }
    }
    Collection<TopicPartition> partitions = topics.streams(snapshot.topic()::equals).values();
    Map<Integer, Boolean> isPast = new HashMap<>();
    try (TopicScan scan = new TopicScan(source, activity.secrets())) {
      scan.readTails(
          partitions,
          TAIL,
          event ->
              isPast.put(
                  event.partition(),
                  snapshot.isFollowedBy((ReadEvent) source.reader.read(event).event(), source)));
    }
    return isPast.size() == partitions.size() && !isPast.containsValue(false);
  }
}
