package io.freshet.testbed.faults.history;

import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import tools.jackson.databind.JsonNode;

/**
 * The script of a value that is imported wrongly and corrected, round after round. Its rank is the
 * number of the step that wrote it.
 */
public final class Correction implements Script {
  public static final Correction SCRIPT = new Correction();

  /** Versions count from the round's own hundred. */
  public enum Step {
    IMPORT(0, 0, 0),
    CORRECT(0, 0, 1),
    RESEND_IMPORT(0),
    CORRECT_AGAIN(0, 0, 2),
    /** The first correction, under its own fence. */
    RESEND_CORRECTION(0),
    MISTYPE(50, 50, 0),
    CORRECT_VERSION(1, 50, 1),
    /** Above the corrected version, and far below the mistyped one. */
    STREAM(2, 50, 2),
    /** A correction in bulk of any version, which must leave the stream's value alone. */
    CORRECT_STREAM_IN_BULK(1),
    /** A live correction of any version, under a fence from before the stream's write. */
    CORRECT_TOO_LATE(1),
    CORRECT_STREAM(2, 50, 3);

    private final int version;
    private final int served;
    private final int part;

    /** It changes nothing. */
    Step(int version) {
      this(version, -1, 0);
    }

    Step(int version, int served, int part) {
      this.version = version;
      this.served = served;
      this.part = part;
    }

    private boolean applies() {
      return served >= 0;
    }
  }

  static final String PREFIX = "corrected-";
  private static final List<Step> ROUND = List.of(Step.values());
  private static final String BULK = "?bulk=corrections";

  private Correction() {}

  public static String id(String run, int number) {
    return PREFIX + run + "-" + number;
  }

  /** Steps are numbered from 1. */
  public static Step step(long number) {
    return ROUND.get((int) ((number - 1) % ROUND.size()));
  }

  /** Comes before the first step. */
  public static Line creation(String id) {
    return new Line("", Line.put(id, Group.CATALOG.key(), 1, 1));
  }

  /**
   * @param fences gives the fence that was taken just before a step
   */
  public static Line line(String id, long number, LongFunction<String> fences) {
    Step step = step(number);
    long first = number - ROUND.indexOf(step);
    long original =
        switch (step) {
          case RESEND_IMPORT -> first;
          case RESEND_CORRECTION -> first + ROUND.indexOf(Step.CORRECT);
          default -> number;
        };
    String correct =
        "correct="
            + fences.apply(
                step == Step.CORRECT_TOO_LATE ? first + ROUND.indexOf(Step.STREAM) : original);
    String query =
        switch (step) {
          case IMPORT, RESEND_IMPORT, MISTYPE -> BULK;
          case CORRECT, CORRECT_AGAIN, RESEND_CORRECTION -> BULK + "&" + correct;
          case CORRECT_VERSION ->
              BULK + "&" + correct + "&replaces=" + (base(number) + Step.MISTYPE.version);
          case STREAM -> "";
          case CORRECT_STREAM_IN_BULK -> BULK + "&" + correct + "&replaces=any";
          case CORRECT_TOO_LATE -> "?" + correct + "&replaces=any";
          case CORRECT_STREAM -> "?" + correct;
        };
    return new Line(query, Line.put(id, Life.NOTE, base(number) + step.version, original));
  }

  @Override
  public Set<String> outcomes(long number) {
    return step(number).applies()
        ? Set.of("applied", "duplicate")
        : Set.of("conflict", "superseded");
  }

  @Override
  public String served(String id, long number) {
    String owner = Life.cell(Group.CATALOG.key(), 1, 1);
    if (number == 0) {
      return owner;
    }
    Step step = step(number);
    if (!step.applies()) {
      return served(id, number - 1);
    }
    long version = base(number) + step.served;
    return owner
        + Life.cell(
            Life.NOTE, step.part == 0 ? version : "[" + version + "," + step.part + "]", number);
  }

  @Override
  public String describe(JsonNode record) {
    return Life.SCRIPT.describe(record);
  }

  private static long base(long number) {
    return 100 * ((number - 1) / ROUND.size() + 1);
  }
}
