package io.freshet.search.query.execute;

import io.freshet.model.ItemId;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.Condition.Use;
import io.freshet.search.query.execute.Condition.Way;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.KeywordBound;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.NumberRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Turns a filter into conditions: one for each thing that it asks for at its top level. */
final class FilterConditions {
  private final ShardSet shards;
  private final SearchView view;

  FilterConditions(ShardSet shards) {
    this.shards = shards;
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

  private Condition condition(Filter filter, Use use) throws IOException {
    List<Way> ways = new ArrayList<>();
    for (Filter way : filter.hasAny() ? filter.getAny().getFiltersList() : List.of(filter)) {
      ways.add(Way.plain(shards.part(query(way))));
    }
    return new Condition(ways, use);
  }

  private Query query(Filter filter) {
    return switch (filter.getKindCase()) {
      case KIND_NOT_SET, ALL -> join(everything(), filter.getAll().getFiltersList(), Occur.FILTER);
      case NOT -> join(everything(), List.of(filter.getNot()), Occur.MUST_NOT);
      case ANY -> join(new BooleanQuery.Builder(), filter.getAny().getFiltersList(), Occur.SHOULD);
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

  private Query join(BooleanQuery.Builder query, List<Filter> parts, Occur occur) {
    parts.forEach(part -> query.add(query(part), occur));
    return query.build();
  }

  private static BooleanQuery.Builder everything() {
    return new BooleanQuery.Builder().add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
  }

  private static SearchView.Bound bound(KeywordBound bound) {
    return new SearchView.Bound(bound.getValue(), bound.getInclusive());
  }
}
