package io.freshet.model;

import java.util.List;

/** How a text field holds a list: as one text, in which no phrase spans two elements. */
public final class TextLists {
  /** Unicode's paragraph separator. It is white space, and no phrase matches across it. */
  public static final char BREAK = '\u2029';

  private TextLists() {}

  public static String join(List<String> elements) {
    return String.join(", " + BREAK, elements);
  }
}
