package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A change on its way to staging, which may be an announcement whose value is being looked up. */
public final class Asked {
  private final Change sent;
  private final @Nullable Lookup lookup;
  private final HotItems hotItems;
  private final boolean wasHot;
  private CompletableFuture<Change> answer;

  /**
   * @param lookup null if the change goes as it is
   */
  public Asked(Change sent, @Nullable Lookup lookup, HotItems hotItems) {
    this.sent = sent;
    this.lookup = lookup;
    this.hotItems = hotItems;
    wasHot = lookup != null && hotItems.noteArrival(sent);
    if (lookup == null) {
      answer = completedFuture(sent);
    } else {
      answer = wasHot ? hotItems.valueFor(lookup, sent) : lookup.quick(sent);
    }
  }

  /** It never fails. */
  public static CompletableFuture<?> answersWithin(Duration time, List<Asked> all) {
    return CompletableFuture.allOf(
            all.stream().map(one -> one.answer).toArray(CompletableFuture[]::new))
        .orTimeout(time.toNanos(), TimeUnit.NANOSECONDS)
        .handle((_, _) -> true);
  }

  public Change sent() {
    return sent;
  }

  public boolean isLookedUp() {
    return lookup != null;
  }

  /** Call it once, when the quick lookup's time is up. If it says yes, the asking goes on. */
  public boolean waitsLonger() {
    if (lookup == null || isAnswered() || !hotItems.isWorthWaiting(sent)) {
      return false;
    }
    answer = wasHot ? answer : hotItems.valueFor(lookup, sent);
    return true;
  }

  /** Ends the wait, and gives what is to be staged. Call it once. */
  public Change end() {
    boolean isAnswered = isAnswered();
    if (lookup != null) {
      hotItems.noteDeparture(sent, isAnswered);
    }
    return isAnswered ? answer.resultNow() : sent;
  }

  private boolean isAnswered() {
    return answer.state() == Future.State.SUCCESS;
  }
}
