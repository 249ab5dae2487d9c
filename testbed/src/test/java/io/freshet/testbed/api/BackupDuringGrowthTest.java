package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.sources.JsonServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway of the test's own splits the newest shard whenever that is copied. */
class BackupDuringGrowthTest {
  private static final int HASHES = 12;

  private record Range(int first, int last) {}

  private final List<Range> shards = new ArrayList<>(List.of(new Range(0, HASHES - 1)));

  @Test
  void runEndsAndHoldsEachItemOnce(@TempDir Path folder) {
    try (JsonServer gateway =
        new JsonServer(request -> new JsonServer.Reply(200, answer(request.uri())))) {
      Caller.Run backup = new Caller(gateway.url()).command("backup", folder);
      assertThat(backup.out()).as(backup.err()).contains("A full backup of " + HASHES + " changes");
      assertThat(shards).hasSize(HASHES);
    }
  }

  private synchronized Object answer(String uri) {
    if (uri.startsWith("/v1/backup/rows")) {
      return rows(Integer.parseInt(uri.replaceAll(".*shard=(\\d+).*", "$1")));
    }
    String fence =
        IntStream.range(0, shards.size())
            .mapToObj(at -> at + ".1")
            .collect(Collectors.joining("_"));
    return Map.of(
        "cluster",
        "c",
        "configuration",
        1,
        "yaml",
        Caller.YAML,
        "fence",
        fence,
        "epoch",
        "",
        "shards",
        List.copyOf(shards),
        "state",
        List.of(),
        "partial",
        true,
        "history",
        "h");
  }

  private Object rows(int shard) {
    Range range = shards.get(shard);
    if (range.first() < range.last()) {
      shards.set(shard, new Range(range.first(), range.first()));
      shards.add(new Range(range.first() + 1, range.last()));
    }
    return Map.of("lines", List.of("{\"id\":\"" + range.first() + "\"}"), "state", List.of());
  }
}
