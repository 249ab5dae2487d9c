package io.freshet.cli.files;

import io.freshet.model.InvalidInputException;
import io.freshet.storage.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the files that hold a folder's rows. A table's folder also keeps files that the table has
 * replaced, so there its log decides.
 */
public final class DataFiles {
  private static final String HUDI = ".hoodie";
  private static final String ICEBERG = "metadata";

  private DataFiles() {}

  /** The file itself, or those under a folder in the order of their names. */
  public static List<Location> under(Location path, List<Column> columns) throws IOException {
    if (!isVisibleFolder(path)) {
      if (!path.exists()) {
        throw new InvalidInputException("there is no file or folder " + path);
      }
      return List.of(path.pinned());
    }
    Location root = path.real();
    List<Location> folders = new ArrayList<>();
    Set<Location> innerFolders = new HashSet<>();
    // The folder may be one partition of a table.
    for (Location above = root; above != null; above = above.parent()) {
      folders.add(above);
      for (String name : List.of(DeltaLog.FOLDER, HUDI, ICEBERG)) {
        if (isVisibleFolder(above.resolve(name))) {
          innerFolders.add(above.resolve(name));
        }
      }
    }
    NavigableSet<Location> files = new TreeSet<>();
    Map<Location, Location> listed = new HashMap<>();
    for (Location entry : root.tree()) {
      boolean counts = !isBookkeeping(entry.below(root));
      if (entry.isFolder()) {
        innerFolders.add(entry);
        if (counts) {
          folders.add(entry);
        }
      } else if (entry.isFile()) {
        listed.put(entry, entry);
        if (counts) {
          files.add(entry);
        }
      }
    }
    NavigableSet<Location> plain = new TreeSet<>(files);
    for (Location folder : folders) {
      if (innerFolders.contains(folder.resolve(DeltaLog.FOLDER))) {
        files.removeIf(file -> file.isWithin(folder));
        plain.removeIf(file -> file.isWithin(folder));
        DeltaLog.presentFiles(folder, columns, listed.keySet()).stream()
            .filter(file -> file.isWithin(root))
            .forEach(file -> files.add(listed.getOrDefault(file, file)));
      } else if (innerFolders.contains(folder.resolve(HUDI))
          || (innerFolders.contains(folder.resolve(ICEBERG)) && isIceberg(folder))) {
        throw unreadable(folder, "an Iceberg or Hudi table, which keeps replaced rows too");
      }
    }
    SparkCommits.requireCommitted(plain);
    if (files.isEmpty()) {
      throw new InvalidInputException("the folder " + path + " holds no files");
    }
    return files.stream()
        .map(file -> path.equals(root) ? file : path.resolve(file.below(root)))
        .toList();
  }

  /** A user may be allowed to read an export, and not to look around it. */
  private static boolean isVisibleFolder(Location place) throws IOException {
    try {
      return place.isFolder();
    } catch (AccessDeniedException e) {
      return false;
    }
  }

  static List<Location> visibleIn(Location folder) throws IOException {
    try {
      return folder.list();
    } catch (AccessDeniedException e) {
      return List.of();
    }
  }

  static InvalidInputException unreadable(Location table, String what) {
    return new InvalidInputException(
        table + " is " + what + ". Export its rows to plain files, and import those");
  }

  private static boolean isIceberg(Location folder) throws IOException {
    return visibleIn(folder.resolve(ICEBERG)).stream()
        .anyMatch(file -> file.name().endsWith(".metadata.json"));
  }

  /** Such as {@code _SUCCESS}, {@code .part-0.crc} and all under {@code _temporary}. */
  private static boolean isBookkeeping(String names) {
    return Stream.of(names.split("/"))
        .anyMatch(name -> name.startsWith(".") || name.startsWith("_"));
  }
}
