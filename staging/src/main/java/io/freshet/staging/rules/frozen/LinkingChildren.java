package io.freshet.staging.rules.frozen;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.VersionJson;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.rules.Holds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The {@link Remnants} of a list of children: those that have a link. The first names the parent,
 * and the next takes its place if a late line removes it.
 */
record LinkingChildren(GroupSpec group) {
  /** Stamps the version of a child that the next item has taken over. No hold has it. */
  private static final long TAKEN_OVER = 995;

  static boolean hasTakenOver(Fields list) {
    for (ChildList.Cursor child = new ChildList.Cursor(list); child.next(); ) {
      if (isTakenOver(child.version())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isTakenOver(Version child) {
    return child.part(VersionJson.MAX_SOURCE_PARTS) == TAKEN_OVER;
  }

  /** Those children with only their links, or no list at all if there are none. */
  Fields only(Fields list, Set<Integer> links) {
    ChildList.Cursor none = new ChildList.Cursor(Fields.EMPTY);
    ChildList.Builder kept = new ChildList.Builder(group, none);
    boolean hasAny = false;
    for (Child child : ChildList.read(ChildList.inOrder(group, list))) {
      Fields named = FieldEdits.only(child.fields(), links);
      if (!named.equals(Fields.EMPTY)) {
        kept.add(Child.live(child.key(), child.version(), named));
        hasAny = true;
      }
    }
    return hasAny ? kept.build(none.header()) : Fields.EMPTY;
  }

  /** For each link, the kept child that names its parent. */
  private List<Child> naming(Fields list) {
    Set<Integer> open = new HashSet<>();
    group.fields().forEach(field -> open.add(field.id()));
    List<Child> kept = new ArrayList<>();
    for (Child child : ChildList.read(list)) {
      Fields named = FieldEdits.only(child.fields(), open);
      if (open.removeIf(link -> named.get(link) != null)) {
        kept.add(Child.live(child.key(), child.version(), named));
      }
    }
    return kept;
  }

  /** The kept children, after a later line of their own item. */
  Fields after(Fields kept, Change.Children line) {
    return with(
        line.extent() == Extent.ALL ? Fields.EMPTY : kept,
        line.children().stream().filter(child -> !child.isPartial()).toList());
  }

  /** The next item's list, with each kept child whose key and whose links it says nothing of. */
  Fields takingOver(Fields written, Fields kept) {
    List<Child> unstated = naming(kept);
    ChildList.read(written).forEach(own -> unstated.removeIf(old -> old.key().equals(own.key())));
    Set<Integer> open = new HashSet<>();
    group.fields().stream()
        .filter(field -> written.get(field.id()) == null)
        .forEach(field -> open.add(field.id()));
    // Any write that the new item takes may replace it.
    Version floor = new ChildList.Cursor(written).header().floor();
    Version inherited = Holds.stamped(requireNonNullElse(floor, Version.of(0)), TAKEN_OVER);
    Fields list = written;
    for (Child old : unstated) {
      Fields links = FieldEdits.only(old.fields(), open);
      list =
          links.equals(Fields.EMPTY)
              ? list
              : with(list, List.of(Child.live(old.key(), inherited, links)));
    }
    return list;
  }

  /** The list, in which a child that was taken over stays only to name a parent by these links. */
  Fields withoutTakenOver(Fields list, Set<Integer> links) {
    ChildList.Cursor old = new ChildList.Cursor(list);
    ChildList.Builder out = new ChildList.Builder(group, old);
    Set<Integer> open = new HashSet<>(links);
    boolean hasChanged = false;
    while (old.next()) {
      Child child = old.child();
      Fields named = FieldEdits.only(child.fields(), open);
      open.removeIf(link -> named.get(link) != null);
      if (!isTakenOver(child.version()) || named.equals(child.fields())) {
        out.copy();
        continue;
      }
      hasChanged = true;
      if (!named.equals(Fields.EMPTY)) {
        out.add(Child.live(child.key(), child.version(), named));
      }
    }
    return hasChanged ? out.build(old.header()) : list;
  }

  private Fields with(Fields list, List<Child> children) {
    ChildList.Cursor old = new ChildList.Cursor(ChildList.inOrder(group, list));
    ChildList.Builder out = new ChildList.Builder(group, old);
    Map<byte[], Child> byKey = new TreeMap<>(old.header().order());
    children.forEach(child -> byKey.put(child.key().getBytes(UTF_8), child));
    boolean hasMore = old.next();
    for (Map.Entry<byte[], Child> next : byKey.entrySet()) {
      for (; hasMore && old.compareKey(next.getKey()) <= 0; hasMore = old.next()) {
        if (old.compareKey(next.getKey()) < 0) {
          out.copy();
        }
      }
      out.add(next.getValue());
    }
    for (; hasMore; hasMore = old.next()) {
      out.copy();
    }
    return out.build(old.header());
  }
}
