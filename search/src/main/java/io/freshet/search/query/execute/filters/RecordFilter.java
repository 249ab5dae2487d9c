package io.freshet.search.query.execute.filters;

import com.google.protobuf.ByteString;
import io.freshet.model.Cell;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.search.index.FirstPasses;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.query.execute.filters.FilterConditions.Holds;
import io.freshet.search.query.tree.Patterns;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.NumberRange;
import io.freshet.search.query.wire.SomeChild;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;

/** Tests one record as {@link FilterConditions} tests the items of an index. */
public final class RecordFilter {
  private RecordFilter() {}

  /**
   * @param record with the values of every group that the filter names, and of their links
   */
  public static boolean passes(ItemRecord record, Filter filter, FirstPasses firstPasses) {
    return holds(new Item(record, firstPasses), filter, Holds.SURELY);
  }

  /** Whether one child in a group's value passes a filter on that group's fields. */
  static boolean hasChild(Fields children, Filter filter) {
    ChildList.Cursor child = new ChildList.Cursor(children);
    Subject one =
        (field, _, wanted) -> {
          Object value = child.get(field.getField());
          return value != null && wanted.test(value);
        };
    while (child.next()) {
      if (child.state() == Child.State.LIVE && holds(one, filter, Holds.SURELY)) {
        return true;
      }
    }
    return false;
  }

  /** For the times of {@code serve}, whose groups come into force only after a first pass. */
  public static ItemRecord hiddenUnless(ItemRecord record, Filter filter) {
    return record.visibility() != ItemRecord.Visibility.VISIBLE
            || passes(record, filter, FirstPasses.NONE)
        ? record
        : new ItemRecord(record.id(), ItemRecord.Visibility.HIDDEN, record.row());
  }

  private static boolean holds(Subject record, Filter filter, Holds how) {
    return switch (filter.getKindCase()) {
      case KIND_NOT_SET, ALL ->
          filter.getAll().getFiltersList().stream().allMatch(part -> holds(record, part, how));
      case ANY ->
          filter.getAny().getFiltersList().stream().anyMatch(part -> holds(record, part, how));
      case NOT -> !holds(record, filter.getNot(), how.underNegation());
      case IDS -> record instanceof Item item && item.isAmong(filter.getIds().getIdsList());
      case SOME_CHILD -> record instanceof Item item && item.hasChild(filter.getSomeChild(), how);
      case NUMBERS -> {
        NumberRange range = filter.getNumbers();
        yield record.hasValue(
            range.getField(),
            how,
            value ->
                IndexFields.toLong(value) >= range.getMin()
                    && IndexFields.toLong(value) <= range.getMax());
      }
      case KEYWORDS, KEYWORD_RANGE -> {
        FieldId field =
            filter.hasKeywords()
                ? filter.getKeywords().getField()
                : filter.getKeywordRange().getField();
        yield record.hasValue(field, how, value -> keywordTest(filter).test((String) value));
      }
      case QUERY, KEYWORD_PATTERN, NUMBER_SET, HAS_TEXT, AREA ->
          throw new IllegalArgumentException(
              "only a search's own filter can have " + filter.getKindCase());
    };
  }

  /** Which values a condition on a keyword field accepts. */
  public static Predicate<String> keywordTest(Filter filter) {
    if (filter.hasKeywordPattern()) {
      CompiledAutomaton pattern = Patterns.compile(filter.getKeywordPattern().getPattern());
      return keyword -> Patterns.accepts(pattern, new BytesRef(keyword));
    }
    if (filter.hasKeywords()) {
      return filter.getKeywords().getValuesList()::contains;
    }
    KeywordRange range = filter.getKeywordRange();
    return keyword ->
        ItemFilter.isBetween(
            keyword,
            range.hasLower() ? FilterConditions.bound(range.getLower()) : null,
            range.hasUpper() ? FilterConditions.bound(range.getUpper()) : null);
  }

  /** An item, or one of its children. */
  private interface Subject {
    boolean hasValue(FieldId field, Holds how, Predicate<Object> wanted);
  }

  private record Item(ItemRecord record, FirstPasses firstPasses) implements Subject {
    @Override
    public boolean hasValue(FieldId field, Holds how, Predicate<Object> wanted) {
      return inGroup(
          field.getGroup(),
          how,
          fields -> {
            Object value = fields.get(field.getField());
            return value instanceof List<?> list
                ? list.stream().anyMatch(wanted)
                : value != null && wanted.test(value);
          });
    }

    boolean isAmong(List<ByteString> ids) {
      return ids.contains(ByteString.copyFrom(record.id().utf8()));
    }

    boolean hasChild(SomeChild some, Holds how) {
      return inGroup(some.getGroup(), how, value -> RecordFilter.hasChild(value, some.getFilter()));
    }

    private boolean inGroup(int group, Holds how, Predicate<Fields> test) {
      Cell cell = record.row().cell(group);
      Fields fields = cell.fields();
      if (fields != null) {
        return test.test(fields);
      }
      return how == Holds.POSSIBLY
          && (cell.owed() != null || firstPasses.isAwaited(group, record.row()));
    }
  }
}
