package io.freshet.search.query.execute.fetch;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.config.FieldRef;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.records.LargeReads;
import io.freshet.search.query.execute.filters.RecordFilter;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.ShardItem;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the records of one reply, cut down to the chosen fields, with their highlights. */
public final class RecordFetcher {
  /** What a reply may carry unless the gateway has reserved more. */
  private static final int UNRESERVED_BYTES = 128 << 10;

  /** So many records are asked of the disk together, which costs a fifth of the CPU for each. */
  public static final int MOST_READS_AHEAD = 32;

  private final Fetch fetch;
  private final Deadline deadline;
  private final @Nullable Highlighter highlighter;
  private final Marker marker;
  private final Map<Integer, BitSet> chosen = new HashMap<>();
  private final BitSet neededGroups = new BitSet();

  public RecordFetcher(Fetch fetch, Deadline deadline) {
    this.fetch = fetch;
    this.deadline = deadline;
    this.marker = new Marker(fetch.getMarkingsList());
    fetch.getMarkingsList().forEach(one -> neededGroups.set(one.getField().getField().getGroup()));
    if (fetch.hasNear()) {
      neededGroups.set(fetch.getNear().getField().getGroup());
    }
    this.highlighter = fetch.hasHighlight() ? new Highlighter(fetch.getHighlight()) : null;
    for (FieldId field : fetch.getChosen().getFieldsList()) {
      chosen.computeIfAbsent(field.getGroup(), _ -> new BitSet()).set(field.getField());
      neededGroups.set(field.getGroup());
    }
    fetch
        .getHighlight()
        .getFieldsList()
        .forEach(text -> neededGroups.set(text.getField().getGroup()));
    fetch
        .getDue()
        .getNot()
        .getAny()
        .getFiltersList()
        .forEach(bound -> neededGroups.set(bound.getNumbers().getField().getGroup()));
  }

  /** The record that {@link #fetch} sent. */
  public static ItemRecord decode(FetchedItem item) {
    ItemRecord.Visibility visibility =
        switch (item.getState()) {
          case VISIBLE -> ItemRecord.Visibility.VISIBLE;
          case HIDDEN, UNRECOGNIZED -> ItemRecord.Visibility.HIDDEN;
          case DELETED -> ItemRecord.Visibility.DELETED;
        };
    return new ItemRecord(
        ItemId.fromUtf8(item.getId().toByteArray()),
        visibility,
        Row.wrap(item.getRow().toByteArray()));
  }

  /**
   * Adds the items' records in order, for as long as they fit. The reply then says about how much
   * room the rest needs.
   */
  public void fetchInto(
      QueryReply.Builder reply,
      List<ShardItem> items,
      Map<Integer, IndexView> views,
      LargeReads reads) {
    long room = Math.max(UNRESERVED_BYTES, fetch.getMaxBytes());
    long bytes = 0;
    Queue<Supplier<@Nullable ItemRecord>> requested = new ArrayDeque<>();
    for (int i = 0; i < items.size(); i++) {
      while (requested.size() < Math.min(MOST_READS_AHEAD, items.size() - i)) {
        ShardItem next = items.get(i + requested.size());
        requested.add(request(requireNonNull(views.get(next.getShard())), next.getId()));
      }
      deadline.check();
      ByteString id = items.get(i).getId();
      FetchedItem item = reads.readOne(() -> toWire(id, requested.remove().get())).orElse(null);
      if (item == null) {
        continue;
      }
      int size = item.getSerializedSize();
      bytes += size;
      if (bytes > room) {
        reply
            .setNextItemBytes(size)
            .setUnsentBytes(size + bytes / (i + 1) * (items.size() - i - 1));
        return;
      }
      reply.addItems(item);
    }
  }

  /**
   * @throws RefusedException if the time is up
   */
  public Optional<FetchedItem> fetch(IndexView view, ByteString id) {
    deadline.check();
    return toWire(id, request(view, id).get());
  }

  private Supplier<@Nullable ItemRecord> request(IndexView view, ByteString id) {
    ItemId wanted = ItemId.fromUtf8(id.toByteArray());
    if (view instanceof SearchView search) {
      return search.request(wanted, fetch.hasChosen() ? neededGroups::get : _ -> true);
    }
    return () -> view.get(wanted);
  }

  private Optional<FetchedItem> toWire(ByteString id, @Nullable ItemRecord record) {
    if (record == null
        || (record.visibility() != ItemRecord.Visibility.VISIBLE && !fetch.getUnserved())) {
      return Optional.empty();
    }
    Row row = fetch.hasChosen() ? chosenPart(record.row()) : record.row();
    FetchedItem.Builder item =
        FetchedItem.newBuilder()
            .setId(id)
            .setRow(UnsafeByteOperations.unsafeWrap(row.bytes()))
            .setState(
                switch ((fetch.hasDue()
                        ? RecordFilter.hiddenUnless(record, fetch.getDue())
                        : record)
                    .visibility()) {
                  case VISIBLE -> FetchedItem.State.VISIBLE;
                  case HIDDEN -> FetchedItem.State.HIDDEN;
                  case DELETED -> FetchedItem.State.DELETED;
                });
    if (fetch.hasNear()) {
      FieldRef field = Segment.ref(fetch.getNear().getField());
      Fields group = requireNonNull(record.row().cell(field.group()).fields());
      item.setCosine(Cosines.of(group, field, Cosines.valuesOf(fetch.getNear())));
    }
    if (highlighter != null) {
      item.addAllHighlights(highlighter.highlight(record.row()));
    }
    return Optional.of(item.addAllHighlights(marker.mark(record.row())).build());
  }

  private Row chosenPart(Row whole) {
    Row part = Row.EMPTY;
    for (Map.Entry<Integer, BitSet> group : chosen.entrySet()) {
      Cell cell = whole.cell(group.getKey());
      Fields fields = cell.fields();
      if (fields != null) {
        part = part.with(cell.withFields(only(fields, group.getValue())));
      } else if (cell.owed() != null) {
        part = part.with(cell);
      }
    }
    return part;
  }

  private static Fields only(Fields fields, BitSet wanted) {
    if (fields.width() <= wanted.nextClearBit(0)) {
      return fields;
    }
    @Nullable Object[] values = fields.toArray(0);
    for (int field = 0; field < values.length; field++) {
      // The ledger of children says which value of each list is whose.
      if (!wanted.get(field) && !(values[field] instanceof byte[])) {
        values[field] = null;
      }
    }
    return Fields.of(values);
  }
}
