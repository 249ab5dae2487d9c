package io.freshet.staging.links;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.shard.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * The work on linked groups that falls to a shard's leader. It does nothing unless there are some.
 */
public final class LinkWork {
  private final Loop loop;
  private final Shard shard;
  private final int number;
  private final StagingClient staging;
  private final ParentSpreader spreader;
  private final OwedParents owedParents;
  private final Map<Integer, LinkResolver> resolvers = new HashMap<>();
  private boolean stopped;

  public LinkWork(
      Loop loop, Shard shard, int number, IntSupplier shardCount, StagingClient staging) {
    this.loop = loop;
    this.shard = shard;
    this.number = number;
    this.staging = staging;
    this.owedParents = new OwedParents(loop, staging);
    this.spreader =
        new ParentSpreader(loop, shard, number, shardCount, staging, owedParents, this::step);
  }

  public OwedParents owedParents() {
    return owedParents;
  }

  public void step() {
    Configuration configuration = shard.configuration();
    // A rollback may bring a removed group back, and its backfill must then begin again.
    resolvers.keySet().removeIf(id -> configuration == null || configuration.group(id) == null);
    if (stopped
        || shard.isClosed()
        || configuration == null
        || shard.linkedGroups().isEmpty()
        || shard.splits().isFilling()) {
      return;
    }
    spreader.step();
    owedParents.step();
    for (GroupSpec group : shard.linkedGroups()) {
      resolvers
          .computeIfAbsent(
              group.id(),
              _ -> new LinkResolver(loop, shard, number, group, staging, owedParents, this::step))
          .step(configuration);
    }
  }

  /** A sequence that covers the answers to the links set up to this one; 0 if none does yet. */
  public long linkedThrough(long sequence) {
    long through = sequence;
    for (GroupSpec group :
        sequence > shard.sequence() ? List.<GroupSpec>of() : shard.linkedGroups()) {
      LinkResolver resolver = resolvers.get(group.id());
      if (resolver == null || resolver.resolvedThrough() < sequence) {
        return 0;
      }
      through = Math.max(through, resolver.lastAnswer());
    }
    return through;
  }

  /** Whether so much work is waiting that bulk rows must not add to it. */
  public boolean isFull() {
    return spreader.isFull() || resolvers.values().stream().anyMatch(LinkResolver::isBehind);
  }

  public void stop() {
    stopped = true;
  }
}
