package io.freshet.model.config;

import io.freshet.model.InvalidInputException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What applying a new text would do.
 *
 * @param next the configuration afterwards; the present one if the text is the same
 * @param steps each difference, in words that hold no source's settings
 */
public record Plan(Configuration next, List<Step> steps) {
  /**
   * One difference.
   *
   * @param needsRebuild whether it alters records that are already indexed
   */
  public record Step(String description, boolean needsRebuild) {}

  /** The plan for a cluster that has no configuration yet. */
  public static Plan first(Configuration first) {
    return new Plan(first, Differences.between(null, first));
  }

  public boolean needsRebuild() {
    return steps.stream().anyMatch(Step::needsRebuild);
  }

  /**
   * @throws InvalidInputException naming the steps that need a rebuild, if there are any
   */
  public void requireNoRebuild() {
    if (needsRebuild()) {
      throw new InvalidInputException(
          steps.stream()
              .filter(Step::needsRebuild)
              .map(Step::description)
              .collect(
                  Collectors.joining(
                      "; ",
                      "nothing was applied, because these changes alter existing records and a"
                          + " running cluster cannot rebuild its index: ",
                      ". Add a group or a field under a new name instead")));
    }
  }
}
