package io.freshet.server.backup.folder;

import com.google.common.collect.Iterables;
import io.freshet.storage.Location;
import java.io.IOException;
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

  private final Location folder;
  private final Location points;

  RestorePoints(Location folder) {
    this.folder = folder;
    points = folder.resolve("points");
  }

  /**
   * What the manifests say.
   *
   * @param sound the oldest first
   * @param newest the last one that was added, of those
   * @param lost the times of the points that have no sound manifest left
   */
  record Listing(
      List<Manifest> sound, Optional<Manifest> newest, List<Instant> lost, List<Location> damaged) {
    List<Manifest.Part> parts() {
      return sound.stream().flatMap(point -> point.allParts().stream()).toList();
    }
  }

  /** A folder of 0.2.0 or earlier has only the manifest at its top. */
  Listing list() throws IOException {
    List<Location> damaged = new ArrayList<>();
    Optional<Manifest> top = read(folder, damaged);
    TreeMap<Instant, Manifest> byTime = new TreeMap<>();
    top.ifPresent(point -> byTime.put(point.takenAt(), point));
    List<Instant> lost = new ArrayList<>();
    for (Location place : points.list()) {
      if (place.isFolder()) {
        read(place, damaged).ifPresent(point -> byTime.put(point.takenAt(), point));
      }
      if (damaged.contains(Manifest.fileIn(place))) {
        lost.add(NAME.parse(place.name(), Instant::from));
      }
    }
    lost.removeIf(byTime::containsKey);
    // Every run that ended well has left a copy of its manifest under points.
    Optional<Manifest> newest = top.or(() -> byTime.reversed().values().stream().findFirst());
    return new Listing(List.copyOf(byTime.values()), newest, lost, damaged);
  }

  private static Optional<Manifest> read(Location place, List<Location> damaged)
      throws IOException {
    try {
      return Manifest.read(place);
    } catch (Manifest.DamagedException e) {
      damaged.add(Manifest.fileIn(place));
      return Optional.empty();
    }
  }

  /** Makes this the newest point. Whatever step fails, every earlier point stays whole. */
  void add(Manifest taken) throws IOException {
    Optional<Manifest> last = list().newest();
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
  void dropBefore(Instant moment, Location.Lock lock) throws IOException {
    Listing before = list();
    List<Instant> times = before.sound().stream().map(Manifest::takenAt).toList();
    for (Instant time : Iterables.concat(times, before.lost())) {
      if (times.stream().anyMatch(later -> later.isAfter(time) && later.isBefore(moment))) {
        placeOf(time).delete();
      }
    }
    Listing kept = list();
    // Nothing tells which parts a damaged manifest names, and it may yet be put back.
    if (kept.lost().isEmpty() && !kept.sound().isEmpty()) {
      PartFile.deleteAllBut(folder, kept.parts(), lock);
    }
  }

  void dropAll(Location.Lock lock) throws IOException {
    points.delete();
    Manifest.fileIn(folder).delete();
    PartFile.deleteAllBut(folder, List.of(), lock);
  }

  /** The file to start a cluster with, for restoring this point. */
  Location groupsFile(Manifest point) throws IOException {
    return (placeOf(point.takenAt()).isFolder() ? placeOf(point.takenAt()) : folder)
        .resolve(Manifest.GROUPS_FILE);
  }

  private void keep(Manifest point) throws IOException {
    point.write(placeOf(point.takenAt()));
  }

  private Location placeOf(Instant time) {
    return points.resolve(NAME.format(time));
  }
}
