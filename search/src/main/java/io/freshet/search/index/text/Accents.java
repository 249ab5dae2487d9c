package io.freshet.search.index.text;

import io.freshet.model.config.Language;
import java.util.ArrayList;
import java.util.List;

/** Puts back the accents by which one language's stemmer knows an ending. */
final class Accents {
  private static final int LONGEST_ENDING = 8;
  private static final int MOST_SPELLINGS = 48;

  private final String accented;

  /** The same letters, folded. */
  private final String plain;

  Accents(Language language) {
    accented = inEndingsOf(language);
    plain = Folding.fold(accented);
  }

  /** The folded word, and each way to write its ending with accents. */
  List<String> spellingsOf(String folded) {
    List<String> spellings = new ArrayList<>(List.of(folded));
    for (int at = folded.length() - 1; at > 0 && at >= folded.length() - LONGEST_ENDING; at--) {
      int known = spellings.size();
      for (int letter = 0; letter < plain.length(); letter++) {
        for (int i = 0; i < known && plain.charAt(letter) == folded.charAt(at); i++) {
          char[] spelling = spellings.get(i).toCharArray();
          spelling[at] = accented.charAt(letter);
          spellings.add(new String(spelling));
        }
      }
      if (spellings.size() > MOST_SPELLINGS) {
        return spellings.subList(0, known);
      }
    }
    return spellings;
  }

  /** Takes them off again, which is far quicker than folding. */
  String takeOff(StringBuilder word) {
    for (int at = 0; at < word.length(); at++) {
      int letter = accented.indexOf(word.charAt(at));
      if (letter >= 0) {
        word.setCharAt(at, plain.charAt(letter));
      }
    }
    return word.toString();
  }

  /** The other languages' stemmers take accents off first, or have none in their endings. */
  private static String inEndingsOf(Language language) {
    return switch (language) {
      case CATALAN -> "àéèíïóò";
      case CZECH -> "áéěíýůčšž";
      case DANISH -> "ø";
      case FINNISH -> "äö";
      case FRENCH -> "éè";
      case GALICIAN -> "áéíóñ";
      case HUNGARIAN -> "áéóöőúüű";
      case IRISH -> "áéíóú";
      case LATVIAN -> "āēīščļņž";
      case LITHUANIAN -> "ąčęėįšųūž";
      case PORTUGUESE -> "ãáéêíóõç";
      case ROMANIAN -> "ăâșț";
      case SWEDISH -> "äö";
      case TURKISH -> "çğıöşü";
      default -> "";
    };
  }
}
