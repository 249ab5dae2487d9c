package io.freshet.testbed.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.freshet.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A text or a list of keywords, as ranks in the {@link Vocabulary}. It has a word at least. */
public final class Words {
  private final int[] ranks;
  private final @Nullable String marker;
  private final boolean isList;

  private Words(int[] ranks, @Nullable String marker, boolean isList) {
    this.ranks = ranks;
    this.marker = marker;
    this.isList = isList;
  }

  /**
   * @param marker a last word that is not in the vocabulary
   */
  static Words text(int[] ranks, @Nullable String marker) {
    return new Words(ranks, marker, /* isList= */ false);
  }

  /** Each keyword comes once. */
  static Words keywords(int[] ranks, @Nullable String marker) {
    int[] distinct = new int[ranks.length];
    int count = 0;
    for (int rank : ranks) {
      distinct[count] = rank;
      count += Ints.indexOf(distinct, rank) == count ? 1 : 0;
    }
    return new Words(Arrays.copyOf(distinct, count), marker, /* isList= */ true);
  }

  public boolean isList() {
    return isList;
  }

  /** Writes their UTF-8, and makes no string. */
  public void spell(byte[] between, ByteWriter out) {
    Vocabulary.spell(ranks, between, out);
    if (marker != null) {
      byte[] last = marker.getBytes(UTF_8);
      out.raw(between, 0, between.length).raw(last, 0, last.length);
    }
  }

  /** A string, or a list of them. */
  Object toValue() {
    List<String> words = new ArrayList<>(ranks.length + 1);
    for (int rank : ranks) {
      words.add(Vocabulary.word(rank));
    }
    if (marker != null) {
      words.add(marker);
    }
    return isList ? words : String.join(" ", words);
  }
}
