package io.freshet.server.backup.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.ChildGroups;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.server.jobs.InParallel;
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
 * @param runs the parts of rows that each run added, the oldest run first
 * @param state checkpoints, keys, dead letters and writers' windows, all from the last run
 */
public record Manifest(
    int format,
    String cluster,
    long configuration,
    String yaml,
    String fence,
    String epoch,
    Instant takenAt,
    @Nullable List<Hashes> shards,
    @Nullable Map<Integer, String> cursors,
    @Nullable Long items,
    List<List<Part>> runs,
    List<Part> state) {
  /**
   * Before format 3, a line was a put, an announcement or a delete, and kept no marks. Format 4 has
   * more marks. In format 5 the rows are binary blocks. Format 6 has the marks of release 0.7.0.
   */
  public static final int FORMAT = 6;

  /** The format of release 0.6.0, which a cluster writes until its upgrade is finished. */
  public static final int FIRST_WITH_BLOCKS = 5;

  /** How many files one process reads or writes side by side. */
  public static final int FILES_AT_ONCE = 8;

  /** A folder's points name mostly the same parts, and all are read at once. */
  private static final Interner<Part> PARTS = Interners.newWeakInterner();

  /** The configuration without its connectors, for starting the cluster to restore into. */
  static final String GROUPS_FILE = "groups.yaml";

  private static final String FILE = "manifest.json";

  /**
   * One {@link PartFile}.
   *
   * @param lines how many lines or cells it holds
   * @param seal what it got from a store which guards its content; null from any other
   * @param hash that of one of its rows, which tells where to load it; null for a file of lines
   */
  public record Part(
      String file,
      long lines,
      String sha256,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String seal,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long hash) {}

  public Manifest {
    runs = runs.stream().map(run -> run.stream().map(PARTS::intern).toList()).toList();
  }

  static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;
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

  /** Earlier lines count fields by their ids, so they need a cluster that gives out the same. */
  public boolean namesFields() {
    return format >= 4;
  }

  public boolean hasMarks() {
    return format >= 3;
  }

  /** Tells this point from any other, of any cluster. */
  public String point() {
    return cluster + " " + takenAt;
  }

  /** Those that neither a connector nor Freshet itself fills. */
  public List<String> groupsWithoutConnector() {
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
  public static Optional<Location> firstDamaged(Location folder, List<Part> parts)
      throws IOException, InterruptedException {
    List<Callable<Optional<Location>>> checks = new ArrayList<>();
    for (Part part : parts) {
      Location file = folder.resolve(part.file());
      checks.add(
          () -> new PartReader(folder, part).isWhole() ? Optional.empty() : Optional.of(file));
    }
    return InParallel.run(FILES_AT_ONCE, checks).stream().flatMap(Optional::stream).findFirst();
  }

  public List<Part> rowParts() {
    return runs.stream().flatMap(List::stream).toList();
  }

  public List<Part> allParts() {
    return Stream.concat(rowParts().stream(), state.stream()).toList();
  }

  public long lines() {
    return runs.stream().flatMap(List::stream).mapToLong(Part::lines).sum();
  }
}
