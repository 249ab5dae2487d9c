package io.freshet.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.json.Json;
import java.util.Arrays;
import java.util.List;

/**
 * One row of a child table, at one version.
 *
 * @param key tells it from its item's other children
 * @param fields one value for each field; empty unless it is {@link State#LIVE}
 */
public record Child(String key, Version version, State state, Fields fields) {
  public static final int MAX_KEY_BYTES = ItemId.MAX_BYTES;

  /** So many characters and a hash fit any key. */
  private static final int KEPT_OF_A_LONG_KEY = 100;

  /** Its order is stored. */
  public enum State {
    LIVE,
    /** A tombstone, which keeps older writes of the child out. */
    REMOVED,
    /** Its values are not known, so its group is owed. */
    OWED
  }

  public static Child live(String key, Version version, Fields fields) {
    return new Child(key, version, State.LIVE, fields);
  }

  public static Child removed(String key, Version version) {
    return new Child(key, version, State.REMOVED, Fields.EMPTY);
  }

  public static Child owed(String key, Version version) {
    return new Child(key, version, State.OWED, Fields.EMPTY);
  }

  /** Whether it keeps some of the stored child's values. */
  public boolean isPartial() {
    return Arrays.asList(fields.toArray(0)).contains(Fields.Marker.KEEP);
  }

  /** The key for the values of a table's key columns. It is never empty. */
  public static String keyOf(List<String> columns) {
    boolean isPlain =
        columns.size() == 1 && !columns.getFirst().isEmpty() && !columns.getFirst().startsWith("[");
    String key = isPlain ? columns.getFirst() : Json.MAPPER.writeValueAsString(columns);
    if (key.getBytes(UTF_8).length <= MAX_KEY_BYTES) {
      return key;
    }
    int end = key.offsetByCodePoints(0, KEPT_OF_A_LONG_KEY);
    return key.substring(0, end) + "#" + Hashing.sha256().hashString(key, UTF_8);
  }
}
