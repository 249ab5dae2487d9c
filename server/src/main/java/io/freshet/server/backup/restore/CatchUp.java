package io.freshet.server.backup.restore;

import io.freshet.control.Placement;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.sources.support.SourceGaps;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Finds out what a restored cluster still waits for. */
public record CatchUp(Backend backend) {
  /**
   * @param sources by name, why each of those is not up to date
   * @param groups the same for groups
   * @param hidden for the groups among those that keep only a minority of the items hidden, if any,
   *     and serve nothing that may have been taken down: how many items are owed them
   * @param configuration the version whose sources and groups these are
   */
  public record Waits(
      Map<String, String> sources,
      Map<String, String> groups,
      Map<String, Long> hidden,
      long configuration) {
    /** For the operator. */
    public Map<String, String> describe() {
      Map<String, String> all = new TreeMap<>();
      sources.forEach((name, why) -> all.put("source " + name, why));
      groups.forEach((name, why) -> all.put("group " + name, why));
      return all;
    }
  }

  /** One that covers every write so far, with its fan-out. */
  public String token() throws InterruptedException {
    Configuration configuration = Task.await(backend.admin().configuration());
    return Fences.tokenThrough(configuration, Task.await(backend.staging().fence()));
  }

  /**
   * Take the {@link #token} after this, since a source makes debts, and a paid debt makes writes.
   *
   * @param age live debts that are younger do not count
   */
  public Waits waits(Duration age) throws InterruptedException {
    Configuration configuration = Task.await(backend.admin().configuration());
    Map<String, String> sources =
        new TreeMap<>(Task.await(backend.sources().catchingUp(backend.map(), configuration)));
    sources.putAll(doubts(configuration, sources.keySet()));
    Map<String, String> groups = new TreeMap<>();
    List<Staging.ShardStatus> shards =
        Task.await(
            Futures.all(
                backend.map().shards().stream()
                    .map(at -> backend.staging().status(at.shard()))
                    .toList()));
    long items = shards.stream().mapToLong(Staging.ShardStatus::items).sum();
    Map<String, Long> hidden = new TreeMap<>();
    for (GroupSpec group : configuration.groups()) {
      // An item is judged by its stored link or inputs while newer ones are owed.
      boolean holdsInputs =
          group.lookup() != null
              && (group.serveStale() || !configuration.isJudged(group))
              && configuration.groups().stream()
                  .anyMatch(other ->
                      configuration.isJudged(other) && configuration.follows(other, group.id()));
      boolean servesUnjudged =
          holdsInputs
              || (configuration.isJudged(group)
                  && group.serveStale()
                  && (group.derive() != null || group.lookup() != null));
      // A backup has no derived or linked values, so such a group hides items until it is remade.
      boolean hidesUntilRemade =
          (configuration.isJudged(group) || group.required()) && !group.inputs().isEmpty();
      boolean hidesUntilLookedUp =
          group.lookup() != null
              && !group.serveStale()
              && (configuration.isJudged(group)
                  || group.required()
                  || group.id() == configuration.owner());
      if ((servesUnjudged || hidesUntilRemade || hidesUntilLookedUp)
          && isOwedFromBefore(age, group, shards)) {
        long owed =
            shards.stream().mapToLong(shard -> shard.owed().getOrDefault(group.id(), 0L)).sum();
        groups.put(group.name(), "it can hide items, and " + owed + " are still owed it");
        // Such an item is served once it has read its parent, and the token covers that read.
        boolean needsOnlyACopy = group.link() != null && !configuration.isJudged(group);
        if (needsOnlyACopy
            || (owed <= items / 2
                && (!servesUnjudged || isOwedOnlyByUnwritten(configuration, group)))) {
          hidden.put(group.name(), owed);
        }
      }
    }
    return new Waits(sources, groups, hidden, configuration.version());
  }

  /** The sources, other than those waited for, that may have missed a takedown or a delete. */
  private Map<String, String> doubts(Configuration configuration, Set<String> waits)
      throws InterruptedException {
    Map<String, String> doubts = new TreeMap<>();
    for (Map.Entry<String, JsonNode> source : configuration.sources().entrySet()) {
      String name = source.getKey();
      GroupSpec group = configuration.group(source.getValue().path("group").asString(""));
      if (!waits.contains(name) && group != null && configuration.decidesWhatIsServed(group)) {
        String doubt = backend.sources().backups().doubt(source.getKey());
        if (doubt != null) {
          doubts.put(name, "it may have missed a takedown or a delete; " + doubt);
        }
      }
    }
    for (Gap gap : new SourceGaps(backend.metadata()).all()) {
      if (backend.map().isClosedBy(gap, configuration) && !waits.contains(gap.source())) {
        doubts.put(
            gap.source(),
            "it may have missed a takedown or a delete; %s. Reload it, or run `freshet sources accept-gap %s`"
                .formatted(gap.reason(), gap.source()));
      }
    }
    return doubts;
  }

  /** An item is not served before its owner has a value, so its debts can expose nothing. */
  private boolean isOwedOnlyByUnwritten(Configuration configuration, GroupSpec group)
      throws InterruptedException {
    if (group.lookup() == null) {
      return false;
    }
    for (Placement at : backend.map().shards()) {
      for (boolean bulk : List.of(false, true)) {
        List<ItemId> ids = owing(at, group, bulk, null);
        for (; !ids.isEmpty(); ids = owing(at, group, bulk, ids.getLast())) {
          if (Task.await(backend.staging().rows(ids)).values().stream()
              .anyMatch(row -> row.cell(configuration.owner()).version() != null)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private List<ItemId> owing(Placement at, GroupSpec group, boolean bulk, @Nullable ItemId after)
      throws InterruptedException {
    return Task.await(backend.staging().debts(at.shard(), group.id(), bulk, after, 100)).stream()
        .map(Staging.Debt::id)
        .toList();
  }

  private boolean isOwedFromBefore(Duration age, GroupSpec group, List<Staging.ShardStatus> shards)
      throws InterruptedException {
    for (int shard = 0; shard < shards.size(); shard++) {
      Staging.ShardStatus status = shards.get(shard);
      if (status.owed().getOrDefault(group.id(), 0L) > 0
          && (status.owedFor().getOrDefault(group.id(), Duration.ZERO).compareTo(age) >= 0
              || !Task.await(backend.staging().debts(shard, group.id(), true, null, 1))
                  .isEmpty())) {
        return true;
      }
    }
    return false;
  }
}
