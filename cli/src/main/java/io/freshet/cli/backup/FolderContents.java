package io.freshet.cli.backup;

import static java.util.Objects.requireNonNull;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which collections a backup's folder holds beside {@code default}. That one lies at the top, where
 * every release looks, and each other has a folder of the same form under {@code collections}.
 *
 * @param collections the oldest first. Several have one name if that was dropped and used again
 */
record FolderContents(List<Held> collections) {
  static final String DEFAULT = CollectionId.DEFAULT.name();
  private static final String FILE = "collections.json";
  private static final Pattern FOLDER = Pattern.compile("[a-z0-9][a-z0-9_-]*(\\.[0-9]+)?");

  /**
   * @param folder its name, with a number after it if an earlier collection had that name
   * @param dropped whether the cluster no longer had it at the last run
   */
  record Held(String name, String id, String folder, boolean dropped) {
    static final Held OF_DEFAULT = new Held(DEFAULT, "", DEFAULT, false);

    Location in(Location backup) {
      return folder.equals(DEFAULT) ? backup : backup.resolve("collections").resolve(folder);
    }
  }

  /** A collection of the cluster. */
  record Present(String id, boolean isConfigured) {}

  static FolderContents read(Location folder) throws IOException {
    Location file = folder.resolve(FILE);
    if (!file.isFile()) {
      return new FolderContents(List.of());
    }
    try {
      FolderContents read = Json.MAPPER.readValue(file.readAll(), FolderContents.class);
      if (read.collections != null && read.collections.stream().allMatch(FolderContents::isWhole)) {
        return read;
      }
      throw damaged(file);
    } catch (JacksonException e) {
      throw damaged(file);
    }
  }

  private static InvalidInputException damaged(Location file) {
    return new InvalidInputException(
        file
            + " is damaged. Each folder under collections is a whole backup, so restore from that one, and name its --collection");
  }

  private static boolean isWhole(@Nullable Held held) {
    return held != null
        && held.name != null
        && held.id != null
        && held.folder != null
        && FOLDER.matcher(held.folder).matches();
  }

  /**
   * Notes the collections that a run is about to copy, so that no point is ever without its entry.
   *
   * @return by name, where each is to go
   */
  static Map<String, Location> note(
      Location folder, List<String> copied, Map<String, Present> cluster) throws IOException {
    FolderContents before = read(folder);
    String own = requireNonNull(cluster.get(DEFAULT)).id();
    if (!before.collections.stream().allMatch(held -> held.id().startsWith(own + "-"))
        || (!own.isEmpty()
            && new BackupFolder(folder)
                .newest()
                .filter(point -> !point.cluster().equals(own))
                .isPresent())) {
      throw new InvalidInputException(
          folder + " holds the backup of another cluster; use a new folder");
    }
    Set<String> ids = cluster.values().stream().map(Present::id).collect(Collectors.toSet());
    List<Held> all = new ArrayList<>();
    before.collections.forEach(
        held -> all.add(new Held(held.name, held.id, held.folder, !ids.contains(held.id))));
    Map<String, Location> places = new LinkedHashMap<>();
    for (String name : copied) {
      places.put(
          name,
          (name.equals(DEFAULT)
                  ? Held.OF_DEFAULT
                  : entryOf(name, requireNonNull(cluster.get(name)).id(), all))
              .in(folder));
    }
    if (!all.equals(before.collections)) {
      folder.resolve(FILE).replace(Json.MAPPER.writeValueAsBytes(new FolderContents(all)));
    }
    return places;
  }

  /** It adds one if there is none. */
  private static Held entryOf(String name, String id, List<Held> all) {
    return all.stream()
        .filter(held -> held.id.equals(id))
        .findAny()
        .orElseGet(() -> {
          long earlier = all.stream().filter(held -> held.name.equals(name)).count();
          all.add(new Held(name, id, earlier == 0 ? name : name + "." + (earlier + 1), false));
          return all.getLast();
        });
  }

  /** By name, {@code default} first. Release 0.6.0 has only that, and does not tell its id here. */
  static SequencedMap<String, Present> inCluster(FreshetClient client) {
    SequencedMap<String, Present> all = new LinkedHashMap<>(Map.of(DEFAULT, new Present("", true)));
    client
        .find(Request.of("GET", "/v1/collections"))
        .ifPresent(reply ->
            reply
                .path("collections")
                .forEach(one ->
                    all.put(
                        one.path("name").asString(),
                        new Present(
                            one.path("id").asString(), one.path("configuration").asLong() > 0))));
    return all;
  }

  /**
   * What a command prints for scripts: the first collection's result, and those of all if there are
   * others.
   */
  static JsonNode summary(SequencedMap<String, ObjectNode> results) {
    ObjectNode first = results.firstEntry().getValue().deepCopy();
    if (!results.keySet().equals(Set.of(DEFAULT))) {
      first.putObject("collections").setAll(results);
    }
    return first;
  }
}
