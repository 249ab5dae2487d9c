package io.freshet.consensus;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.StoreException;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is wrong with a replica's store, and which remedy is due. A store that failed is opened
 * again, and one that is damaged or keeps failing is copied from a peer. The replica keeps its log
 * and its vote throughout, so bad stores on a majority lose nothing while one is sound.
 */
final class StoreTrouble {
  private static final Logger LOG = LoggerFactory.getLogger(StoreTrouble.class);
  private static final int FAILURES_BEFORE_A_COPY = 10;
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Services services;
  private final StoredGroup stored;
  private final Counter episodes;
  private @Nullable String reason;
  private boolean damaged;

  /** Since the store was last verified whole. */
  private int failures;

  private long nextOpenAt;
  private long nextCopyAt;
  private boolean copying;
  private int copiesTried;
  private @Nullable NodeId heard;

  StoreTrouble(Services services, StoredGroup stored) {
    this.services = services;
    this.stored = stored;
    this.episodes = services.env().meters().counter("freshet.raft.store.failures");
    this.nextOpenAt = services.loop().nanoTime();
    this.nextCopyAt = nextOpenAt;
  }

  void note(Throwable failure) {
    if (damaged) {
      return;
    }
    boolean isNew = reason == null;
    reason = String.valueOf(failure.getMessage());
    damaged = failure instanceof StoreException bad && bad.isDamage();
    failures++;
    if (isNew) {
      episodes.increment();
    }
    if (isNew || damaged) {
      LOG.error("{}", describe());
    }
  }

  /** The replica runs again, on the same store or another. */
  void end() {
    if (reason != null) {
      LOG.info("The store of {} works again", stored.name());
    }
    forget();
  }

  /** The store that had the trouble is no longer the replica's. */
  void forget() {
    reason = null;
    damaged = false;
  }

  void verified() {
    failures = 0;
  }

  boolean exists() {
    return reason != null;
  }

  boolean isDamage() {
    return damaged;
  }

  /** Whether no other voter could supply a store. */
  boolean isOnlyCopy() {
    return sources().isEmpty();
  }

  /** Whether it is time to open the store again, which the caller then does. */
  boolean takeTurnToOpen() {
    long now = services.loop().nanoTime();
    boolean due = !damaged && now - nextOpenAt >= 0;
    if (due) {
      nextOpenAt = now + PAUSE_NANOS;
    }
    return due;
  }

  /** Notes a peer whose replica evidently runs. */
  void heardFrom(NodeId peer) {
    heard = peer;
  }

  /**
   * The peer from which the caller is to copy now, or null. A pause follows the end of each
   * attempt, so that a group which cannot be copied leaves the node's one copy at a time to the
   * others.
   */
  @Nullable NodeId takeTurnToCopy() {
    long now = services.loop().nanoTime();
    boolean busy = services.copyTarget().isBusy();
    copying &= busy;
    if (copying) {
      nextCopyAt = now + PAUSE_NANOS;
    }
    List<NodeId> sources = sources();
    if (busy
        || now - nextCopyAt < 0
        || sources.isEmpty()
        || (!damaged && failures < FAILURES_BEFORE_A_COPY)) {
      return null;
    }
    copying = true;
    NodeId source = heard != null ? heard : sources.get(copiesTried++ % sources.size());
    heard = null;
    return source;
  }

  private List<NodeId> sources() {
    return stored.voters().filter(node -> !node.equals(services.env().self())).toList();
  }

  /** For an operator. */
  String describe() {
    String remedy =
        !damaged
            ? "fails, and is being opened again"
            : isOnlyCopy()
                ? "is damaged, and has no other copy; restore a backup into a new cluster"
                : "is damaged, and is being copied from a peer";
    return "the store of %s on %s %s (%s)"
        .formatted(stored.name(), services.env().self(), remedy, reason);
  }
}
