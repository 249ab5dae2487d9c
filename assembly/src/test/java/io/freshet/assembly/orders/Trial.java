package io.freshet.assembly.orders;

import io.freshet.model.config.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One order of a history, which must give the record that the sources' own order gives. */
record Trial(Way way, Configuration configuration, List<Line> history, List<Trial.Step> steps) {
  /**
   * @param settles whether parents are read and lookups asked before the next line comes
   */
  record Step(Line line, boolean settles) {
    @Override
    public String toString() {
      return line + (settles ? "" : " (and at once)");
    }
  }

  /** The promise that this order breaks; null if it breaks none. */
  Run.Broken broken() {
    try {
      String shuffled = recordOf(steps);
      String ordered = recordOf(inTheSourcesOrder());
      return shuffled.equals(ordered)
          ? null
          : new Run.Broken("the order matters", shuffled + ", and in order " + ordered);
    } catch (Run.Broken broken) {
      return broken;
    }
  }

  private String recordOf(List<Step> order) {
    Run run = new Run(way, configuration);
    order.forEach(step -> run.send(step.line(), step.settles()));
    return run.finish();
  }

  private List<Step> inTheSourcesOrder() {
    return history.stream()
        .filter(
            line -> steps.stream().map(Step::line).anyMatch(sent -> sent.unimported().equals(line)))
        .map(line -> new Step(line, true))
        .toList();
  }

  /** A trial that breaks the same promise, and from which no single step can be left out. */
  Trial shrunk() {
    String kind = broken().kind;
    Trial trial = this;
    for (boolean hasShrunk = true; hasShrunk; ) {
      hasShrunk = false;
      for (Trial simpler : trial.simpler()) {
        Run.Broken broken = simpler.broken();
        if (broken != null && broken.kind.equals(kind)) {
          trial = simpler;
          hasShrunk = true;
          break;
        }
      }
    }
    return trial;
  }

  private List<Trial> simpler() {
    List<Trial> trials = new ArrayList<>();
    trials.add(with(inTheSourcesOrder()));
    IntStream.range(0, steps.size()).forEach(at -> trials.add(replacing(at, List.of())));
    for (int at = 0; at < steps.size(); at++) {
      Step step = steps.get(at);
      trials.add(replacing(at, List.of(new Step(step.line(), true))));
      trials.add(replacing(at, List.of(new Step(step.line().unimported(), step.settles()))));
    }
    return trials.stream().filter(trial -> !trial.steps.equals(steps)).toList();
  }

  private Trial replacing(int at, List<Step> others) {
    List<Step> changed = new ArrayList<>(steps);
    changed.remove(at);
    changed.addAll(at, others);
    return with(changed);
  }

  private Trial with(List<Step> others) {
    return new Trial(way, configuration, history, others);
  }

  @Override
  public String toString() {
    return steps.stream().map(step -> "\n    " + step).collect(Collectors.joining());
  }
}
