package io.freshet.sources.stream;

import com.google.common.collect.Maps;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Takes a connector's events to staging, one batch at a time. One thread uses it.
 *
 * <p>An amendment builds on the stored value, so it must not overtake an earlier change to its
 * item. Batches never overlap, and within one an amendment is folded into the change before it.
 */
public final class Sink {
  private static final int MAX_CHANGES = 4000;
  private static final int MAX_BYTES = 1 << 20;

  private record Entry(Change change, Version version, Event event) {}

  private final Context context;
  private final Origin origin;
  private final Activity activity;
  private final DeadLetters deadLetters;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Target, Integer> newestEntry = new HashMap<>();
  private final Map<Event, Rejection> rejections = new LinkedHashMap<>();
  private final Set<Target> rejectedWithoutVersion = new HashSet<>();
  private long bytes;
  private @Nullable Version highestRival;

  public Sink(Context context, Origin origin, Activity activity) {
    this.context = context;
    this.origin = origin;
    this.activity = activity;
    deadLetters = new DeadLetters(context, activity);
    deadLetters.lookAhead();
  }

  /** Adds a put, an amendment, an announcement or a delete. A full batch is flushed. */
  public void add(Change change, Event event) throws InterruptedException {
    Target key = Target.of(change);
    if (rejectedWithoutVersion.contains(key)) {
      // What that event withholds is the value from before it, not this one.
      flush();
    }
    Entry entry = new Entry(change, versionOf(change), event);
    Integer index = newestEntry.putIfAbsent(key, entries.size());
    Entry earlier = index == null ? null : entries.get(index);
    if (index == null
        || earlier == null
        || earlier.change() instanceof Change.Delete
        || !entry.version().isAfter(earlier.version())) {
      entries.add(entry);
    } else {
      entries.set(index, new Entry(fold(earlier.change(), change), entry.version(), event));
    }
    bytes +=
        switch (change) {
          case Change.Put put -> put.fields().bytes().length;
          case Change.Amend amend -> amend.fields().bytes().length;
          default -> 0;
        };
    flushIfFull();
  }

  /** Keeps an event as a dead letter, and withholds the value that it should have replaced. */
  public void reject(Event event, Rejection rejection) throws InterruptedException {
    ItemId id = rejection.id();
    if (id != null && rejection.version() != null) {
      // The value before it is staged too, and not folded away: later events are judged by it.
      Integer earlier = newestEntry.remove(new Target(id, rejection.group()));
      if (earlier != null && entries.get(earlier).change() instanceof Change.Amend) {
        flush();
      }
      add(new Change.Announce(id, rejection.group(), rejection.version()), event);
    } else if (id != null) {
      rejectedWithoutVersion.add(new Target(id, rejection.group()));
    }
    rejections.put(event, rejection);
    flushIfFull();
  }

  /** The highest version that any change has lost to. */
  public @Nullable Version highestRival() {
    return highestRival;
  }

  /** Returns once everything added is durable, in staging or as a dead letter. */
  public void flush() throws InterruptedException {
    List<WriteResult> results = deliverBesideLetters();
    List<Change> withheld = new ArrayList<>();
    for (int i = 0; i < results.size(); i++) {
      Entry entry = entries.get(i);
      WriteResult result = results.get(i);
      if (result.outcome().isFailure()) {
        Change change = entry.change();
        withheld.add(new Change.Announce(change.id(), change.group(), entry.version()));
      }
      Version held = result.version();
      if (result.outcome() == Outcome.SUPERSEDED && held != null && held.isAfter(highestRival)) {
        highestRival = held;
      }
      String doubt = entry.event().doubtAboutVersion();
      if (doubt != null && result.outcome() == Outcome.SUPERSEDED) {
        rejections.put(
            entry.event(), new Rejection(entry.change().id(), entry.change().group(), null, doubt));
      }
      String reason = reasonToKeep(entry, result);
      if (reason != null) {
        rejections.putIfAbsent(
            entry.event(),
            new Rejection(entry.change().id(), entry.change().group(), entry.version(), reason));
      }
    }
    Origin live = Origin.live(origin.source());
    context.deliver(live, withheld, activity);
    context.deliver(live, deadLetters.keep(rejections), activity);
    entries.clear();
    newestEntry.clear();
    rejections.clear();
    rejectedWithoutVersion.clear();
    bytes = 0;
  }

  /** Letters that name no item withhold nothing, so the stream need not wait for them in turn. */
  private List<WriteResult> deliverBesideLetters() throws InterruptedException {
    List<Change> changes = entries.stream().map(Entry::change).toList();
    Map<Event, Rejection> itemless =
        new LinkedHashMap<>(Maps.filterValues(rejections, rejection -> rejection.id() == null));
    if (itemless.isEmpty()) {
      return context.deliver(origin, changes, activity);
    }
    FutureTask<List<Change>> keeping = new FutureTask<>(() -> deadLetters.keep(itemless));
    Thread.startVirtualThread(keeping);
    try {
      List<WriteResult> results = context.deliver(origin, changes, activity);
      Task.await(keeping);
      rejections.keySet().removeAll(itemless.keySet());
      return results;
    } finally {
      keeping.cancel(true);
    }
  }

  private void flushIfFull() throws InterruptedException {
    if (entries.size() + rejections.size() >= MAX_CHANGES || bytes >= MAX_BYTES) {
      flush();
    }
  }

  /** Why the user must hear of this outcome; null if there is no need. */
  private @Nullable String reasonToKeep(Entry entry, WriteResult result) {
    Change change = entry.change();
    if (change instanceof Change.Amend && result.outcome() == Outcome.CONFLICT) {
      return entry.event().canBeReadAgain()
          ? null
          : "it leaves out unchanged values, and there is no current value to take them from";
    }
    if (result.outcome() == Outcome.DELETED
        && change.group() == context.configuration().owner()
        && change instanceof Change.Put
        && entry.version().isAfter(result.version())) {
      return "the item was deleted at version " + result.version() + ", and a delete is final";
    }
    return result.outcome().isFailure()
        ? "staging answers " + result.outcome().label() + ": " + result.reason()
        : null;
  }

  /** One change with the effect of both. */
  private static Change fold(Change earlier, Change later) {
    if (!(later instanceof Change.Amend(ItemId id, int group, Version version, Fields fields))) {
      return later;
    }
    return switch (earlier) {
      case Change.Put put -> new Change.Put(id, group, version, fill(fields, put.fields()));
      case Change.Amend amend -> new Change.Amend(id, group, version, fill(fields, amend.fields()));
      default -> new Change.Announce(id, group, version);
    };
  }

  private static Fields fill(Fields amendment, Fields base) {
    @Nullable Object[] values = amendment.toArray(0);
    @Nullable Object[] kept = base.toArray(values.length);
    for (int field = 0; field < values.length; field++) {
      if (values[field] == Fields.Marker.KEEP) {
        values[field] = kept[field];
      }
    }
    return Fields.of(values);
  }

  public static Version versionOf(Change change) {
    return switch (change) {
      case Change.Put put -> put.version();
      case Change.Amend amend -> amend.version();
      case Change.Announce announce -> announce.version();
      case Change.Delete delete -> delete.version();
      default -> throw new IllegalArgumentException("a connector's change needs a version");
    };
  }
}
