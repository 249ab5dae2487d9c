package io.freshet.search.query.execute.words;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.Yardstick;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What occurrences earn in the searched fields, by BM25, before the word's rarity. Weights are
 * whole numbers of {@link #UNIT}, so that their sum does not depend on the order of a doc's fields.
 */
public final class FieldWeights {
  static final double UNIT = 1.0 / (1L << 40);

  /** Far above the unit, so that rounding never lifts a weight over its bound. */
  private static final float LEAST_WEIGHT = 1e-6f;

  /** Rising. The other arrays are in the same order. */
  private final int[] keys;

  private final Yardstick.Field[] fields;
  private final TextField[] settings;
  private final boolean overlapCounts;
  private float sum;
  private float highestWhole;
  private @Nullable Yardstick lastYardstick;
  private float lastWorth;
  private @Nullable ImmutableIntArray lastAsked;
  private boolean searchesLastAsked;

  /**
   * @param statistics empty for a search that scores nothing
   */
  FieldWeights(Words words, WordStatistics statistics) {
    overlapCounts = Overlap.countsFor(words);
    List<TextField> searched = words.getFieldsList();
    long[] order = new long[searched.size()];
    Arrays.setAll(order, i -> (long) key(searched.get(i)) << Integer.SIZE | i);
    Arrays.sort(order);
    keys = new int[order.length];
    fields = new Yardstick.Field[order.length];
    settings = new TextField[order.length];
    for (int i = 0; i < order.length; i++) {
      int asked = (int) order[i];
      settings[i] = searched.get(asked);
      keys[i] = key(settings[i]);
      fields[i] =
          new Yardstick.Field(
              Math.max(LEAST_WEIGHT, settings[i].getWeight()),
              statistics.getMeanLengthsCount() == 0 ? 1 : statistics.getMeanLengths(asked));
      sum += fields[i].weight();
      highestWhole = Math.max(highestWhole, fields[i].weight());
    }
  }

  static int key(TextField field) {
    return Layout.key(field.getField().getGroup(), field.getField().getField());
  }

  /** In the order of {@link #searched}. */
  List<Yardstick.Field> weighed() {
    return Arrays.asList(fields);
  }

  public ImmutableIntArray searched() {
    return ImmutableIntArray.copyOf(keys);
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean searchesAll(ImmutableIntArray asked) {
    if (asked != lastAsked) {
      lastAsked = asked;
      searchesLastAsked = true;
      for (int i = 0; i < asked.length(); i++) {
        searchesLastAsked &= isSearched(asked.get(i));
      }
    }
    return searchesLastAsked;
  }

  boolean isSearched(int field) {
    return Arrays.binarySearch(keys, field) >= 0;
  }

  /**
   * The weight of a word or a phrase in a doc. It is 0 only if no searched field has it.
   *
   * @param starts the rising positions at which it starts
   * @param inAnyField whether it counts in a field that allows no phrases
   * @param byField gets the part of each of the doc's fields
   */
  long weigh(Layout doc, int[] starts, int count, boolean inAnyField, long[] byField) {
    Arrays.fill(byField, 0, doc.fields(), 0);
    long weight = 0;
    for (int place = 0, at = 0; at < count; place++) {
      int occurrences = 0;
      for (int end = doc.end(place); at < count && starts[at] < end; at++) {
        occurrences++;
      }
      int index = occurrences == 0 ? -1 : Arrays.binarySearch(keys, doc.field(place));
      if (index >= 0 && (inAnyField || settings[index].getPhrases())) {
        float mean = fields[index].meanLength();
        double damping =
            overlapCounts
                ? Overlap.damping((double) doc.length(place) / mean)
                : Yardstick.damping(doc.length(place), mean);
        byField[place] =
            (long) (fields[index].weight() * Yardstick.share(occurrences, damping) / UNIT) + 1;
        weight += byField[place];
      }
    }
    return weight;
  }

  /** It is 0 for a field that is not searched. */
  float wholeWeight(int field) {
    int index = Arrays.binarySearch(keys, field);
    return index < 0 ? 0 : fields[index].weight();
  }

  FieldId idOf(int field) {
    return settings[Arrays.binarySearch(keys, field)].getField();
  }

  float sum() {
    return sum;
  }

  float highestWholeWeight() {
    return highestWhole;
  }

  /** What a code of 1 is at most worth in a segment. */
  @SuppressWarnings("ReferenceEquality")
  float worth(Yardstick yardstick) {
    if (yardstick != lastYardstick) {
      lastYardstick = yardstick;
      lastWorth = 0;
      for (int i = 0; i < keys.length; i++) {
        lastWorth = Math.max(lastWorth, yardstick.worth(keys[i], fields[i]));
      }
    }
    return lastWorth;
  }

  /** The same for codes that go up to a ceiling, which may be one that bounds nothing. */
  float worth(float usual, int ceiling) {
    return ceiling < Yardstick.TOP_CODE ? usual : Math.max(usual, sum / Yardstick.TOP_CODE);
  }
}
