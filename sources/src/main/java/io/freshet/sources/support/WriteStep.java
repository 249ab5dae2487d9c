package io.freshet.sources.support;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.Origin;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A step on the way of a connector's changes to staging. It blocks, and any thread may call it. */
public interface WriteStep {
  /** Answers each change, in order. */
  List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException;

  /** The context whose writes take this step. A failed read makes the sender try again. */
  default Context before(Context context) {
    Context.Writer writer =
        (_, origin, changes) -> {
          try {
            return completedFuture(write(origin, changes));
          } catch (UnavailableException e) {
            WriteResult refusal = WriteResult.refused(Outcome.UNAVAILABLE, Activity.describe(e));
            return completedFuture(Collections.nCopies(changes.size(), refusal));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return failedFuture(e);
          }
        };
    return context.with(writer);
  }

  static CompletableFuture<List<WriteResult>> send(
      Context context, Origin origin, List<? extends Change> changes) {
    return changes.isEmpty()
        ? completedFuture(List.of())
        : context.writer().write(context.configuration(), origin, changes);
  }
}
