package io.freshet.model.config;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a derived group's inputs travel from their shard to a deriver. Those of one group are its
 * value. Those of several are packed: the inputs in the order of {@code from}, then a list that
 * names each, and then in that order the ledger of each that is a list of children. Release 0.5.0
 * sends and reads only the inputs.
 *
 * <p>The two ends change their configuration at different moments, so a reader goes by those names.
 */
public record DerivationInputs(Configuration configuration, GroupSpec.Derivation derivation) {
  /**
   * @param values by group
   */
  public Fields pack(IntFunction<Fields> values) {
    List<FieldRef> from = derivation.from();
    if (!derivation.hasSeveralGroups()) {
      return values.apply(from.getFirst().group());
    }
    @Nullable Object[] packed = new Object[ledgerAt(from.size())];
    packed[from.size()] = names();
    for (int group : derivation.inputGroups()) {
      Fields value = values.apply(group);
      int[] places = placesOf(group, names());
      for (int place : places) {
        packed[place] = value.get(from.get(place).field());
      }
      if (specOf(group).many()) {
        packed[ledgerAt(places[0])] = value.get(ChildList.LEDGER);
      }
    }
    return Fields.of(packed);
  }

  /** An input group's value, of which only the inputs are sure to be there. */
  public Fields unpack(Fields packed, int group) {
    if (!derivation.hasSeveralGroups()) {
      return packed;
    }
    List<?> names = packed.get(derivation.from().size()) instanceof List<?> sent ? sent : names();
    @Nullable Object[] value = new Object[specOf(group).fieldSlots()];
    int[] places = placesOf(group, names);
    value[ChildList.LEDGER] = packed.get(ledgerAt(places[0]));
    for (int place : places) {
      value[((Long) names.get(place)).intValue()] = packed.get(place);
    }
    return Fields.of(value);
  }

  /** Each has its group's id in its upper half, and its field's in the lower. */
  private List<Long> names() {
    return derivation.from().stream()
        .map(input -> ((long) input.group() << Integer.SIZE) | input.field())
        .toList();
  }

  private static int[] placesOf(int group, List<?> names) {
    return IntStream.range(0, names.size())
        .filter(place -> ((Long) names.get(place) >> Integer.SIZE) == group)
        .toArray();
  }

  /** A group's ledger goes with its first input. */
  private int ledgerAt(int place) {
    return derivation.from().size() + 1 + place;
  }

  private GroupSpec specOf(int group) {
    return requireNonNull(configuration.group(group));
  }
}
