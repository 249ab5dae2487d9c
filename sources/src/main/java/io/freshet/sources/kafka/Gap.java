package io.freshet.sources.kafka;

import io.freshet.model.json.Json;
import io.freshet.sources.stream.Event;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.JsonNode;

/** Events that the broker no longer has. */
record Gap(String position) implements Event {
  static final String ADVICE =
      "; reading goes on from the oldest event. Load the group again with an import";

  Gap(TopicPartition partition, long offset) {
    this(KafkaEvent.position(partition.topic(), partition.partition(), offset) + "-gap");
  }

  @Override
  public JsonNode content() {
    return Json.MAPPER.createObjectNode();
  }

  @Override
  public boolean canBeReadAgain() {
    return false;
  }
}
