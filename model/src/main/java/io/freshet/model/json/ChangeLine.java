package io.freshet.model.json;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The keys of one line as they are read, and the rules for which of them make a change. */
final class ChangeLine {
  enum Key {
    ID,
    GROUP,
    VERSION,
    FIELDS,
    EXPECT,
    ADD,
    PATCH,
    CHILDREN,
    COMPLETE,
    ANNOUNCE,
    DELETE,
    CREATE,
    RESTORE,
    LIFE,
    WRITER,
    SEQ;

    final String label = name().toLowerCase(Locale.ROOT);

    boolean holdsFields() {
      return this == FIELDS || this == ADD || this == PATCH;
    }
  }

  private static final EnumSet<Key> KEYS_OF_A_PUT = EnumSet.range(Key.ID, Key.FIELDS);
  private static final Map<String, Key> KEYS = new LinkedHashMap<>();

  static {
    for (Key key : Key.values()) {
      KEYS.put(key.label, key);
    }
  }

  private final EnumSet<Key> unused = EnumSet.noneOf(Key.class);

  @Nullable ItemId id;
  @Nullable GroupSpec group;
  @Nullable Version version;
  @Nullable Fields fields;
  @Nullable Life life;
  String writer = "";
  long seq;
  Map<String, Optional<Fields>> children = Map.of();
  boolean isComplete;
  boolean creates;
  boolean fromBackup;

  static ChangeLine ofPut(ItemId id, GroupSpec group, Version version, Fields fields) {
    ChangeLine line = new ChangeLine();
    line.unused.addAll(KEYS_OF_A_PUT);
    line.id = id;
    line.group = group;
    line.version = version;
    line.fields = fields;
    return line;
  }

  /** Notes that the line has this key. */
  Key claim(String name) {
    Key key = KEYS.get(name);
    if (key == null) {
      throw new InvalidInputException(Names.unknown("key", name, KEYS.keySet()));
    }
    if (!unused.add(key)) {
      throw new InvalidInputException("\"" + name + "\" is given twice");
    }
    return key;
  }

  Change toChange(Configuration configuration, @Nullable ToLongFunction<ItemId> asOf) {
    ItemId item = take(Key.ID, id);
    Change change;
    if (unused.remove(Key.DELETE)) {
      change = delete(item, configuration);
    } else {
      GroupSpec target = take(Key.GROUP, group);
      change =
          target.many()
              ? children(item, target)
              : target.numberedByStaging()
                  ? unversioned(item, target, asOf)
                  : versioned(item, target);
      if (change instanceof Change.Put put && unused.remove(Key.CREATE) && creates) {
        change = create(put, target, configuration);
      }
    }
    if (unused.remove(Key.LIFE)) {
      requireOwnLife(requireNonNull(configuration.group(change.group())), configuration);
    }
    if (!unused.isEmpty()) {
      throw new InvalidInputException(
          "\"" + unused.iterator().next().label + "\" does not go with the line's other keys");
    }
    return change.in(life);
  }

  private static void requireOwnLife(GroupSpec target, Configuration configuration) {
    if (target.id() == configuration.owner() && target.numberedByStaging()) {
      throw new InvalidInputException(
          "an owner that staging numbers never uses an id again, so its writes name no \"life\"");
    }
    if (target.link() != null || target.derive() != null) {
      throw new InvalidInputException(
          "group " + target.name() + " is linked or derived, so its writes name no \"life\"");
    }
  }

  static InvalidInputException missing(Key key) {
    return new InvalidInputException("\"" + key.label + "\" is missing");
  }

  private Change delete(ItemId item, Configuration configuration) {
    if (unused.remove(Key.GROUP) && requireNonNull(group).id() != configuration.owner()) {
      throw new InvalidInputException(
          "a delete removes the whole item, so it can name only the owner group, not "
              + group.name());
    }
    GroupSpec owner = requireNonNull(configuration.group(configuration.owner()));
    return new Change.Delete(
        item, owner.id(), owner.counted(VersionJson.fromSource(take(Key.VERSION, version))));
  }

  private static Change create(Change.Put put, GroupSpec target, Configuration configuration) {
    if (target.id() != configuration.owner()) {
      throw new InvalidInputException(
          "only a write to the owner group creates an item, not one to " + target.name());
    }
    return new Change.Create(put.id(), put.group(), put.version(), put.fields());
  }

  private Change children(ItemId item, GroupSpec target) {
    if (!unused.remove(Key.CHILDREN)) {
      throw new InvalidInputException(
          "group %s holds children: send \"version\" and \"children\", with the fields of each under its key"
              .formatted(target.name()));
    }
    Version at = checked(take(Key.VERSION, version));
    List<Child> all = new ArrayList<>();
    children.forEach((key, fields) ->
        all.add(fields.isEmpty() ? Child.removed(key, at) : Child.live(key, at, fields.get())));
    unused.remove(Key.COMPLETE);
    return new Change.Children(
        item, target.id(), at, all, isComplete ? Extent.ALL : Extent.SOME, null);
  }

  private Change versioned(ItemId item, GroupSpec target) {
    if (unused.contains(Key.CHILDREN)) {
      throw new InvalidInputException(
          "group "
              + target.name()
              + " holds no children; give it `many: true`, or send \"fields\"");
    }
    if (unused.contains(Key.EXPECT) || unused.contains(Key.ADD) || unused.contains(Key.PATCH)) {
      throw new InvalidInputException(
          "group "
              + target.name()
              + " is numbered by its source: send \"version\" and \"fields\", or set"
              + " `versions: staging` on it to use expect, add and patch");
    }
    if (unused.contains(Key.ANNOUNCE)) {
      if (target.derive() != null) {
        throw new InvalidInputException(
            "group " + target.name() + " is derived, so its versions are not announced");
      }
      return new Change.Announce(
          item, target.id(), target.counted(checked(take(Key.ANNOUNCE, version))));
    }
    Version at = take(Key.VERSION, version);
    return new Change.Put(
        item,
        target.id(),
        target.derive() != null ? at : target.counted(checked(at)),
        take(Key.FIELDS, fields));
  }

  /**
   * A backup also holds dead letters' placeholders, which have more parts than a source may use.
   */
  private Version checked(Version given) {
    return fromBackup ? given : VersionJson.fromSource(given);
  }

  private Change unversioned(ItemId item, GroupSpec target, @Nullable ToLongFunction<ItemId> asOf) {
    if (!unused.contains(Key.VERSION) && !unused.contains(Key.ANNOUNCE)) {
      if (unused.contains(Key.ADD)) {
        return new Change.Add(item, target.id(), take(Key.ADD, fields), writerSeq());
      }
      if (unused.contains(Key.PATCH)) {
        return new Change.Patch(item, target.id(), take(Key.PATCH, fields), writerSeq());
      }
      if (unused.remove(Key.EXPECT)) {
        boolean named = unused.contains(Key.WRITER) || unused.contains(Key.SEQ);
        return new Change.Expect(
            item, target.id(), version, take(Key.FIELDS, fields), named ? writerSeq() : null);
      }
      if (unused.contains(Key.RESTORE)) {
        return new Change.Restore(
            item, target.id(), take(Key.RESTORE, version), take(Key.FIELDS, fields));
      }
      if (asOf != null) {
        return new Change.AsOf(item, target.id(), asOf.applyAsLong(item), take(Key.FIELDS, fields));
      }
    }
    throw new InvalidInputException(
        "group "
            + target.name()
            + " is numbered by staging: write it with \"expect\", \"add\" or \"patch\","
            + " or in bulk with an as-of fence, and give no version");
  }

  private Change.WriterSeq writerSeq() {
    if (!unused.remove(Key.WRITER) || !unused.remove(Key.SEQ) || writer.isEmpty() || seq < 0) {
      throw new InvalidInputException(
          "this write needs a \"writer\" name and a \"seq\" of 0 or more, so that a resend is applied only once");
    }
    return new Change.WriterSeq(writer, seq);
  }

  private <T> T take(Key key, @Nullable T value) {
    if (!unused.remove(key) || value == null) {
      throw missing(key);
    }
    return value;
  }
}
