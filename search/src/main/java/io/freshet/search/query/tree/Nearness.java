package io.freshet.search.query.tree;

import java.util.Arrays;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Finds where the words of a phrase stand near one another. A word's <em>shift</em> is its position
 * in the text less that in the phrase. They are near if no two shifts differ by more than the slop,
 * so two neighbours that have changed places need a slop of 2.
 */
public final class Nearness {
  private final int[] offsets;
  private final int slop;

  private final int[] chosen;
  private int leastSpread;

  /**
   * @param offsets each word's position in the phrase
   */
  public Nearness(int[] offsets, int slop) {
    this.offsets = offsets;
    this.slop = slop;

    chosen = new int[offsets.length];
  }

  /**
   * Appends the first word's positions in the matches that lie within [from, to), and gives the
   * least difference of shifts that one of them has, or the highest int.
   *
   * @param positions of each word, rising
   */
  public int find(IntsRefBuilder[] positions, int from, int to, IntsRefBuilder matches) {
    leastSpread = Integer.MAX_VALUE;
    int first = matches.length();
    // Some word of a match has the lowest shift.
    for (int word = 0; word < offsets.length; word++) {
      IntsRefBuilder own = positions[word];
      for (int i = seek(own, from); i < own.length() && own.intAt(i) < to; i++) {
        if (choose(positions, own.intAt(i) - offsets[word], from, to)) {
          matches.append(chosen[0]);
        }
      }
    }
    keepDistinct(matches, first);
    return leastSpread;
  }

  /** Gives each word its first free position from a shift on, and says whether all are near. */
  private boolean choose(IntsRefBuilder[] positions, int shift, int from, int to) {
    int spread = 0;
    for (int word = 0; word < offsets.length; word++) {
      IntsRefBuilder own = positions[word];
      int at = seek(own, Math.max(from, shift + offsets[word]));
      while (at < own.length() && isTaken(own.intAt(at), word)) {
        at++;
      }
      if (at == own.length() || own.intAt(at) >= to) {
        return false;
      }
      chosen[word] = own.intAt(at);
      spread = Math.max(spread, chosen[word] - offsets[word] - shift);
      if (spread > slop) {
        return false;
      }
    }
    leastSpread = Math.min(leastSpread, spread);
    return true;
  }

  private boolean isTaken(int position, int word) {
    for (int earlier = 0; earlier < word; earlier++) {
      if (chosen[earlier] == position && offsets[earlier] != offsets[word]) {
        return true;
      }
    }
    return false;
  }

  private static int seek(IntsRefBuilder positions, int position) {
    int found = Arrays.binarySearch(positions.ints(), 0, positions.length(), position);
    return found < 0 ? ~found : found;
  }

  /** Sorts the numbers from an index on, and drops their repeats. */
  public static void keepDistinct(IntsRefBuilder numbers, int first) {
    int[] all = numbers.ints();
    Arrays.sort(all, first, numbers.length());
    int kept = first;
    for (int i = first; i < numbers.length(); i++) {
      if (kept == first || all[i] != all[kept - 1]) {
        all[kept++] = all[i];
      }
    }
    numbers.setLength(kept);
  }
}
