package io.freshet.sources.audit;

import io.freshet.control.Metadata;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Stored;

/**
 * How far a group's background audit has come, as the control group keeps it. The counts are of all
 * its passes.
 *
 * @param place where it goes on
 * @param passedAtMillis when the last whole pass ended; before that, when the first began
 * @param lastRepaired the id of the last item or parent that it repaired; empty if none
 * @param problem what went wrong with the last page; empty if nothing did
 */
public record AuditProgress(
    String place,
    long passes,
    long passedAtMillis,
    long compared,
    long unchecked,
    long repaired,
    String lastRepaired,
    String problem) {

  static Stored<AuditProgress> of(Metadata metadata, GroupSpec group) {
    return new Stored<>(metadata, "sources/audit/" + group.id(), AuditProgress.class);
  }

  static AuditProgress fresh() {
    return new AuditProgress(Place.START.encode(), 0, System.currentTimeMillis(), 0, 0, 0, "", "");
  }

  AuditProgress after(Check.Page page) {
    Place next = page.next();
    return new AuditProgress(
        (next == null ? Place.START : next).encode(),
        next == null ? passes + 1 : passes,
        next == null ? System.currentTimeMillis() : passedAtMillis,
        compared + page.compared(),
        unchecked + page.unchecked(),
        repaired + page.missed().size(),
        page.missed().isEmpty() ? lastRepaired : page.missed().getLast().id(),
        page.problem());
  }

  AuditProgress stuck(String why) {
    return new AuditProgress(
        place, passes, passedAtMillis, compared, unchecked, repaired, lastRepaired, why);
  }
}
