package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.reload.Reload;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.CatchingUp;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Asks a group's lookup about every id that staging knows, after events were lost. It announces
 * each newer version, and marks each row that is there. Like the audit, it never asks the primary.
 */
public final class LookupReload implements AutoCloseable {
  private static final int TRIES = 10;

  /** More failures in one page are the service's, and not their ids'. */
  private static final int MOST_WITHHELD_AT_ONCE = 100;

  private record NoReply(ItemId id) implements Event {
    @Override
    public String position() {
      return "lookup:" + id;
    }

    @Override
    public JsonNode content() {
      return Json.MAPPER.createObjectNode();
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  private final Context context;
  private final GroupSpec group;
  private final Activity activity;
  private final Origin live;
  private final LookupSettings settings;
  private final LookupCheck lookup;
  private @Nullable ItemId lastAnswered;

  LookupReload(Context context, GroupSpec group, Activity activity) {
    this.context = context;
    this.group = group;
    this.activity = activity;
    live = Origin.live(activity.name() + " reload");
    Setting block =
        Setting.root(context.configuration().yaml()).get("groups").get(group.name()).get("lookup");
    settings = new LookupSettings(block, group, context.configuration(), context::isSince07);
    lookup = new LookupCheck(context, settings);
  }

  /** Gives what a sweep needs. It throws if the lookup keeps failing as a whole. */
  public static Reload run(Context context, GroupSpec group, Activity activity)
      throws InterruptedException {
    try (LookupReload asking = new LookupReload(context, group, activity)) {
      Reload reload = Reload.ofEvents(context, group.id());
      boolean canHide = FirstReadGaps.canHide(context.configuration(), group);
      FirstReads reads = new FirstReads(context);
      // Only a staged item can be asked about. The gap keeps it from being served.
      reads.say(FirstReads.Word.GO_ON, reads.gapsOf(activity.name(), group));
      // By then the copy has the lost changes, and every row that was staged before the fence.
      Thread.sleep(asking.settings.longestLag);
      if (canHide) {
        new CatchingUp(context)
            .awaitOwners(
                "the lookup of %s is asked about its items once it has caught up"
                    .formatted(group.name()));
        new LaterItems(context, group, activity).beginNow();
      }
      // A stale value that is served could lack a takedown, whose lookup must not wait for any job.
      Origin origin =
          (canHide && group.serveStale())
              ? asking.live
              : Origin.fetchedInBulk(asking.live.source());
      for (int shard = 0; context.hasShard(shard); shard++) {
        long begun = context.staging().sequenceOf(reload.fence(), shard);
        context.scan(
            shard,
            items -> {
              // What was withdrawn or corrected since is newer than the copy is known to be.
              Map<ItemId, Row> rows =
                  Maps.filterValues(
                      asking.rowsOf(items),
                      row -> !LagWindow.isSetBackAfter(begun, row.cell(group.id())));
              reload.markSeen(asking.repair(rows, TRIES, origin), activity);
            });
      }
      return reload;
    }
  }

  /** Asks about those of the items that have no value of the group. */
  void fillIn(List<Staging.Item> items, int tries) throws InterruptedException {
    var _ =
        repair(
            Maps.filterValues(rowsOf(items), row -> row.cell(group.id()).latest() == null),
            tries,
            live);
  }

  /** Stages what the replies show, and gives the ids whose rows are not known to be gone. */
  private List<ItemId> repair(Map<ItemId, Row> rows, int tries, Origin origin)
      throws InterruptedException {
    List<ItemId> kept = new ArrayList<>();
    Map<ItemId, String> failures = new LinkedHashMap<>(Maps.toMap(rows.keySet(), _ -> ""));
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(5));
    for (int tried = 0; tried < tries && !failures.isEmpty(); tried++) {
      if (tried > 0) {
        backoff.sleep();
      }
      List<Change> newer = new ArrayList<>();
      for (Map.Entry<ItemId, CompletableFuture<Found>> answer :
          Maps.toMap(failures.keySet(), lookup::ask).entrySet()) {
        ItemId id = answer.getKey();
        try {
          Found found = Task.await(answer.getValue());
          lookup.repair(id, requireNonNull(rows.get(id)), found).ifPresent(newer::add);
          failures.remove(id);
          lastAnswered = id;
          if (found.fields() != null) {
            kept.add(id);
          }
        } catch (RuntimeException e) {
          failures.put(id, lookup.describe(e));
        }
      }
      context.deliver(origin, newer, activity);
    }
    if (!failures.isEmpty()) {
      withhold(failures);
      kept.addAll(failures.keySet());
    }
    return kept;
  }

  /** A doubt that names its items withholds those, and holds up no other. */
  private void withhold(Map<ItemId, String> failures) throws InterruptedException {
    if (failures.size() > MOST_WITHHELD_AT_ONCE || !answersForAnotherId()) {
      throw new UnavailableException(
          "the lookup cannot make up for the gap: " + failures.values().iterator().next());
    }
    try (Sink sink = new Sink(context, live, activity)) {
      for (Map.Entry<ItemId, String> failure : failures.entrySet()) {
        String reason =
            "a change may have been missed, and the lookup fails for this id: "
                + failure.getValue();
        sink.reject(
            new NoReply(failure.getKey()),
            new Rejection(failure.getKey(), group.id(), null, reason));
      }
      sink.flush();
    }
  }

  private boolean answersForAnotherId() throws InterruptedException {
    return lastAnswered != null
        && Task.await(lookup.ask(lastAnswered).handle((_, failure) -> failure == null));
  }

  /** An item may link to a parent of which staging has not heard yet. */
  private Map<ItemId, Row> rowsOf(List<Staging.Item> items) {
    Map<ItemId, Row> rows = new LinkedHashMap<>();
    for (Staging.Item item : items) {
      Cell cell = item.row().cell(group.id());
      ItemId name = item.parentName();
      if (group.link() == null) {
        if (name == null
            && (!item.row().isDeleted() || context.configuration().valueCanHide(group))) {
          rows.put(item.id(), item.row());
        }
      } else if (name != null && cell.latest() != null) {
        rows.put(name, item.row());
      } else if (name == null && cell.valueOrEmpty(_ -> Fields.EMPTY).equals(Fields.EMPTY)) {
        ItemId parent = Parents.of(item.row(), group, _ -> Fields.EMPTY);
        if (parent != null) {
          rows.putIfAbsent(Parents.nameOf(parent), Row.EMPTY);
        }
      }
    }
    return rows;
  }

  @Override
  public void close() {
    lookup.close();
  }
}
