package io.freshet.testbed.faults.history;

import io.freshet.testbed.load.ServedVersion;
import tools.jackson.databind.JsonNode;

/** A served record or a staged row, as a read returned it. */
public record Shown(Item item, JsonNode json) {
  public static Shown of(JsonNode json) {
    return new Shown(Item.parse(json.path("id").asString()), json);
  }

  public JsonNode cell(Group group) {
    return json.path("groups").path(group.key());
  }

  public JsonNode fields(Group group) {
    return cell(group).path("fields");
  }

  /**
   * The version whose value it holds, or 0. Of a linked group on an item that is the creator's, and
   * of a derived group its input's.
   */
  public long version(Group group) {
    JsonNode version = cell(group).path("version");
    if (group == Group.TABLE && !version.isMissingNode()) {
      return fields(group).path("rank").asLong(Group.EMPTIED);
    }
    return switch (group) {
      case Group _ when !version.isArray() -> version.asLong(0);
      case Group _ when group.isDerived() -> version.path(0).asLong(0);
      case CREATOR -> version.path(version.size() - 1).asLong(0);
      default -> (group == Group.CATALOG && !isBulk(group)) ? ServedVersion.number(version) : 0;
    };
  }

  /**
   * Whether its version, or that of its link, has further parts, as after a stream has won a tie.
   */
  public boolean followsATie(Group group) {
    JsonNode version = cell(group).path("version");
    return switch (group) {
      case CATALOG -> ServedVersion.followsATie(version);
      case CREATOR -> version.size() > 2;
      default -> false;
    };
  }

  /** A row of the database may be pending for a moment, at a version that tells nothing. */
  public boolean hidesPosition(Group group) {
    return group == Group.TABLE && cell(group).has("pending");
  }

  public boolean isDeleted() {
    return json.has("deleted") || json.path("visibility").asString("").equals("deleted");
  }

  public boolean isBulk(Group group) {
    return fields(group).path("origin").asString("").equals("bulk");
  }

  public Lane lane(Group group) {
    return new Lane(
        item, group, group == Group.CREATOR ? item.creator(version(Group.CATALOG)) : null);
  }

  public long position(Group group) {
    if (isDeleted()) {
      return group == Group.CATALOG ? Lane.DELETED : 0;
    }
    JsonNode cell = cell(group);
    JsonNode awaited = cell.has("pending") ? cell.path("pending") : cell.path("owed");
    awaited = group.isDerived() ? awaited.path(0) : awaited;
    if (awaited.isNumber()) {
      return Lane.provisional(awaited.asLong());
    }
    long version = version(group);
    return version == 0 ? 0 : isBulk(group) ? Lane.provisional(version) : Lane.settled(version);
  }

  @Override
  public String toString() {
    return json.toString();
  }
}
