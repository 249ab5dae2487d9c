package io.freshet.staging.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.freshet.model.ByteReader;
import io.freshet.model.Change;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.Batch;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * What a batch asks of the index. A change costs anything from microseconds to milliseconds, since
 * a new title makes the index redo its item's other text, and a new count does not. So only changes
 * of one kind compare: those of one group, or deletes. A long change counts as several.
 *
 * @param units by kind
 * @param dearKinds those whose group has a text or a vector
 */
record IndexWork(Multiset<Integer> units, Set<Integer> dearKinds) {
  static final IndexWork NONE = new IndexWork(ImmutableMultiset.of(), Set.of());

  /** Text of this size costs the index about what a change without any does. */
  private static final int BYTES_PER_UNIT = 256;

  private static final int DELETES = -1;

  /** Those of a fan-out or a split, which are not known before they are applied. */
  private static final int UNNAMED_ROWS = -2;

  static IndexWork of(Batch batch, Configuration configuration) {
    Multiset<Integer> units = HashMultiset.create();
    if (batch.hasLinks() || batch.hasSplit()) {
      units.add(UNNAMED_ROWS, batch.getCount());
    }
    for (ByteReader in = new ByteReader(batch.getChanges()); in.hasMore(); ) {
      int start = in.position();
      int kind = kindOf(ChangeCodec.read(in));
      units.add(kind, unitsOf(in.position() - start));
    }
    return new IndexWork(
        units,
        units.elementSet().stream()
            .filter(kind -> isDear(kind, configuration))
            .collect(Collectors.toSet()));
  }

  /** The most units that so many of its changes can have had, whichever they were. */
  Multiset<Integer> mostOf(long changes, long count) {
    return scaled(each -> each * changes / Math.clamp(count, 1, each));
  }

  /** The units of so many of its changes, if they were a fair sample. */
  Multiset<Integer> shareOf(long changes, long count) {
    return scaled(each -> each * changes / Math.max(1, count));
  }

  private Multiset<Integer> scaled(LongUnaryOperator scale) {
    Multiset<Integer> scaled = HashMultiset.create();
    units.forEachEntry(
        (kind, all) -> scaled.add(kind, (int) Math.min(all, scale.applyAsLong(all))));
    return scaled;
  }

  static int kindOf(Change change) {
    return change.deletes() ? DELETES : change.group();
  }

  static int unitsOf(int bytes) {
    return Math.max(1, bytes / BYTES_PER_UNIT);
  }

  private static boolean isDear(int kind, Configuration configuration) {
    GroupSpec group = kind < 0 ? null : configuration.group(kind);
    return group != null
        && group.fields().stream()
            .anyMatch(field -> field.type() == FieldType.TEXT || field.type() == FieldType.VECTOR);
  }
}
