package io.freshet.cli.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.freshet.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The dated points of a backup folder. Each has a folder under {@code points} with its manifest,
 * and they share their parts. The manifest at the top is that of the newest.
 */
final class RestorePoints {
  private static final DateTimeFormatter NAME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

  private final Path folder;
  private final Path points;

  RestorePoints(Path folder) {
    this.folder = folder;
    points = folder.resolve("points");
  }

  /** The oldest first. A folder that an earlier release wrote has only the manifest at its top. */
  List<Manifest> list() throws IOException {
    List<Path> places = new ArrayList<>(List.of(folder));
    if (Files.isDirectory(points)) {
      places.addAll(MoreFiles.listFiles(points));
    }
    TreeMap<Instant, Manifest> byTime = new TreeMap<>();
    for (Path place : places) {
      if (Files.isDirectory(place)) {
        Manifest.read(place).ifPresent(point -> byTime.put(point.takenAt(), point));
      }
    }
    return List.copyOf(byTime.values());
  }

  /** Makes this the newest point. Whatever step fails, every earlier point stays whole. */
  void add(Manifest taken) throws IOException {
    Optional<Manifest> last = Manifest.read(folder);
    if (last.isPresent()) {
      keep(last.get());
    }
    taken.write(folder);
    keep(taken);
  }

  /**
   * Drops the points that are not needed to go back to any moment since then, and the parts that no
   * point needs. So the newest point from before that moment stays, however old it is.
   */
  void dropBefore(Instant moment) throws IOException {
    List<Manifest> kept = new ArrayList<>(list());
    while (kept.size() > 1 && kept.get(1).takenAt().isBefore(moment)) {
      Path place = placeOf(kept.removeFirst());
      if (Files.exists(place)) {
        MoreFiles.deleteRecursively(place, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    DurableFiles.sync(points);
    Manifest.read(folder).ifPresent(kept::add);
    PartFile.deleteAllBut(
        folder, kept.stream().flatMap(point -> point.allParts().stream()).toList());
  }

  /** The file to start a cluster with, for restoring this point. */
  Path groupsFile(Manifest point) {
    return (Files.isDirectory(placeOf(point)) ? placeOf(point) : folder)
        .resolve(Manifest.GROUPS_FILE);
  }

  private void keep(Manifest point) throws IOException {
    point.write(Files.createDirectories(placeOf(point)));
    DurableFiles.sync(points);
    DurableFiles.sync(folder);
  }

  private Path placeOf(Manifest point) {
    return points.resolve(NAME.format(point.takenAt()));
  }
}
