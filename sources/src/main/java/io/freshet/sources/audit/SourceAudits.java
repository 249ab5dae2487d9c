package io.freshet.sources.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.micrometer.core.instrument.MeterRegistry;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The checks of all groups that can be read back, under one configuration. */
public final class SourceAudits implements Running {
  private static final int ROWS_WHEN_ASKED = 200;

  /**
   * One page of an audit that was asked for.
   *
   * @param problem why some values are unchecked
   * @param cursor null after the last page of the last group
   */
  public record Answer(
      int compared,
      int unchecked,
      @Nullable String problem,
      List<Check.Missed> missed,
      @Nullable String cursor) {}

  private final Context context;
  private final NavigableMap<Integer, Check> checks;
  private final MeterRegistry meters;

  /**
   * @param checks by group id
   */
  public SourceAudits(Context context, Map<Integer, Check> checks, MeterRegistry meters) {
    this.context = context;
    this.checks = new TreeMap<>(checks);
    this.meters = meters;
  }

  /** Starts the background audits that fall to whoever resolves this shard's debts. */
  public List<Running> startFor(int shard) {
    List<Running> started = new ArrayList<>();
    checks.forEach((id, check) -> {
      if (!isRestoring() && check.perSecond() > 0 && id % context.shards() == shard) {
        Activity activity = new Activity(group(id).name(), "audit", meters);
        started.add(new BackgroundAudit(group(id), check, context.metadata(), activity));
      }
    });
    return started;
  }

  /** The background audits that are switched on. Blocks. */
  public List<AuditStatus> status() throws InterruptedException {
    List<AuditStatus> statuses = new ArrayList<>();
    for (Map.Entry<Integer, Check> check : checks.entrySet()) {
      GroupSpec group = group(check.getKey());
      check.getValue().ownStatus().ifPresent(statuses::add);
      if (check.getValue().perSecond() > 0) {
        AuditProgress progress =
            Objects.requireNonNullElseGet(
                AuditProgress.of(context.metadata(), group).get(), AuditProgress::fresh);
        statuses.add(
            new AuditStatus(
                group.name(),
                progress.passes(),
                Math.max(0, System.currentTimeMillis() - progress.passedAtMillis()),
                progress.compared(),
                progress.unchecked(),
                progress.repaired(),
                Strings.emptyToNull(progress.lastRepaired()),
                Strings.emptyToNull(progress.problem())));
      }
    }
    return statuses;
  }

  /**
   * Audits one page now. Blocks. A group whose check cannot go on counts as one unchecked value.
   *
   * @param cursor from the last page; null for the first
   */
  public Answer page(@Nullable String cursor) throws InterruptedException {
    if (checks.isEmpty()) {
      throw new InvalidInputException(
          "no group has a lookup or a PostgreSQL table, and no source has a `database`, so no source can be read back");
    }
    if (isRestoring()) {
      throw new InvalidInputException(
          "the cluster is closed for a restore; audit its sources once that has ended");
    }
    String[] parts =
        (cursor == null || cursor.isEmpty() ? startOf(checks.firstKey()) : cursor).split("_", 2);
    Integer id = Ints.tryParse(parts[0]);
    Check check = id == null ? null : checks.get(id);
    if (id == null || check == null || parts.length < 2) {
      throw new InvalidInputException("the cursor is not one that the audit gave");
    }
    Place place = Place.parse(parts[1]);
    Check.Page page;
    try {
      page = check.page(place, ROWS_WHEN_ASKED, Check.Mode.ASKED);
    } catch (SQLException | RuntimeException e) {
      page = new Check.Page(0, 1, check.describe(e), List.of(), null);
    }
    Integer nextGroup = checks.higherKey(id);
    return new Answer(
        page.compared(),
        page.unchecked(),
        page.problem().isEmpty() ? null : group(id).name() + ": " + page.problem(),
        page.missed(),
        page.next() != null
            ? id + "_" + page.next().encode()
            : nextGroup == null ? null : startOf(nextGroup));
  }

  /** A row may still lack the takedown that a repair would have to keep. */
  private boolean isRestoring() {
    return context.configuration().restoring().isRestore();
  }

  private static String startOf(int group) {
    return group + "_" + Place.START.encode();
  }

  private GroupSpec group(int id) {
    return requireNonNull(context.configuration().group(id));
  }

  @Override
  public void close() {
    checks.values().forEach(Check::close);
  }
}
