package io.freshet.search.query.opensearch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.aggregate.Summary;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import io.freshet.search.query.request.SortKeys;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.TallyBucket;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One request to {@code _search}, over one or more collections. */
public final class OpenSearch {
  /** What a client asks of the reply's form. */
  public record Style(boolean typesKeys, boolean totalIsANumber) {}

  private record Hit(
      String collection,
      Translation asked,
      SearchResult page,
      SearchResult.Hit found,
      RankedItem rank) {}

  private final SequencedMap<String, Translation> translations = new LinkedHashMap<>();

  /**
   * @param collections by name, each with only the fields that the caller may read; at least one
   * @throws InvalidInputException naming what is wrong or not supported
   */
  public OpenSearch(
      JsonNode body, SequencedMap<String, Configuration> collections, long nowMillis) {
    List<Configuration> all = List.copyOf(collections.values());
    collections.forEach((name, own) ->
        translations.put(
            name, new Translation(new Input(body, ""), new Mapping(name, own, all, nowMillis))));
  }

  /** The search to send to one of the collections, in Freshet's own API. */
  public ObjectNode searchOf(String collection) {
    return requireNonNull(translations.get(collection)).search;
  }

  /**
   * The steps that write the properties {@code hits} and {@code aggregations}.
   *
   * @param results in the order of the collections
   * @param holds hears how much more heap the steps keep
   * @throws InvalidInputException if the aggregations have too many buckets
   */
  public Iterable<Consumer<JsonGenerator>> answer(
      List<SearchResult> results, Style style, LongConsumer holds) {
    Translation first = translations.firstEntry().getValue();
    List<Aggregation> aggregations =
        AggregationWriter.union(
            Lists.transform(results, one -> one.search().getAggregationsList()));
    TallyBucket summary =
        Summary.of(aggregations, results.stream().flatMap(one -> one.tallies().stream()).toList());
    holds.accept(Summary.bytesOf(summary));
    List<Hit> hits = page(results, first);
    Consumer<JsonGenerator> start =
        out -> {
          out.writeObjectPropertyStart("hits");
          writeTotal(out, results, first.mostCounted, style);
          out.writePOJOProperty(
              "max_score",
              hits.isEmpty() || !first.sorts.isByScoreAlone()
                  ? null
                  : hits.getFirst().found.score());
          out.writeArrayPropertyStart("hits");
        };
    Consumer<JsonGenerator> end =
        out -> {
          out.writeEndArray().writeEndObject();
          if (!first.shapes.isEmpty()) {
            out.writeObjectPropertyStart("aggregations");
            new AggregationWriter(out, style.typesKeys).write(first.shapes, aggregations, summary);
            out.writeEndObject();
          }
        };
    return Iterables.concat(
        List.of(start), Lists.transform(hits, hit -> out -> write(out, hit)), List.of(end));
  }

  private List<Hit> page(List<SearchResult> results, Translation first) {
    List<Hit> hits = new ArrayList<>();
    Streams.forEachPair(
        translations.entrySet().stream(),
        results.stream(),
        (asked, page) ->
            page.hits()
                .forEach(hit ->
                    hits.add(
                        new Hit(
                            asked.getKey(),
                            asked.getValue(),
                            page,
                            hit,
                            requireNonNull(hit.rank())))));
    if (results.size() == 1) {
      return hits;
    }
    Set<ByteString> collapsed = new HashSet<>();
    return hits.stream()
        .sorted(
            Comparator.comparing(
                hit -> hit.rank.getKey(), ByteString.unsignedLexicographicalComparator()))
        .filter(hit -> first.collapsedBy.isEmpty() || collapsed.add(hit.rank.getCollapseValue()))
        .skip(first.from)
        .limit(first.size)
        .toList();
  }

  public static long total(List<SearchResult> results) {
    return results.stream().mapToLong(one -> requireNonNullElse(one.total(), 0L)).sum();
  }

  private static void writeTotal(
      JsonGenerator out, List<SearchResult> results, int mostCounted, Style style) {
    long total = total(results);
    if (style.totalIsANumber) {
      out.writeNumberProperty("total", mostCounted < 0 ? -1 : total);
    } else if (mostCounted >= 0) {
      boolean isCut = total > mostCounted && mostCounted < Integer.MAX_VALUE;
      out.writeObjectPropertyStart("total");
      out.writeNumberProperty("value", isCut ? mostCounted : total)
          .writeStringProperty("relation", isCut ? "gte" : "eq");
      out.writeEndObject();
    }
  }

  private static void write(JsonGenerator out, Hit hit) {
    Translation asked = hit.asked;
    Configuration configuration = hit.page.configuration();
    out.writeStartObject()
        .writeStringProperty("_index", hit.collection)
        .writeStringProperty("_id", hit.found.record().id().toString());
    if (asked.sorts.showsScores()) {
      out.writeNumberProperty("_score", hit.found.score());
    } else {
      out.writeNullProperty("_score");
    }
    asked.source.write(out, configuration, hit.found.record());
    asked.collapsedBy.ifPresent(field -> writeCollapsed(out, field, hit.rank.getCollapseValue()));
    asked.highlights.ifPresent(marks -> marks.write(out, configuration, hit.found.highlights()));
    if (!asked.sorts.isByScoreAlone()) {
      asked.sorts.write(out, SortKeys.values(hit.page.search().getSortList(), hit.rank.getKey()));
    }
    out.writeEndObject();
  }

  private static void writeCollapsed(JsonGenerator out, NamedField field, ByteString value) {
    if (value.equals(SortKeys.NO_VALUE)) {
      return;
    }
    out.writeObjectPropertyStart("fields").writeArrayPropertyStart(field.name());
    if (field.spec().type() == FieldType.KEYWORD) {
      out.writeString(value.toStringUtf8());
    } else {
      long number = Longs.fromByteArray(value.toByteArray());
      switch (field.spec().type()) {
        case DOUBLE -> out.writeNumber(IndexFields.toDouble(number));
        case BOOLEAN -> out.writeBoolean(number != 0);
        case TIMESTAMP -> out.writeString(Instant.EPOCH.plus(number, ChronoUnit.MICROS).toString());
        default -> out.writeNumber(number);
      }
    }
    out.writeEndArray().writeEndObject();
  }

  /** Whether a name fits a pattern in which {@code *} stands for any text. */
  public static boolean fits(String pattern, String name) {
    return Mapping.fits(pattern, name);
  }

  /** The fields' types, by OpenSearch's names. */
  public static ObjectNode mappingOf(Configuration configuration) {
    ObjectNode mapping = Nodes.object();
    for (NamedField field : NamedField.all(configuration)) {
      String type =
          switch (field.spec().type()) {
            case TIMESTAMP -> "date";
            case VECTOR -> "float";
            case JSON -> "object";
            default -> field.spec().type().label();
          };
      mapping
          .withObjectProperty("properties")
          .withObjectProperty(field.group().name())
          .withObjectProperty("properties")
          .putObject(field.spec().name())
          .put("type", type);
    }
    return mapping;
  }
}
