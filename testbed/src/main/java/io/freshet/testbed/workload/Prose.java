package io.freshet.testbed.workload;

import java.util.List;

/**
 * Writes words as sentences, with capitals, punctuation and paragraphs. What lies between two
 * spaces then repeats far less often than the words do, and in a script without spaces never.
 */
final class Prose {
  private static final int UNSPACED_PERCENT = 15;
  private static final int COMMON_IDEOGRAPHS = 3000;

  private Prose() {}

  static String of(List<String> words, Dice dice) {
    boolean isSpaced = !dice.percent(UNSPACED_PERCENT);
    StringBuilder text = new StringBuilder();
    boolean startsSentence = true;
    for (String word : words) {
      if (isSpaced) {
        text.append(startsSentence ? Character.toUpperCase(word.charAt(0)) : word.charAt(0));
        text.append(word, 1, word.length());
      } else {
        text.append(ideograph(word.hashCode())).append(ideograph(word.hashCode() / 31));
      }
      startsSentence = dice.percent(7);
      if (startsSentence) {
        text.append(isSpaced ? "." : "。").append(dice.percent(20) ? "\n" : isSpaced ? " " : "");
      } else if (dice.percent(8)) {
        text.append(isSpaced ? ", " : "，");
      } else if (isSpaced) {
        text.append(' ');
      }
    }
    return text.toString();
  }

  private static char ideograph(int number) {
    return (char) ('一' + Math.floorMod(number, COMMON_IDEOGRAPHS));
  }
}
