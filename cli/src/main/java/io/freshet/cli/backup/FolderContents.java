package io.freshet.cli.backup;

import com.google.common.collect.Sets;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which collections a backup's folder holds beside {@code default}. That one lies at the top, where
 * every release looks, and each other has a folder of the same form under {@code collections}.
 *
 * @param dropped those of them that the cluster no longer had at the last run
 */
record FolderContents(SortedSet<String> collections, SortedSet<String> dropped) {
  static final String DEFAULT = CollectionId.DEFAULT.name();
  private static final String FILE = "collections.json";

  static FolderContents read(Location folder) throws IOException {
    Location file = folder.resolve(FILE);
    if (!file.isFile()) {
      return new FolderContents(new TreeSet<>(), new TreeSet<>());
    }
    try {
      FolderContents read = Json.MAPPER.readValue(file.readAll(), FolderContents.class);
      read.collections.forEach(CollectionId::checkName);
      return read;
    } catch (JacksonException e) {
      throw new InvalidInputException(
          file + " is damaged. Remove it, and name each collection with --collection");
    }
  }

  /**
   * Notes the collections that a run is about to copy, so that no point is ever without its entry.
   */
  static void note(Location folder, List<String> copied, Set<String> existing) throws IOException {
    FolderContents before = read(folder);
    SortedSet<String> all = new TreeSet<>(before.collections);
    all.addAll(copied);
    all.remove(DEFAULT);
    FolderContents after = new FolderContents(all, new TreeSet<>(Sets.difference(all, existing)));
    if (!after.equals(before)) {
      folder.resolve(FILE).replace(Json.MAPPER.writeValueAsBytes(after));
    }
  }

  static Location folderOf(Location folder, String collection) {
    return collection.equals(DEFAULT) ? folder : folder.resolve("collections").resolve(collection);
  }

  /**
   * By name, whether each collection of the cluster has a configuration. Release 0.6.0 has only
   * one.
   */
  static SequencedMap<String, Boolean> inCluster(FreshetClient client) {
    SequencedMap<String, Boolean> all = new LinkedHashMap<>(Map.of(DEFAULT, true));
    client
        .find(Request.of("GET", "/v1/collections"))
        .ifPresent(reply ->
            reply
                .path("collections")
                .forEach(one ->
                    all.put(one.path("name").asString(), one.path("configuration").asLong() > 0)));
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
