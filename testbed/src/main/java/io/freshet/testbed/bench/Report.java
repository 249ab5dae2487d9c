package io.freshet.testbed.bench;

import io.freshet.testbed.load.Findings;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Findings.Tally;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Recall;
import io.freshet.testbed.load.Steps;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The result of a run.
 *
 * @param about what was run, such as the seed
 * @param recall null unless it was asked for
 */
record Report(
    ObjectNode about, List<Measurement> phases, Findings findings, @Nullable Recall recall) {
  static final int FORMAT = 1;

  boolean passed() {
    return findings.failed().isEmpty();
  }

  /**
   * @param detailed whether to include what {@code bench merge} needs
   */
  ObjectNode toJson(boolean detailed) {
    ObjectNode json = JsonMapper.shared().createObjectNode().put("format", FORMAT);
    json.set("run", about);
    ArrayNode all = json.putArray("phases");
    phases.forEach(phase -> all.add(detailed ? phase.toDetailedJson() : phase.toJson()));
    json.set("checks", toJson(findings));
    if (recall != null && detailed) {
      json.putPOJO("recall", recall);
    }
    json.put("passed", passed());
    // Last, and only from a run that passed: the last phase's headline figures.
    if (passed() && !phases.isEmpty()) {
      phases.getLast().toJson().properties().stream()
          .filter(figure -> figure.getValue().isNumber())
          .forEach(figure -> json.set(figure.getKey(), figure.getValue()));
    }
    if (passed()) {
      Measurement.put(json, "vector_recall_at_20", wholeRecall());
    }
    return json;
  }

  /** NaN for one part of several, which knows only its own items' truth. */
  private double wholeRecall() {
    boolean whole = !about.has("part") || about.path("parts").asInt() == 1;
    return recall != null && whole ? recall.share() : Double.NaN;
  }

  static ObjectNode toJson(Findings findings) {
    ObjectNode json = JsonMapper.shared().createObjectNode();
    findings.tallies().forEach((check, tally) -> json.putPOJO(check.label(), tally));
    return json;
  }

  static void print(Measurement phase, PrintWriter out) {
    out.printf("%n%-28s %9s %9s %9s %9s%n", "milliseconds", "samples", "median", "p99", "max");
    phase.times().forEach((name, times) -> print(name.replace(".", ": "), times, out));
    Measurement.Times worst = phase.freshness();
    if (worst != null) {
      print("FRESHNESS, WORST SOURCE", worst, out);
    }
    Measurement.Times direct = phase.directFreshness();
    if (direct != null) {
      print("DIRECT, WORST SOURCE", direct, out);
    }
    printSteps(Steps.of(phase.figures()), out);
    out.println();
    phase
        .counters()
        .forEach((name, count) -> {
          if (count > 0) {
            out.printf("%-36s %,12d %,12.0f/s%n", words(name), count, phase.perSecond(name));
          }
        });
    phase.examples().forEach((name, text) -> out.printf("%s: %s%n", words(name), text));
    phase.figures().entrySet().stream()
        .filter(figure -> !figure.getKey().startsWith(Steps.FIGURE))
        .forEach(figure -> print(words(figure.getKey()), figure.getValue(), out));
    print("node CPU a change, in µs", phase.cpuMicrosPerChange(), out);
    phase.costs().forEach((name, cost) -> print(words(name), cost, out));
    out.flush();
  }

  private static void printSteps(Map<String, Steps.Step> steps, PrintWriter out) {
    if (!steps.isEmpty()) {
      out.printf("%n%-28s %9s %9s %9s%n", "inside the nodes", "a second", "mean, ms", "p99 under");
    }
    steps.forEach((name, step) ->
        out.printf(
            "%-28s %,9.0f %9.1f %9.0f%n",
            name, step.perSecond(), step.meanMillis(), step.p99AtMost()));
  }

  void printChecks(PrintWriter out) {
    print("vector recall@" + Recall.DEPTH, wholeRecall(), out);
    out.println();
    for (Map.Entry<Check, Tally> each : findings.tallies().entrySet()) {
      Tally tally = each.getValue();
      String verdict =
          tally.failed() == 0
              ? "ok"
              : "FAILED %,d times: %s".formatted(tally.failed(), tally.example());
      out.printf("%-28s %,12d  %s%n", words(each.getKey().label()), tally.checked(), verdict);
    }
    out.println(passed() ? "All checks passed." : "A check failed, so this run has no figures.");
  }

  private static void print(String name, Measurement.Times times, PrintWriter out) {
    out.printf(
        "%-28s %,9d %9.1f %9.1f %9.1f%n",
        name, times.count(), times.p50(), times.p99(), times.max());
  }

  private static void print(String name, double value, PrintWriter out) {
    if (Double.isFinite(value)) {
      out.printf("%-44s %,15.3f%n", name, value);
    }
  }

  private static String words(String name) {
    return name.replace('_', ' ');
  }
}
