package io.freshet.search.index.terms;

import org.apache.lucene.util.IntsRefBuilder;

/**
 * Which fields a doc has, and where each lies. Positions run on from one field to the next, so a
 * position also says in which field a term is. It reads one doc at a time, for one thread.
 */
public final class Layout {
  private static final int FIELD_BITS = 16;
  private static final int NUMBERS_PER_FIELD = 3;

  private final NumberLists layouts;

  /** A 0, and then each field's group, id and length. Once read, a length is its field's end. */
  private final IntsRefBuilder numbers = new IntsRefBuilder();

  private int doc = -1;

  public Layout(Dictionary segment) {
    this.layouts = segment.layouts();
  }

  /** A text field as one number. */
  public static int key(int group, int field) {
    return group << FIELD_BITS | field;
  }

  static void append(int field, int length, IntsRefBuilder numbers) {
    numbers.append(field >>> FIELD_BITS);
    numbers.append(field & ((1 << FIELD_BITS) - 1));
    numbers.append(length);
  }

  /** How many words a doc has, by its numbers as they are stored. */
  static int words(IntsRefBuilder numbers) {
    int words = 0;
    for (int at = NUMBERS_PER_FIELD; at < numbers.length(); at += NUMBERS_PER_FIELD) {
      words += numbers.intAt(at);
    }
    return words;
  }

  /** As {@link Dictionary#touch}, for the two reads that lead to a doc's layout. */
  public long touch(int wanted, int reads) {
    return layouts.touch(wanted, reads);
  }

  public void readAhead(int wanted, ReadAhead ahead) {
    ahead.add(layouts, wanted);
  }

  public Layout at(int wanted) {
    if (doc != wanted) {
      doc = wanted;
      layouts.read(doc, numbers);
      int[] ints = numbers.ints();
      for (int at = NUMBERS_PER_FIELD; at < numbers.length(); at += NUMBERS_PER_FIELD) {
        ints[at] += ints[at - NUMBERS_PER_FIELD];
      }
    }
    return this;
  }

  public int fields() {
    return numbers.length() / NUMBERS_PER_FIELD;
  }

  /** The {@link #key} of the doc's field at this place. */
  public int field(int place) {
    return key(
        numbers.intAt(NUMBERS_PER_FIELD * place + 1), numbers.intAt(NUMBERS_PER_FIELD * place + 2));
  }

  public int start(int place) {
    return numbers.intAt(NUMBERS_PER_FIELD * place);
  }

  public int end(int place) {
    return start(place + 1);
  }

  /** In words. */
  public int length(int place) {
    return end(place) - start(place);
  }
}
