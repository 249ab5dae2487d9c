package io.freshet.sources;

import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.Source;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds what closes searches under this release's defaults, and did not under those of 0.5.0. Each
 * obstacle names a remedy that is possible before the upgrade is finished.
 */
public final class NewDefaults {
  /** How long a connector that has just started gets to look for the proof of an earlier read. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(5);

  private NewDefaults() {}

  static List<String> obstacles(Context context, Blocks blocks) throws InterruptedException {
    Configuration configuration = context.configuration();
    List<String> obstacles = new ArrayList<>(obstaclesAmong(context.gaps().all(), configuration));
    for (Map.Entry<String, Source> source : blocks.sources.entrySet()) {
      if (!Gap.isAcceptedBeforehand(configuration, source.getKey())) {
        for (Source.Problem problem : source.getValue().obstaclesToNewDefaults(context)) {
          obstacles.add(describe(source.getKey(), problem.what() + "; " + problem.fix()));
        }
      }
    }
    FirstReads reads = new FirstReads(context);
    long deadline = System.nanoTime() + FIRST_LOOK.toNanos();
    for (Map.Entry<String, GroupSpec> read : topicsOfTakedowns(configuration).entrySet()) {
      String source = read.getKey();
      while (reads.isOnlyBelieved(source, read.getValue())) {
        String lack = reads.lackOfBelieved(source).get();
        if (lack != null || System.nanoTime() - deadline > 0) {
          obstacles.add(unproven(source, read.getValue(), lack));
          break;
        }
        Thread.sleep(100);
      }
    }
    return obstacles;
  }

  /** Those of a backup's sources whose first reads it holds neither a proof nor a gap of. */
  static List<String> unprovenReads(Set<String> accountedFor, Configuration saved) {
    return topicsOfTakedowns(saved).entrySet().stream()
        .filter(read -> !accountedFor.contains(read.getKey()))
        .map(read -> unproven(read.getKey(), read.getValue(), null))
        .toList();
  }

  private static Map<String, GroupSpec> topicsOfTakedowns(Configuration configuration) {
    Map<String, GroupSpec> groups = new TreeMap<>();
    for (GroupSpec group : configuration.groups()) {
      if (FirstReadGaps.canHide(configuration, group)
          && "kafka".equals(configuration.connectorOf(group))) {
        configuration.sourcesOf(group).stream()
            .filter(source -> !Gap.isAcceptedBeforehand(configuration, source))
            .forEach(source -> groups.put(source, group));
      }
    }
    return groups;
  }

  private static String unproven(String source, GroupSpec group, @Nullable String lack) {
    String now =
        lack != null ? lack : "the source has yet to find one. " + FirstReadGaps.vouching(source);
    return describe(
        source,
        FirstReadGaps.reason(group, "an earlier release kept no proof of that, and " + now));
  }

  /** Those among the gaps of a cluster or of a backup. */
  public static List<String> obstaclesAmong(List<Gap> gaps, Configuration configuration) {
    return gaps.stream()
        .filter(gap -> gap.closes(configuration) && !gap.kind().closedBefore06())
        .map(gap ->
            describe(
                gap.source(),
                "%s. To serve in spite of that, run `freshet sources accept-gap %s`"
                    .formatted(gap.reason(), gap.source())))
        .toList();
  }

  private static String describe(String source, String why) {
    return "source " + source + " would close searches: " + why;
  }
}
