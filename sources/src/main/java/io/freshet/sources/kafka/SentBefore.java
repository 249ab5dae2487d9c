package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.LogEvent;
import io.freshet.sources.kafka.ReadEvent.Trait;
import io.freshet.sources.stream.Reading;
import java.util.HashMap;
import java.util.Map;

/**
 * Marks the changes in MySQL's log that their partition has come past, and that are therefore
 * copies. A row alone cannot tell a copy if one entry has brought it back to an earlier state, or
 * if another server has given the copy a higher position. The consumer's thread uses it.
 */
final class SentBefore {
  private record Highest(Change.Place place, long row) {}

  private final Map<Map.Entry<Long, Integer>, Highest> byStreamAndTable = new HashMap<>();

  /**
   * @param gtids what its partition has brought before it
   */
  Reading marked(Reading reading, Gtids gtids) {
    ReadEvent event = (ReadEvent) reading.event();
    LogEvent log = event.log();
    if (log == null || log.images() == null) {
      return reading;
    }
    Gtids.Gtid gtid = event.gtid();
    event = gtid == null ? event : event.madeAt(gtids.timeOf(gtid, event.inStream()));
    Change.Place place = event.inStream();
    Map.Entry<Long, Integer> key = Map.entry(place.stream(), place.table());
    Highest last = byStreamAndTable.get(key);
    boolean isPassed =
        last != null
            && last.place.liesBefore(place)
            && (last.place.wasMadeAfter(place)
                || (event.is(Trait.OF_MARIADB)
                    && last.place.isCopyOf(place)
                    && log.images().row() <= last.row));
    isPassed |= gtid != null && gtids.havePassed(gtid, place);
    if (!isPassed) {
      byStreamAndTable.put(key, new Highest(place, log.images().row()));
    }
    return reading.with(
        isPassed && !event.event().followsAHole() ? event.with(log.images().asCopy()) : event);
  }
}
