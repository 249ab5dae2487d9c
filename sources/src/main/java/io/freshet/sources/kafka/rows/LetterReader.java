package io.freshet.sources.kafka.rows;

import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.kafka.position.CheckpointStore;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.ImportedRow;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Reads the events of dead letters again, under the present settings. */
public record LetterReader(KafkaSettings source) {
  /** In the letters' order. */
  public List<Reading> reread(Context context, List<Letter> letters) throws InterruptedException {
    source.reader.times.settle(context, source.filled);
    Map<TopicPartition, Long> streams = new HashMap<>();
    if (letters.stream().anyMatch(letter -> letter.stream() == null)) {
      new CheckpointStore(context.metadata(), source.name)
          .load(context.clusterId())
          .readBy(context.clusterId())
          .forEach((partition, at) ->
              streams.put(
                  partition,
                  Bookmark.streamOf(Bookmark.parse(at.metadata()).life(), partition.partition())));
    }
    Secrets secrets = new Secrets();
    List<Reading> readings = new ArrayList<>();
    for (Letter letter : letters) {
      KafkaEvent event = KafkaEvent.of(letter, streams, source.group.lookup() != null);
      readings.add(
          event == null
              ? ImportedRow.reread(context.configuration(), letter)
              : source.reader.read(source.framing.translated(event, 0, secrets)));
    }
    ChildKeys childKeys = ChildKeys.of(source, context, secrets);
    Iterator<Reading> found = (childKeys == null ? readings : childKeys.found(readings)).iterator();
    List<Reading> replayed = new ArrayList<>();
    for (Letter letter : letters) {
      Reading reading = found.next();
      replayed.add(
          reading.event() instanceof ReadEvent
              ? OutdatedLetters.replayed(letter, reading, Sweep.mayHide(context, source.group))
              : reading);
    }
    return replayed;
  }
}
