package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Judges the answers of {@code /es}. Their buckets must be those of their hits, and no hit may be
 * older than an earlier answer showed it.
 */
final class DashboardCheck {
  private final Floors<String> shown = new Floors<>();
  private final Findings findings;

  DashboardCheck(Findings findings) {
    this.findings = findings;
  }

  /**
   * @param answers in the order of their starts
   */
  void check(List<Event.Dashboard> answers) {
    for (Event.Dashboard answer : answers) {
      shown.advanceTo(answer.start());
      if (answer.status() == 200) {
        judge(answer, JsonMapper.shared().readTree(answer.body()));
      } else if (!Event.asksForRetry(answer.status())) {
        findings.add(Promise.TRUE_ANSWERS, "a wrong refusal: " + answer);
      }
    }
  }

  private void judge(Event.Dashboard answer, JsonNode reply) {
    List<JsonNode> hits = reply.at("/hits/hits").valueStream().toList();
    List<Long> ranks = hits.stream().map(DashboardCheck::rank).toList();
    Map<String, LongSummaryStatistics> byOrigin =
        hits.stream()
            .collect(
                Collectors.groupingBy(
                    hit -> hit.at("/_source/catalog/origin").asString(),
                    Collectors.summarizingLong(DashboardCheck::rank)));
    if (hits.stream().map(DashboardCheck::name).distinct().count()
            != reply.at("/hits/total/value").asLong()
        || !ranks.equals(ranks.stream().sorted(Comparator.reverseOrder()).toList())
        || !areBuckets(
            reply.at("/aggregations/origins/buckets"), "doc_count", "/ranks", byOrigin)) {
      findings.add(Promise.TRUE_ANSWERS, "its hits, total and buckets disagree: " + answer);
    }
    for (JsonNode hit : hits) {
      if (rank(hit) < shown.get(name(hit)).position()) {
        findings.add(Promise.MONOTONIC, name(hit) + " goes back in " + answer);
      }
      shown.raise(name(hit), rank(hit), answer);
    }
  }

  /**
   * Whether they have just these keys and figures.
   *
   * @param count the name of a bucket's count
   * @param stats the path to a bucket's figures
   */
  static boolean areBuckets(
      JsonNode buckets, String count, String stats, Map<String, LongSummaryStatistics> byKey) {
    return buckets.size() == byKey.size()
        && buckets
            .valueStream()
            .allMatch(bucket -> {
              LongSummaryStatistics own = byKey.get(bucket.path("key").asString());
              return own != null
                  && bucket.path(count).asLong() == own.getCount()
                  && Stream.of("min", "max", "sum")
                      .map(figure -> bucket.at(stats).path(figure).asLong(-1))
                      .toList()
                      .equals(List.of(own.getMin(), own.getMax(), own.getSum()));
            });
  }

  private static String name(JsonNode hit) {
    return hit.path("_index").asString() + "/" + hit.path("_id").asString();
  }

  private static long rank(JsonNode hit) {
    return hit.at("/_source/catalog/rank").asLong();
  }
}
