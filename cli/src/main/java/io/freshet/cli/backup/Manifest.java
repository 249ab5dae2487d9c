package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.ChildGroups;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.server.routes.admin.BackupRoutes;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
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

  /**
   * One gzipped file of JSON lines.
   *
   * @param seal what it got from a store which guards its content; null from any other
   */
  record Part(
      String file,
      long lines,
      String sha256,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String seal) {}

  static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** That of the lines which a cluster gives. Up to 0.3.0 its start named none. */
  static int formatOf(JsonNode start) {
    return start.has("format") ? FORMAT : 3;
  }

  static Location fileIn(Location folder) {
    return folder.resolve(FILE);
  }

  static Optional<Manifest> read(Location folder) throws IOException {
    Location file = folder.resolve(FILE);
    if (!file.exists()) {
      return Optional.empty();
    }
    try {
      JsonNode json = Json.MAPPER.readTree(file.readAll());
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

  void write(Location folder) throws IOException {
    writeGroups(folder);
    fileIn(folder).replace(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  void writeGroups(Location folder) throws IOException {
    folder.resolve(GROUPS_FILE).replace(groups().getBytes(UTF_8));
  }

  String groups() {
    return ChildGroups.withoutSources(yaml);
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
  static Optional<Location> firstDamaged(Location folder, List<Part> parts) throws IOException {
    List<Callable<Optional<Location>>> checks = new ArrayList<>();
    for (Part part : parts) {
      Location file = folder.resolve(part.file());
      checks.add(() -> isWhole(file, part) ? Optional.empty() : Optional.of(file));
    }
    return InParallel.run(checks).stream().flatMap(Optional::stream).findFirst();
  }

  /** A file that has kept its seal need not be fetched. */
  private static boolean isWhole(Location file, Part part) throws IOException {
    Location.Facts facts = file.facts();
    if (facts == null || (part.seal() != null && part.seal().equals(facts.seal()))) {
      return facts != null;
    }
    try (HashingInputStream in = new HashingInputStream(Hashing.sha256(), file.read())) {
      ByteStreams.exhaust(in);
      return in.hash().toString().equals(part.sha256());
    }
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
}
