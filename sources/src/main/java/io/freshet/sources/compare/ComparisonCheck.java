package io.freshet.sources.compare;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.audit.AuditStatus;
import io.freshet.sources.audit.Check;
import io.freshet.sources.audit.Place;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Shows a source's comparison among the audits. An audit that is asked for starts one, and waits.
 */
public record ComparisonCheck(Context context, String source, GroupSpec group) implements Check {
  private static final Duration WAIT_OF_A_PAGE = Duration.ofSeconds(5);
  private static final Duration LOOK = Duration.ofMillis(200);

  /** The connector's node runs it, at a rate of its own. */
  @Override
  public int perSecond() {
    return 0;
  }

  @Override
  public Optional<AuditStatus> ownStatus() throws InterruptedException {
    return Optional.ofNullable(stored().get())
        .map(progress -> {
          Progress.Findings found = progress.findings();
          return new AuditStatus(
              group.name(),
              progress.fields().passes(),
              Math.max(0, System.currentTimeMillis() - progress.fields().endedAt()),
              found.compared(),
              found.unchecked(),
              found.repaired(),
              found.lastRepaired().isEmpty() ? null : found.lastRepaired().getLast().id(),
              Strings.emptyToNull(found.problem()));
        });
  }

  /** Its place holds the request's number, and how many repairs there had been before it. */
  @Override
  public Page page(Place place, int rows, Mode mode) throws InterruptedException {
    Progress progress = stored().get();
    if (progress == null) {
      return new Page(0, 1, "its source has yet to start", List.of(), null);
    }
    String asked = place.sourceRow();
    if (asked == null) {
      Comparisons.callFor(context, source);
      asked = Comparisons.lastCall(context, source).get() + " " + progress.findings().repaired();
    }
    List<Long> numbers = Splitter.on(' ').splitToStream(asked).map(Long::valueOf).toList();
    Stopwatch waited = Stopwatch.createStarted();
    while (progress.fields().next() != null
        || progress.fields().errand().call() < numbers.getFirst()) {
      if (waited.elapsed().compareTo(WAIT_OF_A_PAGE) > 0) {
        return progress.findings().isStuck()
            ? new Page(0, 1, progress.findings().problem(), List.of(), null)
            : new Page(0, 0, "", List.of(), Place.afterSourceRow(asked));
      }
      Thread.sleep(LOOK);
      progress = requireNonNullElse(stored().get(), progress);
    }
    List<Missed> named = progress.findings().lastRepaired();
    long repaired = Math.min(named.size(), progress.findings().repaired() - numbers.getLast());
    String problem =
        context.gaps().of(source, Doubt.CONTRADICTED).stream()
            .map(Gap::reason)
            .findAny()
            .orElse(progress.findings().problem());
    return new Page(
        Ints.saturatedCast(progress.ids().rows()),
        problem.isEmpty() ? 0 : 1,
        problem,
        named.subList(named.size() - Math.toIntExact(repaired), named.size()),
        null);
  }

  private Stored<Progress> stored() {
    return Progress.of(context, source, group.id());
  }

  @Override
  public String describe(Throwable failure) {
    return Activity.describe(failure);
  }

  @Override
  public void close() {}
}
