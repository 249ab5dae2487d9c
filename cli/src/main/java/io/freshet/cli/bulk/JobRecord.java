package io.freshet.cli.bulk;

import com.google.common.base.CharMatcher;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.client.Tokens;
import io.freshet.client.Version;
import io.freshet.client.WriteResult;
import io.freshet.model.json.Json;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a job has settled so far, and its copy in the cluster. */
final class JobRecord {
  private final FreshetClient client;
  private final FreshetClient hasty;
  private final String name;
  private final String group;
  private final String input;
  private final Map<WriteResult.Outcome, Long> outcomes = new EnumMap<>(WriteResult.Outcome.class);
  private final Tokens tokens = new Tokens();
  private @Nullable Version lostTo;
  private @Nullable String reload;

  /**
   * Takes up where an earlier run of the job stopped, unless that one finished.
   *
   * @param hasty gives up soon, for the last word of a run that may have lost its cluster
   */
  JobRecord(FreshetClient client, FreshetClient hasty, String name, String group, String input) {
    this.hasty = hasty;
    this.client = client;
    this.name = name;
    this.group = group;
    this.input = input;
    client
        .find(Request.of("GET", "/v1/jobs/%s", name))
        .filter(job -> !job.path("state").asString().equals("done"))
        .ifPresent(job -> {
          job.path("outcomes")
              .forEachEntry((outcome, count) ->
                  outcomes.put(
                      WriteResult.Outcome.valueOf(outcome.toUpperCase(Locale.ROOT)),
                      count.asLong()));
          tokens.add(job.path("token").stringValue(null));
          reload = job.path("reload").stringValue(null);
        });
  }

  String name() {
    return name;
  }

  String group() {
    return group;
  }

  /** A resumed job keeps its reload, since the rows that it skips were marked under that. */
  String reloadOr(Supplier<String> begin) {
    if (reload == null) {
      reload = begin.get();
    }
    return reload;
  }

  /** How many rows, from the start of the input, have their final outcome. */
  long rows() {
    return outcomes.values().stream().mapToLong(Long::longValue).sum();
  }

  long failures() {
    return outcomes.entrySet().stream()
        .filter(count -> count.getKey().isFailure())
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  long count(WriteResult.Outcome outcome) {
    return outcomes.getOrDefault(outcome, 0L);
  }

  /** The stored version that this run's first losing or conflicting row met. */
  @Nullable Version lostTo() {
    return lostTo;
  }

  /** What a search waits for to see those rows. */
  @Nullable String token() {
    return tokens.merged();
  }

  /** How many shards have taken its rows. */
  int shards() {
    String token = token();
    return token == null ? 0 : 1 + CharMatcher.is('_').countIn(token);
  }

  void settle(WriteResult result) {
    outcomes.merge(result.outcome(), 1L, Long::sum);
    tokens.add(result.token());
    if (lostTo == null
        && (result.outcome() == WriteResult.Outcome.SUPERSEDED
            || result.outcome() == WriteResult.Outcome.CONFLICT)) {
      lostTo = result.version();
    }
  }

  void reportStart() {
    send(report(0).put("start", true));
  }

  /** Says whether the job should go on, which it should not once someone has cancelled it. */
  boolean reportProgress(double progress) {
    return !send(report(progress)).path("state").asString().equals("cancelled");
  }

  void reportFailure(double progress, RuntimeException cause) {
    try {
      hasty.command(request(report(progress).put("error", String.valueOf(cause.getMessage()))));
    } catch (FreshetException unreachable) {
      // The cluster marks the job as failed by itself, once it has been silent for a while.
      cause.addSuppressed(unreachable);
    }
  }

  /** Gives the finished job as the API shows it. */
  JsonNode reportDone() {
    return send(report(1).put("done", true));
  }

  private ObjectNode report(double progress) {
    ObjectNode report =
        Json.MAPPER
            .createObjectNode()
            .put("group", group)
            .put("input", input)
            .put("rows", rows())
            .put("progress", progress)
            .put("token", token());
    // A cluster of an earlier release refuses the key, even as null.
    if (reload != null) {
      report.put("reload", reload);
    }
    ObjectNode counts = report.putObject("outcomes");
    outcomes.forEach(
        (outcome, count) -> counts.put(outcome.name().toLowerCase(Locale.ROOT), count));
    return report;
  }

  private JsonNode send(ObjectNode report) {
    return client.command(request(report));
  }

  private Request request(ObjectNode report) {
    return Request.of("PUT", "/v1/jobs/%s", name).withJson(report);
  }
}
