package io.freshet.search.query.execute;

import io.freshet.model.ItemId;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.Condition.Use;
import io.freshet.search.query.execute.Condition.Way;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.KeywordBound;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.NumberRange;
import io.freshet.search.query.wire.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * Turns a filter into conditions: one for each thing that it asks for at its top level.
 *
 * <p>Nothing is known of a pending group's fields, so a condition on one neither holds nor fails.
 * An item passes a filter that <em>surely</em> holds, and a negation surely holds only where what
 * it negates cannot <em>possibly</em> hold.
 */
final class FilterConditions {
  private enum Holds {
    SURELY,
    POSSIBLY;

    Holds underNegation() {
      return this == SURELY ? POSSIBLY : SURELY;
    }
  }

  private final IndexSearcher searcher;
  private final SearchView view;

  FilterConditions(ShardSet shards, Deadline deadline) {
    searcher = new IndexSearcher(shards.reader());
    searcher.setQueryCache(null);
    searcher.setTimeout(() -> {
      deadline.check();
      return false;
    });
    // A view's filters are not tied to it.
    this.view = shards.views().firstEntry().getValue();
  }

  List<Condition> of(Filter filter) throws IOException {
    List<Condition> conditions = new ArrayList<>();
    switch (filter.getKindCase()) {
      case KIND_NOT_SET -> {}
      case ALL -> {
        for (Filter part : filter.getAll().getFiltersList()) {
          conditions.addAll(of(part));
        }
      }
      case NOT -> conditions.add(condition(filter.getNot(), Use.EXCLUDED));
      default -> conditions.add(condition(filter, Use.REQUIRED));
    }
    return conditions;
  }

  /** Rules out the items whose pending text may have an unwanted word. */
  Condition unknownText(Words words) throws IOException {
    List<Query> pending = new ArrayList<>();
    if (words.getUnwantedCount() > 0) {
      words.getFieldsList().stream()
          .map(text -> text.getField().getGroup())
          .distinct()
          .forEach(group -> pending.add(view.pending(group)));
    }
    return anyOf(pending, Use.EXCLUDED);
  }

  private Condition condition(Filter filter, Use use) throws IOException {
    return anyOf(ways(filter, use == Use.EXCLUDED ? Holds.POSSIBLY : Holds.SURELY), use);
  }

  private Condition anyOf(Collection<Query> queries, Use use) throws IOException {
    List<Way> ways = new ArrayList<>();
    for (Query query : queries) {
      Weight weight =
          searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
      ways.add(Way.plain(Part.of(weight)));
    }
    return new Condition(ways, use);
  }

  /** The filter holds wherever one of these matches. */
  private Set<Query> ways(Filter filter, Holds holds) {
    Set<Query> ways = new LinkedHashSet<>();
    if (filter.hasAny()) {
      filter.getAny().getFiltersList().forEach(part -> ways.addAll(ways(part, holds)));
      return ways;
    }
    ways.add(query(filter, holds));
    FieldId field = fieldOf(filter);
    if (holds == Holds.POSSIBLY && field != null) {
      ways.add(view.pending(field.getGroup()));
    }
    return ways;
  }

  private static @Nullable FieldId fieldOf(Filter filter) {
    return switch (filter.getKindCase()) {
      case NUMBERS -> filter.getNumbers().getField();
      case KEYWORDS -> filter.getKeywords().getField();
      case KEYWORD_RANGE -> filter.getKeywordRange().getField();
      case KIND_NOT_SET, ALL, ANY, NOT, IDS -> null;
    };
  }

  private Query union(Filter filter, Holds holds) {
    BooleanQuery.Builder union = new BooleanQuery.Builder();
    ways(filter, holds).forEach(way -> union.add(way, Occur.SHOULD));
    return union.build();
  }

  private Query query(Filter filter, Holds holds) {
    return switch (filter.getKindCase()) {
      case KIND_NOT_SET, ALL -> {
        BooleanQuery.Builder all = everything();
        filter.getAll().getFiltersList().forEach(part -> all.add(union(part, holds), Occur.FILTER));
        yield all.build();
      }
      case NOT ->
          everything().add(union(filter.getNot(), holds.underNegation()), Occur.MUST_NOT).build();
      case ANY -> union(filter, holds);
      case NUMBERS -> {
        NumberRange range = filter.getNumbers();
        yield range.getMin() > range.getMax()
            ? MatchNoDocsQuery.INSTANCE
            : view.numberRange(Segment.ref(range.getField()), range.getMin(), range.getMax());
      }
      case KEYWORDS ->
          view.keywordIn(
              Segment.ref(filter.getKeywords().getField()), filter.getKeywords().getValuesList());
      case KEYWORD_RANGE -> {
        KeywordRange range = filter.getKeywordRange();
        yield view.keywordRange(
            Segment.ref(range.getField()),
            range.hasLower() ? bound(range.getLower()) : null,
            range.hasUpper() ? bound(range.getUpper()) : null);
      }
      case IDS ->
          view.idIn(
              filter.getIds().getIdsList().stream()
                  .map(id -> ItemId.fromUtf8(id.toByteArray()))
                  .toList());
    };
  }

  private static BooleanQuery.Builder everything() {
    return new BooleanQuery.Builder().add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
  }

  private static SearchView.Bound bound(KeywordBound bound) {
    return new SearchView.Bound(bound.getValue(), bound.getInclusive());
  }
}
