package io.freshet.sources.kafka.decode;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChildrenJson;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What differs in reading the events of a child table. Each is about the child's own row. */
public final class ChildEvents {
  /** Far more than the events that are on their way to staging at one time. */
  private static final int MOST_UNFIT = 100_000;

  private final Cache<ItemId, ItemId> itemsOfUnfit =
      CacheBuilder.newBuilder().maximumSize(MOST_UNFIT).build();

  /** The record's key has the columns of the table's. */
  public static ItemId keyOf(KafkaEvent event) {
    JsonNode columns = RecordKeys.columns(event.key());
    if (!columns.isObject() || columns.isEmpty()) {
      throw new InvalidInputException(
          "the record has no key, so nothing tells this child from others; give the table a primary"
              + " key, or name unique columns in Debezium's message.key.columns");
    }
    return keyOf(columns.valueStream());
  }

  /** The key that its row would have in another shape; null if the event does not show that. */
  public static @Nullable ItemId keyOf(KafkaEvent event, KeyShape own, KeyShape other) {
    try {
      List<JsonNode> values = null;
      if (own.columns().equals(other.columns())) {
        values = own.respelled(RecordKeys.columns(event.key()).valueStream().toList(), other);
      } else if (!event.isTombstone() && event.flaw() == null) {
        values = new Envelope(event.parse()).oldValuesOf(other.columns());
      }
      return values == null ? null : keyOf(values.stream());
    } catch (InvalidInputException e) {
      // It becomes a dead letter, and is looked at again in a replay.
      return null;
    }
  }

  public static ItemId keyOf(Stream<JsonNode> columns) {
    return ItemId.of(
        Child.keyOf(
            columns
                .map(column -> column.isString() ? column.asString() : column.toString())
                .toList()));
  }

  /** Gives the fields back, unless they cannot be a child's. */
  static Fields checked(Fields fields, GroupSpec group) {
    if (fields.get(ChildList.LEDGER) instanceof String item) {
      var _ = ItemId.of(item);
    }
    return ChildrenJson.single(fields, group);
  }

  void noteUnfit(ItemId key, ItemId item) {
    itemsOfUnfit.put(key, item);
  }

  public @Nullable ItemId itemOfUnfit(ItemId key) {
    return itemsOfUnfit.getIfPresent(key);
  }
}
