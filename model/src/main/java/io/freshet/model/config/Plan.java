package io.freshet.model.config;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * What applying a new text would do.
 *
 * @param next the configuration to install: the present one if the text is the same, and one that
 *     only starts to build an index if a step needs that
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

  /**
   * The rules that are in force before the change. A change that needs no second index replaces
   * them at once.
   */
  public Configuration present() {
    return next.building() != null || steps.isEmpty()
        ? next
        : requireNonNullElse(next.transition().previous(), next);
  }

  /** The configuration that will be in force in the end. */
  public Configuration target() {
    return requireNonNullElse(next.building(), next);
  }

  /** Whether it lets a linked group that is served already hide items in some further way. */
  public boolean judgesServedLinks() {
    Configuration was = present();
    Configuration now = target();
    return now.dependents().stream()
        .anyMatch(group -> {
          GroupSpec served = group.link() == null ? null : was.group(group.id());
          return served != null
              && (!was.hidingFields(served).containsAll(now.hidingFields(group))
                  || (now.absenceHides(group) && !was.absenceHides(served)));
        });
  }
}
