package io.freshet.search.index.records;

import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;

/** What every change of a record replaces, whichever group it is in. */
record LastChange(long sequence, boolean hidden) {
  static LastChange of(ItemRecord record) {
    return new LastChange(record.row().sequence(), record.visibility() == Visibility.HIDDEN);
  }

  Visibility visibility() {
    return hidden ? Visibility.HIDDEN : Visibility.VISIBLE;
  }
}
