package io.freshet.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.runtime.disk.DurableFiles;
import io.freshet.server.routes.admin.BackupRoutes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One point that a backup can be restored to.
 *
 * @param configuration the version of {@code yaml}, under which every part was written
 * @param fence the parts hold every write up to here
 * @param epoch of the connectors, at or past that of every row
 * @param shards the hash ranges under which the fence was taken
 * @param cursors by shard, one from its last export, by which it tells whether a run may build on
 *     this
 * @param items about how many the cluster had; null if the backup does not say
 * @param runs the parts of change lines that each run added, the oldest run first
 * @param state checkpoints, keys, dead letters and writers' windows, all from the last run
 */
record Manifest(
    int format,
    String cluster,
    long configuration,
    String yaml,
    String fence,
    String epoch,
    Instant takenAt,
    JsonNode shards,
    @Nullable Map<Integer, String> cursors,
    @Nullable Long items,
    List<List<Part>> runs,
    List<Part> state) {
  /**
   * Before format 3, a line was a put, an announcement or a delete, and kept no marks. Format 4 has
   * more marks.
   */
  static final int FORMAT = BackupRoutes.FORMAT;

  /** The configuration without its connectors, for starting the cluster to restore into. */
  static final String GROUPS_FILE = "groups.yaml";

  private static final String FILE = "manifest.json";

  /** One gzipped file of JSON lines. */
  record Part(String file, long lines, String sha256) {}

  static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** That of the lines which a cluster gives. Up to 0.3.0 its start named none. */
  static int formatOf(JsonNode start) {
    return start.has("format") ? FORMAT : 3;
  }

  static Path fileIn(Path folder) {
    return folder.resolve(FILE);
  }

  static Optional<Manifest> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
      int format = json.path("format").asInt(0);
      if (format == 1) {
        upgrade((ObjectNode) json);
      } else if (format < 1) {
        throw new DamagedException();
      } else if (format > FORMAT) {
        throw new InvalidInputException(
            file + " is of format " + format + ", and this Freshet reads 1 to " + FORMAT);
      }
      return Optional.of(Json.MAPPER.treeToValue(json, Manifest.class));
    } catch (JacksonException e) {
      throw new DamagedException();
    }
  }

  /** Format 1 had no state, and did not tell its runs apart, so each part counts as one. */
  private static void upgrade(ObjectNode json) {
    ArrayNode runs = json.putArray("runs");
    json.path("parts").forEach(part -> runs.addArray().add(part));
    json.putNull("shards").putArray("state");
    json.put("format", 2).remove("parts");
  }

  void write(Path folder) throws IOException {
    writeGroups(folder);
    replace(folder, FILE, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this));
  }

  void writeGroups(Path folder) throws IOException {
    replace(folder, GROUPS_FILE, groups());
  }

  String groups() {
    return Setting.without(yaml, "sources");
  }

  /** The owner alone, without any of its fields. One change leads from there to the groups. */
  String blankGroups() {
    Configuration parsed = Configuration.parse(yaml);
    GroupSpec owner = requireNonNull(parsed.group(parsed.owner()));
    return "{owner: '%1$s', groups: {'%1$s': {versions: %2$s, fields: {_until_restored: long}}}}"
        .formatted(owner.name(), owner.numberedByStaging() ? "staging" : "source");
  }

  /** Earlier lines count fields by their ids, so they need a cluster that gives out the same. */
  boolean namesFields() {
    return format >= 4;
  }

  boolean hasMarks() {
    return format >= 3;
  }

  /** Tells this point from any other, of any cluster. */
  String point() {
    return cluster + " " + takenAt;
  }

  /** Those that neither a connector nor Freshet itself fills. */
  List<String> groupsWithoutConnector() {
    Configuration parsed = Configuration.parse(yaml);
    return parsed.groups().stream()
        .filter(group -> group.derive() == null)
        .filter(group -> {
          String connector = parsed.connectorOf(group);
          return connector == null || connector.equals("lookup");
        })
        .map(GroupSpec::name)
        .toList();
  }

  /** The first of the parts that is not as it was written. */
  static Optional<Path> firstDamaged(Path folder, List<Part> parts) throws IOException {
    for (Part part : parts) {
      Path file = folder.resolve(part.file());
      if (Files.notExists(file) || !sha256(file).equals(part.sha256())) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  static void replace(Path folder, String name, String text) throws IOException {
    Path draft = Files.writeString(Files.createTempFile(folder, name, ".tmp"), text);
    DurableFiles.sync(draft);
    DurableFiles.sync(folder);
    Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(folder);
  }

  List<Part> rowParts() {
    return runs.stream().flatMap(List::stream).toList();
  }

  List<Part> allParts() {
    return Stream.concat(rowParts().stream(), state.stream()).toList();
  }

  long lines() {
    return rowParts().stream().mapToLong(Part::lines).sum();
  }

  static String sha256(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }
}
