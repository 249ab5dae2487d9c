package io.freshet.sources.kafka.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.client.Damage;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.client.PollLimit;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ClockLead;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.position.Checkpoint;
import io.freshet.sources.kafka.position.Commits;
import io.freshet.sources.kafka.position.Gtids;
import io.freshet.sources.kafka.rows.Bases;
import io.freshet.sources.kafka.rows.BehindSnapshot;
import io.freshet.sources.kafka.rows.ChildKeys;
import io.freshet.sources.kafka.rows.FormerIds;
import io.freshet.sources.kafka.rows.HistoryRows;
import io.freshet.sources.kafka.rows.MovedRows;
import io.freshet.sources.kafka.rows.ReplayedDeletes;
import io.freshet.sources.kafka.rows.ReuseOfIds;
import io.freshet.sources.kafka.rows.ReusedIds;
import io.freshet.sources.kafka.rows.RowChecks;
import io.freshet.sources.kafka.rows.RowTopics;
import io.freshet.sources.kafka.rows.SentBefore;
import io.freshet.sources.kafka.rows.SharedKeys;
import io.freshet.sources.kafka.rows.StoredCheck;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Failovers;
import io.freshet.sources.kafka.sweep.Gaps;
import io.freshet.sources.kafka.sweep.Sweeper;
import io.freshet.sources.kafka.sweep.TopicReload;
import io.freshet.sources.kafka.watch.ConnectOutages;
import io.freshet.sources.kafka.watch.SentByConnect;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.rows.DoubtfulIds;
import io.freshet.sources.rows.SecondRows;
import io.freshet.sources.stream.EarlyHolds;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Hurry;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's life. It takes every partition of its topics, without joining the consumer group,
 * so that nobody else can be given one. It reads on while earlier events are being staged.
 */
public final class TopicReader {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration POLL_WHILE_LENDING = Duration.ofMillis(10);
  private static final Duration CURRENT = Duration.ofSeconds(5);

  /** An insert that follows its delete within this spares its item a moment of being hidden. */
  private static final Duration POLL_FOR_INSERT = Duration.ofMillis(30);

  /** The brokers' limits count compressed bytes, so what is unpacked at once is counted here. */
  private static final int MAX_READ_BYTES = 2 << 20;

  private static final long MAX_WAITING_BYTES = 16 << 20;

  private final Hurry hurry = new Hurry();
  private final long beganAt = System.nanoTime();
  private final KafkaSettings source;
  private final Context context;
  private final Activity activity;
  private final Checkpoint checkpoint;
  private final Sweeper sweeper;
  private final Gaps gaps;
  private final Failovers failovers;
  private final Sink sink;
  private final TopicScout scout;
  private final RegistryWait registry;
  private final LateRows lateRows;
  private final Bases bases;
  private final RowChecks rowChecks;
  private final NewItemGate newItems;
  private final SecondRows secondRows;

  private final Damage damage = new Damage();
  private final BehindSnapshot behindSnapshot;
  private final ConnectOutages outages;
  private final MovedRows movedRows;
  private final HistoryRows historyRows;
  private final SharedKeys sharedKeys = new SharedKeys();
  private final @Nullable ChildKeys childKeys;
  private final WithheldRows withheld;
  private final ClockLead clockLead = new ClockLead();
  private final SentBefore sentBefore = new SentBefore();
  private final SafeOffsets safeOffsets = new SafeOffsets();
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, Progress> progress = new HashMap<>();
  private final PollLimit limit;
  private final Lender lender;

  /** Null unless changes wait behind a snapshot. */
  private @Nullable SentByConnect sent;

  /** With those that have no leader, and are not read. */
  private List<TopicPartition> partitions = List.of();

  private Set<ItemId> waitingDeletes = Set.of();
  private boolean hasReportedCompaction;
  private boolean mustPollFewer;

  public TopicReader(
      KafkaSettings source,
      Context context,
      Activity activity,
      Checkpoint checkpoint,
      Sweeper sweeper,
      Gaps gaps,
      Failovers failovers,
      Errands errands) {
    this.failovers = failovers;
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.checkpoint = checkpoint;
    this.sweeper = sweeper;
    this.gaps = gaps;
    EarlyHolds earlyHolds = new EarlyHolds(context, activity);
    registry = new RegistryWait(activity);
    scout = new TopicScout(source, activity, earlyHolds, registry);
    sink = new Sink(earlyHolds.keptIn(context), Origin.live(activity.name()), activity);
    childKeys = ChildKeys.of(source, context, activity.secrets());
    outages = new ConnectOutages(source, activity.secrets());
    movedRows = new MovedRows(source, MAX_WAITING_BYTES);
    withheld = new WithheldRows(context, activity, sink);
    behindSnapshot = new BehindSnapshot(source.reader, MAX_WAITING_BYTES, withheld::mayHide);
    lateRows = new LateRows(source, context, activity, sweeper, sink);
    rowChecks = new RowChecks(source, context);
    newItems = new NewItemGate(source, context, activity, MAX_WAITING_BYTES);
    secondRows =
        new SecondRows(
            context, source.name, source.group, new RowTopics(source, activity), MAX_WAITING_BYTES);
    bases = new Bases(source, activity.secrets());

    historyRows = new HistoryRows(source, context, bases);
    limit = new PollLimit(source.pollsMany());
    Map<String, String> settings = new HashMap<>(limit.settings());
    settings.put("group.id", source.groupId(context));
    settings.put("client.id", "freshet-" + activity.name());
    consumer = source.clients.connect(activity.secrets(), settings, limit);
    lender = new Lender(source, context, activity, errands, consumer, progress);
  }

  /** Reads until something fails, the topics have changed, or events must be read again. */
  public void run() throws InterruptedException {
    Admin admin = source.clients.admin(activity.secrets());
    try (sink;
        Task _ = scout.start(() -> sink.isThrottled() || registry.isWaiting(), withheld::mayHide);
        lateRows;
        bases;
        lender;
        newItems;
        secondRows;
        Topics topics = new Topics(admin, source.topics, activity);
        TopicEnds ends = new TopicEnds(admin, source, activity, sweeper::hasReadUpTo, newItems)) {
      Commits commits = new Commits(consumer, checkpoint, start(topics));
      Map<TopicPartition, OffsetAndMetadata> skippedFrom = Map.of();
      while (!topics.haveChanged()
          && !behindSnapshot.mustReadAgain()
          && !movedRows.mustReadAgain()
          && !mustPollFewer) {
        // Reading a row adopts its hold, which is then released if no change waits for it.
        var _ = withheld.read(scout.follow(checkpoint.remembered()));
        List<Reading> readings = poll(topics, patience());
        if (!mustPollFewer && readings.stream().anyMatch(movedRows::mayBeHalf)) {
          readings.addAll(poll(topics, POLL_FOR_INSERT));
        }
        stageInTheirTurn(newItems.passed(readings, movedRows::hasWaiting), topics, ends);
        if (skippedFrom.isEmpty()) {
          withheld.noteReadUpTo(() -> ends.readUpTo(consumer));
        }
        boolean isInForce = withholdWhatWaits();
        Future<?> staged = sink.send();
        if (behindSnapshot.beginsToSkip()) {
          skippedFrom = offsets();
        }
        if (!readings.isEmpty()) {
          hurry.end();
        }
        lender.tend(
            topics,
            sink,
            behindSnapshot.isEmpty()
                && safeOffsets.holdsNoneBack()
                && !historyRows.mayHaveMetAny()
                && !sweeper.mayHaveNamelessDeletes());
        if (skippedFrom.isEmpty()) {
          commits.passOnNowAndThen(staged, this::offsets);
        }
        if (skippedFrom.isEmpty() && isInForce) {
          var _ = sink.send().thenRun(ends.onceStaged(consumer));
        }
        showState();
      }
      sink.flush();
      checkpoint.advance(skippedFrom.isEmpty() ? offsets() : skippedFrom);
    } catch (AuthenticationException e) {
      throw new UnavailableException(KafkaClients.explain(e));
    } finally {
      KafkaClients.close(consumer);
    }
  }

  private Duration patience() {
    return lender.hasLent() ? POLL_WHILE_LENDING : newItems.isEmpty() ? POLL : NewItemGate.PAUSE;
  }

  private Map<TopicPartition, OffsetAndMetadata> start(Topics topics) throws InterruptedException {
    ReuseOfIds.endGapIfRemedied(context, source);
    SentByConnect.forgetQuestion(context, source.name);
    String group = consumer.groupMetadata().groupId();
    Map<TopicPartition, OffsetAndMetadata> starts =
        new StartingPoints(source, context, topics, checkpoint, gaps, group).find(consumer);
    consumer.assign(starts.keySet());
    partitions = topics.partitions();
    starts.forEach((partition, start) -> {
      consumer.seek(partition, start);
      progress.put(partition, new Progress(partition, start, clockLead));
    });
    if (childKeys != null) {
      childKeys.recall(starts);
    }
    if (source.tables.size() <= 1) {
      progress.forEach((partition, at) -> partitionsOf(partition.topic()).forEach(at::beginBeside));
    }
    if (progress.values().stream().anyMatch(Progress::beganOwingASweep)) {
      sweeper.callFor();
    }
    return starts;
  }

  private Map<TopicPartition, OffsetAndMetadata> offsets() {
    return Map.copyOf(
        Maps.transformEntries(
            progress, (partition, at) -> safeOffsets.of(partition, at.offset(sweeper.isOwed()))));
  }

  private Collection<Progress> partitionsOf(String topic) {
    return Maps.filterKeys(progress, each -> each.topic().equals(topic)).values();
  }

  private void showState() {
    // A sweep reports its gap before it ends, so it is asked first.
    String work = behindSnapshot.isEmpty() ? sweeper.work() : BehindSnapshot.WORK;
    Activity.State state =
        Objects.requireNonNullElse(
            gaps.state(),
            work != null
                ? new Activity.State("snapshot", work)
                : new Activity.State("running", ""));
    activity.enter(state.name(), state.detail());
  }

  private List<Reading> poll(Topics topics, Duration longest) throws InterruptedException {
    List<Reading> readings = new ArrayList<>();
    if (progress.isEmpty()) {
      Thread.sleep(POLL);
      return readings;
    }
    Duration lag = activity.provenLag();
    if (lag != null) {
      long atTheEnd = System.currentTimeMillis() - lag.toMillis();
      progress.values().forEach(partition -> partition.hasReadAllUpTo(atTheEnd));
    }
    boolean isCurrent =
        lag != null && lag.compareTo(CURRENT) < 0 && lag.toNanos() < System.nanoTime() - beganAt;
    boolean mayOvertake = partitions.size() > 1 && (!isCurrent || lender.hasLent());
    long bytes = 0;
    for (Duration patience = longest; bytes < MAX_READ_BYTES; patience = Duration.ZERO) {
      ConsumerRecords<byte[], byte[]> records = fetch(patience, topics);
      for (Map.Entry<TopicPartition, OffsetAndMetadata> next : records.nextOffsets().entrySet()) {
        TopicPartition partition = next.getKey();
        Progress at = requireNonNull(progress.get(partition));
        if (source.isDebezium) {
          safeOffsets.noteFetch(partition, at.offset(sweeper.isOwed()));
        }
        long end = next.getValue().offset() + consumer.currentLag(partition).orElse(0);
        if (at.pass(records.records(partition), next.getValue(), end, topics, bases, sweeper)
            && ReuseOfIds.isUnguarded(context, source)
            && !hasReportedCompaction) {
          ReuseOfIds.report(context, source.name, "compaction has taken unread events");
          hasReportedCompaction = true;
        }
        List<ConsumerRecord<byte[], byte[]>> read = records.records(partition);
        Decoder decoder =
            registry.until(() ->
                new Decoder(
                    source,
                    activity.secrets(),
                    read,
                    record ->
                        at.eventOf(record, isCurrent, mayOvertake, source.group.lookup() != null)));
        for (int i = 0; i < read.size(); i++) {
          int index = i;
          Decoder.Decoded decoded = registry.until(() -> decoder.get(index));
          bytes += decoded.event().bytes();
          read(decoded, read.get(i).timestamp(), at, readings);
        }
        at.sweepForLostIds(sweeper);
      }
      if (records.isEmpty()) {
        break;
      }
    }
    return readings;
  }

  private ConsumerRecords<byte[], byte[]> fetch(Duration patience, Topics topics)
      throws InterruptedException {
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(patience);
      if (!limit.wasPassed()) {
        return records;
      }
      source.hasLargeEvents = true;
      mustPollFewer = true;
      for (TopicPartition partition : records.nextOffsets().keySet()) {
        consumer.seek(partition, requireNonNull(progress.get(partition)).offset(false));
      }
    } catch (OffsetOutOfRangeException e) {
      if (!topics.haveChangedNow()) {
        Map<TopicPartition, Long> oldest = consumer.beginningOffsets(e.partitions());
        for (Map.Entry<TopicPartition, Long> lost : e.offsetOutOfRangePartitions().entrySet()) {
          long first = requireNonNull(oldest.get(lost.getKey()));
          if (lost.getValue() < first) {
            gaps.report(lost.getKey(), lost.getValue(), Gaps.DROPPED);
          } else {
            gaps.reportAmid(lost.getKey(), lost.getValue(), Gaps.DROPPED);
          }
          skipTo(lost.getKey(), first);
        }
      }
    } catch (KafkaException e) {
      Damage.Spot spot = Damage.spotOf(e, progress.keySet());
      if (spot != null) {
        passDamage(spot);
      } else if (e instanceof InterruptException || !topics.haveChangedNow()) {
        // What was read of a topic that is gone must still be staged.
        throw e;
      }
    }
    return ConsumerRecords.empty();
  }

  /** Nothing says where a damaged batch ends, so it is passed an offset at a time. */
  private void passDamage(Damage.Spot spot) throws InterruptedException {
    TopicPartition partition = spot.partition();
    // The client keeps what it has fetched until the position moves, or the partition is taken
    // away.
    Set<TopicPartition> all = consumer.assignment();
    OffsetAndMetadata position = requireNonNull(progress.get(partition)).offset(false);
    consumer.assign(Sets.difference(all, Set.of(partition)));
    consumer.assign(all);
    consumer.seek(partition, position);
    if (damage.isLasting(spot)) {
      if (position.offset() <= spot.offset()) {
        gaps.reportAmid(partition, spot.offset(), "the events here fail their checksum");
      }
      skipTo(partition, position.offset() + 1);
    }
  }

  private void skipTo(TopicPartition partition, long offset) {
    consumer.seek(partition, offset);
    requireNonNull(progress.get(partition)).skipTo(offset);
  }

  private void read(Decoder.Decoded decoded, long sentAt, Progress at, List<Reading> readings)
      throws InterruptedException {
    Reading living = historyRows.ofLivingRows(decoded.reading());
    if (living == null) {
      at.expectTombstoneOf((ReadEvent) decoded.reading().event());
      return;
    }
    KafkaEvent event = ((ReadEvent) living.event()).event();
    boolean followsADelete = source.reader.followsADelete(event);
    if (followsADelete && (at.hasJustDeleted(event.key()) || source.reader.keepsItsId(event))) {
      return;
    }
    if (followsADelete && at.hasJustMissed(event.key())) {
      at.after(living.event(), event.key());
      if (living.change() != null) {
        readings.add(ReplayedDeletes.keptBack(living));
      }
      return;
    }
    Reading reading = sentBefore.marked(living, at.gtids());
    ReadEvent change = (ReadEvent) reading.event();
    Gtids.Gtid gtid = change.gtid();
    if (gtid != null) {
      failovers.note(
          gtid,
          change.inStream(),
          at.gtids(),
          () -> partitionsOf(event.topic()).stream().map(Progress::gtids).toList());
    }
    at.after(reading.event(), event.key());
    if (reading.event() instanceof ReadEvent row && row.is(ReadEvent.Trait.OF_SNAPSHOT)) {
      sweeper.snapshots.note(row, sentAt, () -> sumOfOldestOffsets(event.topic()));
    }
    if (followsADelete && reading.change() == null) {
      // Compaction has taken the delete, and its tombstone alone does not say enough.
      sweeper.callFor();
    } else {
      readings.addAll(reading.parts());
    }
  }

  /**
   * A partition that is not read counts as 0. Oldest offsets only rise, so an equal sum still
   * proves that nothing was dropped. A leader that has gone since makes this throw, for a new
   * reader.
   */
  private long sumOfOldestOffsets(String topic) {
    return TopicReload.sum(
        consumer.beginningOffsets(
            Sets.filter(progress.keySet(), each -> each.topic().equals(topic)),
            KafkaClients.BROKER_PATIENCE));
  }

  private void stageInTheirTurn(List<Reading> readings, Topics topics, TopicEnds ends)
      throws InterruptedException {
    for (List<Reading> some : RowChecks.parts(readings)) {
      for (List<Reading> part : BehindSnapshot.parts(withTheirIds(some, topics))) {
        behindSnapshot.noteStagedBut(row ->
            movedRows.hasWaiting(row) || sharedKeys.hasWaiting(row) || secondRows.hasWaiting(row));
        stageUnlessKeyIsTaken(
            ofSingleRows(behindSnapshot.passed(part, withheld.read(behindSnapshot.toRead(part)))),
            topics);
      }
    }
    if (!behindSnapshot.isEmpty()) {
      stageUnlessKeyIsTaken(
          ofSingleRows(overdueBehindSnapshot(!readings.isEmpty(), ends.readUpTo(consumer))),
          topics);
    } else if (sent != null && sent.end()) {
      sent = null;
    }
    if (!secondRows.isEmpty()) {
      List<Reading> waited = secondRows.overdue(outages.silenceUpTo(ends.readUpTo(consumer)));
      stageUnlessKeyIsTaken(secondRows.mustPassAgain() ? ofSingleRows(waited) : waited, topics);
    }
    if (!sharedKeys.waiting().isEmpty()) {
      stageUnlessHalf(sharedKeys.overdue(outages.silenceUpTo(ends.readUpTo(consumer))), topics);
    }
    if (!movedRows.isEmpty()) {
      movedRows.noteUnended(newItems::awaitsMarker, System.nanoTime());
      stage(
          movedRows.release(
              withheld.read(movedRows.overdue(outages.silenceUpTo(ends.readUpTo(consumer))))),
          topics);
    }
  }

  private List<Reading> overdueBehindSnapshot(boolean hasNewEvents, long readUpToNanos)
      throws InterruptedException {
    sent = sent != null ? sent : new SentByConnect(source, context, activity.secrets());
    if (hasNewEvents) {
      sent.noteEvents();
    }
    SentByConnect.Answer answer = sent.next(behindSnapshot.nextEnd(), readUpToNanos);
    behindSnapshot.noteReached(answer.millis());
    return behindSnapshot.overdue(System.nanoTime(), readUpToNanos, answer.isSilent());
  }

  private List<Reading> withTheirIds(List<Reading> asRead, Topics topics)
      throws InterruptedException {
    if (asRead.stream().anyMatch(DoubtfulIds::concerns)) {
      sink.flush();
    }
    List<Reading> readings = rowChecks.withTrueIds(asRead);
    if (childKeys != null && !childKeys.arePlain(readings)) {
      sink.flush();
      return childKeys.passed(readings);
    }
    if (readings.stream().anyMatch(FormerIds::concerns)) {
      sink.flush();
      return new FormerIds(source, context, activity).passed(readings, topics, sweeper);
    }
    return readings;
  }

  /** Says whether no value is served that an event which has been read may have replaced. */
  private boolean withholdWhatWaits() throws InterruptedException {
    long now = System.nanoTime();
    List<Reading> halves =
        Stream.concat(movedRows.waiting().stream(), sharedKeys.waiting().stream()).toList();
    List<Reading> behind = behindSnapshot.waiting();

    List<Reading> due =
        behind.stream()
            .filter(each ->
                behindSnapshot.isLate(each, now) || withheld.mayHide(each) || withheld.holds(each))
            .toList();
    safeOffsets.keepBefore(
        Stream.of(
                halves,
                behind,
                movedRows.firstOverflown(),
                newItems.waiting(),
                secondRows.waiting())
            .flatMap(Collection::stream)
            .toList());
    withheld.holdForGood(movedRows.takeOverflow());
    withheld.holdOnly(Stream.concat(movedRows.waiting().stream(), due.stream()).toList());
    withheld.holdForGood(behindSnapshot.takeSkipped().stream().filter(withheld::mayHide).toList());
    if (Sweep.mayHide(context, source.group)) {
      tellOfWaitingDeletes(Stream.concat(movedRows.waiting().stream(), behind.stream()).toList());
    }
    return due.size() == behind.size()
        && sharedKeys.waiting().isEmpty()
        && secondRows.waiting().isEmpty();
  }

  /** The sweeper takes a withheld change for staged, so it must know which of them end a row. */
  private void tellOfWaitingDeletes(List<Reading> waiting) throws InterruptedException {
    Set<ItemId> ids = new HashSet<>();
    for (Reading reading : waiting) {
      ItemId id = requireNonNull(reading.target()).id();
      if (reading.change() instanceof Change.Remove) {
        ids.add(id);
      } else {
        ids.remove(id);
      }
    }
    if (!ids.containsAll(waitingDeletes)) {
      sink.flush();
    }
    waitingDeletes = ids;
    sweeper.takedowns.noteWaitingDeletes(ids, !movedRows.firstOverflown().isEmpty());
  }

  private List<Reading> ofSingleRows(List<Reading> readings) throws InterruptedException {
    return secondRows.passed(
        readings, withheld.read(secondRows.toRead(readings)), movedRows::hasWaiting);
  }

  private void stageUnlessKeyIsTaken(List<Reading> readings, Topics topics)
      throws InterruptedException {
    stageUnlessHalf(
        sharedKeys.passed(readings, withheld.read(SharedKeys.toRead(readings)), System.nanoTime()),
        topics);
  }

  private void stageUnlessHalf(List<Reading> readings, Topics topics) throws InterruptedException {
    stage(
        movedRows.passed(readings, withheld.read(movedRows.toRead(readings)), System.nanoTime()),
        topics);
  }

  private void stage(List<Reading> readings, Topics topics) throws InterruptedException {
    withheld.releaseFor(
        readings, row -> behindSnapshot.hasWaiting(row) || movedRows.hasWaiting(row));
    int from = 0;
    for (int creation : creationsThatMayFollowANamelessDelete(readings)) {
      take(readings.subList(from, creation), topics);
      from = creation;
      if (sweeper.mayHaveNamelessDeletes()) {
        sink.flush();
        sweeper.settleNamelessDeletes();
      }
    }
    take(readings.subList(from, readings.size()), topics);
  }

  private List<Integer> creationsThatMayFollowANamelessDelete(List<Reading> readings)
      throws InterruptedException {
    if (source.group.id() != context.configuration().owner()
        || (!sweeper.mayHaveNamelessDeletes() && readings.stream().noneMatch(TopicReader::isChore))
        || readings.stream().noneMatch(ReusedIds::isInsert)) {
      return List.of();
    }
    sink.flush();
    return ReusedIds.among(context, readings);
  }

  private static boolean isNameless(Reading reading) {
    return reading.event() instanceof ReadEvent read && read.is(ReadEvent.Trait.NAMELESS);
  }

  private static boolean isUnnamed(Reading reading) {
    return reading.event() instanceof ReadEvent read && read.is(ReadEvent.Trait.UNNAMED);
  }

  private static boolean isChore(Reading reading) {
    return reading.event() instanceof ReadEvent read && read.isChore();
  }

  private void take(List<Reading> readings, Topics topics) throws InterruptedException {
    StoredCheck check = new StoredCheck(context, source.group, sweeper::callFor, bases, topics);
    for (List<Reading> left = readings; !left.isEmpty(); ) {
      List<Reading> part = left.subList(0, StoredCheck.together(left));
      if (part.stream().anyMatch(StoredCheck::isNeeded)) {
        sink.flush();
      }
      lateRows.take(rowChecks.passed(check.passed(part)), topics);
      left = left.subList(part.size(), left.size());
    }
    Optional<Reading> unnamed = readings.stream().filter(TopicReader::isUnnamed).findFirst();
    if (unnamed.isPresent()) {
      sink.flush();
      gaps.noteUnnamed(unnamed.get());
    }
    if (readings.stream().anyMatch(TopicReader::isChore)) {
      sink.flush();
      if (readings.stream().anyMatch(TopicReader::isNameless)) {
        sweeper.noteNamelessDelete();
      } else {
        sweeper.noteChores();
      }
    }
  }
}
