package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.registry.SchemaRegistry;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Finds out about Debezium's events, when a replay is the first to have their schemas, what the
 * stream would have: whether a row is only MariaDB's history, and which id an update has replaced.
 */
public record FirstReadings(KafkaSettings source, Context context, Activity activity) {
  /**
   * @param readings one for each letter
   */
  public List<Reading> completed(List<Letter> letters, List<Reading> readings)
      throws InterruptedException {
    List<Reading> living = new ArrayList<>(readings);
    List<Integer> updates = new ArrayList<>();
    try (Bases bases = new Bases(source, activity.secrets())) {
      HistoryRows history = new HistoryRows(source, context, bases);
      for (int i = 0; i < letters.size(); i++) {
        Reading read = readings.get(i);
        if (lackedItsSchema(letters.get(i)) && read.event() instanceof ReadEvent event) {
          Reading row = history.ofLivingRows(read);
          living.set(i, row != null ? row : Reading.skipped(event));
          if (row != null && row.target() != null && event.is(Trait.MAY_CHANGE_ID)) {
            updates.add(i);
          }
        }
      }
    }
    if (!updates.isEmpty()) {
      findFormerIds(living, updates);
    }
    return living;
  }

  /** A letter keeps the bytes of an event only if they could not be turned into JSON. */
  private static boolean lackedItsSchema(Letter letter) {
    KafkaEvent kept = KafkaEvent.of(letter, Map.of(), false);
    byte[] value = kept == null ? null : kept.value();
    return value != null && SchemaRegistry.isFramed(value);
  }

  private void findFormerIds(List<Reading> readings, List<Integer> updates)
      throws InterruptedException {
    FormerIds formerIds = new FormerIds(source, context, activity);
    Map<String, ItemId> ids =
        formerIds.find(
            updates.stream().map(readings::get).toList(), new HashSet<>(), new HashSet<>());
    for (int i : updates) {
      Reading update = readings.get(i);
      KafkaEvent event = ((ReadEvent) update.event()).event();
      ItemId former = ids.get(update.event().position());
      Target target = requireNonNull(update.target());
      if (former == null) {
        formerIds.reportLossIfNew(event, target);
      } else if (!former.equals(target.id())) {
        readings.set(i, source.reader.readAsChangeOfId(event, former));
      }
    }
  }
}
