package io.freshet.sources.kafka.position;

import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The offsets up to which this cluster has staged a source's events. A recent copy is kept in the
 * control group, where no other consumer can move it, and where a backup finds it.
 */
public final class Checkpoint {

  private static final Duration PERIOD = Duration.ofSeconds(5);

  /**
   * Every event before {@code next} is in staging, or a dead letter.
   *
   * @param leaderEpoch that of the last of them, by which a broker tells that its log was cut since
   */
  public record Offset(
      String topic, int partition, long next, String metadata, @Nullable Integer leaderEpoch) {
    /** It goes back to the first event that the group, as it is now, lacks. */
    private Offset validFor(GroupSpec group) {
      Bookmark bookmark = Bookmark.parse(metadata);
      long first = bookmark.filling().firstLacking(group, next);
      return first == next
          ? this
          : new Offset(
              topic,
              partition,
              first,
              bookmark.with(Filling.of(group), Bookmark.Trail.NONE).metadata(),
              null);
    }
  }

  /** The stored copy. After a restore it is another cluster's. */
  public record Saved(String cluster, List<Offset> offsets) {

    /** The copy may be older than the configuration, and a restore could no longer tell. */
    public Saved forBackup(GroupSpec group) {
      return new Saved(cluster, offsets.stream().map(offset -> offset.validFor(group)).toList());
    }

    public Map<TopicPartition, OffsetAndMetadata> readBy(String reading) {
      Map<TopicPartition, OffsetAndMetadata> found = new HashMap<>();
      for (Offset offset : offsets) {
        Bookmark bookmark = Bookmark.parse(offset.metadata());
        found.put(
            new TopicPartition(offset.topic(), offset.partition()),
            new OffsetAndMetadata(
                offset.next(),
                Optional.ofNullable(offset.leaderEpoch()),
                cluster.equals(reading)
                    ? offset.metadata()
                    : bookmark.with(Filling.UNKNOWN, bookmark.trail()).metadata()));
      }
      return found;
    }
  }

  private final Context context;
  private final Activity activity;
  private final CheckpointStore store;
  private final Map<TopicPartition, OffsetAndMetadata> staged = new HashMap<>();
  private volatile List<String> savedPlaces = List.of();
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(true);
  private long triedAt = System.nanoTime() - PERIOD.toNanos();

  public Checkpoint(Context context, Activity activity) {
    this.context = context;
    this.activity = activity;
    store = new CheckpointStore(context.metadata(), activity.name());
  }

  public Saved load() throws InterruptedException {
    return store.load(context.clusterId());
  }

  /** What this node's last reader had staged. */
  public Map<TopicPartition, OffsetAndMetadata> remembered() {
    return Collections.unmodifiableMap(staged);
  }

  /** Forgets the partitions that a new reader does not know of. */
  public void beginAt(Map<TopicPartition, OffsetAndMetadata> offsets) {
    staged.clear();
    staged.putAll(offsets);
  }

  public void advance(Map<TopicPartition, OffsetAndMetadata> offsets) {
    staged.putAll(offsets);
  }

  /**
   * Saves in the background, since reading must go on without the control group. A failure leaves
   * an older copy, which is safe, and shows as the source's problem until a later try succeeds.
   */
  void saveNowAndThen() {
    if (System.nanoTime() - triedAt < PERIOD.toNanos() || !saving.isDone()) {
      return;
    }
    triedAt = System.nanoTime();
    if (!places(staged).equals(savedPlaces)) {
      var _ =
          save()
              .exceptionally(failure -> {
                activity.problem("its offsets cannot be saved: " + Activity.describe(failure));
                return false;
              });
    }
  }

  /** Completes once the present offsets are durable. */
  public CompletableFuture<Boolean> save() {
    List<String> places = places(staged);
    List<Offset> offsets =
        staged.entrySet().stream()
            .map(each ->
                new Offset(
                    each.getKey().topic(),
                    each.getKey().partition(),
                    each.getValue().offset(),
                    each.getValue().metadata(),
                    each.getValue().leaderEpoch().orElse(null)))
            .sorted(Comparator.comparing(Offset::topic).thenComparingInt(Offset::partition))
            .toList();
    CompletableFuture<Boolean> saved =
        Task.inBackground(() -> {
          store.save(new Saved(context.clusterId(), offsets));
          savedPlaces = places;
          return true;
        });
    saving = saved;
    return saved;
  }

  /** The offsets without their times, which move on while a topic is idle. */
  static List<String> places(Map<TopicPartition, OffsetAndMetadata> offsets) {
    return offsets.entrySet().stream()
        .map(each -> {
          Bookmark bookmark = Bookmark.parse(each.getValue().metadata());
          return each.getKey()
              + " "
              + each.getValue().offset()
              + bookmark.with(bookmark.filling(), Bookmark.Trail.NONE).metadata();
        })
        .sorted()
        .toList();
  }
}
