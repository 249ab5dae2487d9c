package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.EarlierWrites;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows behind linked groups. A parent is an ordinary row whose id starts with a byte that no
 * UTF-8 has, so it cannot clash with an item, and is never served as one.
 */
public final class Parents {

  /**
   * A token names a parent's home shard plus this, to say that the change must also have spread.
   */
  public static final int SPREAD_TOKEN = 1_000_000;

  private Parents() {}

  public static ItemId id(int group, byte[] name) {
    return ItemId.apart(group, name);
  }

  /**
   * The linked groups of both indexes. One that is added or brought back is thus kept current while
   * its index is built, before any query sees it.
   */
  public static List<GroupSpec> linkedGroups(Configuration configuration) {
    Map<Integer, GroupSpec> linked = new LinkedHashMap<>();
    configuration.indexes().stream()
        .flatMap(index -> index.groups().stream())
        .filter(group -> group.link() != null)
        .forEach(group -> linked.putIfAbsent(group.id(), group));
    return List.copyOf(linked.values());
  }

  public static boolean isParent(ItemId id) {
    return id.isApart();
  }

  public static ItemId nameOf(ItemId parent) {
    return parent.name();
  }

  public static int groupOf(ItemId parent) {
    return (parent.utf8()[1] & 0xFF) << 8 | (parent.utf8()[2] & 0xFF);
  }

  /**
   * The parent that a row names for a linked group, or null. Of a list, the first entry counts. An
   * earlier item's link counts while it binds.
   */
  public static @Nullable ItemId of(Row row, GroupSpec linked, IntFunction<Fields> largeValues) {
    if (row.isDeleted()) {
      return null;
    }
    FieldRef link = requireNonNull(linked.link());
    Cell cell = row.cell(link.group());
    ItemId own = namedBy(cell.valueOrEmpty(largeValues).get(link.field()), linked);
    EarlierWrites earlier = cell.marks().earlier();
    return own != null || earlier.isEmpty()
        ? own
        : namedBy(earlier.binding().get(link.field()), linked);
  }

  /** The same for the value of the link's field. */
  public static @Nullable ItemId namedBy(@Nullable Object value, GroupSpec linked) {
    Object name = value instanceof List<?> list ? list.stream().findFirst().orElse(null) : value;
    return name == null ? null : id(linked.id(), name.toString().getBytes(UTF_8));
  }

  /** A user's change to a linked group, addressed to the parent that it names. */
  public static Change address(Change change) {
    ItemId parent = id(change.group(), change.id().utf8());
    return switch (change) {
      case Change.Put put -> new Change.Put(parent, put.group(), put.version(), put.fields());
      case Change.Amend amend ->
          new Change.Amend(parent, amend.group(), amend.version(), amend.fields());
      case Change.Announce announce ->
          new Change.Announce(parent, announce.group(), announce.version());
      case Change.Create create ->
          new Change.Create(parent, create.group(), create.version(), create.fields());
      case Change.AnnounceCreation creation ->
          new Change.Announce(parent, creation.group(), creation.version());
      case Change.Found found ->
          new Change.Found(
              parent, found.group(), found.version(), found.fields(), found.readAfter());
      case Change.Fetched reply ->
          new Change.Fetched(
              parent, reply.group(), reply.version(), reply.fields(), reply.announced());
      case Change.Correct(
              _,
              int group,
              Version version,
              Fields fields,
              long fence,
              Version replaces) ->
          new Change.Correct(parent, group, version, fields, fence, replaces);
      case Change.Withdraw withdraw ->
          new Change.Withdraw(
              parent,
              withdraw.group(),
              withdraw.examined(),
              withdraw.absentAt(),
              withdraw.datedAt());
      case Change.Withhold withhold ->
          new Change.Withhold(parent, withhold.group(), withhold.version(), withhold.stamp());
      case Change.Replay replay ->
          new Change.Replay((Change.Versioned) address(replay.change()), replay.stamp());
      case Change.Placed placed ->
          new Change.Placed(address(placed.change()), placed.place(), placed.log());
      case Change.Remove remove ->
          new Change.Remove(parent, remove.group(), remove.version(), remove.pardons());
      case Change.Release release -> new Change.Release(parent, release.group(), release.stamp());
      case Change.FormerItems former ->
          new Change.FormerItems(parent, former.group(), former.examined(), former.items());
      case Change.Seen seen -> new Change.Seen(parent, seen.group(), seen.datedAt());
      case Change.RestoreCell saved -> new Change.RestoreCell(parent, saved.cell(), null);
      default -> change;
    };
  }
}
