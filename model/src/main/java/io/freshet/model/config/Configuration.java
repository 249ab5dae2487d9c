package io.freshet.model.config;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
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
 * @param fieldIdsUsed for each group id ever given, how many field ids were given in that group
 */
public record Configuration(
    long version,
    int owner,
    List<GroupSpec> groups,
    SortedMap<String, JsonNode> sources,
    String yaml,
    List<Integer> fieldIdsUsed) {
  private static final int FORMAT = 1;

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
    return ConfigurationReader.read(1, yaml, new Ids());
  }

  /**
   * What it would mean to replace this configuration with another text.
   *
   * @throws io.freshet.model.InvalidInputException naming the cause and the place
   */
  public Plan next(String nextYaml) {
    Configuration next =
        nextYaml.equals(yaml)
            ? this
            : ConfigurationReader.read(version + 1, nextYaml, new Ids(this));
    return new Plan(next, Differences.between(this, next));
  }

  /** Reads what {@link #encode} wrote. */
  public static Configuration decode(ByteString encoded) {
    ByteReader in = new ByteReader(encoded);
    long format = in.varint();
    if (format != FORMAT) {
      throw new IllegalStateException(
          "the stored configuration has format " + format + ", but this release reads " + FORMAT);
    }
    return ConfigurationReader.read(in.varint(), in.string(), new Ids(in));
  }

  /** The configuration with its version and ids, for logs and the network. */
  public ByteString encode() {
    ByteWriter out = new ByteWriter(2 * yaml.length()).varint(FORMAT).varint(version).string(yaml);
    new Ids(this).writeTo(out);
    return out.toByteString();
  }

  @Override
  public String toString() {
    return "configuration " + version;
  }
}
