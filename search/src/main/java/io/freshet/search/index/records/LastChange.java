package io.freshet.search.index.records;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;

/** What every change of a record replaces, whichever group it is in. */
record LastChange(long sequence, boolean hidden) {
  static LastChange of(ItemRecord record) {
    return new LastChange(record.row().sequence(), record.visibility() == Visibility.HIDDEN);
  }

  static LastChange readFrom(ByteReader in) {
    return new LastChange(in.varint(), in.varint() == 1);
  }

  void writeTo(ByteWriter out) {
    out.varint(sequence).varint(hidden ? 1 : 0);
  }

  Visibility visibility() {
    return hidden ? Visibility.HIDDEN : Visibility.VISIBLE;
  }
}
