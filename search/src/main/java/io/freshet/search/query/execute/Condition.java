package io.freshet.search.query.execute;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a match must meet, or must not. Meeting any one of the parts is meeting the condition. */
record Condition(List<Way> ways, Use use) {
  enum Use {
    REQUIRED,
    /** Required, and so costly to test that every other condition goes first. */
    REQUIRED_LAST,
    EXCLUDED
  }

  /**
   * @param unscored finds the matches
   * @param scored finds the same ones, with scores; null if this way earns nothing
   * @param ceiling no score is higher
   * @param word if it is one field of a common word, whose digests bound its scores more tightly
   */
  record Way(Part unscored, @Nullable Part scored, float ceiling, @Nullable CommonWord word) {
    static Way plain(Part part) {
      return new Way(part, null, 0, null);
    }
  }
}
