package io.freshet.cli.backup;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.folder.PartReader;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The deletes in a backup of 0.2.0 or earlier. There a tombstone came with no cells, so an older
 * run's line would pass for a takedown that came after the delete.
 */
final class LaterDeletes {
  /** A stored value may be as deep as a line may be elsewhere. */
  private static final JsonMapper DEEP = JsonMapper.shared();

  /** For each id, the last run that deleted it. */
  private final Map<String, Integer> deletedIn = new HashMap<>();

  private final Configuration configuration;

  LaterDeletes(Location parts, Manifest point) throws IOException, InterruptedException {
    configuration = Configuration.parse(point.yaml());
    for (int at = 1; !point.hasMarks() && at < point.runs().size(); at++) {
      int run = at;
      for (Manifest.Part part : point.runs().get(run)) {
        new PartReader(parts, part)
            .readLines(lines ->
                lines.stream()
                    .map(DEEP::readTree)
                    .filter(line -> line.has("delete"))
                    .forEach(line -> deletedIn.put(line.path("id").asString(""), run)));
      }
    }
  }

  /** Whether a run's line still counts. A parent may share its name with a deleted item. */
  boolean spare(int run, byte[] text) {
    if (deletedIn.isEmpty()) {
      return true;
    }
    JsonNode line = DEEP.readTree(text);
    GroupSpec group = configuration.group(line.path("group").asString(""));
    return line.has("delete")
        || deletedIn.getOrDefault(line.path("id").asString(""), 0) <= run
        || (group != null && group.link() != null);
  }
}
