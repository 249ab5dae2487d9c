package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.sources.reload.Evidence;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.Origin;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
import tools.jackson.databind.JsonNode;

/**
 * Makes a dead letter of each takedown that a sweep or a truncation leaves standing, since its
 * source may have meant a pardon. The letter names no item, so it withholds nothing. It lasts only
 * while the takedown stands without its row. Two threads may use it.
 */
public final class StandingTakedowns {
  private static final String PREFIX = "standing:";
  private static final int PAGE = 500;
  private static final String REASON =
      "this takedown's row is gone from its source. No delete was read, so it stands. To lift"
          + " it, write the row again with a value that does not hide. That ends this letter: ";

  private record Takedown(ItemId id) implements Event {
    @Override
    public String position() {
      return PREFIX + Hashing.farmHashFingerprint64().hashBytes(id.utf8());
    }

    @Override
    public JsonNode content() {
      return Json.MAPPER.createObjectNode().put("id", id.toString());
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  private final Context context;
  private final Activity activity;
  private final GroupSpec group;
  private final DeadLetters letters;

  /** A letter is made before its cell is marked, and no review may come between. */
  private final Lock marking = new ReentrantLock();

  private volatile BiPredicate<ItemId, Cell> hasWaitingDelete = (_, _) -> false;
  private volatile boolean mayHaveLetters = true;
  private String reviewedUpTo = PREFIX;

  public StandingTakedowns(Context context, Activity activity, GroupSpec group) {
    this.context = context;
    this.activity = activity;
    this.group = group;
    letters = new DeadLetters(context, activity);
  }

  /**
   * Says whose deletes have been read, and are not yet durable.
   *
   * @param hasMore whether others wait only in the topic, behind holds
   */
  public void noteWaitingDeletes(Set<ItemId> ids, boolean hasMore) {
    hasWaitingDelete = (id, cell) -> ids.contains(id) || (hasMore && cell.isInDoubt());
  }

  /**
   * It leaves a row to its own delete, if that has been read. A takedown that a truncation has
   * marked would refuse it.
   */
  public Sweep sweep(Evidence evidence) {
    BiPredicate<ItemId, Cell> isLeft = hasWaitingDelete;
    Evidence unlessDeleted =
        new Evidence() {
          @Override
          public Verdict judge(ItemId id, Cell cell, int shard) {
            return isLeft.test(id, cell) ? Verdict.KEPT : evidence.judge(id, cell, shard);
          }

          @Override
          public Change stating(Change.Withdraw withdrawal, Cell cell) {
            return evidence.stating(withdrawal, cell);
          }

          @Override
          public boolean owesTakedown(Cell cell) {
            return evidence.owesTakedown(cell);
          }
        };
    return new Sweep(context, activity, group, unlessDeleted, this::note);
  }

  /** For a thread that does not {@link #review}. */
  public void sweepOver(Evidence evidence, Set<ItemId> ids) throws InterruptedException {
    marking.lockInterruptibly();
    try {
      sweep(evidence).runOver(ids);
    } finally {
      marking.unlock();
    }
  }

  /** Removes the outdated letters of the next page. Call it about once a second. */
  public void review() throws InterruptedException {
    marking.lockInterruptibly();
    try {
      if (mayHaveLetters) {
        List<Letter> page =
            letters.list(reviewedUpTo, PAGE).stream()
                .filter(letter -> letter.position().startsWith(PREFIX))
                .toList();
        removeOutdated(page.stream().filter(letter -> letter.group() == group.id()).toList());
        mayHaveLetters = !page.isEmpty() || !reviewedUpTo.equals(PREFIX);
        reviewedUpTo = page.size() < PAGE ? PREFIX : page.getLast().position();
      }
    } finally {
      marking.unlock();
    }
  }

  private void removeOutdated(List<Letter> page) throws InterruptedException {
    Map<Target, Row> rows =
        Target.read(
            context,
            page.stream().map(StandingTakedowns::targetOf).toList(),
            cell -> Sweep.withJudgedFieldsOnly(context.configuration(), cell));
    letters.remove(
        page.stream()
            .filter(letter -> !standsWithoutItsRow(requireNonNull(rows.get(targetOf(letter)))))
            .toList());
  }

  private static Target targetOf(Letter letter) {
    return new Target(
        ItemId.of(Json.MAPPER.readTree(letter.event()).path("id").asString()), letter.group());
  }

  /** A debt may have kept the sweep from marking the cell. */
  private boolean standsWithoutItsRow(Row row) {
    Cell cell = row.cell(group.id());
    return (cell.isWithdrawn() || cell.owed() != null) && Sweep.keepsHidden(context, group, row);
  }

  /** Returns once the letters are durable. */
  private List<Change> note(Map<ItemId, Cell> takedowns) throws InterruptedException {
    mayHaveLetters = true;
    try (Sink sink = new Sink(context, Origin.live(activity.name()), activity)) {
      for (Map.Entry<ItemId, Cell> takedown : takedowns.entrySet()) {
        if (!takedown.getValue().isWithdrawn()) {
          String reason = REASON + Names.quote(takedown.getKey().toString());
          sink.reject(
              new Takedown(takedown.getKey()),
              new Rejection(null, takedown.getValue().group(), null, reason));
        }
      }
      sink.flush();
    }
    return List.of();
  }
}
