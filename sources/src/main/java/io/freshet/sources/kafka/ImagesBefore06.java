package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.LogEvent;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.List;

/** Until the upgrade is finished, sends of {@link LogEvent.Images} only what 0.5.0 reads. */
record ImagesBefore06(Context context) implements WriteStep {
  static Context over(Context context) {
    return context.isSince06() ? context : new ImagesBefore06(context).before(context);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    return Task.await(WriteStep.send(context, origin, changes.stream().map(this::sent).toList()));
  }

  private Change sent(Change change) {
    if (context.isSince06() || !(change.lifeless() instanceof Change.Placed placed)) {
      return change;
    }
    LogEvent log = placed.log();
    return log == null || log.images() == null
        ? change
        : new Change.Placed(placed.change(), placed.place(), log.with(log.images().before06()))
            .in(change.life());
  }
}
