package io.freshet.model.config;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A source gives a takedown the spelling that {@code hide_when} lists at that moment. A rule that
 * comes after its group's values must therefore match them loosely, for good.
 */
public final class LateRules {
  private LateRules() {}

  /** A configuration that is about to be installed, with such groups noted. */
  public static Configuration notedIn(Configuration next) {
    // A backup does not say under which rules its values came.
    boolean isRestored = next.restoring() == Restoring.LOADING;
    Configuration target = next.building();
    if (target == null) {
      return noting(next, _ -> isRestored);
    }
    Configuration second =
        noting(target, group -> isRestored || listsMore(next.group(group.id()), group));
    Transition was = next.transition();
    return next.at(
        next.version(),
        next.indexing(),
        new Transition(second, was.previous(), was.abandoned(), was.unconfirmed()));
  }

  private static Configuration noting(Configuration rules, Predicate<GroupSpec> isLate) {
    Set<Integer> late = new TreeSet<>(rules.indexing().ruledLate());
    for (GroupSpec group : rules.groups()) {
      // That connector knows each column's collation, and reads its rows again for a new rule.
      if (group.hasHideWhen()
          && isLate.test(group)
          && !"postgres".equals(rules.connectorOf(group))) {
        late.add(group.id());
      }
    }
    return rules.at(rules.version(), rules.indexing().withRuledLate(late), rules.transition());
  }

  private static boolean listsMore(@Nullable GroupSpec was, GroupSpec now) {
    return was == null
        || now.hideWhen().entrySet().stream()
            .anyMatch(rule ->
                !was.hideWhen().getOrDefault(rule.getKey(), Set.of()).containsAll(rule.getValue()));
  }
}
