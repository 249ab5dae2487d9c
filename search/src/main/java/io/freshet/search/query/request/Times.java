package io.freshet.search.query.request;

import io.freshet.model.config.FieldType;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Reads spans such as {@code 7d}, and timestamps such as {@code now-7d}. */
final class Times {
  private static final String NOW = "now";
  private static final Pattern SPAN = Pattern.compile("([+-]?\\d{1,6})([smhdw])");
  private static final Pattern RELATIVE = Pattern.compile(NOW + "(" + SPAN.pattern() + ")?");

  private final long nowMillis;
  private boolean wasAsked;

  Times(long nowMillis) {
    this.nowMillis = nowMillis;
  }

  Instant now() {
    wasAsked = true;
    return Instant.ofEpochMilli(nowMillis);
  }

  /** So that a search which is repeated gives the same scores. */
  Instant endOfThisMinute() {
    return now().truncatedTo(ChronoUnit.MINUTES).plusSeconds(60);
  }

  /** Whether anything that was read depends on the time. */
  boolean wasAsked() {
    return wasAsked;
  }

  static boolean isRelative(Input given) {
    return given.json().asString("").startsWith(NOW);
  }

  /** Whether a filter has a value that would count from now if its field were a timestamp. */
  static boolean mayBeIn(JsonNode filter) {
    return filter.isString()
        ? RELATIVE.matcher(filter.asString()).matches()
        : filter.valueStream().anyMatch(Times::mayBeIn);
  }

  /** A value of any field. */
  Object value(Input given, NamedField field) {
    if (field.spec().type() != FieldType.TIMESTAMP || !isRelative(given)) {
      return given.value(field.spec());
    }
    String shift = given.text().substring(NOW.length());
    if (shift.isEmpty()) {
      return now();
    }
    Matcher span = SPAN.matcher(shift);
    if (!span.matches() || Character.isDigit(shift.charAt(0))) {
      throw given.refuse("expected a time such as now, now-7d or now+2h (units: s, m, h, d, w)");
    }
    return now().plus(durationOf(span));
  }

  static Duration span(Input given) {
    Duration span = span(given.json().asString(""));
    if (!span.isPositive()) {
      throw given.refuse("expected a span of time such as 12h or 7d (units: s, m, h, d, w)");
    }
    return span;
  }

  /** Zero if the text is no span. */
  static Duration span(String text) {
    Matcher span = SPAN.matcher(text);
    return span.matches() ? durationOf(span) : Duration.ZERO;
  }

  private static Duration durationOf(Matcher span) {
    long count = Long.parseLong(span.group(1));
    return switch (span.group(2)) {
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      case "h" -> Duration.ofHours(count);
      case "d" -> Duration.ofDays(count);
      default -> Duration.ofDays(7 * count);
    };
  }
}
