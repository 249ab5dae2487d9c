package io.freshet.cli.backup;

import com.google.common.base.Strings;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.model.Fence;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import tools.jackson.databind.JsonNode;

/** Copies a cluster's pages into the files of a backup. */
record ShardCopier(FreshetClient client, Location folder) {
  static final Request START = Request.of("GET", "/v1/backup");
  static final int TRIES = 5;

  /** The cluster's history is not the one that the earlier run holds. */
  static final class DivergedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * @param cursor the last that its pages gave
   */
  record Copy(List<Manifest.Part> rows, List<Manifest.Part> state, String cursor) {}

  record Covered(int shard, JsonNode hashes, Copy copy) {
    boolean covers(JsonNode range) {
      return hashes.get("first").asLong() <= range.get("first").asLong()
          && range.get("last").asLong() <= hashes.get("last").asLong();
    }
  }

  /**
   * Copies every range of hashes once. A shard that is split meanwhile is copied again as its
   * halves, and the others' copies stand, so a run ends also while the cluster grows.
   *
   * @param base an earlier run of the shards of {@code start}, whose changes are left out
   * @return empty if the configuration changed meanwhile
   */
  Optional<List<Covered>> copyShards(JsonNode start, Optional<Manifest> base) throws IOException {
    List<Covered> done = new ArrayList<>();
    // A cluster of an earlier release would refuse the parameter.
    Request rows =
        Request.of("GET", "/v1/backup/rows")
            .with("format", start.has("format") ? Manifest.FORMAT : null);
    for (JsonNode now = start; now.get("configuration").equals(start.get("configuration")); ) {
      Fence through = Fence.parse(now.get("fence").asString());
      List<Callable<Optional<Covered>>> copies = new ArrayList<>();
      for (int at = 0; at < now.get("shards").size(); at++) {
        int shard = at;
        JsonNode hashes = now.get("shards").get(shard);
        Optional<Manifest> held = base.filter(_ -> hashes.equals(start.get("shards").path(shard)));
        if (done.stream().noneMatch(covered -> covered.covers(hashes))) {
          copies.add(() -> copyUnlessSplit(rows, shard, hashes, held, through.sequence(shard)));
        }
      }
      if (copies.isEmpty()) {
        return Optional.of(done);
      }
      InParallel.run(copies).forEach(covered -> covered.ifPresent(done::add));
      now = client.call(START);
    }
    return Optional.empty();
  }

  private Optional<Covered> copyUnlessSplit(
      Request rows, int shard, JsonNode hashes, Optional<Manifest> base, long through)
      throws IOException {
    long after = base.map(run -> Fence.parse(run.fence()).sequence(shard)).orElse(0L);
    String buildsOn = base.map(Manifest::cursors).map(cursors -> cursors.get(shard)).orElse(null);
    Copy copy =
        copyShard(
            rows.with("shard", shard)
                .with("after", Fence.of(shard, after))
                .with("builds_on", buildsOn)
                .with("through", Fence.of(shard, through)));
    return hashes.equals(client.call(START).get("shards").get(shard))
        ? Optional.of(new Covered(shard, hashes, copy))
        : Optional.empty();
  }

  /** Checkpoints, API keys and dead letters. */
  List<Manifest.Part> copyState() throws IOException {
    return copy(Request.of("GET", "/v1/backup/state")).state();
  }

  /** A shard's snapshot goes when its leader does. */
  private Copy copyShard(Request rows) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return copy(rows);
      } catch (FreshetException e) {
        if (!e.code().equals("conflict") || tries == TRIES) {
          throw e;
        }
      }
    }
  }

  private Copy copy(Request pages) throws IOException {
    try (PartFile rows = new PartFile(folder);
        PartFile state = new PartFile(folder)) {
      String from = null;
      while (true) {
        JsonNode page = client.call(pages.with("from", from));
        if (page.path("diverged").asBoolean(false)) {
          throw new DivergedException();
        }
        for (JsonNode line : page.path("lines")) {
          rows.add(line.stringValue());
        }
        for (JsonNode entry : page.get("state")) {
          state.add(entry.toString());
        }
        if (!page.path("next").isString()) {
          return new Copy(rows.finish(), state.finish(), Strings.nullToEmpty(from));
        }
        from = page.get("next").stringValue();
      }
    }
  }
}
