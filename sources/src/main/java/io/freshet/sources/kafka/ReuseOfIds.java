package io.freshet.sources.kafka;

import io.freshet.model.Doubt;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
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
  static final String REMEDY =
      "name a column such as created_at with paths.life in each source that has it, or set"
          + " `reuses_ids: false` in the owner's if no id is ever used again";

  private ReuseOfIds() {}

  static boolean mayGoUnnoticed(Setting block, GroupSpec group, Configuration configuration) {
    return KafkaSource.flag(block.get("reuses_ids"), true)
        && group.id() == configuration.owner()
        && !block.get("paths").get("life").isGiven();
  }

  static boolean couldPassOnValues(Configuration configuration) {
    return configuration.groups().stream()
        .anyMatch(other ->
            other.id() != configuration.owner()
                && other.inputs().isEmpty()
                && !other.hasHideWhen());
  }

  /** Whether it is the owner's source, and lacks a life or has another table that does. */
  static boolean isUnguarded(Context context, KafkaSource source) {
    OldItemsRows.Tables tables = OldItemsRows.Tables.of(context.configuration());
    return source.mayMissLives || (tables != null && tables.ownersSource().equals(source.name));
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

  /** Returns once every reply names the source. */
  static void report(Context context, String source, String doubt) throws InterruptedException {
    context
        .gaps()
        .open(
            Doubt.REUSED_IDS,
            source,
            context.configuration().owner(),
            "",
            doubt + ", so an item may have values of a deleted one with its id; " + REMEDY);
    context.gaps().awaitNamed(source, Doubt.REUSED_IDS);
  }

  /** Either remedy ends the gap. */
  static void endGapIfRemedied(Context context, KafkaSource source) throws InterruptedException {
    if (isUnguarded(context, source)
        || !OtherWritersValues.groupsExposedBy(source, context.configuration()).isEmpty()) {
      return;
    }
    context
        .gaps()
        .end(
            Proof.OPERATORS_WORD,
            context.configuration().owner(),
            context.gaps().of(source.name, Doubt.REUSED_IDS));
  }
}
