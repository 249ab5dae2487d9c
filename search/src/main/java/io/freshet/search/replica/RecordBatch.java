package io.freshet.search.replica;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.apache.lucene.util.IntsRefBuilder;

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

  public static Decoded decode(ByteString encoded) {
    return new Decoded(encoded.toByteArray());
  }

  /** Each record is made when it is asked for, so that it is in the cache when it is used. */
  public static final class Decoded extends AbstractList<ItemRecord> implements RandomAccess {
    private final byte[] bytes;
    private final IntsRefBuilder starts = new IntsRefBuilder();
    private long lastDelete;

    private Decoded(byte[] bytes) {
      this.bytes = bytes;
      for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
        starts.append(in.position());
        in.skip(in.varint32());
        boolean isDeleted = VISIBILITIES.get(in.varint32()) == ItemRecord.Visibility.DELETED;
        int rowBytes = in.varint32();
        if (isDeleted) {
          lastDelete = Math.max(lastDelete, Row.sequenceAt(bytes, in.position()));
        }
        in.skip(rowBytes);
      }
    }

    /** The highest sequence of a deleted item's record, or 0. */
    long lastDelete() {
      return lastDelete;
    }

    @Override
    public int size() {
      return starts.length();
    }

    @Override
    public ItemRecord get(int index) {
      ByteReader in = new ByteReader(bytes, starts.intAt(Objects.checkIndex(index, size())));
      return new ItemRecord(
          ItemId.fromUtf8(in.sized()), VISIBILITIES.get(in.varint32()), Row.wrap(in.sized()));
    }
  }
}
