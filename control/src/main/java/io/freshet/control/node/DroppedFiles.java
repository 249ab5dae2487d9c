package io.freshet.control.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.control.CollectionId;
import io.freshet.control.group.ControlMachine;
import io.freshet.control.layout.Layout;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.level.Release;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes what this node's disk has of dropped collections, also of those dropped while it was
 * away.
 */
public final class DroppedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DroppedFiles.class);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);
  private static final Duration BEHIND_PAUSE = Duration.ofMillis(200);

  private final Environment env;
  private final Consensus consensus;
  private final LocalLayout local;
  private final ControlSeat seat;
  private final Executor worker;

  /** The collections whose services still have files open. */
  private final Set<Long> closing = new HashSet<>();

  private boolean hasSweptOnce;

  public DroppedFiles(Environment env, Consensus consensus, LocalLayout local, ControlSeat seat) {
    this.seat = seat;
    this.env = env;
    this.consensus = consensus;
    this.local = local;
    worker = env.workers().serial("dropped-files");
  }

  /**
   * A node may have stopped between saving a layout and removing the files, or have lost its
   * layout.
   */
  public void sweepOnce() {
    if (!hasSweptOnce && local.latest().level() >= Release.LEVEL_07) {
      hasSweptOnce = true;
      sweep();
    }
  }

  public void removeAfter(long collection, CompletableFuture<?> closed) {
    closing.add(collection);
    var _ =
        closed.whenCompleteAsync(
            (_, _) -> {
              closing.remove(collection);
              purgeShared(collection);
              sweep();
            },
            env.loop());
  }

  /** The control group's store and the log that all groups share still hold some of its words. */
  private void purgeShared(long collection) {
    Replica<ControlMachine, ?> replica = seat.replica();
    ControlMachine machine = replica == null ? null : replica.machine();
    if (machine != null && !machine.layout().hasDropped(collection)) {
      env.loop().schedule(BEHIND_PAUSE, () -> purgeShared(collection));
      return;
    }
    CompletableFuture<?> purged =
        machine == null ? completedFuture(true) : machine.purgeOnceAt(0, worker);
    var _ =
        purged.whenCompleteAsync(
            (_, _) -> {
              var _ = consensus.beginLogAnew();
            },
            env.loop());
  }

  private void sweep() {
    Layout layout = local.latest();
    Set<Long> open = Set.copyOf(closing);
    Predicate<String> isGone =
        text -> {
          Long number = Longs.tryParse(text);
          return number != null && layout.hasDropped(number) && !open.contains(number);
        };
    Pattern ofCollection =
        Pattern.compile("shard-\\d+-" + Pattern.quote(layout.cluster()) + "-c(\\d+)(-\\d+)?");
    List<CompletableFuture<Void>> removals = new ArrayList<>();
    for (String group : consensus.groupsOnDisk()) {
      Matcher name = ofCollection.matcher(group);
      if (name.matches() && isGone.test(name.group(1))) {
        removals.add(consensus.remove(group));
      }
    }
    removals.add(
        Futures.run(
            env.loop(),
            worker,
            () ->
                env.disk().list(CollectionId.FOLDERS).stream()
                    .filter(isGone)
                    .forEach(number -> env.disk().delete(CollectionId.FOLDERS + "/" + number))));
    var _ =
        Futures.all(removals.stream().map(one -> one.thenApply(_ -> true)).toList())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null && !local.hasLeft()) {
                    LOG.warn(
                        "The files of a dropped collection are not all removed yet: {}",
                        Futures.cause(failure).toString());
                    env.loop().schedule(RETRY_PAUSE, this::sweep);
                  }
                },
                env.loop());
  }
}
