package io.freshet.sources.kafka.read;

import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.decode.Envelope;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.kafka.rows.FormerIds;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.rows.Commit;
import io.freshet.sources.rows.NewItems;
import io.freshet.sources.rows.StagedTails;
import io.freshet.sources.rows.TailProbe;
import io.freshet.sources.rows.TailWatch;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Has a reader's {@link NewItems} wait for their takedowns, and tells the reader which transactions
 * Debezium is still sending. The consumer's thread uses it.
 */
final class NewItemGate implements AutoCloseable {
  static final Duration PAUSE = Duration.ofMillis(20);

  private final KafkaSettings source;
  private final Context context;
  private final Activity activity;
  private final long maxBytes;
  private final List<String> hiding;
  private final NewItems items = new NewItems();

  /** Null until an event has waited. */
  private @Nullable TailWatch watch;

  NewItemGate(KafkaSettings source, Context context, Activity activity, long maxBytes) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.maxBytes = maxBytes;
    hiding = hidingSourcesBeside(source, context.configuration());
  }

  /** The sources whose tables can hide its items, and may share a transaction with its own. */
  private static List<String> hidingSourcesBeside(
      KafkaSettings source, Configuration configuration) {
    if (!source.isDebezium || source.group.id() != configuration.owner()) {
      return List.of();
    }
    return source.ofItsDatabase.entrySet().stream()
        .filter(other ->
            other.getValue() != configuration.owner()
                && configuration.valueCanHide(
                    requireNonNull(configuration.group(other.getValue()))))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Whether the event would have to wait here. */
  boolean concerns(Reading reading) {
    return !hiding.isEmpty() && NewItems.isInsert(reading);
  }

  /**
   * The readings to stage now, of these and of earlier ones.
   *
   * @param isEnding whether an item's delete has passed here, and is not staged yet
   */
  List<Reading> passed(List<Reading> readings, Predicate<Target> isEnding)
      throws InterruptedException {
    if (items.isEmpty() && readings.stream().noneMatch(this::concerns)) {
      return readings;
    }
    if (readings.stream().anyMatch(each -> each.target() == null || FormerIds.concerns(each))) {
      // Such an event may be about any item, so it must overtake none.
      List<Reading> inOrder = new ArrayList<>(items.waiting());
      inOrder.addAll(readings);
      var _ = items.passed(readings, _ -> true, System.nanoTime());
      var _ = releasedDownTo(0);
      return inOrder;
    }
    Set<Target> deleted = new HashSet<>();
    readings.stream()
        .filter(each -> each.change() != null && each.change().deletes())
        .forEach(each -> deleted.add(each.target()));
    Predicate<Reading> hasMoved =
        insert ->
            !insert.event().isCreation()
                || (source.neverReusesIds
                    && (deleted.contains(insert.target())
                        || isEnding.test(requireNonNull(insert.target()))));
    List<Reading> passed = items.passed(readings, hasMoved.negate(), System.nanoTime());
    passed.addAll(releasedDownTo(maxBytes));
    return passed;
  }

  /** Ends the waits that are over, and blocks until no more than so many bytes wait. */
  private List<Reading> releasedDownTo(long bytes) throws InterruptedException {
    List<Reading> released = new ArrayList<>();
    while (!items.isEmpty()) {
      released.addAll(items.released(tails()));
      if (items.bytes() <= bytes) {
        break;
      }
      Thread.sleep(PAUSE);
    }
    return released;
  }

  /** Whether the transaction's end will be marked, and nothing shows yet that it has been sent. */
  boolean awaitsMarker(Commit commit, long heardAtNanos) {
    if (commit.kind() != Commit.Kind.MARKED_CHANGE) {
      return false;
    }
    StagedTails tails = tails();
    return tails == null || !tails.havePassed(commit, heardAtNanos);
  }

  private @Nullable StagedTails tails() {
    watch = watch != null ? watch : new TailWatch(activity, this::probes);
    return watch.staged();
  }

  private List<TailProbe> probes() {
    Secrets secrets = activity.secrets();
    Setting blocks = Setting.root(context.configuration().yaml()).get("sources");
    List<TailProbe> probes = new ArrayList<>();
    Set<String> ofOthers = new HashSet<>();
    for (String name : hiding) {
      KafkaSettings other =
          new KafkaSettings(name, blocks.get(name), context.configuration(), context::isSince07);
      Map<String, String> settings = new HashMap<>(TailProbe.SETTINGS);
      settings.put("group.id", other.groupId(context));
      long reader = Bookmark.readerOf(context.clusterId(), name);
      probes.add(
          new TailProbe(
              other.clients.connect(secrets, settings),
              other.topics,
              _ -> false,
              commit -> Bookmark.parse(commit.metadata()).reader() == reader,
              record -> commitOf(record, other)));
      ofOthers.addAll(other.topics);
    }
    String prefix = source.topics.getFirst().replaceFirst("\\..*", "") + ".";
    probes.addFirst(
        new TailProbe(
            source.clients.connectAlone(secrets, TailProbe.SETTINGS),
            source.topics,
            topic -> topic.startsWith(prefix) && !ofOthers.contains(topic),
            null,
            record -> commitOf(record, source)));
    return probes;
  }

  private @Nullable Commit commitOf(ConsumerRecord<byte[], byte[]> record, KafkaSettings reader) {
    try {
      KafkaEvent event = reader.eventOf(record, activity.secrets());
      return event.isTombstone() || event.flaw() != null ? null : Envelope.commitOf(event.parse());
    } catch (InvalidInputException | UnavailableException e) {
      // It shows nothing, and its own source reports it.
      return null;
    }
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  List<Reading> waiting() {
    return items.waiting();
  }

  /** A reader's positions, each put back to its first event that waits here. */
  Map<TopicPartition, Long> before(Map<TopicPartition, Long> positions) {
    Map<TopicPartition, Long> passed = new HashMap<>(positions);
    for (Reading reading : items.waiting()) {
      KafkaEvent event = ((ReadEvent) reading.event()).event();
      passed.merge(new TopicPartition(event.topic(), event.partition()), event.offset(), Math::min);
    }
    return passed;
  }

  @Override
  public void close() {
    if (watch != null) {
      watch.close();
    }
  }
}
