package io.freshet.assembly.orders;

import io.freshet.assembly.RecordBuilder;
import io.freshet.assembly.orders.Line.Kind;
import io.freshet.assembly.orders.Line.Value;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Life;
import io.freshet.model.Notice;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.query.DueItems;
import io.freshet.staging.rules.Parents;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Sends lines to a new shard, and judges what a viewer gets after each of them. */
final class Run {
  private static final ItemId ID = ItemId.of("it");
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  /** A promise was broken. Its kind stays the same while a history is shrunk. */
  static final class Broken extends RuntimeException {
    final String kind;

    Broken(String kind, String detail) {
      super(kind + ": " + detail, null, false, false);
      this.kind = kind;
    }
  }

  private final Way way;
  private final Configuration configuration;
  private final RecordBuilder builder;
  private final List<Line> sent = new ArrayList<>();
  private final Map<Integer, Version> shown = new HashMap<>();
  private final Map<Integer, Version> noticed = new HashMap<>();
  private DrivenShard shard;

  /** Nothing is judged before the upgrade, since the rules of release 0.6.0 cannot change. */
  private boolean isUpgraded;

  private boolean wasSwept;
  private boolean mayStayHidden;
  private boolean namesLives = true;

  Run(Way way, Configuration configuration, boolean isUpgraded) {
    this.way = way;
    this.configuration = configuration;
    this.builder = new RecordBuilder(configuration);
    this.shard = new DrivenShard(configuration, isUpgraded);
    this.isUpgraded = isUpgraded;
    if (way.hasLink()) {
      for (Value value : List.of(Value.FINE, Value.DOWN, Value.IN_FINE, Value.IN_DOWN)) {
        writeParent(Way.FIRST_HOP, value, 1, value);
      }
    }
    if (way == Way.TWO_HOPS) {
      writeParent(Way.SECOND_HOP, Value.FINE, 1, Value.FINE);
      writeParent(Way.SECOND_HOP, Value.DOWN, 1, Value.DOWN);
    }
  }

  /**
   * @param settles whether the leader's and the lookups' work is done before the next line
   */
  void send(Line line, boolean settles) {
    if (line.life() == 0) {
      writeParent(line.group(), Value.CHANGING, line.version(), line.value());
    } else if (!write(line)) {
      return;
    }
    sent.add(line);
    judge(false);
    if (settles) {
      settle();
    }
  }

  /** From now on, only the oracle knows which life a line is for. */
  void omitLives() {
    namesLives = false;
  }

  void allowHiding() {
    mayStayHidden = true;
  }

  /** Ends what the item has inherited in a group, as an operator does. */
  void release(int group) {
    shard.write(new Change.Release(ID, group, Cell.EARLIER_ITEMS), false);
  }

  void interrupt(Interruption interruption) {
    switch (interruption) {
      case UPGRADE -> {
        shard.upgrade();
        isUpgraded = true;
      }
      case RESTORE -> {
        // A restore begins an epoch, in which the feed starts again and linked groups are made
        // anew.
        shard = shard.restored(ID);
        shard.newNotices(ID);
        noticed.clear();
        shown.keySet().removeIf(group -> group > Way.SUBJECT);
      }
      case SPLIT -> shard = shard.split();
      case ERASURE -> shard.erase(ID);
      case WITHDRAWAL -> {
        Version examined = shard.row(ID).cell(Way.SUBJECT).version();
        shard.write(new Change.Withdraw(ID, Way.SUBJECT, examined, null), false);
        wasSwept = true;
      }
    }
    judge(false);
  }

  /** Does all the work that is left, and gives what a viewer gets, without its versions. */
  String finish() {
    settle();
    ItemRecord record = record();
    if (record.visibility() != ItemRecord.Visibility.VISIBLE) {
      return record.visibility().name();
    }
    Map<String, Object> groups = new TreeMap<>();
    for (GroupSpec group : configuration.groups()) {
      Cell cell = record.row().cell(group.id());
      List<Object> values = valuesOf(group, cell);
      if (cell.owed() != null || values.stream().anyMatch(Objects::nonNull)) {
        groups.put(group.name(), cell.owed() != null ? "pending" : values);
      }
    }
    return groups.toString();
  }

  private void settle() {
    // A lookup is asked for as long as its group is owed.
    for (Line line : sent) {
      if (line.kind() == Kind.NOT_FOUND && shard.owes(ID, line.group())) {
        var _ = write(line);
      }
    }
    shard.readParents(ID);
    judge(true);
  }

  /** Says whether the line was taken. One that names no life may be refused as a late copy. */
  private boolean write(Line line) {
    Life life = namesLives ? new Life(Version.of(line.life())) : null;
    if (line.kind() == Kind.NOT_FOUND && !write(line.as(Kind.ANNOUNCE))) {
      return false;
    }
    WriteResult result = shard.write(changeOf(line).in(life), line.kind() == Kind.BULK);
    if (!namesLives && result.outcome() == Outcome.INVALID) {
      return false;
    }
    if (isUpgraded && result.outcome().isFailure()) {
      throw new Broken("a sound line is refused", line + " gets " + result);
    }
    return true;
  }

  private Change changeOf(Line line) {
    int group = line.group();
    Version version = Version.of(line.version());
    if (!line.key().isEmpty()) {
      Child child =
          line.kind() == Kind.REMOVE
              ? Child.removed(line.key(), version)
              : Child.live(line.key(), version, Fields.of(null, firstField(line), line.mark()));
      Extent extent = line.kind() == Kind.COMPLETE ? Extent.ALL : Extent.SOME;
      return new Change.Children(ID, group, version, List.of(child), extent, null);
    }
    return switch (line.kind()) {
      case PUT, BULK, COMPLETE ->
          new Change.Put(ID, group, version, Fields.of(firstField(line), line.mark()));
      case CREATE ->
          new Change.Create(ID, group, version, Fields.of(firstField(line), line.mark()));
      case REMOVE -> new Change.Remove(ID, group, version);
      case ANNOUNCE -> new Change.Announce(ID, group, version);
      case NOT_FOUND ->
          new Change.Withdraw(ID, group, shard.row(ID).cell(group).version(), version);
      case DELETE -> new Change.Delete(ID, group, version);
    };
  }

  private Object firstField(Line line) {
    if (line.value() == Value.NOTHING) {
      return null;
    }
    return line.group() == Way.SUBJECT && way.hasLink()
        ? line.value().name()
        : stateOrTime(line.value(), line.group() == Way.SUBJECT && way.hasOwnTime());
  }

  private static Object stateOrTime(Value value, boolean isTime) {
    boolean isDown = value == Value.DOWN;
    return isTime ? NOW.plusSeconds(isDown ? -60 : 60) : isDown ? "down" : "ok";
  }

  void writeParent(int group, Value name, int version, Value value) {
    Object first = stateOrTime(value, way == Way.PARENTS_TIME);
    Fields fields =
        way == Way.TWO_HOPS && (value == Value.IN_FINE || value == Value.IN_DOWN)
            ? Fields.of(first, name.name(), value == Value.IN_FINE ? "FINE" : "DOWN")
            : Fields.of(first, name.name());
    Change put = new Change.Put(ItemId.of(name.name()), group, Version.of(version), fields);
    shard.write(Parents.address(put), false);
    shard.spread();
  }

  private ItemRecord record() {
    return new DueItems(configuration.schedule(), NOW.toEpochMilli())
        .judge(builder.build(ID, shard.row(ID)));
  }

  private void judge(boolean isSettled) {
    checkNotices();
    if (!isUpgraded) {
      return;
    }
    Oracle oracle = new Oracle(way, sent);
    ItemRecord record = record();
    if (record.visibility() != ItemRecord.Visibility.VISIBLE) {
      if (isSettled && !mayStayHidden && oracle.mustBeServed()) {
        throw new Broken(
            "hidden without a cause", String.valueOf(builder.whyHidden(shard.row(ID))));
      }
      return;
    }
    if (oracle.whyHidden() != null) {
      throw new Broken("served", "though " + oracle.whyHidden());
    }
    for (GroupSpec group : configuration.groups()) {
      Cell cell = record.row().cell(group.id());
      checkVersion(group, Version.max(cell.version(), cell.owed()));
      if (group.link() == null && namesLives) {
        checkMarks(group, cell, oracle);
      }
    }
    if (namesLives) {
      checkParent(record, oracle);
    }
  }

  private void checkVersion(GroupSpec group, Version version) {
    Version before = version == null ? null : shown.put(group.id(), version);
    if (before != null && before.isAfter(version)) {
      throw new Broken("a read goes back", group.name() + " from " + before + " to " + version);
    }
  }

  /** While a later life's line waits, the present item's value may be pending. */
  private void checkMarks(GroupSpec group, Cell cell, Oracle oracle) {
    List<?> marks = marksOf(group, cell);
    List<String> expected = oracle.marks(group.id());
    boolean isRight =
        (wasSwept || oracle.hasEarlyLines(group.id()))
            ? marks.stream().allMatch(mark -> oracle.isOfThisLife((String) mark))
            : marks.equals(expected);
    if (!isRight) {
      throw new Broken("a wrong value", group.name() + " shows " + marks + ", not " + expected);
    }
  }

  /** A parent's values show only through a link that the item itself shows. */
  private void checkParent(ItemRecord record, Oracle oracle) {
    for (GroupSpec group : configuration.dependents()) {
      if (oracle.marks(Way.SUBJECT).isEmpty()
          && !oracle.hasEarlyLines(Way.SUBJECT)
          && !marksOf(group, record.row().cell(group.id())).isEmpty()) {
        throw new Broken("a stranger's parent shows", group.name());
      }
    }
  }

  private static List<?> marksOf(GroupSpec group, Cell cell) {
    Object by = valuesOf(group, cell).get(1);
    return by == null ? List.of() : by instanceof List<?> list ? list : List.of(by);
  }

  private static List<Object> valuesOf(GroupSpec group, Cell cell) {
    Fields fields = Objects.requireNonNullElse(cell.fields(), Fields.EMPTY);
    return Arrays.asList(group.fields().stream().map(field -> fields.get(field.id())).toArray());
  }

  private void checkNotices() {
    for (Notice notice : shard.newNotices(ID)) {
      Version before = noticed.put(notice.group(), notice.version());
      if (isUpgraded && before != null && before.isAfter(notice.version())) {
        throw new Broken(
            "notices go back",
            "%s from %s to %s"
                .formatted(configuration.group(notice.group()).name(), before, notice.version()));
      }
    }
  }
}
