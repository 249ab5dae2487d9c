package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.freshet.cli.CommandException;
import io.freshet.model.InvalidInputException;
import io.freshet.storage.Location;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The folder that an operator names, as it was when it was read.
 *
 * <p>An earlier release refuses a folder in which it finds a manifest of a later format. Its points
 * are the only way back from an upgrade, so later ones go into an inner folder that it never reads.
 */
final class BackupFolder {
  private static final String INNER = "format-4";

  private final Location folder;
  private final Location innerFolder;
  private final RestorePoints.Listing outer;
  private final RestorePoints.Listing inner;

  BackupFolder(Location folder) throws IOException {
    this.folder = folder;
    innerFolder = folder.resolve(INNER);
    outer = new RestorePoints(folder).list();
    inner = new RestorePoints(innerFolder).list();
    if (newest().isEmpty() && !damaged().isEmpty()) {
      throw new InvalidInputException(damaged().getFirst() + " is damaged");
    }
  }

  private List<Location> damaged() {
    return Stream.concat(outer.damaged().stream(), inner.damaged().stream()).toList();
  }

  void warnOfDamage(PrintWriter err) {
    for (Location file : damaged()) {
      err.println(file + " is damaged, so the folder's other manifests are used.");
    }
  }

  /** The oldest first. */
  List<Manifest> points() {
    return Stream.concat(outer.sound().stream(), inner.sound().stream())
        .sorted(Comparator.comparing(Manifest::takenAt))
        .toList();
  }

  /** Of those that can be read. */
  Optional<Manifest> newest() {
    return Stream.concat(outer.newest().stream(), inner.newest().stream())
        .max(Comparator.comparing(Manifest::takenAt));
  }

  /** The newest point, and never an older one in the place of one that is damaged. */
  Manifest toRestore() {
    return unlessOneIsLostSince(
        newest().orElseThrow(() -> new InvalidInputException(folder + " holds no backup")),
        Instant.MAX);
  }

  /** The same, of the points up to a time. */
  Manifest toRestore(Instant time) {
    return unlessOneIsLostSince(
        points().reversed().stream()
            .filter(point -> !point.takenAt().isAfter(time))
            .findFirst()
            .orElseThrow(() ->
                new InvalidInputException(
                    folder + " has no restore point from " + time + " or earlier; see --list")),
        time);
  }

  private Manifest unlessOneIsLostSince(Manifest point, Instant upTo) {
    for (Instant lost : Iterables.concat(outer.lost(), inner.lost())) {
      if (lost.isAfter(point.takenAt()) && !lost.isAfter(upTo)) {
        throw new CommandException(
            "the point of %s is damaged; nothing was restored. For the one before it, give --at %s"
                .formatted(lost, point.takenAt()));
      }
    }
    return point;
  }

  /** Where the parts of one of its points lie. */
  Location partsOf(Manifest point) {
    return inner.sound().contains(point) ? innerFolder : folder;
  }

  Location groupsFile(Manifest point) throws IOException {
    return new RestorePoints(partsOf(point)).groupsFile(point);
  }

  /** Where the parts of the next point go, if it has this format. */
  Location partsOfNext(int format) throws IOException {
    boolean isNewerThanOuter = outer.newest().filter(point -> point.format() < format).isPresent();
    return isNewerThanOuter || innerFolder.isFolder() ? innerFolder : folder;
  }

  /** Adds a point, and drops those that are not needed to go back to any moment since then. */
  void add(Manifest taken, Instant keptSince) throws IOException {
    Location parts = partsOfNext(taken.format());
    RestorePoints points = new RestorePoints(parts);
    points.add(taken);
    points.dropBefore(keptSince);
    if (parts.equals(folder)) {
      return;
    }
    Instant lastOuter = outer.newest().map(Manifest::takenAt).orElse(Instant.MIN);
    if ((outer.newest().isEmpty() && outer.damaged().isEmpty())
        || points.list().sound().stream()
            .map(Manifest::takenAt)
            .anyMatch(time -> time.isAfter(lastOuter) && time.isBefore(keptSince))) {
      new RestorePoints(folder).dropAll();
      taken.writeGroups(folder);
    } else {
      new RestorePoints(folder).dropBefore(keptSince);
      if (outer.newest().isPresent()) {
        keepAtTheTop(groupsFile(outer.newest().get()));
      }
    }
  }

  /** The earlier release needs its own point's groups there, while this one can do with them. */
  private void keepAtTheTop(Location groups) throws IOException {
    if (groups.isFile()) {
      String text = new String(groups.readAll(), UTF_8);
      if (!hasAtTheTop(text)) {
        folder.resolve(Manifest.GROUPS_FILE).replace(text.getBytes(UTF_8));
      }
    }
  }

  /** Whether these are the groups with which an operator is told to start a new cluster. */
  boolean hasAtTheTop(String groups) throws IOException {
    Location top = folder.resolve(Manifest.GROUPS_FILE);
    return top.isFile() && Arrays.equals(top.readAll(), groups.getBytes(UTF_8));
  }
}
