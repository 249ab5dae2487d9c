package io.freshet.sources.kafka.proof;

import io.freshet.model.InvalidInputException;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.connect.CapturedTables;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.sweep.TopicReload;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Tells, before a first read, whether Debezium's topics plainly do not begin with their tables. */
final class UncopiedTopics {
  private UncopiedTopics() {}

  /** What shows that; null if nothing does. A later snapshot in the topic may make up for it. */
  static @Nullable String lackIn(KafkaSettings source, TopicScan scan, Activity activity)
      throws InterruptedException {
    try (Topics topics = source.topics(activity)) {
      for (String topic : source.topics) {
        if (!topics.isMissing(topic)
            && !topics.keepEveryKey()
            && TopicReload.sum(scan.oldest(scan.partitionsOf(topic))) > 0) {
          return "the broker has dropped the first events of " + topic;
        }
        if (isNeverCopied(source, topic, activity.secrets())) {
          return "the connector that writes " + topic + " has a snapshot.mode that copies no rows";
        }
      }
      return null;
    }
  }

  private static boolean isNeverCopied(KafkaSettings source, String topic, Secrets secrets) {
    try {
      return source.connectCheck != null
          && source.connectCheck.writersOf(secrets, topic).stream()
              .noneMatch(CapturedTables::copiesRows);
    } catch (IOException | InvalidInputException _) {
      // A Connect that is away must not stop the read.
      return false;
    }
  }
}
