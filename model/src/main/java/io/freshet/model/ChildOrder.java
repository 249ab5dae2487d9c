package io.freshet.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.regex.Pattern;

/** The order of children's keys, as UTF-8. Only equal keys compare as equal. */
public enum ChildOrder implements Comparator<byte[]> {
  /** That of release 0.5.0, in which each run of digits counts as a whole number. */
  BY_RUNS_OF_DIGITS {
    @Override
    int compare(byte[] one, int from, int to, byte[] other) {
      int at = Arrays.mismatch(one, from, to, other, 0, other.length);
      if (at < 0) {
        return 0;
      }
      int own = digitsFrom(one, from + at, to);
      int others = digitsFrom(other, at, other.length);
      boolean isInNumber = (own > 0 && others > 0) || (at > 0 && digitsFrom(other, at - 1, at) > 0);
      return isInNumber && own != others
          ? own - others
          : Arrays.compareUnsigned(one, from + at, to, other, at, other.length);
    }
  },

  /** Column by column: numbers by their values, and then all else by its bytes. */
  BY_VALUES {
    @Override
    int compare(byte[] one, int from, int to, byte[] other) {
      int own = from;
      int others = 0;
      while (own <= to && others <= other.length) {
        Part first = Part.at(one, own, to);
        Part second = Part.at(other, others, other.length);
        int order = first.compareWith(second);
        if (order != 0) {
          return order;
        }
        own = first.to() + 1;
        others = second.to() + 1;
      }
      int byParts = Boolean.compare(own <= to, others <= other.length);
      return byParts != 0 ? byParts : Arrays.compareUnsigned(one, from, to, other, 0, other.length);
    }
  };

  /** An exponent needs a sign or a fraction, or a key in hex could pass for a number. */
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d+(\\.\\d+([eE][+-]?\\d{1,3})?|[eE][+-]\\d{1,3})?");

  /** What lies between the quotes or control characters that join a key's columns. */
  private record Part(byte[] text, int from, int to) {
    private static final int HOUR_OF_A_TIME = "2026-03-01T".length();

    static Part at(byte[] text, int from, int end) {
      int to = from;
      while (to < end && text[to] != '"' && Byte.toUnsignedInt(text[to]) >= ' ') {
        to++;
      }
      return new Part(text, from, to);
    }

    int compareWith(Part other) {
      if (isCount() && other.isCount()) {
        int byLength = (to - from) - (other.to - other.from);
        return byLength != 0 ? byLength : compareBytes(other);
      }
      boolean isNumber = isNumber();
      if (isNumber != other.isNumber()) {
        return isNumber ? -1 : 1;
      }
      return isNumber
          ? new BigDecimal(ascii()).compareTo(new BigDecimal(other.ascii()))
          : compareBytes(other);
    }

    private int compareBytes(Part other) {
      return Arrays.compareUnsigned(
          text, from, endOfValue(), other.text, other.from, other.endOfValue());
    }

    /** A time's {@code Z} would put a whole second after its fractions. */
    private int endOfValue() {
      int hour = from + HOUR_OF_A_TIME;
      return hour + 2 < to && text[hour - 1] == 'T' && text[hour + 2] == ':' && text[to - 1] == 'Z'
          ? to - 1
          : to;
    }

    private boolean isCount() {
      return from < to && text[from] != '0' && digitsFrom(text, from, to) == to - from;
    }

    private boolean isNumber() {
      for (int at = from; at < to; at++) {
        if ("0123456789.-+eE".indexOf(text[at]) < 0) {
          return false;
        }
      }
      return NUMBER.matcher(ascii()).matches();
    }

    private String ascii() {
      return new String(text, from, to - from, US_ASCII);
    }
  }

  abstract int compare(byte[] one, int from, int to, byte[] other);

  @Override
  public int compare(byte[] one, byte[] other) {
    return compare(one, 0, one.length, other);
  }

  private static int digitsFrom(byte[] text, int from, int to) {
    int end = from;
    while (end < to && text[end] >= '0' && text[end] <= '9') {
      end++;
    }
    return end - from;
  }
}
