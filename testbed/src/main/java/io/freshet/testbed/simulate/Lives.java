package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.testbed.simulate.ItemHistory.Answer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the owner's source has said of the items that share one id. The owner's versions order
 * deletes and creations, so a row's own version tells which of those it comes after.
 */
final class Lives {
  private static final class Deletion {
    final Duration sentAt;
    @Nullable Answer answer;

    Deletion(Duration sentAt) {
      this.sentAt = sentAt;
    }

    boolean took() {
      return answer != null && answer.took();
    }
  }

  private final NavigableMap<Version, Deletion> deletions = new TreeMap<>();
  private final NavigableSet<Version> creations = new TreeSet<>();
  private final Set<Version> withdrawals = new HashSet<>();

  /** By the sequence of a read that showed the item withdrawn, the version that it showed. */
  private final Map<Long, Version> rereads = new HashMap<>();

  void sent(Change change, Duration now) {
    switch (change) {
      case Change.Delete delete -> deletions.putIfAbsent(delete.version(), new Deletion(now));
      case Change.Create create -> creations.add(create.version());
      case Change.Withdraw withdraw when withdraw.examined() != null ->
          withdrawals.add(withdraw.examined());
      default -> {}
    }
  }

  void answered(Answer answer) {
    Deletion deletion =
        answer.change() instanceof Change.Delete delete ? deletions.get(delete.version()) : null;
    if (deletion != null && deletion.answer == null) {
      deletion.answer = answer;
    }
  }

  /** The source is read again, after staging has shown this withdrawn row. */
  void reread(Row withdrawn) {
    rereads.put(withdrawn.sequence(), ownerVersion(withdrawn));
  }

  /** Whether a delete has been sent, and no creation since. */
  boolean isDead() {
    return !deletions.isEmpty() && creations.higher(deletions.lastKey()) == null;
  }

  /** Whether the source may use the id again: its deletes and creations must arrive in order. */
  boolean isFree() {
    return isDead() && deletions.lastEntry().getValue().answer != null;
  }

  boolean isStatedDelete(@Nullable Version version) {
    return version != null && deletions.containsKey(version);
  }

  @Nullable Version firstCreation() {
    return creations.isEmpty() ? null : creations.first();
  }

  /** Whether a creation has been sent that could follow a tombstone; null is any tombstone. */
  boolean isCreatedAfter(@Nullable Version tombstone) {
    return !creations.isEmpty() && creations.last().isAfter(tombstone);
  }

  /** Whether a living row is of an item that was created after a tombstone; null is any. */
  boolean isCreatedAfter(@Nullable Version tombstone, Row row) {
    Version creation = creations.floor(ownerVersion(row));
    return creation != null && creation.isAfter(tombstone);
  }

  /** Whether a change may have gone to an item that was deleted before the row's was created. */
  boolean mayBeOfAnEarlierItem(Answer answer, Row row) {
    return deletions.headMap(ownerVersion(row)).values().stream()
        .anyMatch(deletion ->
            isCreatedAfter(null, row)
                && (deletion.answer == null
                    || answer.sentAt().compareTo(deletion.answer.answeredAt()) <= 0));
  }

  /** Whether a change surely went to an item that was deleted before the row's was created. */
  boolean isOfAnEarlierItem(Answer answer, Row row) {
    return deletions.headMap(ownerVersion(row)).values().stream()
        .anyMatch(
            deletion -> deletion.took() && answer.answeredAt().compareTo(deletion.sentAt) < 0);
  }

  boolean mayBeWithdrawn(Cell owner) {
    return withdrawals.contains(owner.version());
  }

  /**
   * Whether the owner's cell is as it must be after a withdrawal or a read of the source. Only a
   * higher version, or a read begun after the withdrawal, may serve the item again, and each must.
   */
  boolean heeds(Answer answer, Row row) {
    Cell owner = row.cell(Schema.CATALOG);
    Version version = ownerVersion(row);
    if (answer.change() instanceof Change.Withdraw withdraw && answer.took()) {
      Version examined = requireNonNull(withdraw.examined());
      return version.equals(examined)
          ? owner.isWithdrawn()
          : version.part(0) > examined.part(0) || rereads.containsValue(examined);
    }
    return !(answer.change() instanceof Change.Found found
        && version.equals(rereads.get(found.readAfter())));
  }

  private static Version ownerVersion(Row row) {
    Version version = row.cell(Schema.CATALOG).version();
    return version == null ? Version.of(0) : version;
  }
}
