package io.freshet.sources.stream;

import io.freshet.sources.support.Target;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells one replay which other letters of an item are still there, beyond its present page. */
final class OtherLetters {
  private final DeadLetters letters;

  /** The hashes of the targets of the letters before the page, as far as they have been listed. */
  private final Set<Long> left = new HashSet<>();

  private String listedUpTo = "";
  private List<Letter> page = List.of();
  private boolean isListed;
  private final Set<Letter> harmless = new HashSet<>();

  OtherLetters(DeadLetters letters) {
    this.letters = letters;
  }

  /** Call it with each page. One that does not follow the last begins another pass. */
  void turnTo(List<Letter> next) {
    if (!next.isEmpty()
        && !page.isEmpty()
        && next.getFirst().position().compareTo(page.getLast().position()) <= 0) {
      left.clear();
      listedUpTo = "";
    }
    page = next;
    isListed = false;
    harmless.clear();
  }

  /** Takes note of a letter on the page that is known to be no takedown. */
  void forget(Letter letter) {
    harmless.add(letter);
  }

  /**
   * @param done the page's letters that have been replayed by now
   */
  boolean hasEarlier(Letter letter, Target target, List<Letter> done) throws InterruptedException {
    listUpToThePage();
    return left.contains(hashOf(target))
        || page.stream()
            .anyMatch(other ->
                !other.withholdsNothing()
                    && other.position().compareTo(letter.position()) < 0
                    && other.target().equals(target)
                    && !harmless.contains(other)
                    && !done.contains(other));
  }

  /** Whether a letter after the page names no item, and so may be of any. */
  boolean hasUnnamedAfterThePage() throws InterruptedException {
    return letters.list(page.getLast().position(), 1).stream()
        .anyMatch(letter -> letter.position().startsWith(Letter.UNNAMED));
  }

  private void listUpToThePage() throws InterruptedException {
    while (!isListed) {
      List<Letter> before =
          letters.list(listedUpTo, DeadLetters.PAGE).stream()
              .filter(letter -> letter.position().compareTo(page.getFirst().position()) < 0)
              .toList();
      before.stream()
          .filter(letter -> !letter.withholdsNothing())
          .forEach(letter -> left.add(hashOf(letter.target())));
      isListed = before.isEmpty();
      listedUpTo = isListed ? listedUpTo : before.getLast().position();
    }
  }

  private static long hashOf(Target target) {
    return target.id().hash() * 31L + target.group();
  }
}
