package io.freshet.sources.stream;

import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Stages one wave of events, and makes dead letters of those that fail. Any thread may call. */
final class Delivery {
  private final Context context;
  private final Origin origin;
  private final Activity activity;
  private final DeadLetters deadLetters;
  private final RefusedRows refusedRows;
  private final AtomicReference<@Nullable Version> highestRival = new AtomicReference<>();

  Delivery(Context context, Origin origin, Activity activity) {
    this.context = context;
    this.origin = origin;
    this.activity = activity;
    deadLetters = new DeadLetters(context, activity);
    refusedRows = new RefusedRows(deadLetters, context.configuration().owner());
  }

  @Nullable Version highestRival() {
    return highestRival.get();
  }

  void deliver(Batch.Wave wave) throws InterruptedException {
    List<Batch.Entry> entries = wave.entries();
    List<WriteResult> results =
        context.deliver(origin, entries.stream().map(Batch.Entry::change).toList(), activity);
    Map<Event, Rejection> rejections = new LinkedHashMap<>(wave.rejections());
    List<Change> withheld = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      Batch.Entry entry = entries.get(i);
      WriteResult result = results.get(i);
      if (result.outcome().isFailure() && entry.change() instanceof Change.Versioned change) {
        withheld.add(new Change.Announce(change.id(), change.group(), change.version()));
      }
      if (result.outcome() == Outcome.SUPERSEDED || result.outcome() == Outcome.DELETED) {
        highestRival.accumulateAndGet(result.version(), Version::max);
      }
      Rejection rejection = judge(entry, result);
      if (rejection != null) {
        rejections.putIfAbsent(entry.event(), rejection);
      }
    }
    refusedRows.review(entries, results).forEach(rejections::putIfAbsent);
    StandingBans.among(context, entries, results).forEach(rejections::putIfAbsent);
    Origin live = Origin.live(origin.source());
    context.deliver(live, withheld, activity);
    context.deliver(live, deadLetters.keep(rejections), activity);
  }

  /** Why the user must hear of this outcome; null if there is no need. */
  private static @Nullable Rejection judge(Batch.Entry entry, WriteResult result) {
    Change change = entry.change();
    String doubt = entry.event().doubtAboutVersion();
    if (doubt != null && result.outcome() == Outcome.SUPERSEDED) {
      return new Rejection(change.id(), change.group(), null, doubt);
    }
    if (!result.outcome().isFailure()) {
      return null;
    }
    Version version = change instanceof Change.Versioned named ? named.version() : null;
    String reason = "staging answers " + result.outcome().label() + ": " + result.reason();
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
            "it leaves out unchanged values, and there is no current value to take them from");
  }
}
