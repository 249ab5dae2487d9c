package io.freshet.consensus;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.StoreException;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  /** A store that fails again each time it has been opened probably has an unreadable sector. */
  private static final int RELAPSES_BEFORE_A_COPY = 3;

  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Services services;
  private final StoredGroup stored;
  private final Counter episodes;
  private @Nullable String reason;
  private boolean damaged;

  /** Since the store was last verified whole. */
  private int failures;

  private int relapses;
  private boolean deleted;

  private long nextOpenAt;
  private long nextCopyAt;

  /** The peers whose replicas evidently ran during the trouble. */
  private final Set<NodeId> heard = new LinkedHashSet<>();

  /** Those that were asked for a copy in this round. */
  private final Set<NodeId> asked = new HashSet<>();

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
      relapses++;
    }
    if (isNew || damaged) {
      LOG.error("{}", describe());
    }
  }

  /** The store is being deleted to make room for its copy. */
  void giveWay() {
    reason = "the disk has no room for both";
    damaged = true;
    deleted = true;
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
    deleted = false;
    heard.clear();
    asked.clear();
  }

  /** The store has been read whole, or is a fresh copy. */
  void verified() {
    failures = 0;
    relapses = 0;
  }

  /** Whether it has failed again and again, and has not been read whole since. */
  boolean isChronic() {
    return relapses > 1;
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

  /**
   * Whether it is time to open the store again, which the caller then does. That would end a copy.
   */
  boolean takeTurnToOpen() {
    long now = services.loop().nanoTime();
    boolean due =
        !damaged && !services.copyTarget().isCopying(stored.name()) && now - nextOpenAt >= 0;
    if (due) {
      nextOpenAt = now + PAUSE_NANOS;
    }
    return due;
  }

  /** Notes a peer whose replica evidently runs. */
  void heardFrom(NodeId peer) {
    heard.add(peer);
  }

  /**
   * The peer from which the caller is to copy now, or null. A pause follows the end of each
   * attempt, so that a group which cannot be copied leaves the node's one copy at a time to the
   * others. Every peer has its turn: one that is heard may be behind, and one that can help silent.
   */
  @Nullable NodeId takeTurnToCopy() {
    long now = services.loop().nanoTime();
    if (services.copyTarget().isCopying(stored.name())) {
      nextCopyAt = now + PAUSE_NANOS;
    }
    if (services.copyTarget().isBusy()
        || now - nextCopyAt < 0
        || isOnlyCopy()
        || (!damaged && failures < FAILURES_BEFORE_A_COPY && relapses < RELAPSES_BEFORE_A_COPY)) {
      return null;
    }
    Set<NodeId> donors = new LinkedHashSet<>(heard);
    donors.addAll(sources());
    if (asked.containsAll(donors)) {
      asked.clear();
    }
    donors.removeAll(asked);
    NodeId donor = donors.iterator().next();
    asked.add(donor);
    return donor;
  }

  private List<NodeId> sources() {
    return stored.voters().filter(node -> !node.equals(services.env().self())).toList();
  }

  /** For an operator. */
  String describe() {

    String store = "the store of " + stored.name() + " on " + services.env().self();
    return reason == null
        ? store + " has failed several times, and is being verified"
        : "%s %s (%s)".formatted(store, remedy(), reason);
  }

  private String remedy() {
    if (!damaged) {
      return "fails, and is being opened again";
    }
    if (deleted) {
      return "has made way for a copy from a peer";
    }
    return isOnlyCopy()
        ? "is damaged, and has no other copy; restore a backup into a new cluster"
        : "is damaged, and is being copied from a peer";
  }
}
