package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.ChildOrder;
import io.freshet.model.EarlierWrites;
import io.freshet.model.EarlierWrites.Kind;
import io.freshet.model.EarlierWrites.Write;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a group's {@link EarlierWrites}. Of any writes it keeps those that no other passes,
 * so the result is the same in every order and after any repeat. A value passes another write only
 * in the fields that it states.
 *
 * @param readsEveryVersion whether a 404 says nothing of the versions that were announced before it
 */
record EarlierOrder(boolean readsEveryVersion) {
  /** Of the children that name a parent, and again of those that name none. */
  private static final int MOST_CHILDREN = 256;

  /** Of announcements, of holds and of 404s. */
  private static final int MOST_OF_A_KIND = 16;

  private static final String HASHED = "\0";

  private static final Comparator<Write> BY_LIFE =
      Comparator.comparing(
          Write::life, Comparator.nullsLast(Comparator.comparing(Life::start).reversed()));

  /** A write stands before all that it passes. Of two at one version, one with fields is kept. */
  static final Comparator<Write> NEWEST_FIRST =
      BY_LIFE
          .thenComparing(Write::version, Comparator.reverseOrder())
          .thenComparing(Write::isDebt)
          .thenComparing(Write::kind)
          .thenComparing(write -> write.fields().equals(Fields.EMPTY));

  /** The newest life binds first, and within it the first child. */
  private static final Comparator<Write> BINDING_FIRST =
      BY_LIFE
          .thenComparing(write -> !write.key().equals(EarlierWrites.WHOLE))
          .thenComparing(write -> write.key().getBytes(UTF_8), ChildOrder.BY_VALUES);

  static EarlierOrder of(Configuration configuration, GroupSpec group) {
    return new EarlierOrder(group.lookup() != null && configuration.isJudged(group));
  }

  /** Those of some writes that no other passes. Of two that are alike, the first is kept. */
  List<Write> highest(List<Write> writes) {
    List<Write> kept = new ArrayList<>();
    Passing passing = new Passing();
    for (Write write : writes.stream().sorted(NEWEST_FIRST).toList()) {
      Write left = passing.rest(write);
      if (left != null) {
        passing.add(write);
        kept.add(anonymous(left));
      }
    }
    kept.sort(BINDING_FIRST);
    return bounded(kept);
  }

  /** Those of some writes that none of the others passes. */
  List<Write> unpassed(List<Write> writes, List<Write> others) {
    Passing passing = new Passing();
    others.forEach(passing::add);
    return writes.stream().flatMap(write -> Stream.ofNullable(passing.rest(write))).toList();
  }

  /** A child without a link needs no place among the others, so only a hash of its key is kept. */
  static Write anonymous(Write write) {
    return write.fields().equals(Fields.EMPTY)
        ? new Write(write.kind(), write.life(), write.version(), hashOf(write), Fields.EMPTY)
        : write;
  }

  private static String hashOf(Write write) {
    String key = write.key();
    return key.equals(EarlierWrites.WHOLE) || key.startsWith(HASHED)
        ? key
        : HASHED + Hashing.farmHashFingerprint64().hashString(key, UTF_8);
  }

  /** Whether one write is the later of two. One whose life is unknown follows no known life. */
  static int compare(Write one, Write other) {
    Life life = one.life();
    if (other.life() == null || other.life().equals(life)) {
      return one.version().compareTo(other.version());
    }
    return life != null && life.isAfter(other.life()) ? 1 : -1;
  }

  private boolean passes(Write one, Write other) {
    int order = compare(one, other);
    if (UndatedValues.isMark(other)) {
      return one.kind() == other.kind() ? order >= 0 : (one.kind() == Kind.VALUE && order > 0);
    }
    return switch (one.kind()) {
      // A complete list does not pass its own children.
      case VALUE ->
          (one.isWholeValue() && !other.key().equals(EarlierWrites.WHOLE)) ? order > 0 : order >= 0;
      case UNDATED, DOUBT -> false;
      case HOLD -> other.kind() == Kind.HOLD && order >= 0;
      case ANNOUNCEMENT, NOT_FOUND ->
          (other.kind() == Kind.ANNOUNCEMENT || other.kind() == one.kind())
              && (order == 0 || (order > 0 && !readsEveryVersion));
    };
  }

  /** A forgotten write can only let an older one bind again. The first of each field is kept. */
  private static List<Write> bounded(List<Write> writes) {
    List<Write> kept = new ArrayList<>();
    Map<Kind, Integer> bare = new EnumMap<>(Kind.class);
    int linking = 0;
    BitSet named = new BitSet();
    for (Write write : writes) {
      int before = named.cardinality();
      @Nullable Object[] values = write.fields().toArray(0);
      for (int field = 0; field < values.length; field++) {
        named.set(field, named.get(field) || values[field] != null);
      }
      int count = values.length > 0 ? ++linking : bare.merge(write.kind(), 1, Integer::sum);
      if (write.isWholeValue()
          || named.cardinality() > before
          || count <= (write.kind() == Kind.VALUE ? MOST_CHILDREN : MOST_OF_A_KIND)) {
        kept.add(write);
      }
    }
    return List.copyOf(kept);
  }

  /** Some writes by their keys, so that a long list of children costs one look-up for each. */
  private final class Passing {
    private final Map<String, List<Write>> byKey = new HashMap<>();
    private @Nullable Life lastWritten;

    void add(Write write) {
      byKey.computeIfAbsent(hashOf(write), _ -> new ArrayList<>(1)).add(write);
      Life life = write.life();
      if (write.kind() == Kind.VALUE
          && life != null
          && life.isAfter(lastWritten)
          && write.unstated().isEmpty()) {
        lastWritten = life;
      }
    }

    /** The write without the fields in which it is passed; null if it is passed in all. */
    @Nullable Write rest(Write write) {
      // Once a later life has a value, its source can no longer give an earlier life's.
      boolean isOutlived =
          write.kind() != Kind.VALUE
              && write.life() != null
              && lastWritten != null
              && lastWritten.isAfter(write.life());
      if (isOutlived) {
        return null;
      }
      BitSet open = null;
      for (String key : List.of(EarlierWrites.WHOLE, hashOf(write))) {
        for (Write one : byKey.getOrDefault(key, List.of())) {
          if (passes(one, write)) {
            BitSet unstated = compare(one, write) == 0 ? new BitSet() : one.unstated();
            unstated.and(open == null ? unstated : open);
            open = unstated;
          }
        }
      }
      if (open == null) {
        return write;
      }
      BitSet left = open;
      left.andNot(write.unstated());
      return left.isEmpty()
          ? null
          : write.with(FieldEdits.without(write.fields(), id -> write.states(id) && !left.get(id)));
    }
  }
}
