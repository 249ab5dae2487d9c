package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** A source's {@link Progress} under its present settings. Any thread may call. */
final class ProgressStore {
  private static final int MOST_PROBLEM_CHARS = 300;

  private final Subject subject;
  private final String scope;
  private final Stored<Progress> stored;

  ProgressStore(Subject subject) {
    this.subject = subject;
    stored = Progress.of(subject.cluster(), subject.source(), subject.group().id());
    String settings =
        subject.cluster().configuration().sources().get(subject.source())
            + " "
            + subject.group().fields().stream()
                .map(field -> field.id() + field.name() + field.type())
                .toList()
            + new TreeSet<>(subject.hidingFields());
    scope = Hashing.farmHashFingerprint64().hashUnencodedChars(settings).toString();
  }

  /**
   * Takes over from any earlier settings. Topics that were never compared get a gap, and so do
   * those of which other fields now hide.
   */
  void begin(List<String> topics) throws InterruptedException {
    String covered = topics + " " + new TreeSet<>(subject.hidingFields());
    Progress earlier = stored.get();
    if (earlier == null || !earlier.covered().equals(covered)) {
      Comparisons.doubt(
          subject.cluster(),
          subject.source(),
          subject.group().id(),
          "first",
          "its topics may lack rows or changes");
      stored.update(_ -> Progress.fresh(scope, covered));
    } else {
      stored.update(now -> requireNonNull(now).under(scope));
    }
  }

  Progress get() throws InterruptedException {
    return requireNonNull(stored.get());
  }

  /** A runner under former settings must not take its successor back. */
  void update(UnaryOperator<Progress> change) throws InterruptedException {
    stored.update(now -> requireNonNull(now).scope().equals(scope) ? change.apply(now) : now);
  }

  /** Adds what a pass has found since it last did so. */
  void add(String pass, Tally tally) throws InterruptedException {
    Tally.News news = tally.takeNews();
    update(now -> now.with(now.findings().after(news).withProblem(pass, shown(tally.problem))));
  }

  /** With an empty text, it notes that the pass goes on. */
  void noteStuck(String pass, String why) throws InterruptedException {
    String problem = why.isEmpty() ? "" : Progress.Findings.STUCK + why;
    update(now -> now.with(now.findings().withProblem(pass, shown(problem))));
  }

  private String shown(String problem) {
    return Ascii.truncate(subject.activity().secrets().redact(problem), MOST_PROBLEM_CHARS, "...");
  }
}
