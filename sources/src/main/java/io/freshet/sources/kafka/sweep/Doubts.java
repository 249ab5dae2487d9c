package io.freshet.sources.kafka.sweep;

import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.support.Context;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a Kafka source may have missed, though it is at the end of its topics. Any node may ask. */
public final class Doubts {
  private Doubts() {}

  /** One that an operator has not settled, or whose approved withdrawals are under way; or null. */
  public static @Nullable String first(Context context, String source, DeadLetters letters)
      throws InterruptedException {
    // In this order, since an approval comes before its letter goes, and stays until it is done.
    List<Letter> gaps = letters(letters).stream().filter(letter -> !Gaps.isNotice(letter)).toList();
    if (!gaps.isEmpty()) {
      return describe(gaps.getFirst().position(), gaps.getFirst().reason());
    }
    return isApproved(context, source) ? "withdrawing the values that are gone" : null;
  }

  /** The first of those that tell of a loss, ask a question, or name no item. */
  static List<Letter> letters(DeadLetters letters) throws InterruptedException {
    List<Letter> first = new ArrayList<>(letters.startingWith(Gaps.PREFIX, Gaps.PAGE));
    first.addAll(letters.startingWith(Letter.UNNAMED, 1));
    return first;
  }

  static String describe(String position, String reason) {
    String remedy =
        position.startsWith(Letter.UNNAMED)
            ? ". It may be any item's takedown or delete, so replay it once it can be read, or discard it"
            : "";
    return "see the dead letter " + position + ": " + reason + remedy;
  }

  /** The questions that an operator has said yes to. Only they say what is to be withdrawn. */
  public static List<Letter> approvedAmong(Context context, String source, List<Letter> letters)
      throws InterruptedException {
    List<Letter> questions = letters.stream().filter(Questions::isQuestion).toList();
    return questions.isEmpty() || isApproved(context, source) ? questions : List.of();
  }

  private static boolean isApproved(Context context, String source) throws InterruptedException {
    return Questions.approval(context, source).get() == Questions.Approval.GIVEN;
  }
}
