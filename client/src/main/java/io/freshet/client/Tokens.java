package io.freshet.client;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Merges the tokens of many writes into one short token that covers them all. */
public final class Tokens {
  private final SortedMap<String, Long> sequences = new TreeMap<>();

  /** Adds a token, if there is one. */
  public synchronized void add(@Nullable String token) {
    if (token != null) {
      for (String pair : token.split("_")) {
        int dot = pair.indexOf('.');
        sequences.merge(
            pair.substring(0, dot), Long.parseLong(pair, dot + 1, pair.length(), 10), Math::max);
      }
    }
  }

  /** The token that covers all that were added; null if none was. */
  public synchronized @Nullable String merged() {
    return sequences.isEmpty()
        ? null
        : sequences.entrySet().stream()
            .map(at -> at.getKey() + "." + at.getValue())
            .collect(Collectors.joining("_"));
  }
}
