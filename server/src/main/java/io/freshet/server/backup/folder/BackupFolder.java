package io.freshet.server.backup.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.InvalidInputException;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The folder that an operator names, as it was when it was read.
 *
 * <p>An earlier release refuses a folder in which it finds a manifest of a later format. Its points
 * are the only way back from an upgrade, so later ones go into an inner folder that it never reads.
 */
public final class BackupFolder {
  private static final int FIRST_INNER_FORMAT = 4;

  /**
   * The folder itself, or an inner one.
   *
   * @param format the one that an inner folder is named after; else 0
   */
  private record Layer(int format, Location folder, RestorePoints.Listing listing) {
    static Layer read(int format, Location folder) throws IOException {
      return new Layer(format, folder, new RestorePoints(folder).list());
    }

    boolean isEmpty() {
      return listing.newest().isEmpty() && listing.damaged().isEmpty();
    }
  }

  private final Location folder;

  /** The outer one, and then those that exist, by their formats. */
  private final List<Layer> layers = new ArrayList<>();

  public BackupFolder(Location folder) throws IOException {
    this.folder = folder;
    layers.add(Layer.read(0, folder));
    for (int format = FIRST_INNER_FORMAT; format <= Manifest.FORMAT; format++) {
      if (inner(folder, format).isFolder()) {
        layers.add(Layer.read(format, inner(folder, format)));
      }
    }
    if (newest().isEmpty() && !damaged().isEmpty()) {
      throw new InvalidInputException(damaged().getFirst() + " is damaged");
    }
  }

  private static Location inner(Location folder, int format) {
    return folder.resolve("format-" + format);
  }

  private List<Location> damaged() {
    return layers.stream().flatMap(layer -> layer.listing().damaged().stream()).toList();
  }

  public void warnOfDamage(Consumer<String> warnings) {
    for (Location file : damaged()) {
      warnings.accept(file + " is damaged, so the folder's other manifests are used.");
    }
  }

  /** The oldest first. */
  public List<Manifest> points() {
    return layers.stream()
        .flatMap(layer -> layer.listing().sound().stream())
        .sorted(Comparator.comparing(Manifest::takenAt))
        .toList();
  }

  /** Of those that can be read. */
  public Optional<Manifest> newest() {
    return layers.stream()
        .flatMap(layer -> layer.listing().newest().stream())
        .max(Comparator.comparing(Manifest::takenAt));
  }

  /** The newest point, and never an older one in the place of one that is damaged. */
  public Manifest toRestore() {
    return unlessOneIsLostSince(
        newest().orElseThrow(() -> new InvalidInputException(folder + " holds no backup")),
        Instant.MAX);
  }

  /** The same, of the points up to a time. */
  public Manifest toRestore(Instant time) {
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
    for (Instant lost :
        layers.stream().flatMap(layer -> layer.listing().lost().stream()).toList()) {
      if (lost.isAfter(point.takenAt()) && !lost.isAfter(upTo)) {
        throw new BackupException(
            "the point of %s is damaged; nothing was restored. For the one before it, give --at %s"
                .formatted(lost, point.takenAt()));
      }
    }
    return point;
  }

  /** Where the parts of one of its points lie. */
  public Location partsOf(Manifest point) {
    return layers.reversed().stream()
        .filter(layer -> layer.listing().sound().contains(point))
        .map(Layer::folder)
        .findFirst()
        .orElse(folder);
  }

  public Location groupsFile(Manifest point) throws IOException {
    return new RestorePoints(partsOf(point)).groupsFile(point);
  }

  /** Where the parts of the next point go, if it has this format. */
  public Location partsOfNext(int format) {
    int innerFormat = Math.max(format, FIRST_INNER_FORMAT);
    boolean hasEarlier =
        layers.getFirst().listing().newest().filter(point -> point.format() < format).isPresent()
            || layers.stream().skip(1).anyMatch(layer -> layer.format() <= innerFormat);
    return hasEarlier ? inner(folder, innerFormat) : folder;
  }

  /** Drops what runs that failed have written. */
  public void dropUnnamedParts(Location.Lock lock) throws IOException {
    for (Layer layer : new BackupFolder(folder).layers) {
      if (layer.listing().damaged().isEmpty()) {
        PartFile.deleteAllBut(layer.folder(), layer.listing().parts(), lock);
      }
    }
  }

  /** Adds a point, and drops those that are not needed to go back to any moment since then. */
  public void add(Manifest taken, Instant keptSince, Location.Lock lock) throws IOException {
    Location parts = partsOfNext(taken.format());
    RestorePoints points = new RestorePoints(parts);
    points.add(taken);
    points.dropBefore(keptSince, lock);
    if (parts.equals(folder)) {
      return;
    }
    List<Instant> times =
        Stream.concat(points().stream(), Stream.of(taken)).map(Manifest::takenAt).toList();
    List<Layer> kept = new ArrayList<>();
    for (Layer layer : layers) {
      if (layer.format() >= taken.format()) {
        break;
      }
      Instant last = layer.listing().newest().map(Manifest::takenAt).orElse(Instant.MIN);
      if (layer.isEmpty()
          || times.stream().anyMatch(time -> time.isAfter(last) && time.isBefore(keptSince))) {
        new RestorePoints(layer.folder()).dropAll(lock);
      } else {
        new RestorePoints(layer.folder()).dropBefore(keptSince, lock);
        kept.add(layer);
      }
    }
    Optional<Manifest> earliest =
        kept.stream().findFirst().flatMap(layer -> layer.listing().newest());
    if (kept.isEmpty()) {
      taken.writeGroups(folder);
    } else if (earliest.isPresent()) {
      keepAtTheTop(groupsFile(earliest.get()));
    }
  }

  /** The earlier release needs its own point's groups there, while this one can do with them. */
  private void keepAtTheTop(Location groups) throws IOException {
    if (groups.isFile()) {
      String text = new String(groups.readAll(), UTF_8);
      if (!text.equals(groupsAtTheTop())) {
        folder.resolve(Manifest.GROUPS_FILE).replace(text.getBytes(UTF_8));
      }
    }
  }

  /**
   * The groups with which an operator is told to start a new cluster; empty if the file is gone.
   */
  public String groupsAtTheTop() throws IOException {
    Location top = folder.resolve(Manifest.GROUPS_FILE);
    return top.isFile() ? new String(top.readAll(), UTF_8) : "";
  }
}
