package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.reload.Reload;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a group's lookup about every id that staging knows, after events were lost. It announces
 * each newer version, and marks each row that is there. Like the audit, it never asks the primary.
 */
public final class LookupReload {
  private static final int TRIES = 10;

  private LookupReload() {}

  /** Gives what a sweep needs. It throws if the lookup keeps failing for any id. */
  public static Reload run(Context context, GroupSpec group, Activity activity)
      throws InterruptedException {
    Setting block =
        Setting.root(context.configuration().yaml()).get("groups").get(group.name()).get("lookup");
    LookupSettings settings = new LookupSettings(block, group, context.configuration());
    Reload reload = Reload.ofEvents(context, group.id());
    // By then the copy has the lost changes, and every row that was staged before the fence.
    Thread.sleep(settings.longestLag);
    try (LookupCheck lookup = new LookupCheck(context, settings)) {
      context.scan(items -> {
        Map<ItemId, Row> rows = rowsOf(group, items);
        List<Change> newer = new ArrayList<>();
        List<ItemId> present = new ArrayList<>();
        for (Map.Entry<ItemId, Found> answer : ask(lookup, rows.keySet()).entrySet()) {
          ItemId id = answer.getKey();
          lookup.repair(id, requireNonNull(rows.get(id)), answer.getValue()).ifPresent(newer::add);
          if (answer.getValue().fields() != null) {
            present.add(id);
          }
        }
        context.deliver(Origin.live(activity.name() + " reload"), newer, activity);
        reload.markSeen(present, activity);
      });
    }
    return reload;
  }

  /** An item may link to a parent of which staging has not heard yet. */
  private static Map<ItemId, Row> rowsOf(GroupSpec group, List<Staging.Item> items) {
    Map<ItemId, Row> rows = new LinkedHashMap<>();
    for (Staging.Item item : items) {
      Cell cell = item.row().cell(group.id());
      ItemId name = item.parentName();
      if (group.link() == null) {
        if (name == null && (!item.row().isDeleted() || group.hasHideWhen())) {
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

  private static Map<ItemId, Found> ask(LookupCheck lookup, Set<ItemId> ids)
      throws InterruptedException {
    Map<ItemId, Found> found = new HashMap<>();
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(5));
    for (int tries = 1; found.size() < ids.size(); tries++) {
      if (tries > 1) {
        backoff.sleep();
      }
      for (Map.Entry<ItemId, CompletableFuture<Found>> answer :
          Maps.toMap(Sets.difference(ids, found.keySet()), lookup::ask).entrySet()) {
        try {
          found.put(answer.getKey(), Task.await(answer.getValue()));
        } catch (RuntimeException e) {
          if (tries == TRIES) {
            throw new UnavailableException(
                "the lookup cannot make up for the gap: " + lookup.describe(e));
          }
        }
      }
    }
    return found;
  }
}
