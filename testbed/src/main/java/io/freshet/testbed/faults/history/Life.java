package io.freshet.testbed.faults.history;

import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The script of an id that is withdrawn, deleted and used again, round after round. Each step
 * writes at its own number.
 */
public final class Life implements Script {
  public static final Life SCRIPT = new Life();

  public enum Step {
    CREATE,
    ANNOTATE,
    /**
     * Announces a version, for which the owner's lookup finds no row. The item is pending, and then
     * as the next step leaves it, with no further request.
     */
    WITHDRAW,
    /** The last put, again and as an old export. */
    RESEND_PUT,
    RETURN,
    DELETE,
    /** A put and a bulk row above the tombstone, which state no creation. */
    WRITE_LATE,
    /** The former item's note and its delete. */
    RESEND_OLD,
    TAKE_DOWN,
    LIFT
  }

  private static final List<Step> ROUND =
      List.of(
          Step.CREATE,
          Step.ANNOTATE,
          Step.WITHDRAW,
          Step.RESEND_PUT,
          Step.RETURN,
          Step.DELETE,
          Step.WRITE_LATE,
          Step.CREATE,
          Step.RESEND_OLD,
          Step.DELETE,
          Step.TAKE_DOWN,
          Step.CREATE,
          Step.LIFT,
          Step.DELETE);
  private static final String PREFIX = "life-";
  private static final String OWNER = Group.CATALOG.key();
  static final String NOTE = "note";
  private static final String RULING = "ruling";
  private static final String BULK = "?bulk=lives";

  private Life() {}

  public static String id(String run, int number) {
    return PREFIX + run + "-" + number;
  }

  /** Steps are numbered from 1. */
  public static Step step(long number) {
    return ROUND.get((int) ((number - 1) % ROUND.size()));
  }

  public static List<Line> lines(String id, long number) {
    return switch (step(number)) {
      case CREATE -> live(put(id, OWNER, number).put("create", true));
      case ANNOTATE -> live(put(id, NOTE, number));
      case WITHDRAW -> live(Line.about(id).put("group", OWNER).put("announce", number));
      case RESEND_PUT -> liveAndBulk(put(id, OWNER, last(Step.CREATE, number)));
      case RETURN -> live(put(id, OWNER, number));
      case DELETE -> live(delete(id, number));
      case WRITE_LATE -> liveAndBulk(put(id, OWNER, number));
      case RESEND_OLD ->
          List.of(
              new Line("", put(id, NOTE, last(Step.ANNOTATE, number))),
              new Line("", delete(id, last(Step.DELETE, number))));
      case TAKE_DOWN, LIFT -> live(put(id, RULING, number));
    };
  }

  @Override
  public long reach(long number) {
    return step(number) == Step.WITHDRAW ? number + 1 : number;
  }

  @Override
  public Set<String> outcomes(long number) {
    return switch (step(number)) {
      case CREATE, ANNOTATE, RETURN, LIFT -> Set.of("applied", "duplicate");
      case WITHDRAW -> Set.of("applied", "duplicate", "superseded");
      case DELETE -> Set.of("applied", "duplicate", "deleted");
      case RESEND_PUT, RESEND_OLD -> Set.of("duplicate", "superseded");
      case WRITE_LATE, TAKE_DOWN -> Set.of("deleted");
    };
  }

  @Override
  public String served(String id, long number) {
    long owner = Math.max(last(Step.CREATE, number), last(Step.RETURN, number));
    long note = last(Step.ANNOTATE, number);
    long lift = last(Step.LIFT, number);
    long gone = Math.max(last(Step.DELETE, number), last(Step.RESEND_PUT, number));
    if (owner <= gone || last(Step.TAKE_DOWN, number) > lift) {
      return ABSENT;
    }
    return (step(number) == Step.WITHDRAW ? pending(OWNER, number) : cell(OWNER, owner))
        + cell(NOTE, note > last(Step.DELETE, number) ? note : 0)
        + cell(RULING, lift);
  }

  /** Of a ruling that a tombstone keeps, erasure leaves only the field that can hide. */
  @Override
  public String servedAfterErasure(String id, long number) {
    long lift = last(Step.LIFT, number);
    return lift > 0 && last(Step.DELETE, number) > lift
        ? served(id, number).replace(cell(RULING, lift), cell(RULING, lift, ""))
        : served(id, number);
  }

  @Override
  public String describe(JsonNode record) {
    StringBuilder text = new StringBuilder();
    for (String group : List.of(OWNER, NOTE, RULING)) {
      JsonNode cell = record.path("groups").path(group);
      if (cell.has("pending") && !cell.has("fields")) {
        text.append(pending(group, cell.path("pending")));
      } else if (!cell.isMissingNode()) {
        text.append(cell(group, cell.path("version"), cell.at("/fields/rank")));
      }
    }
    return text.toString();
  }

  private static String pending(String group, Object version) {
    return "(" + group + " " + version + ": pending)";
  }

  private static String cell(String group, long version) {
    return version == 0 ? "" : cell(group, version, version);
  }

  static String cell(String group, Object version, Object rank) {
    return "(" + group + " " + version + ": rank " + rank + ")";
  }

  /** The number of the latest such step up to this one, or 0. */
  private static long last(Step step, long number) {
    long found = number;
    while (found > 0 && step(found) != step) {
      found--;
    }
    return found;
  }

  private static List<Line> live(ObjectNode line) {
    return List.of(new Line("", line));
  }

  private static List<Line> liveAndBulk(ObjectNode line) {
    return List.of(new Line("", line), new Line(BULK, line));
  }

  private static ObjectNode put(String id, String group, long version) {
    ObjectNode line = Line.put(id, group, version, version);
    if (group.equals(RULING)) {
      line.withObject("fields").put("state", step(version) == Step.TAKE_DOWN ? "hidden" : "ok");
    }
    return line;
  }

  private static ObjectNode delete(String id, long version) {
    return Line.about(id).put("delete", true).put("version", version);
  }
}
