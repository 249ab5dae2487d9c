package io.freshet.sources.rows;

import io.freshet.model.Change;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Reading;

/** An event in a topic, which may be about a row of a database's table. */
public interface RowEvent extends Event {
  @Override
  Change.Place inStream();

  RowFacts row();

  /** {@link RowFacts#NONE} unless the reading is of such an event. */
  static RowFacts factsOf(Reading reading) {
    return reading.event() instanceof RowEvent event ? event.row() : RowFacts.NONE;
  }
}
