package io.freshet.server.backup.restore;

import static java.util.Objects.requireNonNull;

import io.freshet.model.json.Json;
import io.freshet.server.backup.folder.PartReader;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.backup.take.BackupState;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sends one part to the cluster, from the command or from a node.
 *
 * @param folder where the point's parts lie
 */
public record PartLoader(Location folder, Portion.Sink sink) {
  /**
   * Loads all but the API keys.
   *
   * @param counts whether a line of rows is to be loaded
   * @param reach is told how many cells or lines of rows are in
   */
  public Refused load(PointLoader.Item item, Predicate<byte[]> counts, Movers.Reach reach)
      throws IOException, InterruptedException {
    AtomicReference<Refused> refused = new AtomicReference<>(Refused.NONE);
    AtomicLong lines = new AtomicLong();
    PartReader.Taker<Portion> send =
        portion -> {
          Portion.Receipt receipt = sink.write(portion);
          refused.accumulateAndGet(receipt.refused(), Refused::and);
          reach.accept(lines.addAndGet(receipt.lines()));
        };
    PartReader part = new PartReader(folder, item.part());
    if (item.ofState()) {
      part.readLines(batch ->
          send.take(
              new Portion(
                  null, null, entries(batch).filter(entry -> !entry.holdsApiKey()).toList())));
    } else if (part.holdsBlocks()) {
      part.readBlocks(block -> send.take(new Portion(block, null, null)));
    } else {
      part.readLines(
          batch -> send.take(new Portion(null, batch.stream().filter(counts).toList(), null)));
    }
    return requireNonNull(refused.get());
  }

  static Stream<BackupState.Entry> entries(List<byte[]> lines) {
    return lines.stream().map(line -> Json.MAPPER.readValue(line, BackupState.Entry.class));
  }
}
