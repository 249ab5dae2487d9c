package io.freshet.search.query.opensearch;

import io.freshet.search.query.request.Input;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads how many optional clauses must match: {@code 2}, {@code -25%} or {@code 3<90%}. */
final class MinimumShouldMatch {
  private static final Pattern RULE = Pattern.compile("(?:(\\d{1,6})<)?([+-]?\\d{1,6})(%?)");

  private MinimumShouldMatch() {}

  /** It may be 0, or more than there are. */
  static int of(Input given, int clauses) {
    int least = clauses;
    for (String rule : Literals.text(given).strip().replaceAll(" *< *", "<").split(" +")) {
      Matcher parts = RULE.matcher(rule);
      if (!parts.matches()) {
        throw given.refuse("expected a number, a share such as 75%, or a rule such as 3<90%");
      }
      if (parts.group(1) != null && clauses <= Integer.parseInt(parts.group(1))) {
        break;
      }
      int number = Integer.parseInt(parts.group(2));
      float meant = parts.group(3).isEmpty() ? number : clauses * number * (1 / 100f);
      least = Math.max(0, meant < 0 ? clauses + (int) meant : (int) meant);
    }
    return least;
  }
}
