package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Unstated;
import io.freshet.model.Version;
import io.freshet.model.VersionUnit;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stages one wave of events, and makes dead letters of those that fail. Any thread may call. */
final class Delivery {
  private final Context context;
  private final Origin origin;
  private final Activity activity;
  private final DeadLetters deadLetters;
  private final RefusedRows refusedRows;

  Delivery(Context context, Origin origin, Activity activity) {
    this.context = context;
    this.origin = origin;
    this.activity = activity;
    deadLetters = new DeadLetters(context, activity);
    refusedRows = new RefusedRows(deadLetters, context.configuration().owner());
  }

  void deliver(Batch.Wave wave) throws InterruptedException {
    List<Batch.Entry> entries = wave.entries();
    List<Change> sent =
        entries.stream().map(entry -> entry.event().placed(entry.change())).toList();
    List<WriteResult> results =
        DroppedAmendments.judge(context, sent, context.deliver(origin, sent, activity));

    Map<Event, Rejection> rejections = new LinkedHashMap<>(wave.rejections());
    List<Change> withheld = new ArrayList<>();
    // If the group merely owed a partial event's version, its resend would pay that debt.
    List<Change> withHolds = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      Batch.Entry entry = entries.get(i);
      Event event = entry.event();
      WriteResult result = results.get(i);
      if (result.outcome().isFailure()
          && entry.change() instanceof Change.Versioned change
          && (!event.leavesOutValues() || event.canBeReadAgain())) {
        GroupSpec group = context.configuration().group(change.group());
        List<Change.Versioned> debt =
            group != null ? change.asDebt() : List.of(change.asAnnouncement());
        debt.forEach(
            owing -> (liftsUnstated(result) ? withHolds : withheld).add(event.placed(owing)));
      }
      // A tombstone keeps what can hide, so an event that it has refused may still be news.
      boolean hasLost =
          result.outcome() == Outcome.SUPERSEDED || result.outcome() == Outcome.DELETED;
      if (hasLost && event.inStream() != null) {
        rejections.computeIfPresent(event, (_, unfit) -> unfit.as(Rejection.Kind.NOT_HIGHER));
      }
      Rejection rejection = judge(context, entry, result);
      if (rejection != null) {
        rejections.merge(event, rejection, (first, next) -> mixesUnits(result) ? next : first);
      }
    }
    refusedRows.review(entries, results).forEach(rejections::putIfAbsent);
    StandingBans.among(context, entries, results).forEach(rejections::putIfAbsent);
    Origin live = Origin.live(origin.source());
    context.deliver(live, withheld, activity);
    withHolds.addAll(deadLetters.keep(rejections));
    context.deliver(live, withHolds, activity);
  }

  /** Why the user must hear of this outcome; null if there is no need. */
  static @Nullable Rejection judge(Context context, Batch.Entry entry, WriteResult result) {
    Change change = entry.change();
    String doubt = entry.event().doubtAboutVersion();
    if (doubt != null && result.outcome() == Outcome.SUPERSEDED) {
      return new Rejection(change.id(), change.group(), null, doubt);
    }
    if (!result.outcome().isFailure() || isReadAgain(context, entry, result)) {
      return null;
    }
    Version version =
        change instanceof Change.Versioned named && !mixesUnits(result) ? named.version() : null;
    String reason = "staging answers " + result.outcome().label() + ": " + result.reason();
    if (liftsUnstated(result) && !entry.event().canBeReadAgain()) {

      return new Rejection(
          change.id(),
          change.group(),
          version,
          requireNonNull(result.reason()),
          Rejection.Kind.CONTESTED);
    }
    if (result.outcome() != Outcome.CONFLICT || version == null) {
      return new Rejection(change.id(), change.group(), version, reason);
    }
    if (!version.isAfter(result.version())) {
      return new Rejection(change.id(), change.group(), version, reason, Rejection.Kind.CONTESTED);
    }
    return entry.event().canBeReadAgain()
        ? null
        : new Rejection(
            change.id(),
            change.group(),
            version,
            change instanceof Change.Amend
                ? "it leaves out unchanged values, and there is no current value to take them from"
                : reason);
  }

  private static boolean liftsUnstated(WriteResult result) {
    String reason = result.reason();
    return reason != null && reason.startsWith(Unstated.REFUSAL);
  }

  /** Such an event's version orders nothing, so it withholds whatever value is stored. */
  private static boolean mixesUnits(WriteResult result) {
    String reason = result.reason();
    return reason != null && reason.startsWith(VersionUnit.MIXED);
  }

  private static boolean isReadAgain(Context context, Batch.Entry entry, WriteResult result) {
    GroupSpec group = context.configuration().group(entry.change().group());
    return entry.event().inStream() != null
        && entry.change() instanceof Change.Valued sent
        && sent.version().equals(result.version())
        && group != null
        && result.current() != null
        && Respellings.explain(group, result.current(), sent.fields());
  }
}
