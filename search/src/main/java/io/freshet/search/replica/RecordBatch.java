package io.freshet.search.replica;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import java.util.ArrayList;
import java.util.List;

/** The records of a generation, as they travel. */
public final class RecordBatch {
  private static final List<ItemRecord.Visibility> VISIBILITIES =
      List.of(ItemRecord.Visibility.values());

  private final ByteWriter out;

  public RecordBatch(int expectedBytes) {
    out = new ByteWriter(expectedBytes);
  }

  public void add(ItemRecord record) {
    out.sized(record.id().utf8())
        .varint(VISIBILITIES.indexOf(record.visibility()))
        .sized(record.row().bytes());
  }

  public ByteString encoded() {
    return out.toByteString();
  }

  public static List<ItemRecord> decode(ByteString encoded) {
    List<ItemRecord> records = new ArrayList<>();
    for (ByteReader in = new ByteReader(encoded); in.hasMore(); ) {
      records.add(
          new ItemRecord(
              ItemId.fromUtf8(in.sized()), VISIBILITIES.get(in.varint32()), Row.wrap(in.sized())));
    }
    return records;
  }
}
