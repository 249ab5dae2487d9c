package io.freshet.sources.postgres.session;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.List;
import java.util.Map;

/**
 * Holds a session's new items back during the {@link FirstReads}. The stream cannot wait, since the
 * snapshot waits for it. So it only announces their owner's rows, and {@code RowDebts} has those
 * read afterwards. Items that are served already take their changes as always.
 */
public final class NewItems {
  private final FirstReads reads;
  private final int owner;
  private volatile boolean areHeld;

  NewItems(Context context) {
    reads = new FirstReads(context);
    owner = context.configuration().owner();
  }

  /** Call it before the session writes. */
  void holdIfDue(Session session) throws InterruptedException {
    areHeld =
        session.epoch.phase() == Epoch.Phase.SNAPSHOT
            && session.tables.stream().anyMatch(table -> table.mapping().owns())
            && !reads.readersOf(owner).contains(session.activity.name())
            && reads.awaited() != null;
  }

  /** Returns once they are held no longer. */
  public void awaitRelease(Session session) throws InterruptedException {
    if (areHeld) {
      reads.await(awaited -> session.activity.enter("snapshot", awaited));
      areHeld = false;
    }
  }

  public boolean holds(int group) {
    return areHeld && group == owner;
  }

  /** The context whose writes bring no new item while they are held. */
  public Context watch(Context context) {
    WriteStep holding = (origin, changes) -> write(context, origin, changes);
    Context held = holding.before(context);
    return context.with(
        (_, origin, changes) -> WriteStep.send(areHeld ? held : context, origin, changes));
  }

  private List<WriteResult> write(Context context, Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<Target> owned =
        changes.stream().filter(change -> change.group() == owner).map(Target::of).toList();
    Map<Target, Row> rows = Target.read(context, owned, cell -> cell.withFields(null));
    List<Change> held =
        changes.stream()
            .map(change ->
                change.group() == owner
                    ? held(change, requireNonNull(rows.get(Target.of(change))))
                    : change)
            .toList();
    return Task.await(WriteStep.send(context, origin, held));
  }

  private Change held(Change change, Row row) {
    if (change instanceof Change.Create create) {
      return new Change.AnnounceCreation(create.id(), owner, create.version(), create.over());
    }
    return change instanceof Change.Put put && (row.isDeleted() || !row.cell(owner).hasRow())
        ? new Change.Announce(put.id(), owner, put.version())
        : change;
  }
}
