package io.freshet.sources.kafka.rows;

import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.client.Damage;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Secrets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A consumer cannot tell a transaction's marker from one compacted record. But compaction takes a
 * key's records oldest first. So while the topic has the event of a stored value, it has every
 * later one of that row. The reader's thread uses it.
 */
public final class Bases implements AutoCloseable {
  enum Fate {
    PRESENT,
    COMPACTED,
    /** The partition now starts after it, which says nothing of compaction. */
    EXPIRED
  }

  /** One batch a fetch, aborted or not, and no fetch that waits at the partition's end. */
  private static final Map<String, String> SMALL_FETCHES =
      Map.of(
          "max.partition.fetch.bytes",
          "1",
          "fetch.max.wait.ms",
          "10",
          "isolation.level",
          "read_uncommitted");

  private final KafkaSettings source;
  private final Secrets secrets;
  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  public Bases(KafkaSettings source, Secrets secrets) {
    this.source = source;
    this.secrets = secrets;
  }

  /** What has become of the record at this offset, in the partition of a later event. */
  Fate fateOf(long offset, KafkaEvent later) {
    return fateOfAny(new TopicPartition(later.topic(), later.partition()), offset, offset);
  }

  /**
   * Whether a hole begins with an aborted record, or with a marker and then one. Compaction takes
   * every aborted record that it passes, so it has not reached this hole.
   */
  public boolean isAborted(TopicPartition partition, long from, long to) {
    return fateOfAny(partition, from, Math.min(from + 1, to - 1)) == Fate.PRESENT;
  }

  private Fate fateOfAny(TopicPartition partition, long first, long last) {
    return fateOfAny(partition, first, last, _ -> {});
  }

  /** Null if the offset before this event's has none. */
  @Nullable KafkaEvent eventBefore(KafkaEvent later) {
    List<KafkaEvent> found = new ArrayList<>();
    long offset = later.offset() - 1;
    TopicPartition partition = new TopicPartition(later.topic(), later.partition());
    var _ = fateOfAny(partition, offset, offset, each -> found.add(source.eventOf(each, secrets)));
    return found.isEmpty() ? null : found.getFirst();
  }

  private Fate fateOfAny(
      TopicPartition partition,
      long first,
      long last,
      Consumer<ConsumerRecord<byte[], byte[]>> ifPresent) {
    if (consumer == null) {
      consumer = source.clients.connectAlone(secrets, SMALL_FETCHES);
    }
    consumer.assign(Set.of(partition));
    consumer.seek(partition, first);
    long deadline = System.nanoTime() + KafkaClients.BROKER_PATIENCE.toNanos();
    try {
      while (System.nanoTime() - deadline < 0) {
        List<ConsumerRecord<byte[], byte[]>> records =
            consumer.poll(Duration.ofMillis(100)).records(partition);
        if (consumer.position(partition) > last || !records.isEmpty()) {
          boolean isThere = !records.isEmpty() && records.getFirst().offset() <= last;
          if (isThere) {
            ifPresent.accept(records.getFirst());
          }
          return isThere ? Fate.PRESENT : Fate.COMPACTED;
        }
      }
    } catch (OffsetOutOfRangeException e) {
      return Fate.EXPIRED;
    } catch (KafkaException e) {
      if (Damage.spotOf(e, Set.of(partition)) == null) {
        throw e;
      }
      // A damaged record proves nothing, and must not stop the source.
      close();
      return Fate.COMPACTED;
    }
    throw new UnavailableException("the brokers do not answer");
  }

  @Override
  public void close() {
    if (consumer != null) {
      KafkaClients.close(consumer);
      consumer = null;
    }
  }
}
