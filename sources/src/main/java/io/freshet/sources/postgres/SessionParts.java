package io.freshet.sources.postgres;

import io.freshet.sources.postgres.log.LogReader;
import io.freshet.sources.postgres.log.Scout;
import io.freshet.sources.postgres.refetch.RowDebts;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Continuity;
import io.freshet.sources.postgres.snapshot.Snapshot;
import io.freshet.sources.postgres.wire.LogStream;
import io.freshet.sources.support.Running;
import java.io.IOException;
import java.sql.SQLException;

/** Gives one session its readers. */
final class SessionParts implements Session.Parts {
  private final Session session;
  private final Scout scout;

  SessionParts(Session session) {
    this.session = session;
    scout = new Scout(session, session.connections);
  }

  @Override
  public Running startPayingDebts() {
    return new RowDebts(session);
  }

  @Override
  public void takeSnapshot() throws Exception {
    new Snapshot(session).run();
  }

  @Override
  public void scout() throws Exception {
    scout.run();
  }

  @Override
  public long scoutedTo() {
    return scout.reached();
  }

  @Override
  public void readLog(LogStream stream, Continuity continuity)
      throws SQLException, IOException, InterruptedException {
    try (LogReader log = new LogReader(session, continuity, scout)) {
      log.run(stream, session.catalog.text());
    }
  }
}
