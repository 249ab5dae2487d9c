package io.freshet.sources.kafka;

import io.freshet.model.ItemId;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the items of Debezium's deletes whose old rows hold a made-up id. The last event before
 * such a delete with the same key has the true one. The delete waits as a dead letter meanwhile.
 * One thread at a time uses it.
 */
record NamelessDeletes(KafkaSource source, Context context, Activity activity, Gaps gaps) {
  /** Each page costs one reading of its partitions. */
  private static final int PAGE = 5000;

  void settle() throws InterruptedException {
    DeadLetters letters = new DeadLetters(context, activity);
    for (List<Letter> page = letters.startingWith(Letter.NAMELESS_DELETE, PAGE);
        !page.isEmpty();
        page = letters.startingWith(Letter.NAMELESS_DELETE, PAGE)) {
      List<Reading> deletes = source.reread(context, page);
      Map<String, ItemId> ids = findIds(deletes);
      Sink sink = new Sink(context, Origin.live(activity.name()), activity);
      for (Reading delete : deletes) {
        ItemId id = ids.get(delete.event().position());
        if (id != null && delete.event() instanceof ReadEvent read) {
          sink.take(source.reader.read(read.event(), id));
        } else if (delete.change() != null) {
          sink.take(delete);
        } else {
          gaps.report(
              delete.event(),
              "the id is not in the table's key, and the topic no longer has the row that this"
                  + " deletes. Delete its item by hand, give the table REPLICA IDENTITY FULL, and"
                  + " discard this letter");
        }
      }
      sink.flush();
      letters.remove(page);
    }
  }

  /** By the deletes' positions. */
  private Map<String, ItemId> findIds(List<Reading> deletes) throws InterruptedException {
    Map<ByteBuffer, List<ReadEvent>> byKey = new HashMap<>();
    Set<TopicPartition> partitions = new HashSet<>();
    for (Reading delete : deletes) {
      if (delete.event() instanceof ReadEvent read && read.is(ReadEvent.Trait.NAMELESS)) {
        byKey.computeIfAbsent(keyOf(read.event()), _ -> new ArrayList<>()).add(read);
        partitions.add(new TopicPartition(read.event().topic(), read.event().partition()));
      }
    }
    Map<String, ItemId> ids = new HashMap<>();
    try (TopicScan topics = new TopicScan(source, activity.secrets())) {
      topics.read(
          topics.oldest(topics.partitions().stream().filter(partitions::contains).toList()),
          event -> {
            for (ReadEvent delete : byKey.getOrDefault(keyOf(event), List.of())) {
              if (delete.follows(event.position())) {
                Target target = source.reader.read(event).target();
                if (target != null) {
                  ids.put(delete.position(), target.id());
                }
              }
            }
          });
    }
    return ids;
  }

  private static ByteBuffer keyOf(KafkaEvent event) {
    return ByteBuffer.wrap(event.key() == null ? new byte[0] : event.key());
  }
}
