package io.freshet.sources.kafka.client;

import java.util.Map;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one poll unpacks. A poll takes time for each assigned partition, so it should bring
 * many records. But each may unpack to a megabyte, however small it was on the wire, and the client
 * can only count records. So values past the bound are dropped, and that poll is void.
 */
public final class PollLimit implements Deserializer<byte[]> {
  private static final long MAX_BYTES = 16 << 20;

  private final boolean binds;
  private long bytes;

  /**
   * @param binds false for a consumer that polls few records, or as many as the user has said
   */
  public PollLimit(boolean binds) {
    this.binds = binds;
  }

  /** What the consumer needs beside it. */
  public Map<String, String> settings() {
    return binds ? Map.of("max.poll.records", "500") : Map.of();
  }

  @Override
  @SuppressWarnings("NullAway") // A tombstone's value is null.
  public byte @Nullable [] deserialize(String topic, byte @Nullable [] value) {
    bytes += value == null ? 0 : value.length;
    return binds && bytes > MAX_BYTES ? null : value;
  }

  /** Call it after each poll. If it was, none of that poll's records may be used. */
  public boolean wasPassed() {
    boolean wasPassed = binds && bytes > MAX_BYTES;
    bytes = 0;
    return wasPassed;
  }
}
