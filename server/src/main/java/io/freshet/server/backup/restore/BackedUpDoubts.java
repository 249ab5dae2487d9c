package io.freshet.server.backup.restore;

import com.google.common.collect.Iterables;
import io.freshet.model.config.Configuration;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.folder.PartReader;
import io.freshet.sources.SourceBackups;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The doubts of a point that will keep its restored cluster closed. */
public final class BackedUpDoubts {
  private BackedUpDoubts() {}

  /** Each with its remedy. The part that a run writes first has them. */
  public static List<String> read(Location folder, Manifest point)
      throws IOException, InterruptedException {
    List<JsonNode> gaps = new ArrayList<>();
    Map<String, JsonNode> reads = new HashMap<>();
    for (Manifest.Part part : Iterables.limit(point.state(), 1)) {
      new PartReader(folder, part)
          .readLines(batch ->
              PartLoader.entries(batch)
                  .forEach(entry -> {
                    if (entry.holdsGap()) {
                      gaps.add(entry.value());
                    } else if (entry.holdsFirstRead()) {
                      reads.put(entry.name(), entry.value());
                    }
                  }));
    }
    return SourceBackups.obstaclesAmong(gaps, reads, Configuration.parse(point.yaml()));
  }
}
