package io.freshet.sources.kafka;

import io.freshet.sources.stream.Event;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A creation, or any event of Debezium's. Neither comes late, so one that loses is not just old.
 *
 * @param doubtAboutVersion set for a delete whose old row may be made up. Unless a table logs whole
 *     rows, Debezium fills each column that cannot be null with its default
 */
record OrderedEvent(KafkaEvent event, @Nullable String doubtAboutVersion) implements Event {
  static final String DOUBTFUL_DELETE =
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
  public boolean mayBeOfANewItem() {
    return true;
  }
}
