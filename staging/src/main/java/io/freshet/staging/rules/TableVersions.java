package io.freshet.staging.rules;

import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import org.jspecify.annotations.Nullable;

/**
 * What the versions of the PostgreSQL connector look like. Release 0.6.0 lowered any that did so.
 * {@link FormerTables} only takes that for a reason to doubt.
 */
public record TableVersions(Step step, GroupSpec group) {
  /** PostgreSQL's log begins with its second segment, and no segment is smaller than this. */
  private static final long FIRST_POSITION = 1 << 20;

  private static final String POSTGRES = "postgres";

  /** Whether the change would lose to a version that may be a former table's. */
  public boolean mayBeLeftByTable(Change change, Version sent) {
    Version held = VersionUnits.highestIn(step, group);
    return isOfTheConnector(held)
        && !sent.isAfter(held)
        && !(mayBeNumberedAlike(sent)
            && !(change.lifeless() instanceof Change.Placed && hasJustLeftPostgres()))
        && hasLeftPostgres(change);
  }

  /** Why an import's row must not replace the table's value; null for any other change. */
  public @Nullable String whyUnordered(Change change, Version sent) {
    Version held = VersionUnits.highestIn(step, group);
    return step.bulk() && !isOfAnEvent(change) && isOfTheConnector(held) && !sent.isAfter(held)
        ? "the stored version %s is from a PostgreSQL source, so nothing shows that this row is newer; write it live, or at a higher version"
            .formatted(held)
        : null;
  }

  /** The row, in which the connector's versions count as the lowest. */
  public Row withLoweredVersions(Change change) {
    Recount recount = new Recount(step, group, TableVersions::lowered);
    return (group.many() && !change.id().isApart()) ? recount.rowWithChildren() : recount.row();
  }

  /** A topic's child reaches its item as a copy of its own row, which has kept the place. */
  private boolean isOfAnEvent(Change change) {
    return change.lifeless() instanceof Change.Placed
        || (group.many() && "kafka".equals(step.configuration().connectorOf(group)));
  }

  /** Debezium's log orders its own events, and a topic's value has a place. */
  private boolean hasLeftPostgres(Change change) {
    Marks marks = step.row().cell(group.id()).marks();
    if (marks.valueAt() != null
        || (step.row().isDeleted() && marks.lineage().isLogged())
        || VersionUnits.isByPosition(change)) {
      return false;
    }
    String connector = step.configuration().connectorOf(group);
    return connector != null ? !connector.equals(POSTGRES) : hasJustLeftPostgres();
  }

  boolean hasJustLeftPostgres() {
    Configuration previous = step.configuration().transition().previous();
    return previous != null && POSTGRES.equals(previous.connectorOf(group));
  }

  /** Its versions are an epoch, a position in the log, and an ordinal. */
  private static boolean isOfTheConnector(@Nullable Version version) {
    return version != null && version.size() >= 3 && version.part(1) >= FIRST_POSITION;
  }

  /** A writer whose own versions have such parts may have written the stored one. */
  private static boolean mayBeNumberedAlike(Version sent) {
    return sent.part(1) >= FIRST_POSITION
        || sent.part(2) != 0
        || sent.size() == 3
        || sent.size() == 4
        // A delete near the start of a file of MySQL's log.
        || (sent.size() > 4 && sent.part(1) != 0);
  }

  private static Version lowered(Version version) {
    return isOfTheConnector(version) ? Version.of(0) : version;
  }
}
