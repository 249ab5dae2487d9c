package io.freshet.testbed.faults.history;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * The script of two items with children. Each step is one transaction, or one atomic write, that
 * gives both a new note and new parts, moves one part to the other item, and may block one of them.
 * A query must show each item exactly as one step left it.
 */
public final class Family implements Script {
  public static final Family SCRIPT = new Family();

  static final String PREFIX = "family-";

  /** The rank of the part that goes back and forth. */
  public static final long WANDERER = -1;

  /** How the steps reach the cluster. Each way has groups of its own. */
  public enum Way {
    TABLES("sheet", "parts", "blocks"),
    REQUESTS("note", "pieces", "bars");

    public final String note;
    public final String parts;
    public final String blocks;

    Way(String note, String parts, String blocks) {
      this.note = note;
      this.parts = parts;
      this.blocks = blocks;
    }
  }

  public static final String GROUPS =
      """
        sheet: {fields: {rank: long}}
        parts: {fields: {rank: long}}
        blocks: {fields: {state: keyword}, hide_when: {state: [hidden]}}
        pieces: {many: true, fields: {rank: long}}
        bars: {many: true, fields: {state: keyword}, hide_when: {state: [hidden]}}
      """;

  private Family() {}

  public static String name(String run, int number) {
    return PREFIX + run + "-" + number;
  }

  public static List<String> ids(String name) {
    return List.of(name + "-0", name + "-1");
  }

  /** Those that the step has made, without the wanderer. */
  public static List<Long> parts(long number) {
    return LongStream.range(0, number % 4).map(part -> 10 * number + part).boxed().toList();
  }

  public static boolean hasWanderer(String id, long number) {
    return id.endsWith("-" + number % 2);
  }

  public static boolean isBlocked(String id, long number) {
    return id.endsWith("-0") && number % 5 >= 3;
  }

  @Override
  public String writer(String id) {
    return id.substring(0, id.lastIndexOf('-'));
  }

  @Override
  public Set<String> outcomes(long number) {
    return Set.of("applied", "duplicate", Event.Answer.COMMITTED.outcome());
  }

  @Override
  public String served(String id, long number) {
    if (number == 0) {
      return "[] [] []";
    }
    LongStream wanderer = hasWanderer(id, number) ? LongStream.of(WANDERER) : LongStream.empty();
    List<Long> parts =
        LongStream.concat(wanderer, parts(number).stream().mapToLong(rank -> rank))
            .boxed()
            .toList();
    return isBlocked(id, number) ? ABSENT : List.of(number) + " " + parts + " [seen" + number + "]";
  }

  @Override
  public String describe(JsonNode record) {
    JsonNode groups = record.path("groups");
    Way way =
        groups.has(Way.TABLES.note) || groups.has(Way.TABLES.parts) || groups.has(Way.TABLES.blocks)
            ? Way.TABLES
            : Way.REQUESTS;
    return groups.path(way.note).findValues("rank")
        + " "
        + groups
            .path(way.parts)
            .at("/fields/rank")
            .valueStream()
            .map(JsonNode::asLong)
            .sorted()
            .toList()
        + " "
        + groups
            .path(way.blocks)
            .at("/fields/state")
            .valueStream()
            .map(JsonNode::asString)
            .toList();
  }
}
