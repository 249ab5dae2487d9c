package io.freshet.cli.backup;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a backup folder holds.
 *
 * @param configuration the version of {@code yaml}, under which every part was written
 * @param fence the parts hold every write up to here
 * @param epoch of the connectors, at or past that of every row
 * @param parts the oldest first
 */
record Manifest(
    int format,
    String cluster,
    long configuration,
    String yaml,
    String fence,
    String epoch,
    Instant takenAt,
    List<Part> parts) {
  static final int FORMAT = 1;

  /** The configuration without its connectors, for starting the cluster to restore into. */
  static final String GROUPS_FILE = "groups.yaml";

  private static final String FILE = "manifest.json";

  /** One gzipped file of change lines. */
  record Part(String file, long lines, String sha256) {}

  static Optional<Manifest> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
      if (json.path("format").asInt(0) != FORMAT) {
        throw new InvalidInputException(
            file + " is not of format " + FORMAT + ", the only one that this Freshet reads");
      }
      return Optional.of(Json.MAPPER.treeToValue(json, Manifest.class));
    } catch (JacksonException e) {
      throw new InvalidInputException(file + " is damaged");
    }
  }

  void write(Path folder) throws IOException {
    replace(folder, GROUPS_FILE, groups());
    replace(folder, FILE, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this));
  }

  String groups() {
    return ((ObjectNode) Setting.root(yaml).json()).without("sources").toPrettyString();
  }

  private static void replace(Path folder, String name, String text) throws IOException {
    Path draft = Files.writeString(Files.createTempFile(folder, name, ".tmp"), text);
    sync(draft);
    sync(folder);
    Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    sync(folder);
  }

  long lines() {
    return parts.stream().mapToLong(Part::lines).sum();
  }

  static String sha256(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }

  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
