package io.freshet.sources.kafka.sweep;

import io.freshet.control.Metadata;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.kafka.scan.TopicTails;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A connector that starts over has skipped changes of all its tables, but only a table that has
 * rows shows it, and only in its turn. So each source tells the others, and has a gap until its own
 * topics of that connector have shown the snapshot too, or are known to have no part in it. The
 * {@link Sweeper}'s thread uses it.
 */
final class StartOvers {
  private static final String NOTES = "sources/started-over/";
  private static final String BESIDE = "beside";
  private static final String EMPTIED = "emptied:";
  private static final int MOST_TOPICS = 1000;

  /** The last first row with which a topic has shown that. */
  private record Note(String topic, Set<String> connectors, Snapshot.Marker row) {
    SnapshotTime taken() {
      return new SnapshotTime(row.place().sourceMillis(), row.position());
    }
  }

  /**
   * @param sinceMillis when the source first ran. Its first read makes up for all before that
   * @param done by topic, when the row of the last note that needs nothing more was sent
   * @param doubted the same for the newest note that got a gap
   * @param emptied its own topics that have been swept or asked about since
   */
  private record Dealt(
      long sinceMillis, Map<String, Long> done, long doubted, List<String> emptied) {}

  private final Reloads reloads;
  private final KafkaSettings source;
  private final Context context;
  private final Secrets secrets;
  private final SnapshotLog snapshots;
  private final Stored<Dealt> stored;
  private final Map<Map.Entry<Note, String>, Boolean> concerns = new HashMap<>();

  StartOvers(Reloads reloads, SnapshotLog snapshots) {
    this.reloads = reloads;
    this.snapshots = snapshots;
    source = reloads.source();
    context = reloads.context();
    secrets = reloads.activity().secrets();
    stored =
        new Stored<>(context.metadata(), "sources/start-overs-seen/" + source.name, Dealt.class);
  }

  static boolean isTheirGap(Gap gap) {
    return gap.cause().endsWith(":" + BESIDE);
  }

  /** Tells the other sources of the row with which one of this source's tables has started over. */
  void tell(Snapshot.Marker row) throws InterruptedException {
    for (String topic : source.topics) {
      if (snapshots.tablesOf(topic).stream().anyMatch(table -> row.equals(table.start()))) {
        Note note = new Note(topic, connectorsOf(topic), row);
        noteOn(topic).update(now -> now != null && now.row.sentAt() >= row.sentAt() ? now : note);
      }
    }
  }

  /** Opens or ends the gap, and says whether it may have asked a question. */
  boolean review(Sweeper sweeper) throws InterruptedException {
    Dealt dealt = dealt();
    List<Note> notes = newNotes(dealt);
    Map<String, Note> lacking = lacking(notes);
    long newest = lacking.values().stream().mapToLong(note -> note.row.sentAt()).max().orElse(0);
    List<Gap> open = gaps();
    if (newest > dealt.doubted) {
      context.gaps().supersede(open, List.of(gapFor(lacking.keySet().iterator().next())));
      stored.update(_ -> new Dealt(dealt.sinceMillis, dealt.done, newest, List.of()));
      return false;
    }
    if (!open.isEmpty()) {
      if (source.comparisons != null) {
        return false;
      }
      lacking.keySet().removeAll(dealt.emptied);
      if (!lacking.isEmpty()) {
        return sweepAnEmptyOne(lacking, dealt, sweeper);
      }
      // A backup has the gap, and no note.
      if (!isSettled(dealt)
          || (notes.isEmpty() && !snapshots.isSettledSince(open.getFirst().openedAtMillis()))) {
        return false;
      }
      context.awaitSearchable(source.group.id());
      context.gaps().end(Proof.RELOAD, source.group.id(), open);
    }
    if (!notes.isEmpty()) {
      Map<String, Long> done = new TreeMap<>(dealt.done);
      notes.forEach(note -> done.put(note.topic, note.row.sentAt()));
      stored.update(_ -> new Dealt(dealt.sinceMillis, done, dealt.doubted, List.of()));
      concerns.clear();
    }
    return false;
  }

  void settleApproved() throws InterruptedException {
    for (Map.Entry<String, Note> empty : lacking(newNotes(dealt())).entrySet()) {
      String question = EMPTIED + empty.getKey();
      if (reloads.questions().isOpen(question)) {
        reloads.fromEmptyTable(empty.getKey(), empty.getValue().taken(), question, true);
      }
    }
  }

  private boolean sweepAnEmptyOne(Map<String, Note> lacking, Dealt dealt, Sweeper sweeper)
      throws InterruptedException {
    for (Map.Entry<String, Note> each : lacking.entrySet()) {
      String topic = each.getKey();
      if (hasGotAllOf(each.getValue(), topic)) {
        sweeper.awaitOtherPartitions();
        if (!hasShown(each.getValue(), topic)) {
          reloads.fromEmptyTable(topic, each.getValue().taken(), EMPTIED + topic, false);
          List<String> emptied = new ArrayList<>(dealt.emptied);
          emptied.add(topic);
          stored.update(_ -> new Dealt(dealt.sinceMillis, dealt.done, dealt.doubted, emptied));
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasGotAllOf(Note note, String topic) {
    ConnectCheck connect = source.connectCheck;
    try {
      return connect != null
          && connect.writersOf(secrets, topic).stream().allMatch(writer -> writer.copies(topic))
          && new Snapshot(topic, note.row, note.row, 0).isCommittedBy(connect, secrets);
    } catch (IOException e) {
      reloads.activity().problem(ConnectCheck.unanswered(e));
      return false;
    }
  }

  private boolean isSettled(Dealt dealt) throws InterruptedException {
    for (String topic : dealt.emptied) {
      if (reloads.questions().isOpen(EMPTIED + topic)) {
        return false;
      }
    }
    return snapshots.unendedStart() == null
        && snapshots.endingAt(snapshots.unjudgedEnds()).isEmpty()
        && !reloads.questions().holdUpASweep(snapshots);
  }

  /** For each topic of the source, the newest snapshot of its connector that it has not shown. */
  private Map<String, Note> lacking(List<Note> notes) throws InterruptedException {
    Map<String, Note> lacking = new TreeMap<>();
    for (Note note : notes) {
      for (String topic : source.topics) {
        if (!topic.equals(note.topic) && !hasShown(note, topic) && concerns(note, topic)) {
          lacking.merge(
              topic, note, (one, other) -> one.row.sentAt() > other.row.sentAt() ? one : other);
        }
      }
    }
    return lacking;
  }

  /** The tables of one snapshot have the same position in the log, if their database names one. */
  private boolean hasShown(Note note, String topic) throws InterruptedException {
    for (SnapshotLog.Table table : snapshots.tablesOf(topic)) {
      Snapshot last = table.lastSnapshot();
      if (isOfThatOrALater(table.start(), note.row)
          || (last != null && isOfThatOrALater(last.first(), note.row))) {
        return true;
      }
    }
    Note own = note.row.position() == 0 ? noteOn(topic).get() : null;
    return own != null && own.row.sentAt() > dealt().done.getOrDefault(note.topic, 0L);
  }

  private static boolean isOfThatOrALater(Snapshot.@Nullable Marker row, Snapshot.Marker that) {
    return row != null
        && !row.onDemand()
        && (row.sentAt() >= that.sentAt()
            || (that.position() != 0 && row.position() == that.position()));
  }

  private boolean concerns(Note note, String topic) {
    return concerns.computeIfAbsent(
        Map.entry(note, topic),
        _ -> {
          Set<String> own = connectorsOf(topic);
          boolean isNamedAlike =
              own.isEmpty()
                  ? note.connectors.stream().anyMatch(name -> topic.startsWith(name + "."))
                  : !own.contains("") && !Collections.disjoint(own, note.connectors);
          return isNamedAlike && !hasAnotherWriter(note.topic, topic);
        });
  }

  /** Several connectors may have one name in their events. Only Connect tells them apart. */
  private boolean hasAnotherWriter(String startedOver, String own) {
    ConnectCheck connect = source.connectCheck;
    try {
      return connect != null
          && !connect.writersOf(secrets, own).containsAll(connect.writersOf(secrets, startedOver));
    } catch (IOException e) {
      return false;
    }
  }

  private Set<String> connectorsOf(String topic) {
    try (TopicTails tails = new TopicTails(source, context.configuration(), secrets)) {
      return tails.connectorsOf(source.name, topic);
    }
  }

  private Gap gapFor(String topic) {
    String reason =
        ("Debezium has started over, and may have skipped changes of %s. That ends with its"
                + " table's part of the snapshot. If the table is empty, the source needs `connect`"
                + " to see that. To keep the rows as they are, run `freshet sources resume %s`")
            .formatted(topic, source.name);
    return Gap.of(Doubt.STARTED_OVER, source.name, source.group.id(), BESIDE, reason);
  }

  private List<Gap> gaps() throws InterruptedException {
    return context.gaps().of(source.name, Doubt.STARTED_OVER).stream()
        .filter(gap -> gap.group() == source.group.id() && isTheirGap(gap))
        .toList();
  }

  private Dealt dealt() throws InterruptedException {
    return stored.update(
        now -> now != null ? now : new Dealt(System.currentTimeMillis(), Map.of(), 0, List.of()));
  }

  private List<Note> newNotes(Dealt dealt) throws InterruptedException {
    List<Metadata.Entry> all = Task.await(context.metadata().list(NOTES, NOTES, MOST_TOPICS));
    return all.stream()
        .map(entry -> Stored.decode(entry, Note.class))
        .filter(note -> note.row.sentAt() > dealt.done.getOrDefault(note.topic, dealt.sinceMillis))
        .toList();
  }

  private Stored<Note> noteOn(String topic) {
    return new Stored<>(context.metadata(), NOTES + topic, Note.class);
  }
}
