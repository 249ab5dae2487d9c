package io.freshet.sources.support;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which sources have read their groups to the end once. No item is served before its owner's row,
 * so a new source of the owner brings no item until every group that can hide one has been read.
 * That cannot reach the items of other writers, for which a child table has a gap meanwhile.
 */
public record FirstReads(Context context) {

  private record Readers(List<String> sources) {}

  /** Whether a group other than the owner may have a row that takes an item out of search. */
  public static boolean canHide(Configuration configuration, GroupSpec group) {
    return group.id() != configuration.owner() && configuration.valueCanHide(group);
  }

  /** Whether its first read closes a cluster whose items its source cannot hold back. */
  public static boolean needsGap(GroupSpec group) {
    return group.many() && group.hasHideWhen();
  }

  public static Gap gap(String source, GroupSpec group) {
    String reason =
        "the children of %s can hide items, and are being read for the first time"
            .formatted(group.name());
    return Gap.of(Doubt.FIRST_READ_OF_BLOCKS, source, group.id(), "", reason);
  }

  public static boolean isGap(Gap gap) {
    return gap.kind() == Doubt.FIRST_READ_OF_BLOCKS;
  }

  /** The sources that have read the group to its end. */
  public List<String> readersOf(int group) throws InterruptedException {
    return sourcesIn(stored(group).get());
  }

  /** What new items wait for, as a status says it; null if nothing. */
  public @Nullable String awaited() throws InterruptedException {
    Configuration configuration = context.configuration();
    for (GroupSpec group : configuration.groups()) {
      for (String source : configuration.sourcesOf(group)) {
        if (canHide(configuration, group)
            && !Gap.isAcceptedBeforehand(configuration, source)
            && !readersOf(group.id()).contains(source)) {
          return "new items wait until source %s has read %s, which can hide them"
              .formatted(source, group.name());
        }
      }
    }
    return null;
  }

  /** Returns once new items may be served, and says meanwhile what they wait for. */
  public void await(Consumer<String> status) throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(200));
    for (String awaited = awaited(); awaited != null; awaited = awaited()) {
      status.accept(awaited);
      backoff.sleep();
    }
  }

  public List<Gap> gapsOf(String source, GroupSpec group) throws InterruptedException {
    return context.gaps().ofGroup(group.id()).stream()
        .filter(gap -> gap.source().equals(source) && isGap(gap))
        .toList();
  }

  public boolean hasEnded(String source, GroupSpec group) throws InterruptedException {
    return readersOf(group.id()).contains(source) && gapsOf(source, group).isEmpty();
  }

  /** Call it once staging has every row that the source has for the group. */
  public void end(String source, GroupSpec group) throws InterruptedException {
    if (hasEnded(source, group)) {
      return;
    }
    if (canHide(context.configuration(), group)) {
      context.awaitSearchable(group.id());
    }
    context.gaps().end(Proof.WHOLE_READ, group.id(), gapsOf(source, group));
    note(source, group);
  }

  /** Notes a read that has ended, here or in the cluster that a backup was taken of. */
  public void note(String source, GroupSpec group) throws InterruptedException {
    stored(group.id())
        .update(now ->
            new Readers(
                Stream.concat(sourcesIn(now).stream(), Stream.of(source)).distinct().toList()));
  }

  private static List<String> sourcesIn(@Nullable Readers readers) {
    return readers == null ? List.of() : readers.sources();
  }

  private Stored<Readers> stored(int group) {
    return new Stored<>(context.metadata(), "sources/read/" + group, Readers.class);
  }
}
