package io.freshet.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which folders of a backup a restore loads, and into which collections.
 *
 * @param at no later point is restored; null for the newest
 * @param notes hears what is left out
 */
record RestoreChoice(Location folder, @Nullable Instant at, Consumer<String> notes) {
  /** All that the folder holds, by the names of their folders. */
  Map<String, Location> all() throws IOException {
    Map<String, Location> all = new LinkedHashMap<>();
    for (FolderContents.Held held : held()) {
      all.put(held.folder(), held.in(folder));
    }
    return all;
  }

  /**
   * By the name that each gets in the cluster, the folders to restore.
   *
   * @param named empty for all that the cluster had at the last backup
   * @param from what to restore into the one that is named, if that has another name in the backup
   */
  Map<String, Location> chosen(List<String> named, @Nullable String from) throws IOException {
    if (from != null && named.size() != 1) {
      throw new InvalidInputException("--from needs one --collection to restore into");
    }
    List<FolderContents.Held> held = held();
    Map<String, Location> chosen = new LinkedHashMap<>();
    for (String name : named) {
      // The only collection of a backup may be restored under any name.
      chosen.put(
          name,
          (from == null && named.size() == 1 && held.size() == 1
                  ? held.getFirst()
                  : find(requireNonNullElse(from, name), held))
              .in(folder));
    }
    for (FolderContents.Held one : named.isEmpty() ? held : List.<FolderContents.Held>of()) {
      if (one.dropped()) {
        notes.accept(
            "The collection %s is left out, since it had been dropped by the last backup. To get it, restore %s with --collection."
                .formatted(one.name(), one.in(folder)));
      } else if (at != null && held.size() > 1 && !hasPoint(one)) {
        notes.accept(
            "The collection %s is left out, since it has no point from %s or earlier."
                .formatted(one.name(), at));
      } else {
        chosen.put(one.name(), one.in(folder));
      }
    }
    if (chosen.isEmpty()) {
      throw new InvalidInputException(
          "no collection of " + folder + " is left to restore; see --list");
    }
    return chosen;
  }

  /** Of several of one name, the last that has a point to restore. */
  private FolderContents.Held find(String name, List<FolderContents.Held> held) throws IOException {
    List<FolderContents.Held> ofName =
        held.reversed().stream().filter(one -> one.name().equals(name)).toList();
    if (ofName.isEmpty()) {
      throw new InvalidInputException(
          folder
              + ": "
              + Names.unknown(
                  "collection",
                  name,
                  held.stream().map(FolderContents.Held::name).distinct().toList()));
    }
    for (FolderContents.Held one : ofName) {
      // Without a time, a dropped one must not stand in for a successor whose first backup failed.
      if (at == null || hasPoint(one)) {
        return one;
      }
    }
    return ofName.getFirst();
  }

  private boolean hasPoint(FolderContents.Held one) throws IOException {
    return new BackupFolder(one.in(folder))
        .points().stream().anyMatch(point -> at == null || !point.takenAt().isAfter(at));
  }

  private List<FolderContents.Held> held() throws IOException {
    List<FolderContents.Held> held = new ArrayList<>(FolderContents.read(folder).collections());
    if (held.isEmpty() || new BackupFolder(folder).newest().isPresent()) {
      held.addFirst(FolderContents.Held.OF_DEFAULT);
    }
    return held;
  }
}
