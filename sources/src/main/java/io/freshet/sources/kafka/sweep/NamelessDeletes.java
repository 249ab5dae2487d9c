package io.freshet.sources.kafka.sweep;

import io.freshet.model.ItemId;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.rows.FormerIds;
import io.freshet.sources.kafka.rows.LetterReader;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the items of Debezium's deletes whose old rows hold a made-up id. The last event before
 * such a delete with the same key has the true one. The delete waits as a dead letter meanwhile.
 * One thread at a time uses it.
 */
record NamelessDeletes(KafkaSettings source, Context context, Activity activity) {
  /** Each page costs one reading of its partitions. */
  private static final int PAGE = 5000;

  void settle() throws InterruptedException {
    DeadLetters letters = new DeadLetters(context, activity);
    for (List<Letter> page = letters.startingWith(Letter.NAMELESS_DELETE, PAGE);
        !page.isEmpty();
        page = letters.startingWith(Letter.NAMELESS_DELETE, PAGE)) {
      List<Reading> deletes = new LetterReader(source).reread(context, page);
      FormerIds formerIds = new FormerIds(source, context, activity);
      Set<String> whole = new HashSet<>();
      Map<String, ItemId> ids = formerIds.find(deletes, whole, new HashSet<>());
      Sink sink = new Sink(context, Origin.live(activity.name()), activity);
      for (Reading delete : deletes) {
        ItemId id = ids.get(delete.event().position());
        if (id != null && delete.event() instanceof ReadEvent read) {
          sink.take(source.reader.read(read.event(), id));
        } else if (delete.change() != null) {
          sink.take(delete);
        } else if (delete.event() instanceof ReadEvent read && !whole.contains(read.position())) {
          formerIds.reportLoss(read.event());
        }
      }
      sink.flush();
      letters.remove(page);
    }
  }
}
