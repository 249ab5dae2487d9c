package io.freshet.sources.audit;

import io.freshet.sources.support.Running;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares one group with its source, a page at a time. Any thread may call. */
public interface Check extends Running {
  /** Whether an operator has asked for the audit, which approves what the background may not do. */
  enum Mode {
    BACKGROUND,
    ASKED
  }

  /** A change that was never sent, and the version under which it has now been written. */
  record Missed(String id, String group, String version) {}

  /**
   * One page's outcome.
   *
   * @param unchecked how many values could not be compared or repaired
   * @param problem why; empty if there are none
   * @param next null after the last page
   */
  record Page(
      int compared, int unchecked, String problem, List<Missed> missed, @Nullable Place next) {}

  /** How many values a second the background audit may ask for now; 0 if it is switched off. */
  int perSecond();

  /** How far it has come, if it runs by itself and not as a background audit. */
  default Optional<AuditStatus> ownStatus() throws InterruptedException {
    return Optional.empty();
  }

  /** Compares about so many values, and repairs those that differ. */
  Page page(Place place, int rows, Mode mode) throws InterruptedException, SQLException;

  /** What went wrong, without the source's secrets. */
  String describe(Throwable failure);
}
