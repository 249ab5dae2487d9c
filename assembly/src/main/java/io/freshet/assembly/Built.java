package io.freshet.assembly;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.search.replica.RecordBatch;
import io.freshet.search.replica.wire.Generation;
import io.freshet.staging.wire.FetchReply;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one index makes of a reply's rows. Any thread may build it.
 *
 * @param records null if the index cannot take them
 * @param misfits examples of the values that are to blame, if any are
 * @param next where a scan goes on
 */
record Built(Generation.@Nullable Builder records, List<String> misfits, ByteString next) {
  static Built of(Configuration present, long index, long after, FetchReply reply) {
    Configuration configuration = present.ofIndex(index);
    if (configuration == null || reply.getConfiguration() < index) {
      return new Built(null, List.of(), reply.getNext());
    }
    boolean isBeingBuilt = index > present.index();
    Misfits found = isBeingBuilt ? new Misfits(present, configuration) : null;
    RecordBuilder builder = new RecordBuilder(configuration);
    // A second index starts with the records of the one that serves.
    RecordBuilder served = isBeingBuilt && after == 0 ? new RecordBuilder(present) : null;
    BitSet asServed = new BitSet();
    int place = 0;
    RecordBatch records = new RecordBatch(reply.getRows().size() * 33 / 32 + 16);
    for (ByteReader in = new ByteReader(reply.getRows()); in.hasMore(); ) {
      ItemId id = ItemId.fromUtf8(in.sized());
      Row row = Row.wrap(in.sized());
      if (found != null) {
        found.check(id, row);
      }
      ItemRecord record = builder.build(id, row);
      asServed.set(place++, served != null && record.equals(served.build(id, row)));
      records.add(record);
    }
    if (found != null && !found.examples().isEmpty()) {
      return new Built(null, found.examples(), reply.getNext());
    }
    Generation.Builder generation =
        Generation.newBuilder()
            .setAfter(after)
            .setThrough(reply.getThrough())
            .setAsOf(reply.getAsOf())
            .setConfiguration(reply.getConfiguration())
            .putAllMarks(reply.getMarksMap())
            .setAsServed(ByteString.copyFrom(asServed.toByteArray()))
            .setRecords(records.encoded());
    return new Built(generation, List.of(), reply.getNext());
  }
}
