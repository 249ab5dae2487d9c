package io.freshet.sources.kafka;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Withdraws the rows of a table that Debezium reports as truncated. The event waits as a dead
 * letter until that is done, so it outlasts a crash. The sweep's thread uses it.
 */
final class Truncations {
  /** Their letters' positions start with this. */
  static final String PREFIX = "truncated:";

  private static final int PAGE = 100;

  interface Question {
    void run() throws InterruptedException;
  }

  private final KafkaSource source;
  private final Context context;
  private final Activity activity;
  private final Gaps gaps;
  private final DeadLetters letters;
  private final int group;

  Truncations(KafkaSource source, Context context, Activity activity, Gaps gaps) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.gaps = gaps;
    letters = new DeadLetters(context, activity);
    group = source.group.id();
  }

  /**
   * @param approved whether to take those that wait for an operator, and to withdraw every value
   *     that is not known to be newer
   * @param askApproval is called before a truncation is left to an operator
   */
  void settle(boolean approved, Question askApproval) throws InterruptedException {
    String prefix = approved ? Gaps.PREFIX + PREFIX : PREFIX;
    for (List<Letter> page = letters.startingWith(prefix, PAGE);
        !page.isEmpty();
        page = letters.startingWith(prefix, PAGE)) {
      awaitOtherPartitions();
      for (Letter letter : page) {
        Event event = source.reread(context, List.of(letter)).getFirst().event();
        if (letter.group() == group
            && event instanceof ReadEvent truncation
            && !withdraw(truncation, approved)) {
          askApproval.run();
          gaps.report(
              truncation,
              "the table was truncated. Values that are not known to be from before that were kept."
                  + " To withdraw them, resume the source. To keep them, discard this letter");
        }
        letters.remove(List.of(letter));
      }
    }
  }

  boolean needsApproval() throws InterruptedException {
    return !letters.startingWith(Gaps.PREFIX + PREFIX, 1).isEmpty();
  }

  /** The event is in one partition, and the rows that it ends may still be unread in the others. */
  private void awaitOtherPartitions() throws InterruptedException {
    long since = System.nanoTime();
    for (Duration lag = activity.provenLag();
        lag == null || lag.toNanos() > System.nanoTime() - since;
        lag = activity.provenLag()) {
      Thread.sleep(100);
    }
  }

  /** Says whether every value was known to be from before the truncation, or not to be. */
  private boolean withdraw(ReadEvent truncation, boolean approved) throws InterruptedException {
    Change.Place place = truncation.inStream();
    Set<Long> ofOtherTopics = streamsOutside(truncation.event().topic());
    boolean[] isWhole = {true};
    context.scan(items -> {
      List<Change> withdrawals = new ArrayList<>();
      for (Staging.Item item : items) {
        ItemId id = SweepPass.holder(context, group, item);
        Cell cell = item.row().cell(group);
        Change.Place value = cell.marks().valueAt();
        if (id == null
            || (value != null
                && (ofOtherTopics.contains(value.stream())
                    || place.isBefore(value)
                    || value.wasMadeAfter(place)))) {
          continue;
        }
        boolean isOlder =
            value != null
                && (value.liesBefore(place) || (source.isOnlyWriter && place.wasMadeAfter(value)));
        if (isOlder || approved) {
          withdrawals.add(truncation.placed(new Change.Withdraw(id, group, cell.version(), null)));
        } else {
          isWhole[0] = false;
        }
      }
      context.deliver(Origin.bulk(activity.name()), withdrawals, activity);
    });
    return isWhole[0];
  }

  private Set<Long> streamsOutside(String topic) {
    try (Topics topics = new Topics(source.admin(activity.secrets()), source.topics, activity)) {
      return topics.partitions().stream()
          .filter(partition -> !partition.topic().equals(topic))
          .map(each -> Bookmark.streamOf(topics.life(each.topic()), each.partition()))
          .collect(Collectors.toSet());
    }
  }
}
