package io.freshet.sources.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a pass stands. It goes through staging's shards, and then through the source's own rows, if
 * the source can list them.
 *
 * @param shard {@link #IN_SOURCE} once staging is done
 * @param key in hex, the id from which a shard goes on or after which the source does; empty at the
 *     start of either
 */
public record Place(int shard, String key) {
  private static final int IN_SOURCE = -1;

  public static final Place START = new Place(0, "");

  /** What staging holds of a group: its rows, by the id that the source knows them under. */
  public record Cells(int group, Map<ItemId, Row> rows, @Nullable Place next) {
    public Map<ItemId, Cell> byId() {
      return Maps.transformValues(rows, row -> row.cell(group));
    }
  }

  /** Reads what {@link #encode} gave. */
  public static Place parse(String text) {
    if (!text.matches("(-1|\\d{1,6})\\.([0-9a-f]{2})*+")) {
      throw new InvalidInputException("the cursor is not one that the audit gave");
    }
    int dot = text.indexOf('.');
    return new Place(Integer.parseInt(text.substring(0, dot)), text.substring(dot + 1));
  }

  public String encode() {
    return shard + "." + key;
  }

  public static Place afterSourceRow(String id) {
    return new Place(IN_SOURCE, HexFormat.of().formatHex(id.getBytes(UTF_8)));
  }

  public boolean inSource() {
    return shard == IN_SOURCE;
  }

  /** The last id read from the source; null if none was. */
  public @Nullable String sourceRow() {
    return key.isEmpty() ? null : new String(HexFormat.of().parseHex(key), UTF_8);
  }

  /** Reads staging from here on: the items that are not deleted, or a linked group's parents. */
  public Cells scan(Context context, GroupSpec group, int rows) throws InterruptedException {
    if (inSource() || shard >= context.shards()) {
      return new Cells(group.id(), Map.of(), null);
    }
    ItemId from = key.isEmpty() ? null : ItemId.fromUtf8(HexFormat.of().parseHex(key));
    Staging.Page page = Task.await(context.staging().scanWithParents(shard, 0, from, rows));
    Map<ItemId, Row> found = new LinkedHashMap<>();
    for (Staging.Item item : page.items()) {
      ItemId parent = item.parentName();
      Cell cell = item.row().cell(group.id());
      if (group.link() == null && parent == null && !item.row().isDeleted()) {
        found.put(item.id(), item.row());
      } else if (group.link() != null && parent != null && cell.latest() != null) {
        found.put(parent, item.row());
      }
    }
    ItemId next = page.next();
    if (next != null) {
      return new Cells(group.id(), found, new Place(shard, HexFormat.of().formatHex(next.utf8())));
    }
    return new Cells(
        group.id(), found, shard + 1 < context.shards() ? new Place(shard + 1, "") : null);
  }
}
