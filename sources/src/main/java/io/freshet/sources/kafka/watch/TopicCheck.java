package io.freshet.sources.kafka.watch;

import io.freshet.model.InvalidInputException;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Secrets;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;

/** What {@code sources check} asks of a source's brokers. */
public record TopicCheck(KafkaSettings source, Secrets secrets) {
  /** The columns of each topic's newest event that cannot fill their fields. */
  public List<Problem> misfits() {
    KafkaConsumer<byte[], byte[]> consumer = source.clients.connectAlone(secrets, Map.of());
    try {
      SchemaCheck check =
          new SchemaCheck(
              source.reader.values, source.reader.image, record -> source.eventOf(record, secrets));
      return source.topics.stream()
          .flatMap(topic -> check.misfits(consumer, topic).stream())
          .toList();
    } catch (KafkaException | UnavailableException e) {
      return List.of(
          new Problem(
              "cannot read the newest events: " + KafkaClients.explain(e),
              "let the user read the topics"));
    } finally {
      KafkaClients.close(consumer);
    }
  }

  public List<Problem> missingTopics() {
    try {
      KafkaConsumer<byte[], byte[]> consumer = source.clients.connect(secrets, Map.of());
      try {
        return source.topics.stream()
            .filter(topic -> consumer.partitionsFor(topic, KafkaClients.BROKER_PATIENCE).isEmpty())
            .map(topic ->
                new Problem("there is no topic " + topic, "create it, or correct its name"))
            .toList();
      } finally {
        KafkaClients.close(consumer);
      }
    } catch (KafkaException | InvalidInputException e) {
      return List.of(
          new Problem(
              "cannot read from the brokers: " + KafkaClients.explain(e),
              "check brokers, and the security settings under properties"));
    }
  }
}
