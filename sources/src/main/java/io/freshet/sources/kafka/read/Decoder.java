package io.freshet.sources.kafka.read;

import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Reads the records that one poll gave of a partition. Many are read side by side, each as if none
 * before it had changed the partition's {@linkplain KafkaEvent.Past past}. If one has, it is read
 * again in its turn.
 */
final class Decoder {
  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors() - 1);
  private static final ForkJoinPool POOL = new ForkJoinPool(Math.max(1, THREADS));

  /** For less, waking the threads costs more than they gain. */
  private static final long FEWEST_BYTES = 256 << 10;

  record Decoded(KafkaEvent event, Reading reading) {}

  private final KafkaSettings source;
  private final Secrets secrets;
  private final List<ConsumerRecord<byte[], byte[]>> records;
  private final Function<ConsumerRecord<byte[], byte[]>, KafkaEvent> events;
  private final List<Decoded> ahead;

  /**
   * @param events gives a record the past that its partition has by now
   */
  Decoder(
      KafkaSettings source,
      Secrets secrets,
      List<ConsumerRecord<byte[], byte[]>> records,
      Function<ConsumerRecord<byte[], byte[]>, KafkaEvent> events)
      throws InterruptedException {
    this.source = source;
    this.secrets = secrets;
    this.records = records;
    this.events = events;
    ahead = THREADS > 1 && bytesOf(records) >= FEWEST_BYTES ? decodeAll() : List.of();
  }

  private static long bytesOf(List<ConsumerRecord<byte[], byte[]>> records) {
    long bytes = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      bytes += record.serializedValueSize();
    }
    return bytes;
  }

  private List<Decoded> decodeAll() throws InterruptedException {
    List<ConsumerRecord<byte[], byte[]>> all = new ArrayList<>(records);
    return Task.await(
        POOL.submit(() ->
            all.parallelStream().map(record -> decode(record, events.apply(record))).toList()));
  }

  /** Ask for each in its order, once the partition has taken note of the one before it. */
  Decoded get(int index) {
    KafkaEvent event = events.apply(records.get(index));
    return ahead.isEmpty() || !ahead.get(index).event().past().equals(event.past())
        ? decode(records.get(index), event)
        : ahead.get(index);
  }

  private Decoded decode(ConsumerRecord<byte[], byte[]> record, KafkaEvent raw) {
    KafkaEvent event =
        source.framing.translated(raw, record.timestamp(), secrets, this::needsItsKey);
    return new Decoded(event, source.reader.read(event));
  }

  private boolean needsItsKey(KafkaEvent event) {
    return event.fromDebezium()
        || event.isTombstone()
        || source.reader.read(event).rejection() != null;
  }
}
