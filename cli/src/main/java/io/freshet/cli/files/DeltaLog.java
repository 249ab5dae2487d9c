package io.freshet.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.storage.Location;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Replays a Delta table's log, to learn which of its data files hold its present rows. */
final class DeltaLog {
  static final String FOLDER = "_delta_log";

  private static final Pattern COMMIT = Pattern.compile("(\\d{1,20})\\.json");
  private static final Pattern CHECKPOINT =
      Pattern.compile("(\\d{20})\\.checkpoint(?:\\.\\d{10}\\.(\\d{10}))?\\.parquet");
  private static final Set<String> ACTIONS =
      Set.of("add", "remove", "metaData", "sidecar", "protocol");
  private static final int LAST_READER_VERSION = 3;

  /** Each leaves a plain file's rows as they are, or is refused where the table makes use of it. */
  private static final Set<String> READER_FEATURES =
      Set.of(
          "columnMapping",
          "deletionVectors",
          "timestampNtz",
          "typeWidening",
          "v2Checkpoint",
          "vacuumProtocolCheck",
          "variantShredding",
          "variantType");

  private final Location table;

  /** By a data file's path, whether a deletion vector takes some of its rows out. */
  private final Map<String, Boolean> live = new HashMap<>();

  private JsonNode metadata = MissingNode.getInstance();

  private JsonNode protocol = MissingNode.getInstance();

  private DeltaLog(Location table) {
    this.table = table;
  }

  /**
   * @param listed files that are known to be there
   * @throws InvalidInputException if those files, read whole, would not give the table's rows
   */
  static List<Location> presentFiles(Location table, List<Column> columns, Set<Location> listed)
      throws IOException {
    DeltaLog log = new DeltaLog(table);
    log.replay();
    log.requirePlain(columns);
    List<Location> files = new ArrayList<>();
    for (String path : log.live.keySet()) {
      Location file = log.resolve(path);
      if (!file.isWithin(table) || !(listed.contains(file) || file.isFile())) {
        throw log.refusal("its file " + Names.quote(path) + " is not in the folder");
      }
      files.add(file);
    }
    return files;
  }

  private void replay() throws IOException {
    NavigableMap<Long, Location> commits = new TreeMap<>();
    Map<String, List<Location>> parts = new HashMap<>();
    NavigableMap<Long, List<Location>> checkpoints = new TreeMap<>(Map.of(-1L, List.of()));
    for (Location file : table.resolve(FOLDER).list()) {
      Matcher commit = COMMIT.matcher(file.name());
      Matcher checkpoint = CHECKPOINT.matcher(file.name());
      if (commit.matches()) {
        commits.put(Long.parseLong(commit.group(1)), file);
      } else if (checkpoint.matches()) {
        String count = checkpoint.group(2) == null ? "1" : checkpoint.group(2);
        List<Location> found =
            parts.computeIfAbsent(checkpoint.group(1) + "." + count, _ -> new ArrayList<>());
        found.add(file);
        if (found.size() == Long.parseLong(count)) {
          checkpoints.put(Long.parseLong(checkpoint.group(1)), found);
        }
      }
    }
    long version = checkpoints.lastKey();
    for (Location part : checkpoints.lastEntry().getValue()) {
      // What a checkpoint lists as removed is out of the table already.
      apply(new ParquetTable(part, action -> ACTIONS.contains(action) && !action.equals("remove")));
    }
    for (Map.Entry<Long, Location> commit : commits.tailMap(version, false).entrySet()) {
      if (commit.getKey() != ++version) {
        throw refusal("its log lacks version " + version + ", so its present files are not known");
      }
      apply(new JsonLinesTable(new TextFile(commit.getValue(), UTF_8)));
    }
  }

  /** A commit may remove a file and add it again, in either order, to change its deleted rows. */
  private void apply(Table actions) throws IOException {
    Map<String, Boolean> added = new HashMap<>();
    try (actions) {
      for (Row row = actions.next(); row != null; row = actions.next()) {
        if (row.problem() != null || !action(actions, row, "sidecar").isMissingNode()) {
          throw refusal("its log is damaged, or has a checkpoint with sidecar files");
        }
        JsonNode add = action(actions, row, "add");
        if (add.hasNonNull("path")) {
          added.put(
              add.path("path").asString(), add.path("deletionVector").hasNonNull("storageType"));
        }
        live.remove(action(actions, row, "remove").path("path").asString(""));
        JsonNode described = action(actions, row, "metaData");
        metadata = described.isMissingNode() ? metadata : described;
        JsonNode demanded = action(actions, row, "protocol");
        protocol = demanded.isMissingNode() ? protocol : demanded;
      }
    }
    live.putAll(added);
  }

  private static JsonNode action(Table actions, Row row, String name) {
    JsonNode action = row.cell(actions.header().indexOf(name));
    return action == null ? MissingNode.getInstance() : action;
  }

  private void requirePlain(List<Column> columns) {
    if (protocol.path("minReaderVersion").asInt(1) > LAST_READER_VERSION) {
      throw refusal("it needs a reader of version " + protocol.path("minReaderVersion"));
    }
    for (JsonNode feature : protocol.path("readerFeatures")) {
      if (!READER_FEATURES.contains(feature.asString("").replaceFirst("-preview$", ""))) {
        throw refusal("it needs a reader with the feature " + feature);
      }
    }
    if (live.containsValue(true)) {
      throw refusal("it marks deleted rows with deletion vectors");
    }
    String mapping =
        metadata.path("configuration").path("delta.columnMapping.mode").asString("none");
    if (!mapping.equals("none")) {
      throw refusal("its files use other names for its columns");
    }
    for (JsonNode partition : metadata.path("partitionColumns")) {
      if (columns.stream().anyMatch(column -> column.isCalled(partition.asString()))) {
        throw refusal("its files lack the partition column " + partition.asString());
      }
    }
  }

  private Location resolve(String path) {
    try {
      URI uri = new URI(path);
      String names = String.valueOf(uri.getPath());
      Path local = table.path();
      if (local != null) {
        return Location.of(local.resolve(names).normalize());
      }
      // Spark calls the scheme s3a.
      return uri.isAbsolute()
          ? Location.parse("s3://" + uri.getAuthority() + names)
          : table.resolve(names);
    } catch (URISyntaxException e) {
      throw refusal("its log names the file " + Names.quote(path) + " wrongly");
    }
  }

  private InvalidInputException refusal(String why) {
    return DataFiles.unreadable(table, "a Delta table, and " + why);
  }
}
