package io.freshet.server.routes.status;

import static io.freshet.model.SourceState.PROMISED;

import io.freshet.control.ClusterMap;
import io.freshet.control.ControlStatus;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Upgrade;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.ZonedBounds;
import io.freshet.runtime.NodeId;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Staleness;
import io.freshet.sources.SourceStatus;
import io.freshet.sources.audit.AuditStatus;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code /v1/status}.
 *
 * @param healthy whether there are no problems
 * @param partial whether a shard did not answer, so that the items and groups leave it out, or
 *     cannot tell how far behind it is
 * @param warnings what works badly, and leaves the cluster healthy
 * @param configuration the version in force; 0 if there is none
 */
record ClusterStatus(
    boolean healthy,
    boolean partial,
    List<String> problems,
    List<String> warnings,
    String cluster,
    long configuration,
    long items,
    Usage node,
    @Nullable Control control,
    @Nullable Splitting splitting,
    List<Node> nodes,
    List<Shard> shards,
    Map<String, Freshness> groups,
    List<SourceStatus> sources,
    List<AuditStatus> sourceAudits,
    @Nullable List<Other> collections) {

  /** A collection beside the one that the other figures are of. */
  record Other(
      String name, boolean healthy, boolean partial, long items, int shards, long configuration) {}

  ClusterStatus withOthers(List<String> theirProblems, List<Other> others) {
    List<String> all =
        Stream.concat(problems.stream(), theirProblems.stream())
            .distinct()
            .limit(2 * MAX_PROBLEMS)
            .toList();
    return new ClusterStatus(
        all.isEmpty(),
        partial,
        all,
        warnings,
        cluster,
        configuration,
        items,
        node,
        control,
        splitting,
        nodes,
        shards,
        groups,
        sources,
        sourceAudits,
        others);
  }

  private static final int MAX_PROBLEMS = 50;
  private static final Set<String> WORKING_SOURCE_STATES = Set.of("snapshot", "running");

  record Control(
      @Nullable String leader,
      int stagingCopies,
      int searchCopies,
      int moving,
      int level,
      int targetLevel) {}

  /** Only a draining node has {@code dutiesLeft}, and it may be stopped once there are none. */
  record Node(
      String id,
      String url,
      List<String> roles,
      String zone,
      boolean alive,
      boolean draining,
      @Nullable List<String> dutiesLeft,
      int speed,
      boolean slow,
      String release) {}

  /**
   * The leader and the numbers are absent for a shard that did not answer, and the cut until a new
   * leader has heard of it.
   */
  record Shard(
      int shard,
      @Nullable String leader,
      @Nullable Long head,
      @Nullable Long cut,
      @Nullable Long items,
      List<String> staging,
      List<String> search) {}

  /**
   * A group's watermark over all shards.
   *
   * @param unservedMs every change acknowledged longer ago than this is searchable
   * @param owed how many items wait for a lookup or a derivation
   * @param owedMs about how long the oldest of those has waited
   * @param behindMs {@code unservedMs} and the delay of the group's sources; null if that is
   *     unknown
   * @param sources the connectors that fill it
   */
  record Freshness(
      long unservedMs, long owed, long owedMs, @Nullable Long behindMs, List<String> sources) {
    Freshness after(@Nullable Long sourceLagMs, List<String> names) {
      return new Freshness(
          unservedMs, owed, owedMs, sourceLagMs == null ? null : unservedMs + sourceLagMs, names);
    }
  }

  static ClusterStatus notJoined(Usage self, ControlStatus control, List<String> ownProblems) {
    String why =
        control.problem() == null ? "this node has not joined its cluster yet" : control.problem();
    return new ClusterStatus(
        false,
        true,
        Stream.concat(ownProblems.stream(), Stream.of(why)).toList(),
        List.of(),
        "",
        0,
        0,
        self,
        null,
        null,
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        List.of(),
        null);
  }

  static ClusterStatus of(
      Usage self,
      ClusterMap map,
      Staleness staleness,
      ControlStatus control,
      Upgrade upgrade,
      Splitting splitting,
      List<String> ownProblems,
      List<String> missingCopies,
      List<String> warnings,
      List<Optional<Staging.ShardStatus>> statuses,
      @Nullable List<SourceStatus> sources,
      List<AuditStatus> sourceAudits) {
    List<Staging.ShardStatus> answered = statuses.stream().flatMap(Optional::stream).toList();
    Configuration configuration = map.configuration();
    Map<String, Freshness> groups = new LinkedHashMap<>();
    if (configuration != null) {
      configuration
          .groups()
          .forEach(group ->
              groups.put(
                  group.name(),
                  freshness(group.id(), answered)
                      .after(
                          staleness.sourceLagMillis(group),
                          List.copyOf(configuration.sourcesOf(group)))));
    }
    List<Shard> shards =
        map.shards().stream()
            .map(placement -> shard(placement, statuses.get(placement.shard()).orElse(null)))
            .toList();
    List<String> undated =
        answered.stream()
            .filter(Staging.ShardStatus::undated)
            .map(status ->
                "shard "
                    + status.shard()
                    + " has a new leader, which cannot tell yet whether earlier changes are searchable")
            .toList();
    List<String> problems =
        Stream.of(
                ownProblems,
                Stream.ofNullable(control.problem()).toList(),
                // The console goes by these words, so they come before what the limit may cut.
                sources == null
                    ? List.of("the state of the sources cannot be read")
                    : List.<String>of(),
                gapProblems(staleness),
                placementProblems(map, shards),
                answered.stream()
                    .map(Staging.ShardStatus::noRoom)
                    .filter(why -> !why.isEmpty())
                    .distinct()
                    .toList(),
                groupProblems(groups),
                undated,
                laggingProblems(staleness.shards()),
                sourceProblems(Objects.requireNonNullElse(sources, List.of())),
                (configuration != null && map.isSince07())
                    ? ZonedBounds.problemsOf(configuration)
                    : List.<String>of(),
                missingCopies)
            .flatMap(List::stream)
            .distinct()
            .limit(MAX_PROBLEMS)
            .toList();
    Map<String, String> releases =
        upgrade.nodes().stream().collect(Collectors.toMap(Upgrade.Node::id, Upgrade.Node::release));
    return new ClusterStatus(
        problems.isEmpty(),
        answered.size() < statuses.size() || !undated.isEmpty(),
        problems,
        warnings,
        map.clusterId(),
        configuration == null ? 0 : configuration.version(),
        answered.stream().mapToLong(Staging.ShardStatus::items).sum(),
        self,
        new Control(
            Objects.toString(control.leader(), null),
            control.stagingCopies(),
            control.searchCopies(),
            control.moving(),
            upgrade.level(),
            upgrade.targetLevel()),
        splitting,
        map.nodes().values().stream()
            .map(info -> node(info, control, releases.getOrDefault(info.id().address(), "")))
            .toList(),
        shards,
        groups,
        sources == null ? List.of() : sources,
        sourceAudits,
        null);
  }

  /** Whether its live changes flow, as they do beside a snapshot. */
  static boolean isWorking(SourceStatus source) {
    return WORKING_SOURCE_STATES.contains(source.state());
  }

  private static Node node(NodeInfo info, ControlStatus control, String release) {
    List<String> roles =
        info.roles().stream().sorted().map(role -> role.name().toLowerCase(Locale.ROOT)).toList();
    return new Node(
        info.id().address(),
        info.url(),
        roles,
        info.zone(),
        info.alive(),
        info.draining(),
        control.dutiesLeft().get(info.id()),
        info.speed(),
        info.slow(),
        release);
  }

  private static Shard shard(Placement placement, Staging.@Nullable ShardStatus status) {
    List<String> staging = placement.staging().stream().map(NodeId::address).toList();
    List<String> search = placement.search().stream().map(NodeId::address).toList();
    return status == null
        ? new Shard(placement.shard(), null, null, null, null, staging, search)
        : new Shard(
            placement.shard(),
            status.leader().address(),
            status.head(),
            status.knowsCut() ? status.released() : null,
            status.items(),
            staging,
            search);
  }

  static Freshness freshness(int group, List<Staging.ShardStatus> shards) {
    return new Freshness(
        shards.stream()
            .mapToLong(shard -> shard.unservedFor().getOrDefault(group, Duration.ZERO).toMillis())
            .max()
            .orElse(0),
        shards.stream().mapToLong(shard -> shard.owed().getOrDefault(group, 0L)).sum(),
        shards.stream()
            .mapToLong(shard -> shard.owedFor().getOrDefault(group, Duration.ZERO).toMillis())
            .max()
            .orElse(0),
        null,
        List.of());
  }

  private static List<String> gapProblems(Staleness staleness) {
    List<String> problems = new ArrayList<>();
    for (Gap gap : staleness.gaps()) {
      if (staleness.map().isClosedBy(gap)) {
        problems.add(Backend.closedBy(gap));
      }
      problems.add("source " + gap.source() + " has a gap: " + gap.reason());
    }
    return problems;
  }

  private static List<String> laggingProblems(List<Integer> shards) {
    return shards.isEmpty()
        ? List.of()
        : List.of(
            "replies are marked as lagging: the cut of shard "
                + shards.getFirst()
                + (shards.size() > 1 ? " and " + (shards.size() - 1) + " more" : "")
                + " is not known to be current, or a parent's change there has not reached all its items");
  }

  private static List<String> placementProblems(ClusterMap map, List<Shard> shards) {
    List<String> problems = new ArrayList<>();
    for (Shard shard : shards) {
      if (shard.leader() == null) {
        problems.add(
            "shard " + shard.shard() + " has no leader that answers, so it takes no writes");
      }
      if (map.placement(shard.shard()).search().stream().noneMatch(map::isAlive)) {
        problems.add("shard " + shard.shard() + " has no live search replica");
      }
    }
    problems.addAll(nodeProblems(map));
    return problems;
  }

  static List<String> nodeProblems(ClusterMap map) {
    return map.nodes().values().stream()
        .filter(node -> !node.alive() && !node.draining())
        .map(node -> "node " + node.id() + " is down")
        .toList();
  }

  private static List<String> groupProblems(Map<String, Freshness> groups) {
    List<String> problems = new ArrayList<>();
    groups.forEach((name, group) -> {
      if (group.unservedMs() > PROMISED.toMillis()) {
        problems.add("group " + name + " is " + group.unservedMs() / 1000 + " s behind in search");
      }
      if (group.owedMs() > PROMISED.toMillis()) {
        problems.add(
            "group "
                + name
                + " is owed for "
                + group.owed()
                + " items, the oldest for "
                + group.owedMs() / 1000
                + " s");
      }
    });
    return problems;
  }

  private static List<String> sourceProblems(List<SourceStatus> sources) {
    List<String> problems = new ArrayList<>();
    for (SourceStatus source : sources) {
      if (!SourceStatus.isCurrent(source)) {
        String state = source.state().equals("snapshot") ? "taking a snapshot" : source.state();
        String detail = source.detail().isEmpty() ? "" : ": " + source.detail();
        problems.add("source " + source.name() + " is " + state + detail);
      }
      source.problems().forEach(found -> problems.add("source " + source.name() + ": " + found));
      if (source.deadLetters() == null) {
        problems.add("the dead letters of source " + source.name() + " cannot be counted");
      } else if (source.deadLetters() > 0) {
        problems.add("source " + source.name() + " has " + source.deadLetters() + " dead letters");
      }
    }
    return problems;
  }
}
