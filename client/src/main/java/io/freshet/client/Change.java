package io.freshet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * One write to one item. Fields are anything that Jackson writes as an object, such as a map or a
 * record; they are copied at once.
 */
public final class Change {
  private final String id;
  private final byte[] json;
  private final boolean needsSeq;

  private Change(ObjectNode line, boolean needsSeq) {
    this(line.get("id").stringValue(), Wire.PLAIN.writeValueAsBytes(line), needsSeq);
  }

  private Change(String id, byte[] json, boolean needsSeq) {
    this.id = id;
    this.json = json;
    this.needsSeq = needsSeq;
  }

  /** Replaces a group that its source numbers, if the version is higher than the stored one. */
  public static Change put(String id, String group, Version version, Object fields) {
    return new Change(line(id, group).putPOJO("version", version).putPOJO("fields", fields), false);
  }

  /**
   * A put of the owner group that also starts a new item, if the id was deleted below the version.
   */
  public static Change create(String id, String group, Version version, Object fields) {
    ObjectNode line = line(id, group).put("create", true);
    return new Change(line.putPOJO("version", version).putPOJO("fields", fields), false);
  }

  /**
   * Writes some of an item's children, in a group with {@code many: true}.
   *
   * @param children by key, each child's fields, or null to remove it
   */
  public static Change children(String id, String group, Version version, Map<String, ?> children) {
    return new Change(childrenLine(id, group, version, children), false);
  }

  /** The same, and it removes the item's other children that have lower versions. */
  public static Change allChildren(
      String id, String group, Version version, Map<String, ?> children) {
    return new Change(childrenLine(id, group, version, children).put("complete", true), false);
  }

  private static ObjectNode childrenLine(
      String id, String group, Version version, Map<String, ?> children) {
    return line(id, group).putPOJO("version", version).putPOJO("children", children);
  }

  /** Says that the source holds this version, for Freshet to look up. */
  public static Change announce(String id, String group, Version version) {
    return new Change(line(id, group).putPOJO("announce", version), false);
  }

  /** Deletes the item for good. */
  public static Change delete(String id, Version version) {
    return new Change(
        Wire.PLAIN.createObjectNode().put("id", id).put("delete", true).putPOJO("version", version),
        false);
  }

  /** Replaces a group that staging numbers, if it is at this version (null: never written). */
  public static Change expect(String id, String group, @Nullable Version expected, Object fields) {
    return new Change(line(id, group).putPOJO("expect", expected).putPOJO("fields", fields), true);
  }

  /** Adds to numbers, exactly once. */
  public static Change add(String id, String group, Object amounts) {
    return new Change(line(id, group).putPOJO("add", amounts), true);
  }

  /** Sets some fields, removes those that are null, and keeps the rest. */
  public static Change patch(String id, String group, Object fields) {
    return new Change(line(id, group).putPOJO("patch", fields), true);
  }

  /** The same write, for only the item of this life among those that have had its id. */
  public Change inLife(Version life) {
    return inLife(Wire.PLAIN.writeValueAsString(life));
  }

  /** The same, for a life that is a time, such as that of the item's creation. */
  public Change inLife(Instant life) {
    return inLife("\"" + life + "\"");
  }

  private Change inLife(String life) {
    return new Change(id, endingIn(",\"life\":" + life + "}"), needsSeq);
  }

  String id() {
    return id;
  }

  int bytes() {
    return json.length;
  }

  /** The line to send. A write without a version gets the name that makes its resend harmless. */
  byte[] toLine(String writer, LongSupplier nextSeq) {
    if (!needsSeq) {
      return json;
    }
    return endingIn(",\"writer\":\"" + writer + "\",\"seq\":" + nextSeq.getAsLong() + "}");
  }

  private byte[] endingIn(String text) {
    byte[] ending = text.getBytes(UTF_8);
    return ByteBuffer.allocate(json.length - 1 + ending.length)
        .put(json, 0, json.length - 1)
        .put(ending)
        .array();
  }

  private static ObjectNode line(String id, String group) {
    return Wire.PLAIN.createObjectNode().put("id", id).put("group", group);
  }

  @Override
  public String toString() {
    return new String(json, UTF_8);
  }
}
