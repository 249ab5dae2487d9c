package io.freshet.assembly.orders;

import io.freshet.model.config.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One order of a history, which must give the record that the sources' own order gives. */
record Trial(
    Way way,
    Configuration configuration,
    boolean namesLives,
    List<Line> history,
    List<Trial.Step> steps) {
  sealed interface Step {}

  /** A new history in a random order. */
  static Trial draw(Way way, Configuration configuration, Random random) {
    boolean hasLookups = configuration.group(Way.CATALOG).lookup() != null;
    List<Line> history = Histories.draw(way, hasLookups, true, random);
    return new Trial(way, configuration, true, history, sending(history, random));
  }

  /** A new history whose lines name no lives. So the owner's lines keep their order. */
  static Trial drawWithoutLives(Way way, Configuration configuration, Random random) {
    boolean hasLookups = configuration.group(Way.CATALOG).lookup() != null;
    List<Line> history = Histories.draw(way, hasLookups, false, random);
    List<Step> steps = new ArrayList<>();
    history.stream().filter(Trial::isOwners).forEach(line -> steps.add(new Send(line, true)));
    sending(history.stream().filter(line -> !isOwners(line)).toList(), random)
        .forEach(step -> steps.add(random.nextInt(steps.size() + 1), step));
    return new Trial(way, configuration, false, history, steps);
  }

  private static boolean isOwners(Line line) {
    return line.group() == Way.CATALOG;
  }

  private static List<Step> sending(List<Line> lines, Random random) {
    return Histories.shuffled(lines, random).stream()
        .<Step>map(line -> new Send(line, random.nextBoolean()))
        .toList();
  }

  /** The same trial, interrupted up to three times. */
  Trial interrupted(Interruption interruption, Random random) {
    if (interruption == Interruption.UPGRADE) {
      return upgraded(random);
    }
    List<Step> changed = new ArrayList<>(steps);
    if (interruption == Interruption.WITHDRAWAL) {
      // A sweep keeps a link only if its parent hides the item at that time.
      changed.removeIf(step -> step instanceof Send sent && sent.line().life() == 0);
    }
    for (int times = 1 + random.nextInt(3); times > 0; times--) {
      changed.add(1 + random.nextInt(changed.size()), new Interrupt(interruption));
    }
    return with(changed);
  }

  /**
   * Release 0.6.0 gets the history's beginning in the sources' order, in which its rules are right,
   * without some lines of the other groups. Those come late, with the rest and with copies.
   */
  private Trial upgraded(Random random) {
    List<Step> changed = new ArrayList<>();
    List<Line> later = new ArrayList<>();
    int upgradeAt = 1 + random.nextInt(history.size());
    for (int at = 0; at < history.size(); at++) {
      Line line = history.get(at);
      boolean isEarly = at < upgradeAt && (isOwners(line) || random.nextInt(4) > 0);
      if (isEarly) {
        changed.add(new Send(line, true));
      }
      if (!isEarly || random.nextInt(4) == 0) {
        later.add(line);
      }
    }
    changed.add(new Interrupt(Interruption.UPGRADE));
    changed.addAll(sending(later, random));
    return with(changed);
  }

  /**
   * @param settles whether parents are read and lookups asked before the next line comes
   */
  record Send(Line line, boolean settles) implements Step {
    @Override
    public String toString() {
      return line + (settles ? "" : " (and at once)");
    }
  }

  record Interrupt(Interruption interruption) implements Step {
    @Override
    public String toString() {
      return interruption.name();
    }
  }

  /** The promise that this order breaks; null if it breaks none. */
  Run.Broken broken() {
    try {
      String shuffled = recordOf(steps);
      if (!namesLives || leavesADoubt()) {
        return null;
      }
      String ordered = recordOf(inTheSourcesOrder());
      return shuffled.equals(ordered)
          ? null
          : new Run.Broken("the order matters", shuffled + ", and in order " + ordered);
    } catch (Run.Broken broken) {
      return broken;
    }
  }

  /**
   * Whether the item may stay hidden in one order and not in another. What a sweep takes depends on
   * when it comes, and release 0.6.0 kept no trace of which child had a harmless link.
   */
  private boolean leavesADoubt() {
    // Nor does the floor of a looked-up link say whether its version is a value's or a 404's.
    boolean hasBareFloors =
        way == Way.CHILDS_LINK
            || (way.hasLink() && configuration.group(Way.SUBJECT).lookup() != null);
    return steps.contains(new Interrupt(Interruption.WITHDRAWAL))
        || (hasBareFloors && steps.contains(new Interrupt(Interruption.UPGRADE)));
  }

  private String recordOf(List<Step> order) {
    Run run = new Run(way, configuration, !order.contains(new Interrupt(Interruption.UPGRADE)));
    if (leavesADoubt()) {
      run.allowHiding();
    }
    if (!namesLives) {
      run.omitLives();
    }
    for (Step step : order) {
      switch (step) {
        case Send(Line line, boolean settles) -> run.send(line, settles);
        case Interrupt(Interruption interruption) -> run.interrupt(interruption);
      }
    }
    return run.finish();
  }

  private List<Step> inTheSourcesOrder() {
    return history.stream()
        .filter(line ->
            steps.stream()
                .anyMatch(
                    step -> step instanceof Send sent && sent.line().unimported().equals(line)))
        .<Step>map(line -> new Send(line, true))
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
    IntStream.range(0, steps.size())
        .filter(at -> namesLives || !isCreationOrDelete(steps.get(at)))
        .forEach(at -> trials.add(replacing(at, List.of())));
    for (int at = 0; at < steps.size(); at++) {
      if (steps.get(at) instanceof Send(Line line, boolean settles)) {
        trials.add(replacing(at, List.of(new Send(line, true))));
        trials.add(replacing(at, List.of(new Send(line.unimported(), settles))));
      }
    }
    return trials.stream().filter(trial -> !trial.steps.equals(steps)).toList();
  }

  private static boolean isCreationOrDelete(Step step) {
    return step instanceof Send sent
        && List.of(Line.Kind.CREATE, Line.Kind.DELETE).contains(sent.line().kind());
  }

  private Trial replacing(int at, List<Step> others) {
    List<Step> changed = new ArrayList<>(steps);
    changed.remove(at);
    changed.addAll(at, others);
    return with(changed);
  }

  private Trial with(List<Step> others) {
    return new Trial(way, configuration, namesLives, history, others);
  }

  @Override
  public String toString() {
    return steps.stream().map(step -> "\n    " + step).collect(Collectors.joining());
  }
}
