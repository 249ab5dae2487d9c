package io.freshet.model.config;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The groups and sources of a cluster.
 *
 * @param version rises by one with each change, starting from 1
 * @param owner the id of the group whose source creates and deletes items
 * @param sources each connector's settings by its name; the sources module reads them
 * @param yaml the text that the user applied, which may hold secrets
 */
@SuppressWarnings("DoNotCallSuggester")
public record Configuration(
    long version,
    int owner,
    List<GroupSpec> groups,
    SortedMap<String, JsonNode> sources,
    String yaml) {

  public @Nullable GroupSpec group(String name) {
    for (GroupSpec group : groups) {
      if (group.name().equals(name)) {
        return group;
      }
    }
    return null;
  }

  /** The group, or null if it has been removed. */
  public @Nullable GroupSpec group(int id) {
    for (GroupSpec group : groups) {
      if (group.id() == id) {
        return group;
      }
    }
    return null;
  }

  /**
   * Reads a cluster's first configuration. Groups and fields get ids from 0, in the file's order.
   *
   * @throws io.freshet.model.InvalidInputException naming the cause and the place
   */
  public static Configuration parse(String yaml) {
    throw new UnsupportedOperationException();
  }

  /** Reads what {@link #encode} wrote. */
  public static Configuration decode(ByteString encoded) {
    throw new UnsupportedOperationException();
  }

  /** The configuration with its version and ids, for logs and the network. */
  public ByteString encode() {
    throw new UnsupportedOperationException();
  }

  @Override
  public String toString() {
    return "configuration " + version;
  }
}
