package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.rows.GroupWriters;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Compaction may take an item's delete and leave its id's next row. Only a life then shows that the
 * other groups' values are the deleted item's.
 */
public final class ReuseOfIds {
  public static final String REMEDY = GroupWriters.NAME_LIVES;

  private ReuseOfIds() {}

  /** The topics of this source that could pass values on to a new item, under a configuration. */
  public static List<String> topicsAtRiskIn(@Nullable Configuration configuration, String source) {
    JsonNode entry = configuration == null ? null : configuration.sources().get(source);
    return entry != null
            && KafkaSettings.couldPassOnValues(requireNonNull(configuration))
            && entry.path("reuses_ids").asBoolean(true)
            && !entry.path("paths").hasNonNull("life")
        ? Topics.namedIn(entry)
        : List.of();
  }

  /** Whether it is the owner's source, and lacks a life or has another table that does. */
  public static boolean isUnguarded(Context context, KafkaSettings source) {
    OldItemsRows.Tables tables = OldItemsRows.Tables.of(context.configuration());
    return source.mayMissLives || (tables != null && tables.ownersSource().equals(source.name));
  }

  /** Those that are known to be. Brokers that do not answer must not stop a change. */
  public static List<String> compactedAmong(List<String> names, KafkaSettings source) {
    Activity activity = new Activity(source.name, KafkaSettings.KIND, new SimpleMeterRegistry());
    try (Topics topics = new Topics(source.clients.admin(activity.secrets()), names, activity)) {
      return names.stream().filter(topics::isCompacted).toList();
    } catch (KafkaException | InvalidInputException e) {
      return List.of();
    }
  }

  /** Returns once every reply names the source. */
  public static void report(Context context, String source, String doubt)
      throws InterruptedException {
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

  /**
   * To say that no id is used again ends the gap. Lives tell only later rows apart, so each group
   * that may hold a deleted item's value keeps a gap until it has been reloaded.
   */
  public static void endGapIfRemedied(Context context, KafkaSettings source)
      throws InterruptedException {
    Configuration configuration = context.configuration();
    if (source.group.id() != configuration.owner()
        || isUnguarded(context, source)
        || !OtherWritersValues.groupsExposedBy(source, configuration).isEmpty()) {
      return;
    }
    List<Gap> open = context.gaps().of(source.name, Doubt.REUSED_IDS);
    if (!requireNonNull(configuration.sources().get(source.name))
        .path("reuses_ids")
        .asBoolean(true)) {
      context.gaps().end(Proof.OPERATORS_WORD, configuration.owner(), open);
    } else if (!open.isEmpty()) {
      List<Gap> heirs =
          configuration.groups().stream()
              .filter(group ->
                  group.id() == configuration.owner()
                      || OldItemsRows.Tables.hasOneRowPerItem(configuration, group))
              .map(group ->
                  lifeless(configuration, group, source.name)
                      .withAccepted(open.getFirst().accepted()))
              .toList();
      context.gaps().supersede(open, heirs);
    }
  }

  private static Gap lifeless(Configuration configuration, GroupSpec group, String ownersSource) {
    String source = Iterables.getFirst(configuration.sourcesOf(group), ownersSource);
    String reason =
        ("values of %s were stored without lives, so some may be of a deleted item. Reload the"
                + " group, or run `freshet sources resume %s` to keep them")
            .formatted(group.name(), ownersSource);
    return Gap.of(Doubt.LIFELESS_VALUES, source, group.id(), "", reason);
  }

  /** Takes an operator's word for the values without lives, and says whether there were any. */
  public static boolean keepLifelessValues(Context context, KafkaSettings source)
      throws InterruptedException {
    List<Gap> open =
        context.gaps().all().stream()
            .filter(gap -> gap.kind() == Doubt.LIFELESS_VALUES)
            .filter(_ -> source.group.id() == context.configuration().owner())
            .toList();
    for (Gap gap : open) {
      context.gaps().end(Proof.OPERATORS_WORD, gap.group(), open);
    }
    return !open.isEmpty();
  }
}
