package io.freshet.search.query;

import io.freshet.model.ItemRecord;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.Schedule;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.execute.filters.RecordFilter;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Filters;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The items that a configuration's {@link Schedule} serves at one time. Any other is hidden. */
public final class DueItems {
  /** Null if all are due. */
  private final @Nullable Filter filter;

  public DueItems(Schedule schedule, long millis) {
    if (!schedule.isSet()) {
      filter = null;
      return;
    }
    long now = IndexFields.toLong(Instant.ofEpochMilli(millis));
    Filters.Builder undue = Filters.newBuilder();
    addRange(undue, schedule.from(), now + 1, Long.MAX_VALUE);
    addRange(undue, schedule.until(), Long.MIN_VALUE, now);
    filter = Filter.newBuilder().setNot(Filter.newBuilder().setAny(undue)).build();
  }

  private static void addRange(Filters.Builder to, @Nullable FieldRef field, long min, long max) {
    if (field != null) {
      to.addFiltersBuilder()
          .getNumbersBuilder()
          .setMin(min)
          .setMax(max)
          .setMoves(true)
          .getFieldBuilder()
          .setGroup(field.group())
          .setField(field.field());
    }
  }

  /** The record, hidden if it is not due. */
  public ItemRecord judge(ItemRecord record) {
    return filter == null ? record : RecordFilter.hiddenUnless(record, filter);
  }

  /** The search without the items that are not due, or with them marked as hidden. */
  SearchRequest bind(SearchRequest request) {
    Fetch fetch = request.fetch();
    if (filter == null) {
      return request;
    }
    return !request.search().getIncludeHidden()
        ? request.within(filter)
        : fetch == null ? request : request.with(fetch.toBuilder().setDue(filter).build());
  }
}
