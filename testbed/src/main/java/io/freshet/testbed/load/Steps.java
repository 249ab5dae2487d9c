package io.freshet.testbed.load;

import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where searches and changes spend their time inside the nodes, by the nodes' own histograms. */
public final class Steps {
  /** The start of the name of each figure that this class makes. */
  public static final String FIGURE = "step.";

  private static final Pattern LINE =
      Pattern.compile(
          "freshet_(query|change)_step_seconds_(sum|count|bucket)"
              + "\\{[^}]*?step=\"(\\w+)\"(?:[^}]*le=\"([0-9.]+)\")?[^}]*} (\\S+)");

  /**
   * @param p99AtMost the least limit of a bucket that holds 99 in 100; infinite if none does
   */
  public record Step(double perSecond, double meanMillis, double p99AtMost) {}

  private Steps() {}

  /** The sums, counts and buckets in a node's answer to {@code /metrics}. */
  static Map<String, Double> read(String metrics) {
    Map<String, Double> amounts = new TreeMap<>();
    for (Matcher line = LINE.matcher(metrics); line.find(); ) {
      boolean isBucket = line.group(2).equals("bucket");
      if (!isBucket || line.group(4) != null) {
        amounts.merge(
            "%s%s %s/%s"
                .formatted(FIGURE, line.group(1), line.group(3), line.group(isBucket ? 4 : 2)),
            Double.parseDouble(line.group(5)),
            Double::sum);
      }
    }
    return amounts;
  }

  /** The steps that were taken at all, from the rates at which those amounts rose. */
  public static SortedMap<String, Step> of(SortedMap<String, Double> figures) {
    SortedMap<String, Step> steps = new TreeMap<>();
    figures.forEach((name, count) -> {
      if (name.startsWith(FIGURE) && name.endsWith("/count") && count > 0) {
        String step = name.substring(0, name.length() - "count".length());
        double p99 =
            figures.subMap(step + "0", step + ":").entrySet().stream()
                .filter(bucket -> bucket.getValue() >= 0.99 * count)
                .map(bucket -> 1000 * Double.parseDouble(bucket.getKey().substring(step.length())))
                .min(Comparator.naturalOrder())
                .orElse(Double.POSITIVE_INFINITY);
        steps.put(
            step.substring(FIGURE.length(), step.length() - 1),
            new Step(count, 1000 * figures.getOrDefault(step + "sum", 0.0) / count, p99));
      }
    });
    return steps;
  }
}
