package io.freshet.testbed.faults.history;

import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * The script of a table that owns the items. Half its rows vanish with no DELETE, so that only a
 * sweep can withdraw them, and then return. A row's rank is the number of the step that wrote it,
 * and each item has a note from elsewhere, which it must keep.
 */
public final class Listing implements Script {
  public static final Listing SCRIPT = new Listing();

  public enum Step {
    EDIT,
    /** Empties the table, and loads only the steady half again. */
    TRUNCATE,
    INSERT,
    /** Takes the other half's partition away. */
    DETACH,
    /** Brings those rows back as they were, with no event. */
    ATTACH
  }

  /**
   * @param awaited whether the next step waits until this one is served. If not, it races the
   *     sweep.
   */
  private record Turn(Step step, boolean awaited) {}

  public static final String WRITER = "row-table";
  public static final String STEADY = "row-a-";
  public static final String VANISHING = "row-b-";
  static final String PREFIX = "row-";

  private static final List<Turn> ROUND =
      List.of(
          new Turn(Step.TRUNCATE, true),
          new Turn(Step.INSERT, true),
          new Turn(Step.DETACH, true),
          new Turn(Step.EDIT, false),
          new Turn(Step.ATTACH, true),
          new Turn(Step.TRUNCATE, false),
          new Turn(Step.INSERT, true),
          new Turn(Step.DETACH, false),
          new Turn(Step.ATTACH, false),
          new Turn(Step.EDIT, true));

  private Listing() {}

  /** Steps are numbered from 1. Before them, all rows have rank 0. */
  public static Step step(long number) {
    return turn(number).step();
  }

  public static boolean isAwaited(long number) {
    return turn(number).awaited();
  }

  public static Line note(String id) {
    return new Line("", Line.put(id, Life.NOTE, 1, 1));
  }

  @Override
  public String writer(String id) {
    return WRITER;
  }

  @Override
  public Set<String> outcomes(long number) {
    return Set.of(Event.Answer.COMMITTED.outcome());
  }

  @Override
  public String served(String id, long number) {
    boolean vanishes = id.startsWith(VANISHING);
    boolean present = true;
    long rank = 0;
    for (long at = 1; at <= number; at++) {
      switch (step(at)) {
        case EDIT -> rank = present ? at : rank;
        case TRUNCATE -> {
          present = !vanishes;
          rank = at;
        }
        case INSERT -> {
          present = true;
          rank = vanishes ? at : rank;
        }
        case DETACH -> present = !vanishes;
        case ATTACH -> present = true;
      }
    }
    return present ? describe(rank, 1) : ABSENT;
  }

  @Override
  public String describe(JsonNode record) {
    return describe(
        record.at("/groups/catalog/fields/rank"), record.at("/groups/note/fields/rank"));
  }

  private static String describe(Object rank, Object note) {
    return "(rank " + rank + ", note " + note + ")";
  }

  private static Turn turn(long number) {
    return ROUND.get((int) ((number - 1) % ROUND.size()));
  }
}
