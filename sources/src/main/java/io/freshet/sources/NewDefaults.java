package io.freshet.sources;

import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.sources.stream.Source;
import io.freshet.sources.support.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Finds what closes searches under this release's defaults, and did not under those of 0.5.0. Each
 * obstacle names a remedy that is possible before the upgrade is finished.
 */
public final class NewDefaults {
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
    return obstacles;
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
