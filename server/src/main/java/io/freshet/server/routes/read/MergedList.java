package io.freshet.server.routes.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.wire.SortKey;
import io.freshet.server.http.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes one list of the hits of several searches. Scores of two collections do not compare, so the
 * list goes by each hit's rank in its own search, or by the keys that all are sorted by.
 */
final class MergedList {
  private static final String MERGE = "merge";
  private static final List<String> KEYS = List.of("by", "limit", "offset");
  private static final int USUAL_LIMIT = 10;

  /** Each search must find as many hits as the list is deep. */
  private static final int DEEPEST = 1000;

  /** The next hit of one search. */
  private record Head(int member, SeveralSearches.Answer answer, int rank) {
    SearchResult.Hit hit() {
      return answer.result().hits().get(rank);
    }
  }

  private final boolean isSorted;
  private final int offset;
  private final int limit;

  private MergedList(boolean isSorted, int offset, int limit) {
    this.isSorted = isSorted;
    this.offset = offset;
    this.limit = limit;
  }

  /** Removes the settings from a request; null if it asks for separate pages. */
  static @Nullable MergedList takeFrom(JsonNode request) {
    JsonNode merge = request instanceof ObjectNode object ? object.remove(MERGE) : null;
    if (merge == null || merge.isNull()) {
      return null;
    }
    for (String key : merge.propertyNames()) {
      if (!KEYS.contains(key)) {
        throw new InvalidInputException("merge: " + Names.unknown("key", key, KEYS));
      }
    }
    String by = merge.path("by").stringValue("");
    if (!by.equals("rank") && !by.equals("sort")) {
      throw new InvalidInputException("merge.by must be \"rank\" or \"sort\"");
    }
    int offset = count(merge, "offset", 0);
    int limit = count(merge, "limit", USUAL_LIMIT);
    if (offset + limit > DEEPEST) {
      throw new InvalidInputException(
          "merge: offset and limit may add up to " + DEEPEST + " at most");
    }
    return new MergedList(by.equals("sort"), offset, limit);
  }

  private static int count(JsonNode merge, String key, int usual) {
    JsonNode given = merge.path(key);
    if (merge.hasNonNull(key)
        && (!given.isInt() || given.intValue() < 0 || given.intValue() > DEEPEST)) {
      throw new InvalidInputException(
          "merge.%s must be a whole number from 0 to %d".formatted(key, DEEPEST));
    }
    return given.intValue(usual);
  }

  /** Has a search find all that the list may take from it. */
  void prepare(JsonNode member) {
    for (String key : List.of("limit", "offset", "after")) {
      if (member.hasNonNull(key)) {
        throw new InvalidInputException(
            "a search that is merged takes no " + key + "; give merge a limit and an offset");
      }
    }
    if (member instanceof ObjectNode search) {
      search.put("limit", offset + limit);
      if (isSorted) {
        search.put("sort_values", true);
      }
    }
  }

  /** The reply: the list, and then what each search says beside its hits. */
  Iterable<Consumer<JsonGenerator>> steps(
      List<SeveralSearches.Answer> answers, Consumer<JsonGenerator> rest) {
    return Reply.listSteps(
        "hits",
        Iterables.transform(
            merge(answers),
            head ->
                out -> {
                  out.writeStartObject()
                      .writeStringProperty("collection", head.answer().collection());
                  head.answer().result().writeHitProperties(out, head.hit());
                  out.writeEndObject();
                }),
        out -> {
          out.writeArrayPropertyStart("results");
          answers.forEach(answer -> writeRest(out, answer));
          rest.accept(out.writeEndArray());
        });
  }

  private static void writeRest(JsonGenerator out, SeveralSearches.Answer answer) {
    out.writeStartObject().writeArrayPropertyStart("hits").writeEndArray();
    // The list may have left out hits that lie before the search's own cursor.
    answer.result().withLagging(answer.staleness().shards()).withNext(null).writeRest(out);
    answer.staleness().writeSources(out);
    out.writeEndObject();
  }

  /** An item that two searches of one collection find is listed once, at its first place. */
  private List<Head> merge(List<SeveralSearches.Answer> answers) {
    Queue<Head> heads = new PriorityQueue<>(order(answers).thenComparingInt(Head::member));
    for (int member = 0; member < answers.size(); member++) {
      offer(heads, new Head(member, answers.get(member), 0));
    }
    Set<Map.Entry<String, ItemId>> listed = new HashSet<>();
    List<Head> list = new ArrayList<>();
    while (!heads.isEmpty() && list.size() < offset + limit) {
      Head head = heads.remove();
      if (listed.add(Map.entry(head.answer().collection(), head.hit().record().id()))) {
        list.add(head);
      }
      offer(heads, new Head(head.member(), head.answer(), head.rank() + 1));
    }
    return list.subList(Math.min(offset, list.size()), list.size());
  }

  private static void offer(Queue<Head> heads, Head next) {
    if (next.rank() < next.answer().result().hits().size()) {
      heads.add(next);
    }
  }

  private Comparator<Head> order(List<SeveralSearches.Answer> answers) {
    if (!isSorted) {
      return Comparator.comparingInt(Head::rank);
    }
    Set<List<SortKey>> orders =
        answers.stream()
            .map(answer ->
                answer.result().search().getSortList().stream()
                    .map(key -> key.toBuilder().clearField().build())
                    .toList())
            .collect(Collectors.toSet());
    if (orders.stream()
        .anyMatch(keys ->
            keys.isEmpty() || keys.stream().anyMatch(key -> key.getKind() == SortKey.Kind.SCORE))) {
      throw new InvalidInputException(
          "merge.by \"sort\" needs a sort by fields in every search. Scores do not compare, so merge those by \"rank\"");
    }
    if (orders.size() > 1) {
      throw new InvalidInputException(
          "merge.by \"sort\" needs sort keys of the same types and directions in every search");
    }
    return Comparator.comparing(
        head -> requireNonNull(head.hit().rank()).getKey(),
        ByteString.unsignedLexicographicalComparator());
  }
}
