package io.freshet.cli.bulk;

import io.freshet.cli.CommandException;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Withdraws the values that a complete import lacks. */
final class Completion {
  private final FreshetClient client;
  private final String reload;
  private final Request sweep;
  private final boolean approved;
  private final boolean isDated;

  /** How many values the group had before the import; null if an earlier run has begun that. */
  private final @Nullable Long valuesBefore;

  private String summary = "";

  /**
   * @param fence from before the export; null if the user has none
   * @param age of the files, and not their time, since the cluster has another clock
   * @param version as JSON, if all rows have the same
   */
  Completion(
      FreshetClient client,
      JobRecord job,
      @Nullable String fence,
      Duration age,
      @Nullable String version,
      boolean approved) {
    this.client = client;
    this.approved = approved;
    reload =
        job.reloadOr(() ->
            client
                .call(
                    Request.of("POST", "/v1/reloads")
                        .safeToRepeat()
                        .with("fence", fence)
                        .with("age_ms", age.toMillis()))
                .path("reload")
                .asString());
    sweep =
        Request.of("POST", "/v1/sweep")
            .safeToRepeat()
            .with("group", job.group())
            .with("reload", reload)
            .with("version", version);
    isDated = fence != null || version != null;
    valuesBefore = approved || job.rows() > 0 ? null : valuesIn(pass("none"));
  }

  String reload() {
    return reload;
  }

  /** What the sweep did; empty if there was none. */
  String summary() {
    return summary;
  }

  /**
   * Returns once the withdrawals are searchable. It throws if any need a yes that was not given.
   */
  void sweep() {
    Map<String, Long> found = approved ? Map.of() : pass("none");
    long imported = found.getOrDefault("missing_imported", 0L);
    long others = found.getOrDefault("missing_other", 0L);
    long kept = found.getOrDefault("kept", 0L);
    if (lacksMost(imported + others, kept)
        || found.getOrDefault("missing_of_items", 0L) > found.getOrDefault("kept_of_items", 0L)) {
      throw new CommandException(
          "the rows are imported, but nothing was withdrawn: the input lacks %,d of the group's %,d values. If that is right, run the command again with --yes"
              .formatted(imported + others, valuesBefore == null ? valuesIn(found) : valuesBefore));
    }
    Map<String, Long> done = pass(others == 0 ? "all" : "imported");
    client.awaitSearchable(client.call(Request.of("GET", "/v1/fence")).path("token").asString());
    if (!isDated
        && done.getOrDefault("missing_other", 0L) > 0
        && (others > 0 || pass("none").getOrDefault("missing_other", 0L) > 0)) {
      throw new CommandException(
          "the rows are imported, but the input lacks %,d values that a request or a connector wrote. They were kept, since they may be newer than it. To withdraw them, run `freshet fence`, export again, and give --fence and --yes"
              .formatted(done.get("missing_other")));
    }
    if (others > 0) {
      throw new CommandException(
          "the rows are imported, and %,d values of earlier imports were withdrawn. The input also lacks %,d that a request or a connector wrote. To withdraw those too, run the command again with --yes"
              .formatted(imported, others));
    }
    summary = describe(done);
  }

  /**
   * Rows that this import has added, perhaps under misspelt ids, make up for none that it lacks.
   */
  private boolean lacksMost(long missing, long kept) {
    return 2 * missing > Objects.requireNonNullElse(valuesBefore, kept);
  }

  private static long valuesIn(Map<String, Long> counts) {
    return Stream.of("kept", "missing_imported", "missing_other")
        .mapToLong(key -> counts.getOrDefault(key, 0L))
        .sum();
  }

  /** Adds up the counts of all pages. */
  private Map<String, Long> pass(String withdraw) {
    Map<String, Long> counts = new HashMap<>();
    String cursor = null;
    do {
      JsonNode page = client.call(sweep.with("withdraw", withdraw).with("cursor", cursor));
      page.propertyStream()
          .filter(count -> count.getValue().isNumber())
          .forEach(count -> counts.merge(count.getKey(), count.getValue().asLong(), Long::sum));
      cursor = page.path("cursor").stringValue(null);
    } while (cursor != null);
    return counts;
  }

  private static String describe(Map<String, Long> counts) {
    long missing =
        counts.getOrDefault("missing_imported", 0L) + counts.getOrDefault("missing_other", 0L);
    long takedowns = counts.getOrDefault("takedowns", 0L);
    return "Withdrew %,d values that the input lacks.".formatted(missing)
        + (takedowns == 0
            ? ""
            : " %,d takedowns that it lacks still stand; to lift one, write its row with a value that does not hide."
                .formatted(takedowns))
        + describeGaps(counts);
  }

  private static String describeGaps(Map<String, Long> counts) {
    if (counts.getOrDefault("open_gaps", 0L) > 0) {
      return " The group's gap stays open, because the export is not known to be from after it. Run `freshet fence`, and export again.";
    }
    return counts.getOrDefault("ended_gaps", 0L) == 0 ? "" : " The group's gap has ended.";
  }
}
