package io.freshet.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.storage.Location;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * What Spark's streams and Databricks' jobs have recorded in one folder about their parts. Both
 * leave parts behind that they no longer read. A part's name is unique, wherever it was copied to.
 */
final class SparkCommits {
  private static final String STREAM_LOG = "_spark_metadata";
  private static final Pattern BATCH = Pattern.compile("\\d+(\\.compact)?");
  private static final Pattern MARKER = Pattern.compile("_(started|committed)_(.+)");
  private static final Pattern JOB_OF_PART = Pattern.compile("-tid-(\\d+)-");

  private final Set<String> added = new HashSet<>();
  private final Set<String> removed = new HashSet<>();
  private final Set<String> jobs = new HashSet<>();
  private boolean isStream;

  private SparkCommits(Location folder) throws IOException {
    for (Location entry : DataFiles.visibleIn(folder)) {
      Matcher marker = MARKER.matcher(entry.name());
      if (marker.matches() && entry.isFile()) {
        jobs.add(marker.group(2));
        if (marker.group(1).equals("committed")) {
          JsonNode commit = parse(entry, new String(entry.readAll(), UTF_8));
          commit.path("added").forEach(part -> added.add(nameOf(part.asString())));
          commit.path("removed").forEach(part -> removed.add(nameOf(part.asString())));
        }
      } else if (entry.name().equals(STREAM_LOG) && entry.isFolder()) {
        isStream = true;
        for (Location batch : entry.list()) {
          if (BATCH.matcher(batch.name()).matches()) {
            readBatch(batch);
          }
        }
      }
    }
  }

  /**
   * Such a part is refused and not skipped, since another job may have added it on purpose.
   *
   * @throws InvalidInputException if a part was replaced or never committed
   */
  static void requireCommitted(Collection<Location> files) throws IOException {
    Map<Location, SparkCommits> byFolder = new HashMap<>();
    for (Location file : files) {
      String name = file.name();
      boolean isInTable = name.startsWith("part-") && file.size() > 0;
      // A stream's log lies above the folders of its partitions, such as day=3.
      for (Location folder = file; isInTable; isInTable = folder.name().contains("=")) {
        folder = requireNonNull(folder.parent());
        if (!byFolder.containsKey(folder)) {
          byFolder.put(folder, new SparkCommits(folder));
        }
        if (byFolder.get(folder).disowns(name, folder.equals(file.parent()))) {
          throw new InvalidInputException(
              ("%s was replaced or never committed, as Spark has recorded in %s. Move such parts"
                      + " away, or export the rows anew. To import every part, move %s, _started_*"
                      + " and _committed_* away")
                  .formatted(file, folder, STREAM_LOG));
        }
      }
    }
  }

  private boolean disowns(String part, boolean liesHere) {
    Matcher job = JOB_OF_PART.matcher(part);
    boolean isRecorded = isStream || (liesHere && job.find() && jobs.contains(job.group(1)));
    return (liesHere && removed.contains(part)) || (isRecorded && !added.contains(part));
  }

  /** The first line is the format's version. */
  private void readBatch(Location batch) throws IOException {
    try (BufferedReader in = new BufferedReader(new InputStreamReader(batch.read(), UTF_8))) {
      in.lines()
          .filter(line -> line.startsWith("{"))
          .forEach(line -> added.add(nameOf(parse(batch, line).path("path").asString(""))));
    }
  }

  private static JsonNode parse(Location record, String text) {
    try {
      return JsonLinesTable.parseJson(text);
    } catch (InvalidInputException e) {
      throw new InvalidInputException(record + " does not name Spark's parts: " + e.getMessage());
    }
  }

  private static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
