package io.freshet.sources.kafka;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.apache.kafka.common.KafkaException;

/**
 * Compaction may take an item's delete and leave its id's next row. Only a life then shows that the
 * other groups' values are the deleted item's.
 */
final class ReuseOfIds {
  /** The cause of the gap. No reading of the topic ends it. */
  static final String GAP = "reused-ids";

  static final String REMEDY =
      "name a column such as created_at with paths.life, or set `reuses_ids: false` if no id is"
          + " ever used again";

  private ReuseOfIds() {}

  static boolean mayGoUnnoticed(Setting block, GroupSpec group, Configuration configuration) {
    return KafkaSource.flag(block.get("reuses_ids"), true)
        && group.id() == configuration.owner()
        && !block.get("paths").get("life").isGiven()
        && configuration.groups().stream()
            .anyMatch(
                other -> other.id() != group.id() && other.inputs().isEmpty() && !other.canHide());
  }

  /** Those that are known to be. Brokers that do not answer must not stop a change. */
  static List<String> compactedAmong(List<String> names, KafkaSource source) {
    Activity activity = new Activity(source.name, source.kind(), new SimpleMeterRegistry());
    try (Topics topics = new Topics(source.admin(activity.secrets()), names, activity)) {
      return names.stream().filter(topics::isCompacted).toList();
    } catch (KafkaException | InvalidInputException e) {
      return List.of();
    }
  }

  static void reportCompaction(Context context, KafkaSource source) throws InterruptedException {
    context
        .gaps()
        .openAccepted(
            source.name,
            source.group.id(),
            GAP,
            "compaction has taken unread events, so an item may have values of a deleted one with"
                + " its id; "
                + REMEDY);
  }

  /** Either remedy ends the gap. */
  static void endGap(Context context, KafkaSource source) throws InterruptedException {
    context
        .gaps()
        .end(
            context.gaps().ofSource(source.name).stream()
                .filter(gap -> gap.cause().equals(GAP))
                .toList());
  }
}
