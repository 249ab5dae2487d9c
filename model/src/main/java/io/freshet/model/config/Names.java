package io.freshet.model.config;

import com.google.common.base.Ascii;
import java.util.Collection;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Wording for messages about a name that the user got wrong. */
public final class Names {
  private static final int MAX_SHOWN_CHARS = 64;
  private static final int MAX_LISTED = 20;

  private Names() {}

  /** For example {@code unknown key 'filds'; did you mean 'fields'?}, or else the choices. */
  public static String unknown(String kind, String given, Collection<String> known) {
    String start = "unknown " + kind + " " + quote(given);
    String nearest = nearest(given, known);
    if (nearest != null) {
      return start + "; did you mean '" + nearest + "'?";
    }
    if (known.isEmpty()) {
      return start;
    }
    String choices = known.stream().sorted().limit(MAX_LISTED).collect(Collectors.joining(", "));
    return start + "; the choices are " + choices + (known.size() > MAX_LISTED ? ", ..." : "");
  }

  /** The known name that {@code given} most likely misspells, or null if none is close. */
  public static @Nullable String nearest(String given, Collection<String> known) {
    int allowed = Math.max(2, given.length() / 3);
    String best = null;
    for (String name : new TreeSet<>(known)) {
      if (Math.abs(name.length() - given.length()) <= allowed) {
        int distance = edits(Ascii.toLowerCase(given), Ascii.toLowerCase(name));
        if (distance <= allowed && distance < name.length()) {
          best = name;
          allowed = distance - 1;
        }
      }
    }
    return best;
  }

  /** The user's text in quotes, cut short if it is long. */
  public static String quote(String given) {
    return "'" + Ascii.truncate(given, MAX_SHOWN_CHARS, "...") + "'";
  }

  private static int edits(String from, String to) {
    int[] row = IntStream.rangeClosed(0, to.length()).toArray();
    for (int i = 0; i < from.length(); i++) {
      int diagonal = row[0]++;
      for (int j = 0; j < to.length(); j++) {
        int replaced = diagonal + (from.charAt(i) == to.charAt(j) ? 0 : 1);
        diagonal = row[j + 1];
        row[j + 1] = Math.min(replaced, Math.min(row[j], diagonal) + 1);
      }
    }
    return row[to.length()];
  }
}
