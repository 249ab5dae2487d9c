package io.freshet.server.backup.job;

import io.freshet.control.Metadata;
import io.freshet.model.json.Json;
import io.freshet.server.jobs.Tally;
import io.freshet.sources.support.Stored;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A job in the control group. Only admins see this, since its texts may quote items.
 *
 * @param id tells it from earlier and later jobs of its name
 * @param input what it reads or writes, for the table of jobs
 * @param runner the one attempt that may act for it; empty before the first
 * @param end null while it runs
 */
public record StoredJob(
    String id, String input, JsonNode order, String runner, Said said, @Nullable End end) {
  static final String PREFIX = "backup/jobs/";

  /** As in a {@link Tally}. */
  public record Said(String step, List<String> notes, Map<String, String> waits) {
    static Said of(Tally tally) {
      return new Said(tally.read().step(), tally.notes(), tally.waits());
    }
  }

  /**
   * @param failure null if it ended well
   */
  public record End(Instant at, JsonNode result, @Nullable JobFailure failure) {}

  public static StoredJob of(String id, String input, Record order) {
    // As it will be read back, so that equal orders are equal trees.
    JsonNode tree = Json.readTree(Json.MAPPER.writeValueAsBytes(order));
    return new StoredJob(id, input, tree, "", Said.of(new Tally()), null);
  }

  static Stored<StoredJob> named(Metadata metadata, String name) {
    return new Stored<>(metadata, PREFIX + name, StoredJob.class);
  }

  public <T> T orderAs(Class<T> type) {
    return Json.MAPPER.treeToValue(order, type);
  }

  StoredJob with(String nextRunner, Said nextSaid, @Nullable End nextEnd) {
    return new StoredJob(id, input, order, nextRunner, nextSaid, nextEnd);
  }
}
