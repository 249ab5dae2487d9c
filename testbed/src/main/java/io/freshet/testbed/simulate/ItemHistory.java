package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What clients have sent for one item, and what they were told. */
final class ItemHistory {
  /**
   * A change and its final answer.
   *
   * @param sentAt when it was first sent
   */
  record Answer(
      Change change, boolean bulk, Duration sentAt, Duration answeredAt, WriteResult result) {
    /** A resend whose group was written since has the group's version at the end of its reason. */
    Answer {
      String reason = result.reason();
      if (result.outcome() == Outcome.DUPLICATE && reason != null) {
        Version present = Version.of(Long.parseLong(reason.substring(reason.lastIndexOf(' ') + 1)));
        result =
            new WriteResult(
                result.outcome(), present, result.shard(), result.sequence(), null, reason);
      }
    }

    /** Whether this very change took effect. */
    boolean took() {
      return result.outcome() == Outcome.APPLIED || result.outcome() == Outcome.DUPLICATE;
    }

    /** A resend that is answered without a version has found a tombstone, or a new item. */
    boolean provesDeletion() {
      return result.outcome() == Outcome.DELETED
          || (took() && (change instanceof Change.Delete || result.version() == null));
    }

    /** The version of the tombstone that it proves, if it names one. */
    @Nullable Version tombstone() {
      return result.version();
    }

    @Override
    public String toString() {
      return "%s%s of group %d (%s at version %s, sequence %d)"
          .formatted(
              bulk ? "bulk " : "",
              change.getClass().getSimpleName(),
              change.group(),
              result.outcome().label(),
              result.version(),
              result.sequence());
    }
  }

  final ItemId id;

  /** In the order that they came, so a prefix is what was known at some moment. */
  final List<Answer> answers = new ArrayList<>();

  /** By group: the highest version that its source has reached, or how many writes were sent. */
  final long[] issued = new long[Schema.TOKENS];

  /** The newest row that any query has shown, and that any staging read has. */
  Row served = Row.EMPTY;

  Row staged = Row.EMPTY;
  final Lives lives = new Lives();
  final LateDeletes lateDeletes = new LateDeletes();

  private final ParentHistory parents;

  /**
   * By version of {@link Schema#QUALITY}: how far its parents had come before it was first sent.
   */
  private final Map<Long, long[]> parentFloors = new HashMap<>();

  ItemHistory(ItemId id, ParentHistory parents) {
    this.id = id;
    this.parents = parents;
  }

  /** Whether the parent that this value of {@link Schema#QUALITY} names can have been harmless. */
  boolean mayHaveHarmlessParent(Version version) {
    Object parent = Schema.channelIn(id, version);
    return parent == null
        || parents.mayHaveBeenHarmless(parent, requireNonNull(parentFloors.get(version.part(0))));
  }

  Version nextVersion(int group) {
    issued[group]++;
    if (group == Schema.QUALITY) {
      parentFloors.put(issued[group], parents.floors());
    }
    return Version.of(issued[group]);
  }

  List<Answer> answersSoFar() {
    return List.copyOf(answers);
  }

  List<Answer> answersThrough(long sequence) {
    return answers.stream().filter(answer -> answer.result().sequence() <= sequence).toList();
  }

  long countTaken(int group) {
    return answers.stream().filter(a -> a.change().group() == group && a.took()).count();
  }
}
