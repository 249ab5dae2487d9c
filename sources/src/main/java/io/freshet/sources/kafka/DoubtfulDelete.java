package io.freshet.sources.kafka;

import io.freshet.sources.stream.Event;
import tools.jackson.databind.JsonNode;

/**
 * A delete from Debezium whose old row may be made up. Unless a table logs whole rows, Debezium
 * fills each column that cannot be null with its default, so the delete would lose in silence.
 */
record DoubtfulDelete(KafkaEvent event) implements Event {
  static final String REASON =
      "the delete's version is below the stored one, so its old row holds only defaults;"
          + " give the table REPLICA IDENTITY FULL";

  @Override
  public String position() {
    return event.position();
  }

  @Override
  public JsonNode content() {
    return event.content();
  }

  @Override
  public boolean canBeReadAgain() {
    return event.canBeReadAgain();
  }

  @Override
  public String doubtAboutVersion() {
    return REASON;
  }
}
