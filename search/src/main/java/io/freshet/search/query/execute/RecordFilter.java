package io.freshet.search.query.execute;

import com.google.protobuf.ByteString;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.query.execute.FilterConditions.Holds;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.NumberRange;
import java.util.List;
import java.util.function.Predicate;

/** Tests one record as {@link FilterConditions} tests the items of an index. */
public final class RecordFilter {
  private RecordFilter() {}

  /**
   * @param record with the values of every group that the filter names
   */
  public static boolean passes(ItemRecord record, Filter filter) {
    return holds(record, filter, Holds.SURELY);
  }

  public static ItemRecord hiddenUnless(ItemRecord record, Filter filter) {
    return record.visibility() != ItemRecord.Visibility.VISIBLE || passes(record, filter)
        ? record
        : new ItemRecord(record.id(), ItemRecord.Visibility.HIDDEN, record.row());
  }

  private static boolean holds(ItemRecord record, Filter filter, Holds how) {
    return switch (filter.getKindCase()) {
      case KIND_NOT_SET, ALL ->
          filter.getAll().getFiltersList().stream().allMatch(part -> holds(record, part, how));
      case ANY ->
          filter.getAny().getFiltersList().stream().anyMatch(part -> holds(record, part, how));
      case NOT -> !holds(record, filter.getNot(), how.underNegation());
      case IDS -> filter.getIds().getIdsList().contains(ByteString.copyFrom(record.id().utf8()));
      case NUMBERS -> {
        NumberRange range = filter.getNumbers();
        yield hasValue(
            record,
            range.getField(),
            how,
            value ->
                IndexFields.toLong(value) >= range.getMin()
                    && IndexFields.toLong(value) <= range.getMax());
      }
      case KEYWORDS ->
          hasValue(
              record,
              filter.getKeywords().getField(),
              how,
              value -> filter.getKeywords().getValuesList().contains((String) value));
      case KEYWORD_RANGE -> {
        KeywordRange range = filter.getKeywordRange();
        yield hasValue(
            record,
            range.getField(),
            how,
            value ->
                ItemFilter.isBetween(
                    (String) value,
                    range.hasLower() ? FilterConditions.bound(range.getLower()) : null,
                    range.hasUpper() ? FilterConditions.bound(range.getUpper()) : null));
      }
    };
  }

  private static boolean hasValue(
      ItemRecord record, FieldId field, Holds how, Predicate<Object> wanted) {
    Cell cell = record.row().cell(field.getGroup());
    Fields fields = cell.fields();
    if (fields == null) {
      return cell.owed() != null && how == Holds.POSSIBLY;
    }
    Object value = fields.get(field.getField());
    return value instanceof List<?> list
        ? list.stream().anyMatch(wanted)
        : value != null && wanted.test(value);
  }
}
