package io.freshet.search.query.execute;

import io.freshet.model.ItemId;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.KeywordBound;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.NumberRange;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Builds the Lucene query for a filter. */
final class FilterQueries {

  private final SearchView view;

  FilterQueries(SearchView view) {
    this.view = view;
  }

  /** Adds the filter's conditions one by one, so that Lucene can lead with the rarest. */
  void require(Filter filter, BooleanQuery.Builder query) {
    switch (filter.getKindCase()) {
      case KIND_NOT_SET -> {}
      case ALL -> filter.getAll().getFiltersList().forEach(part -> require(part, query));
      case NOT -> query.add(of(filter.getNot()), Occur.MUST_NOT);
      default -> query.add(of(filter), Occur.FILTER);
    }
  }

  private Query of(Filter filter) {
    return switch (filter.getKindCase()) {
      case KIND_NOT_SET, ALL, NOT -> {
        BooleanQuery.Builder all =
            new BooleanQuery.Builder().add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
        require(filter, all);
        yield all.build();
      }
      case ANY -> {
        BooleanQuery.Builder any = new BooleanQuery.Builder();
        filter.getAny().getFiltersList().forEach(part -> any.add(of(part), Occur.SHOULD));
        yield any.build();
      }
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

  private static SearchView.Bound bound(KeywordBound bound) {
    return new SearchView.Bound(bound.getValue(), bound.getInclusive());
  }
}
