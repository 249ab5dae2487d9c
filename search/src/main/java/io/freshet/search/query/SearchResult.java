package io.freshet.search.query;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import io.freshet.model.Cut;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.RecordWriter;
import io.freshet.search.query.aggregate.Summary;
import io.freshet.search.query.aggregate.SummaryJson;
import io.freshet.search.query.execute.fetch.RecordFetcher;
import io.freshet.search.query.request.NamedField;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.request.SortKeys;
import io.freshet.search.query.wire.Explanation;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Highlight;
import io.freshet.search.query.wire.Page;
import io.freshet.search.query.wire.Piece;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.TallyBucket;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The answer to a search.
 *
 * @param cut where every shard was read
 * @param next the cursor of the following page, if there may be one
 * @param total how many items match, if that was asked
 * @param missingShards what a partial answer lacks; empty for a whole one
 * @param laggingShards shards whose cut is far behind, or cannot move for lack of nodes
 * @param provisionalScores whether another node might rank differently at this cut
 * @param suggestion the query in a likelier spelling, if one was asked for and found
 * @param tallies what the nodes found for the aggregations of the search, not yet merged
 */
public record SearchResult(
    Configuration configuration,
    Cut cut,
    List<Hit> hits,
    @Nullable String next,
    @Nullable Long total,
    List<Facet> facets,
    List<Integer> missingShards,
    List<Integer> laggingShards,
    boolean provisionalScores,
    @Nullable String suggestion,
    Profile profile,
    Search search,
    List<TallyBucket> tallies) {

  private static final Piece BETWEEN_FRAGMENTS = Piece.newBuilder().setText("…").build();

  /**
   * @param record holds only the fields that the request chose
   * @param rank its key, if the search asked for sort values
   */
  public record Hit(
      ItemRecord record,
      float score,
      List<Highlight> highlights,
      @Nullable Explanation explanation,
      @Nullable RankedItem rank) {}

  /**
   * @param exact false if a count may be too low, because some node held too many values to send
   */
  public record Facet(NamedField field, List<Bucket> buckets, boolean exact) {}

  /** The matching items that hold one value, or a number in [from, to). A null end is open. */
  public record Bucket(
      @Nullable Object value, @Nullable Object from, @Nullable Object to, long count) {}

  static SearchResult of(SearchRequest request, Page page) {
    // Decoded as they are read, so that the loop never copies a large page.
    List<Hit> hits =
        new AbstractList<>() {
          @Override
          public Hit get(int at) {
            FetchedItem record = page.getRecords(at);
            return new Hit(
                RecordFetcher.decode(record),
                page.getScores(at),
                record.getHighlightsList(),
                page.getExplanationsCount() == 0 ? null : page.getExplanations(at),
                page.getRanksCount() == 0 ? null : page.getRanks(at));
          }

          @Override
          public int size() {
            return page.getRecordsCount();
          }
        };
    return new SearchResult(
        request.configuration(),
        Cut.of(page.getCutList()),
        hits,
        Strings.emptyToNull(page.getNext()),
        request.search().getCount() ? page.getTotal() : null,
        FacetMerger.merge(request.facets(), page.getCountsList()),
        page.getMissingShardsList(),
        page.getLaggingShardsList(),
        page.getProvisionalScores(),
        Strings.emptyToNull(page.getSuggestion()),
        new Profile(page, request.search().getProfile()),
        request.search(),
        page.getTalliesList());
  }

  /** The same, with further shards that lag. */
  public SearchResult withLagging(List<Integer> shards) {
    if (shards.isEmpty()) {
      return this;
    }
    List<Integer> all =
        Stream.concat(laggingShards.stream(), shards.stream()).distinct().sorted().toList();
    return with(next, all, tallies);
  }

  public SearchResult withNext(@Nullable String cursor) {
    return with(cursor, laggingShards, tallies);
  }

  private SearchResult with(
      @Nullable String cursor, List<Integer> lagging, List<TallyBucket> found) {
    return new SearchResult(
        configuration,
        cut,
        hits,
        cursor,
        total,
        facets,
        missingShards,
        lagging,
        provisionalScores,
        suggestion,
        profile,
        search,
        found);
  }

  /** Writes one element of the reply's array of hits. */
  public void writeHit(JsonGenerator out, Hit hit) {
    writeHitProperties(out.writeStartObject(), hit);
    out.writeEndObject();
  }

  public void writeHitProperties(JsonGenerator out, Hit hit) {
    RecordWriter.writeRecordProperties(out, configuration, hit.record());
    writeHidden(out, hit.record());
    out.writeNumberProperty("score", hit.score());
    writeHighlights(out, hit.highlights());
    if (hit.rank() != null) {
      writeSortValues(out, hit.rank());
    }
    if (hit.explanation() != null) {
      new ExplanationJson(out, configuration).write(hit.explanation());
    }
  }

  private void writeSortValues(JsonGenerator out, RankedItem rank) {
    out.writeArrayPropertyStart("sort_values");
    for (Object value : SortKeys.values(search.getSortList(), rank.getKey())) {
      out.writePOJO(value instanceof Instant time ? time.toString() : value);
    }
    out.writeEndArray();
  }

  /**
   * The same, with one tally: the aggregations as they are shown. Making that may take long, so it
   * is not for the loop.
   *
   * @throws InvalidInputException if they have too many buckets
   */
  public SearchResult summarized() {
    return with(next, laggingShards, List.of(Summary.of(search.getAggregationsList(), tallies)));
  }

  /**
   * Writes the reply's other properties. A result with aggregations must be {@link #summarized}.
   */
  public void writeRest(JsonGenerator out) {
    if (total != null) {
      out.writeNumberProperty("total", total);
    }
    writeFacets(out);
    if (search.getAggregationsCount() > 0) {
      SummaryJson.write(out, search.getAggregationsList(), Iterables.getOnlyElement(tallies));
    }
    if (suggestion != null) {
      out.writeStringProperty("suggestion", suggestion);
    }
    if (next != null) {
      out.writeStringProperty("next", next);
    }
    out.writeStringProperty("cut", cut.toString(configuration.epoch()));
    writeShards(out, "partial", "missing_shards", missingShards);
    writeLagging(out, laggingShards);
    if (provisionalScores) {
      out.writeBooleanProperty("provisional_scores", true);
    }
  }

  private void writeHighlights(JsonGenerator out, List<Highlight> highlights) {
    if (highlights.isEmpty()) {
      return;
    }
    out.writeObjectPropertyStart("highlights");
    for (Map.Entry<FieldId, Collection<Highlight>> field :
        Multimaps.index(highlights, Highlight::getField).asMap().entrySet()) {
      out.writeArrayPropertyStart(NamedField.of(configuration, field.getKey()).name());
      List<Piece> pieces = new ArrayList<>();
      for (Highlight fragment : field.getValue()) {
        if (!pieces.isEmpty()) {
          pieces.add(BETWEEN_FRAGMENTS);
        }
        pieces.addAll(fragment.getPiecesList());
      }
      for (Piece piece : pieces) {
        out.writeStartObject();
        out.writeStringProperty("text", piece.getText());
        out.writeBooleanProperty("match", piece.getMatch());
        out.writeEndObject();
      }
      out.writeEndArray();
    }
    out.writeEndObject();
  }

  private void writeFacets(JsonGenerator out) {
    if (facets.isEmpty()) {
      return;
    }
    out.writeObjectPropertyStart("facets");
    for (Facet facet : facets) {
      out.writeObjectPropertyStart(facet.field().name());
      out.writeArrayPropertyStart("buckets");
      for (Bucket bucket : facet.buckets()) {
        out.writeStartObject();
        writeValue(out, "value", facet.field(), bucket.value());
        writeValue(out, "from", facet.field(), bucket.from());
        writeValue(out, "to", facet.field(), bucket.to());
        out.writeNumberProperty("count", bucket.count());
        out.writeEndObject();
      }
      out.writeEndArray();
      out.writeBooleanProperty("exact", facet.exact());
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  private static void writeValue(
      JsonGenerator out, String name, NamedField field, @Nullable Object value) {
    if (value != null) {
      out.writeName(name);
      RecordWriter.writeValue(out, field.spec(), value);
    }
  }

  public static void writeHidden(JsonGenerator out, ItemRecord record) {
    if (record.visibility() == ItemRecord.Visibility.HIDDEN) {
      out.writeBooleanProperty("hidden", true);
    }
  }

  public static void writeLagging(JsonGenerator out, List<Integer> shards) {
    writeShards(out, "lagging", "lagging_shards", shards);
  }

  private static void writeShards(
      JsonGenerator out, String mark, String name, List<Integer> shards) {
    if (!shards.isEmpty()) {
      out.writeBooleanProperty(mark, true);
      out.writeArrayPropertyStart(name);
      shards.forEach(shard -> out.writeNumber(shard.intValue()));
      out.writeEndArray();
    }
  }
}
