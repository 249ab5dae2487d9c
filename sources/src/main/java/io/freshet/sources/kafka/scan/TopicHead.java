package io.freshet.sources.kafka.scan;

import com.google.common.hash.Hashing;
import io.freshet.sources.kafka.decode.Columns;
import io.freshet.sources.kafka.decode.KafkaEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** What the first events of one of Debezium's topics say of the rows that its table had before. */
public final class TopicHead {
  private static final int MOST_EVENTS = 100_000;

  private final String topic;
  private final Map<TopicPartition, Long> next = new HashMap<>();
  private final Set<Long> insertedKeys = new HashSet<>();
  private int events;
  private int snapshotRows;
  private boolean showsOlderRow;

  public TopicHead(String topic) {
    this.topic = topic;
  }

  public int snapshotRows() {
    return snapshotRows;
  }

  /** Whether an event is about a row whose insert the topic does not have. */
  public boolean showsOlderRow() {
    return showsOlderRow;
  }

  public void readOn(TopicScan scan) throws InterruptedException {
    scan.oldest(scan.partitionsOf(topic))
        .forEach((partition, oldest) -> next.merge(partition, oldest, Math::max));
    scan.readWhile(Map.copyOf(next), () -> events < MOST_EVENTS, this::note);
  }

  private void note(KafkaEvent event) {
    events++;
    next.put(new TopicPartition(topic, event.partition()), event.offset() + 1);
    String operation = Columns.text(TopicTails.payloadOf(event).path("op"));
    byte[] key = event.key();
    long row = key == null ? 0 : Hashing.farmHashFingerprint64().hashBytes(key).asLong();
    snapshotRows += operation.equals("r") ? 1 : 0;
    switch (operation) {
      case "c" -> insertedKeys.add(row);
      case "r", "u", "d" -> showsOlderRow |= !insertedKeys.contains(row);
      default -> {}
    }
  }
}
