package io.freshet.sources.kafka.rows;

import io.freshet.model.Change;
import io.freshet.model.LogEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.position.Gtids;
import io.freshet.sources.stream.Reading;
import java.util.HashMap;
import java.util.Map;

/**
 * Marks the changes in MySQL's log that their partition has come past, and that are therefore
 * copies. A row alone cannot tell a copy if one entry has brought it back to an earlier state, or
 * if another server has given the copy a higher position. The consumer's thread uses it.
 */
public final class SentBefore {
  private record Highest(Change.Place place, long step) {}

  private final Map<Map.Entry<Long, Integer>, Highest> byStreamAndTable = new HashMap<>();

  /**
   * @param gtids what its partition has brought before it
   */
  public Reading marked(Reading reading, Gtids gtids) {
    ReadEvent event = (ReadEvent) reading.event();
    LogEvent log = event.log();
    if (log == null || log.images() == null) {
      return reading;
    }
    Gtids.Gtid gtid = event.gtid();
    event = gtid == null ? event : event.madeAt(gtids.timeOf(gtid, event.inStream()));
    Change.Place place = event.inStream();
    Map.Entry<Long, Integer> key = Map.entry(place.stream(), place.table());
    // An update of a key is a delete and then an insert, which have one row's number.
    long step = 2 * log.images().row() - (event.is(Trait.PRECEDES_TOMBSTONE) ? 1 : 0);
    Highest last = byStreamAndTable.get(key);
    boolean isPassed =
        last != null
            && last.place.liesBefore(place)
            && (last.place.wasMadeAfter(place)
                || (event.is(Trait.OF_MARIADB) && last.place.isCopyOf(place) && step <= last.step));
    isPassed |= gtid != null && gtids.havePassed(gtid, place);
    if (!isPassed) {
      byStreamAndTable.put(key, new Highest(place, step));
    }
    return reading.with(
        isPassed && !event.event().followsAHole() ? event.with(log.images().asCopy()) : event);
  }
}
