package io.freshet.server.routes;

import io.freshet.control.ClusterMap;
import io.freshet.control.Watermarks;
import io.freshet.model.Gap;
import io.freshet.model.SourceState;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.sources.SourceStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * What a read may lack. Take it before the read begins: all that it counts as served is then in the
 * cut. Whatever is not proven current counts as behind.
 *
 * @param now by the watermarks' clock
 * @param later the map when the read had ended
 */
public record Staleness(ClusterMap map, Watermarks marks, long now, ClusterMap later) {
  private static final long PROMISED_MILLIS = SourceState.PROMISED.toMillis();

  /** A read that has waited may show what a gap was opened for meanwhile. */
  public Staleness until(ClusterMap atTheEnd) {
    return new Staleness(map, marks, now, atTheEnd);
  }

  /** The sources that are behind or have a gap. */
  public SortedSet<String> sources() {
    return sourcesPast(PROMISED_MILLIS);
  }

  /** The shards whose cut is behind. */
  public List<Integer> shards() {
    return shardsPast(PROMISED_MILLIS);
  }

  private SortedSet<String> sourcesPast(long lagMillis) {
    SortedSet<String> stale = new TreeSet<>();
    Configuration configuration = map.configuration();
    if (configuration != null) {
      for (String source : configuration.sources().keySet()) {
        if (marks.isSourcePast(source, lagMillis, now)) {
          stale.add(source);
        }
      }
    }
    gaps().forEach(gap -> stale.add(gap.source()));
    gapsIn(later).forEach(gap -> stale.add(gap.source()));
    return stale;
  }

  private List<Integer> shardsPast(long lagMillis) {
    return now - marks.oldestShard() <= lagMillis
        ? List.of()
        : IntStream.range(0, map.shards().size())
            .filter(shard -> now - marks.ofShard(shard) > lagMillis)
            .boxed()
            .toList();
  }

  /** The gaps that replies name. */
  public List<Gap> gaps() {
    return gapsIn(map);
  }

  private static List<Gap> gapsIn(ClusterMap map) {
    Configuration configuration = map.configuration();
    return configuration == null || map.gaps().isEmpty()
        ? List.of()
        : map.gaps().stream().filter(gap -> gap.isNamed(configuration)).toList();
  }

  /** How far a source is behind at most; null if that is not known. */
  public @Nullable Long lagMillis(String source) {
    return marks.ofSource(source) == Watermarks.NEVER ? null : now - marks.ofSource(source);
  }

  /**
   * How far a group's sources are behind at most; null if that is not known, as with a gap. A
   * derived group is as late as its inputs.
   */
  public @Nullable Long sourceLagMillis(GroupSpec group) {
    Configuration configuration = map.configuration();
    if (configuration == null) {
      return null;
    }
    List<@Nullable Long> lags = new ArrayList<>();
    if (group.derive() != null) {
      for (int input : group.derive().inputGroups()) {
        GroupSpec spec = configuration.group(input);
        lags.add(spec == null ? null : sourceLagMillis(spec));
      }
    } else if (gaps().stream().anyMatch(gap -> gap.group() == group.id())) {
      return null;
    } else {
      configuration.sourcesOf(group).forEach(source -> lags.add(lagMillis(source)));
    }
    long longest = 0;
    for (Long lag : lags) {
      if (lag == null) {
        return null;
      }
      longest = Math.max(longest, lag);
    }
    return longest;
  }

  /** Refuses a read whose {@code max_lag_ms} this is, if any source or shard may be past it. */
  public void requireWithin(long lagMillis) {
    SortedSet<String> sources = sourcesPast(lagMillis);
    List<Integer> shards = shardsPast(lagMillis);
    if (!sources.isEmpty() || !shards.isEmpty()) {
      throw new Refusal(
          ErrorCode.STALE,
          "changes of %s that are older than max_lag_ms (%d) may be missing"
              .formatted(
                  sources.isEmpty()
                      ? "shard " + shards.getFirst()
                      : "source " + String.join(", ", sources),
                  lagMillis));
    }
  }

  /** Writes {@code stale_sources}, if there are any. */
  public void writeSources(JsonGenerator out) {
    SortedSet<String> stale = sources();
    if (!stale.isEmpty()) {
      out.writeArrayPropertyStart("stale_sources");
      stale.forEach(out::writeString);
      out.writeEndArray();
    }
  }

  /** Adds a connector's lag and gaps to what its node has reported. */
  SourceStatus complete(SourceStatus status) {
    Configuration configuration = map.configuration();
    JsonNode settings = configuration == null ? null : configuration.sources().get(status.name());
    if (configuration == null
        || settings == null
        || !settings.path("type").asString("").equals(status.kind())) {
      return status;
    }
    List<SourceStatus.OpenGap> open = new ArrayList<>();
    boolean isPaused = false;
    for (Gap gap : map.gaps()) {
      GroupSpec group = configuration.group(gap.group());
      if (group != null && gap.isNamed(configuration) && gap.source().equals(status.name())) {
        // A program may wait for a source to run before it fills the source's topic.
        isPaused |= !gap.kind().awaitsRows();
        Instant since = Instant.ofEpochMilli(gap.openedAtMillis());
        open.add(new SourceStatus.OpenGap(group.name(), gap.reason(), since, map.isClosedBy(gap)));
      }
    }
    SourceState unlessGap =
        marks.isSourcePast(status.name(), PROMISED_MILLIS, now)
            ? SourceState.BEHIND
            : SourceState.CURRENT;
    return status.with(isPaused ? SourceState.GAP : unlessGap, lagMillis(status.name()), open);
  }
}
