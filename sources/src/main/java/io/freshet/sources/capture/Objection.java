package io.freshet.sources.capture;

import io.freshet.sources.stream.Source.Problem;
import java.util.List;
import java.util.Optional;

/** Something that touches a source's tables and is not known to give right answers. */
public record Objection(Kind kind, String what, String fix) {
  /** How much is known against it. */
  public enum Kind {
    /** It is known to lose changes. A new source is refused, and a running one gets a gap. */
    LOSS,
    /** It is merely not listed. A new source is refused, and a running one is compared. */
    UNLISTED,
    /** It cannot be judged yet, as when a table is still to be created. Nothing is refused. */
    UNSEEN
  }

  static Objection loss(String what, String fix) {
    return new Objection(Kind.LOSS, what, fix);
  }

  static Objection unlisted(String what, String fix) {
    return new Objection(Kind.UNLISTED, what, fix);
  }

  /** For what there is nothing more to say against. */
  static Objection unknown(String what, String fix) {
    return unlisted(what + ", which is not known to give right answers", fix);
  }

  public static Objection unseen(String what, String fix) {
    return new Objection(Kind.UNSEEN, what, fix);
  }

  /** The same where the evidence is too weak to close searches. */
  Objection inDoubtIf(boolean isInDoubt) {
    return isInDoubt && isLoss() ? unlisted(what, fix) : this;
  }

  public boolean isLoss() {
    return kind == Kind.LOSS;
  }

  public Problem asProblem() {
    return new Problem(what, fix);
  }

  /** The losses among these objections as one problem, if there are any. */
  public static Optional<Problem> lossAmong(List<Objection> objections) {
    return objections.stream()
        .filter(Objection::isLoss)
        .map(Objection::asProblem)
        .reduce((one, other) -> new Problem(one.what(), one.fix() + ", " + other.fix()));
  }
}
