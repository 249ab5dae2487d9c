package io.freshet.sources.rows;

import io.freshet.staging.rules.LogOrder;

/**
 * The transaction that a record of Debezium's belongs to.
 *
 * @param connector empty in a transaction's marker, which names none
 * @param name the same in all records of the transaction
 * @param millis the database's time
 * @param order rises from each transaction to the next; 0 if it is not known
 */
public record Commit(String connector, String name, long millis, long order, Kind kind) {
  public enum Kind {
    CHANGE,
    /** A change whose connector has {@code provide.transaction.metadata}, and so marks its end. */
    MARKED_CHANGE,
    BEGIN,
    END
  }

  boolean isOf(Commit change) {
    return name.equals(change.name) && isBeside(change);
  }

  /** Whether the connector has sent this record after all changes of the other's transaction. */
  boolean follows(Commit change) {
    if (isOf(change)) {
      return kind == Kind.END;
    }
    if (connector.isEmpty()) {
      return change.kind == Kind.MARKED_CHANGE && millis > change.millis;
    }
    // A quiet topic may end in a record of an earlier log, whose positions were higher.
    return isBeside(change)
        && ((order != 0 && change.order != 0)
            ? order > change.order && millis >= change.millis - LogOrder.LONGEST_STATEMENT_MILLIS
            : millis > change.millis);
  }

  boolean isBeside(Commit change) {
    return connector.isEmpty() || connector.equals(change.connector);
  }
}
