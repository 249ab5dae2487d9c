package io.freshet.testbed.faults.history;

import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One line of a write.
 *
 * @param version the source's; for {@code EXPECT} the expected one, or 0 for none
 * @param serial for the kinds that staging numbers: unique, and both the seq and the value
 * @param fence for {@code AS_OF}, as the cluster gave it
 * @param fenceAskedAt for {@code AS_OF}, when its fence was asked for
 * @param fenceAt for {@code AS_OF}, when the answer with its fence arrived
 */
public record Change(
    Kind kind,
    Item item,
    Group group,
    long version,
    long serial,
    String fence,
    long fenceAskedAt,
    long fenceAt) {
  public enum Kind {
    PUT,
    BULK,
    ANNOUNCE,
    DELETE,
    ADD,
    EXPECT,
    AS_OF
  }

  public static final long DELETE_VERSION = 1_000_000;

  public static Change versioned(Kind kind, Item item, Group group, long version) {
    return new Change(kind, item, group, version, 0, "", 0, 0);
  }

  public static Change put(Item item, long version) {
    Group group = item.pool() == Item.Pool.CREATOR ? Group.CREATOR : Group.CATALOG;
    return versioned(Kind.PUT, item, group, version);
  }

  public static Change add(Item item, long serial) {
    return new Change(Kind.ADD, item, Group.COUNTER, 0, serial, "", 0, 0);
  }

  public static Change expect(Item item, long expected, long serial) {
    return new Change(Kind.EXPECT, item, Group.REGISTER, expected, serial, "", 0, 0);
  }

  public static Change asOf(Item item, long serial, String fence, long fenceAskedAt, long fenceAt) {
    return new Change(Kind.AS_OF, item, Group.REGISTER, 0, serial, fence, fenceAskedAt, fenceAt);
  }

  public Lane lane() {
    return new Lane(item, group);
  }

  public boolean hasVersion() {
    return serial == 0;
  }

  /** Where staging must be, at least, once this has the given answer. */
  public long staged(Event.Answer answer) {
    if (answer.outcome().equals("deleted")) {
      return group == Group.CATALOG ? Lane.DELETED : 0;
    }
    return switch (kind) {
      case ANNOUNCE -> Lane.provisional(version);
      case PUT, BULK, DELETE -> goal();
      case ADD, EXPECT, AS_OF -> answer.version() == 0 ? 0 : Lane.settled(answer.version());
    };
  }

  /** Where a change with a version takes its lane in the end. */
  public long goal() {
    return kind == Kind.DELETE
        ? Lane.DELETED
        : kind == Kind.BULK ? Lane.provisional(version) : Lane.settled(version);
  }

  public ObjectNode toJson() {
    ObjectNode line = JsonNodeFactory.instance.objectNode().put("id", item.toString());
    if (kind != Kind.DELETE) {
      line.put("group", group.key());
    }
    switch (kind) {
      case PUT, BULK ->
          line.put("version", version)
              .set("fields", group.fields(item, version, kind == Kind.BULK));
      case ANNOUNCE -> line.put("announce", version);
      case DELETE -> line.put("delete", true).put("version", version);
      case ADD -> line.putObject("add").put("rank", 1);
      case EXPECT, AS_OF -> line.putObject("fields").put("value", serial);
    }
    if (kind == Kind.EXPECT) {
      line.put("expect", version == 0 ? null : Long.valueOf(version));
    }
    if (kind == Kind.EXPECT || kind == Kind.ADD) {
      line.put("writer", item.run()).put("seq", serial);
    }
    return line;
  }

  @Override
  public String toString() {
    return kind + " " + lane() + (hasVersion() ? " at " + version : " #" + serial);
  }
}
