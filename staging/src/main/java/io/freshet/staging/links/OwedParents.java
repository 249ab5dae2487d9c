package io.freshet.staging.links;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The parents that a shard's leader knows to be announced and not yet paid. It hears of those that
 * live in its shard as their announcements spread, and of any other when one of its items waits for
 * it. Nothing is stored: the waiting items are the durable debt, and a new leader finds them again.
 */
public final class OwedParents {
  private static final int MOST_PARENTS = 10_000;
  private static final Duration RECHECK = Duration.ofMillis(200);

  /** So that a source is asked by one shard, and by the others only if that has not helped. */
  private static final Duration HOME_SHARDS_TURN = Duration.ofSeconds(1);

  private record Owed(Version version, long sinceNanos, long dueAtNanos) {}

  private final Loop loop;
  private final StagingClient staging;
  private final Map<ItemId, Owed> parents = new TreeMap<>();
  private long recheckAtNanos;
  private boolean rechecking;

  OwedParents(Loop loop, StagingClient staging) {
    this.loop = loop;
    this.staging = staging;
    this.recheckAtNanos = loop.nanoTime();
  }

  /** Takes note of a parent's row, as it was just read. */
  void saw(ItemId parent, Row row, boolean livesHere) {
    Version version = row.cell(Parents.groupOf(parent)).owed();
    Owed known = parents.get(parent);
    long now = loop.nanoTime();
    long dueAt = livesHere ? now : now + HOME_SHARDS_TURN.toNanos();
    if (version == null) {
      parents.remove(parent);
    } else if (known != null) {
      parents.put(
          parent, new Owed(version, known.sinceNanos(), livesHere ? now : known.dueAtNanos()));
    } else if (parents.size() < MOST_PARENTS) {
      parents.put(parent, new Owed(version, now, dueAt));
    }
  }

  /** Forgets those that have been paid. */
  void step() {
    if (parents.isEmpty() || rechecking || loop.nanoTime() - recheckAtNanos < 0) {
      return;
    }
    rechecking = true;
    List<ItemId> ids = List.copyOf(parents.keySet());
    Futures.guard(
        loop,
        staging
            .rows(ids)
            .whenComplete((rows, failure) -> {
              rechecking = false;
              recheckAtNanos = loop.nanoTime() + RECHECK.toNanos();
              if (failure == null) {
                ids.forEach(id -> saw(id, requireNonNull(rows.get(id)), false));
              }
            }));
  }

  /**
   * The versions that a group's source is to be asked for, by the parents' names, in their order.
   */
  public NavigableMap<ItemId, Version> due(int group) {
    NavigableMap<ItemId, Version> due = new TreeMap<>();
    parents.forEach((parent, owed) -> {
      if (Parents.groupOf(parent) == group && loop.nanoTime() - owed.dueAtNanos() >= 0) {
        due.put(Parents.nameOf(parent), owed.version());
      }
    });
    return due;
  }

  boolean hasAnyOf(int group) {
    return parents.keySet().stream().anyMatch(parent -> Parents.groupOf(parent) == group);
  }

  /** How long the group's oldest owed parent has been known here; 0 if there is none. */
  public long oldestNanos(int group) {
    return parents.entrySet().stream()
        .filter(parent -> Parents.groupOf(parent.getKey()) == group)
        .mapToLong(parent -> loop.nanoTime() - parent.getValue().sinceNanos())
        .max()
        .orElse(0);
  }
}
