package io.freshet.model;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The fields of a group that a value's sender knew. That the value lacks any other says nothing.
 *
 * @param width no field from this id on was known
 * @param gaps the lower ids that were not known either, since their fields had been removed
 */
public record KnownFields(int width, List<Integer> gaps) {
  /** In a cell's marks: every field up to the last one that the value has. */
  public static final KnownFields AS_IN_VALUE = new KnownFields(0, List.of());

  /** Those of the ids below {@code slots} that are known. */
  public static KnownFields of(int slots, IntPredicate isKnown) {
    int width = IntStream.range(0, slots).filter(isKnown).max().orElse(-1) + 1;
    return new KnownFields(
        width, IntStream.range(0, width).filter(isKnown.negate()).boxed().toList());
  }

  public boolean lacks(int field) {
    return field >= width || gaps.contains(field);
  }

  /** The mark to keep beside a value. It has no width if the value shows that. */
  public KnownFields asMarkOf(Fields value) {
    return value.width() == width ? withWidth(0) : this;
  }

  /** The reverse of {@link #asMarkOf}. */
  public KnownFields orThoseOf(Fields value) {
    return width == 0 ? withWidth(value.width()) : this;
  }

  public KnownFields withWidth(int other) {
    return new KnownFields(other, gaps);
  }
}
