package io.freshet.sources.compare;

import tools.jackson.databind.JsonNode;

/**
 * A point in the database's log that the stream has reached. What it does not name is 0 or empty.
 *
 * @param millis the database's time
 * @param position in PostgreSQL's log
 * @param transaction PostgreSQL's number of it, in 32 bits
 * @param gtids one transaction of MySQL's or MariaDB's, or a set of them
 * @param isCopying whether it is of a snapshot that may still hold the stream up
 */
record StreamPoint(
    long millis, long position, long transaction, String gtids, long serverId, boolean isCopying) {
  /** From the {@code source} block of an event. */
  static StreamPoint ofEvent(JsonNode source) {
    return new StreamPoint(
        source.path("ts_ms").asLong(0),
        source.path("lsn").asLong(0),
        source.path("snapshot").asString("false").equals("false")
            ? source.path("txId").asLong(0)
            : 0,
        source.hasNonNull("gtid") ? source.path("gtid").asString("") : "",
        source.path("server_id").asLong(0),
        source.path("snapshot").asString("").matches("true|first.*"));
  }

  /** From an offset that Kafka Connect has committed. */
  static StreamPoint ofOffset(JsonNode offset) {
    return new StreamPoint(
        Math.max(offset.path("ts_usec").asLong(0) / 1000, offset.path("ts_sec").asLong(0) * 1000),
        offset.path("lsn").asLong(0),
        offset.has("snapshot") ? 0 : offset.path("txId").asLong(0),
        offset.hasNonNull("gtids") ? offset.path("gtids").asString("") : "",
        offset.path("server_id").asLong(0),
        !offset.path("snapshot").asString("false").equals("false"));
  }
}
