package io.freshet.sources.kafka;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;

/**
 * What a reader knew at an offset. It is committed as the offset's metadata, and so is in backups
 * too. Releases up to 0.2.0 wrote only the first part.
 *
 * @param life names the life of the topic
 * @param group the id of the group that the events went to
 * @param beganAt when reading began at the oldest event, or the last sweep was called for
 * @param eventAt the time of the last event that was read. Both are milliseconds since 1970
 * @param deletedKey the hash of that event's key if it was Debezium's delete, and else 0
 * @param sweepOwed whether a sweep was called for, and has not ended
 */
record Bookmark(
    String life, int group, long beganAt, long eventAt, long deletedKey, boolean sweepOwed) {
  static final int UNKNOWN_GROUP = -1;

  private static final String FORMAT = " v1 ";

  static Bookmark parse(String metadata) {
    List<String> parts = Splitter.on(FORMAT).splitToList(metadata);
    if (parts.size() == 1) {
      return new Bookmark(metadata, UNKNOWN_GROUP, 0, 0, 0, false);
    }
    Map<String, String> values = Splitter.on(',').withKeyValueSeparator('=').split(parts.get(1));
    return new Bookmark(
        parts.getFirst(),
        Integer.parseInt(values.get("group")),
        Long.parseLong(values.get("began")),
        Long.parseLong(values.get("event")),
        Long.parseLong(values.get("deleted")),
        Boolean.parseBoolean(values.get("sweep")));
  }

  /** For another cluster, whose groups have other ids. */
  Bookmark withoutGroup() {
    return new Bookmark(life, UNKNOWN_GROUP, beganAt, eventAt, deletedKey, sweepOwed);
  }

  boolean isOfAnotherGroup(int id) {
    return group != UNKNOWN_GROUP && group != id;
  }

  String metadata() {
    return life
        + FORMAT
        + ("group=" + group + ",began=" + beganAt + ",event=" + eventAt)
        + (",deleted=" + deletedKey + ",sweep=" + sweepOwed);
  }
}
