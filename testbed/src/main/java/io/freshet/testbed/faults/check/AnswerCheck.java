package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.history.Shown;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Judges one answer by itself: are its values real, and does it fit its question? */
final class AnswerCheck {
  private static final double ROUNDING = 1e-5;

  private final Ledger ledger;
  private final Findings findings;

  AnswerCheck(Ledger ledger, Findings findings) {
    this.ledger = ledger;
    this.findings = findings;
  }

  void check(Event.Read read, JsonNode json, List<Shown> records) {
    for (Shown shown : records) {
      for (Group group : Group.values()) {
        if (!isTrue(read, shown, group)) {
          findings.add(
              promiseOf(group), read + " has a wrong " + group.key() + ": " + shown.json());
        }
      }
    }
    Question question = read.question();
    if (question.kind() == Question.Kind.NEAR && !areScoredRight(question, records)) {
      findings.add(Promise.NEIGHBOURS, read + ": " + read.body());
    }
    if (question.kind() == Question.Kind.IMPORTED) {
      long current =
          records.stream().filter(hit -> hit.version(Group.CATALOG) >= question.rank()).count();
      if (current < question.items().size()) {
        findings.add(Promise.IMPORT, read + " shows only " + current + " of its rows");
      }
    }
    String flaw = question.isSearch() ? flaw(question, json, records) : null;
    if (flaw != null) {
      findings.add(Promise.TRUE_ANSWERS, read + " " + flaw + ": " + read.body());
    }
  }

  private static Promise promiseOf(Group group) {
    return switch (group) {
      case MODERATION, LABEL -> Promise.NOT_OLDER_THAN_ANNOUNCED;
      case COUNTER -> Promise.EXACT_COUNTERS;
      case CREATOR -> Promise.LINKS;
      case TOKENS, EMBEDDING -> Promise.DERIVED;
      case CATALOG, REGISTER, STORY, TABLE, TOPIC -> Promise.TRUE_ANSWERS;
    };
  }

  /** Registers are left to {@link NumberingCheck}. */
  boolean isTrue(Event.Read read, Shown shown, Group group) {
    boolean served = read.question().kind() != Question.Kind.STAGED;
    Lane lane = shown.lane(group);
    JsonNode cell = shown.cell(group);
    long version = shown.version(group);
    if (group == Group.REGISTER) {
      return true;
    }
    if (ledger.lacksTie(shown, group, read.end())) {
      return false;
    }
    if (group.isDerived() && Lane.version(shown.position(group)) != shown.version(Group.STORY)) {
      return false;
    }
    if (!served && lane.creator() != null && cell.has("owed")) {
      return true; // Staging keeps the former creator's value until the new one is read.
    }
    if (shown.position(group) > ledger.ceiling(lane, read.end())) {
      return false;
    }
    if (served && cell.has("pending")) {
      return (group == Group.LABEL || group == Group.TABLE || group.isDerived())
          && !cell.has("fields");
    }
    if (version == 0) {
      return !served || (group != Group.CATALOG && lane.creator() == null);
    }
    JsonNode written = group.fields(lane.source().item(), version, shown.isBulk(group));
    return !(served && group.canHide() && Group.hides(version))
        && (written.isEmpty()
            ? shown.fields(group).isEmpty()
            : shown.fields(group).equals(written));
  }

  private static boolean areScoredRight(Question question, List<Shown> hits) {
    double previous = Double.MAX_VALUE;
    for (Shown hit : hits) {
      double score = hit.json().path("score").asDouble(0);
      double[] shown =
          hit.fields(Group.EMBEDDING)
              .path("vector")
              .valueStream()
              .mapToDouble(JsonNode::asDouble)
              .toArray();
      double[] asked = question.vector();
      if (shown.length != asked.length
          || score > previous
          || Math.abs(score - dot(shown, asked) / Math.sqrt(dot(shown, shown) * dot(asked, asked)))
              > ROUNDING) {
        return false;
      }
      previous = score;
    }
    return true;
  }

  private static double dot(double[] a, double[] b) {
    return IntStream.range(0, a.length).mapToDouble(i -> a[i] * b[i]).sum();
  }

  private static @Nullable String flaw(Question question, JsonNode json, List<Shown> hits) {
    List<Item> items = hits.stream().map(Shown::item).toList();
    List<Long> ranks = hits.stream().map(hit -> hit.version(Group.CATALOG)).toList();
    if (json.has("partial")) {
      return "is partial, unasked";
    }
    if (new HashSet<>(items).size() < items.size()
        || !new HashSet<>(question.items()).containsAll(items)
        || !ranks.stream().allMatch(question::matches)
        || !hits.stream().allMatch(hit -> question.matchesTokens(hit.position(Group.TOKENS)))) {
      return "has a hit twice, or one that does not match";
    }
    long total = json.path("total").asLong(-1);
    if (question.kind() == Question.Kind.COUNT || question.kind() == Question.Kind.NEAR) {
      return null;
    }
    boolean top = question.kind() == Question.Kind.TOP;
    if (hits.size() != (top ? Math.min(total, Question.TOP_HITS) : total)) {
      return "counts other items than it returns";
    }
    if (question.kind() == Question.Kind.BY_IDS) {
      return null;
    }
    if (!ranks.equals(ranks.stream().sorted(Comparator.reverseOrder()).toList())) {
      return "is not sorted by the values that it shows";
    }
    if (question.kind() == Question.Kind.TREE && !hasBucketsOf(hits, json)) {
      return "has buckets unlike its hits";
    }
    return top || facetOf(hits).equals(facetOf(json)) ? null : "has facets unlike its hits";
  }

  private static boolean hasBucketsOf(List<Shown> hits, JsonNode answer) {
    return DashboardCheck.areBuckets(
        answer.at("/aggregations/origins/buckets"),
        "count",
        "/aggregations/ranks",
        hits.stream()
            .collect(
                Collectors.groupingBy(
                    hit -> hit.fields(Group.CATALOG).path("origin").asString(""),
                    Collectors.summarizingLong(hit -> hit.version(Group.CATALOG)))));
  }

  private static Map<String, Long> facetOf(List<Shown> hits) {
    return hits.stream()
        .map(hit -> hit.fields(Group.CATALOG).path("origin").asString(""))
        .collect(Collectors.groupingBy(origin -> origin, Collectors.counting()));
  }

  private static Map<String, Long> facetOf(JsonNode answer) {
    JsonNode buckets = answer.path("facets").path("catalog.origin").path("buckets");
    return buckets
        .valueStream()
        .collect(
            Collectors.toMap(
                bucket -> bucket.path("value").asString(),
                bucket -> bucket.path("count").asLong()));
  }
}
