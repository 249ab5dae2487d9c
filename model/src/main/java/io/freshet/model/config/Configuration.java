package io.freshet.model.config;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The groups and sources of a cluster.
 *
 * @param version rises by one with each change, starting from 1
 * @param owner the id of the group that decides whether an item exists
 * @param sources each connector's settings by its name; the sources module reads them
 * @param yaml the text that the user applied, which may hold secrets
 * @param servedYaml the same, but a group that awaits the switch to its next model is as it is
 *     served
 * @param fieldIdsUsed for each group id ever given, how many field ids were given in that group
 * @param epoch of the collection's sequences. It is 0 only in a {@code default} that was never
 *     restored
 */
public record Configuration(
    long version,
    int owner,
    List<GroupSpec> groups,
    SortedMap<String, JsonNode> sources,
    Synonyms synonyms,
    Schedule schedule,
    String yaml,
    String servedYaml,
    List<Integer> fieldIdsUsed,
    Indexing indexing,
    Transition transition,
    long epoch,
    Restoring restoring) {
  private static final int FORMAT = 2;
  private static final int FORMAT_WITH_EPOCH = 3;
  private static final int FORMAT_RESTORING = 4;
  private static final int FORMAT_WITH_NEXT_MODELS = 5;
  private static final int FORMAT_WITH_LATE_RULES = 6;
  private static final int FORMAT_WITH_TABLES = 7;
  private static final List<Restoring> STEPS = List.of(Restoring.values());

  public Configuration {
    groups = new Groups(groups, schedule, sources.values());
  }

  public @Nullable GroupSpec group(String name) {
    return ((Groups) groups).named(name);
  }

  /** The group, or null if it has been removed. */
  public @Nullable GroupSpec group(int id) {
    return ((Groups) groups).withId(id);
  }

  /** The groups that are derived or linked. */
  public List<GroupSpec> dependents() {
    return ((Groups) groups).dependents();
  }

  /**
   * Reads a cluster's first configuration. Groups and fields get ids from 0, in the file's order.
   *
   * @throws InvalidInputException naming the cause and the place
   */
  public static Configuration parse(String yaml) {
    return ConfigurationReader.read(1, yaml, new Ids());
  }

  /** The type of the source that fills a group, {@code lookup}, or null if it has neither. */
  public @Nullable String connectorOf(GroupSpec group) {
    for (JsonNode source : sources.values()) {
      if (fills(source, group)) {
        return source.path("type").asString("");
      }
    }
    return group.lookup() == null ? null : "lookup";
  }

  /** Whether a PostgreSQL source fills the group. */
  public boolean isFilledByTable(GroupSpec group) {
    return ((Groups) groups).isFilledByTable(group.id());
  }

  /** Whether Debezium fills the group with no version named, so that no export has its versions. */
  public boolean isOrderedByLog(GroupSpec group) {
    return sources.values().stream()
        .anyMatch(source ->
            fills(source, group)
                && source.path("format").asString("").equals("debezium")
                && !source.path("paths").has("version"));
  }

  /**
   * Whether a table of PostgreSQL has one row of the group for each id, and neither a life nor the
   * owner's table in the same source says which of the id's items that is for.
   */
  public boolean outlivesItemsInItsTable(GroupSpec group) {
    GroupSpec owning = requireNonNull(group(owner()));
    return !group.many()
        && group.link() == null
        && sources.values().stream()
            .filter(source ->
                source.path("type").asString("").equals("postgres") && !fills(source, owning))
            .flatMap(source -> source.path("tables").valueStream())
            .anyMatch(table -> fills(table, group) && !table.has("life"));
  }

  /** The names of the sources that fill a group. */
  public List<String> sourcesOf(GroupSpec group) {
    return sources.entrySet().stream()
        .filter(source -> fills(source.getValue(), group))
        .map(Map.Entry::getKey)
        .toList();
  }

  static boolean fills(JsonNode source, GroupSpec group) {
    return Stream.concat(Stream.of(source), source.path("tables").valueStream())
        .anyMatch(feed -> group.name().equals(feed.path("group").asString("")));
  }

  /** The fields that a group is derived from or linked by, over both hops of a link. */
  public List<FieldRef> inputsOf(GroupSpec group) {
    GroupSpec first = firstHopOf(group);
    return first == null
        ? group.inputs()
        : List.of(requireNonNull(group.link()), requireNonNull(first.link()));
  }

  /** Whether one of {@link #inputsOf} a group is a field of another. */
  public boolean follows(GroupSpec dependent, int group) {
    return inputsOf(dependent).stream().anyMatch(input -> input.group() == group);
  }

  /** The linked group that holds a group's link; null if its link is in no linked group. */
  public @Nullable GroupSpec firstHopOf(GroupSpec group) {
    FieldRef link = group.link();
    GroupSpec holder = link == null ? null : group(link.group());
    return holder != null && holder.link() != null ? holder : null;
  }

  /**
   * The ids of the group's fields whose values can hide an item: those of {@code hide_when} and
   * {@code serve}, and the links and inputs that lead to them.
   */
  public Set<Integer> hidingFields(GroupSpec group) {
    return ((Groups) groups).hiding().of(group.id());
  }

  /** Whether the group has {@link #hidingFields}, so that losing a value could reveal an item. */
  public boolean valueCanHide(GroupSpec group) {
    return !hidingFields(group).isEmpty();
  }

  /** Those of the {@link #hidingFields} that {@code hide_when} or {@code serve} names. */
  public Set<Integer> judgedFields(GroupSpec group) {
    return Sets.union(group.hideWhen().keySet(), schedule.boundsIn(group.id()));
  }

  /** Whether the group has {@link #judgedFields}. Its item is then hidden while it is pending. */
  public boolean isJudged(GroupSpec group) {
    return group.hasHideWhen() || schedule.reads(group.id());
  }

  /**
   * Whether a group that {@linkplain #isJudged is judged} is linked by this one, or derived from
   * it.
   */
  public boolean leadsToAVerdict(GroupSpec group) {
    return dependents().stream().anyMatch(other -> isJudged(other) && follows(other, group.id()));
  }

  /** Whether this value of the group hides its item at a time, by its {@link #judgedFields}. */
  public boolean hidesAt(GroupSpec group, Fields value, long millis) {
    return group.hides(value) || schedule.excludes(group.id(), value, millis);
  }

  /** The same for any time at all, since the write rules have no clock. */
  public boolean hidesEver(GroupSpec group, Fields value) {
    return group.hides(value) || schedule.isBoundBy(group.id(), value);
  }

  /**
   * Whether a delete leaves the group's whole value for the id's next item, since it may be a
   * takedown in some index. Any other group leaves at most its {@link #hidingFields}.
   */
  public boolean outlastsItsItem(GroupSpec group) {
    return group.id() != owner
        && group.inputs().isEmpty()
        && indexes().stream()
            .map(index -> index.group(group.id()))
            .anyMatch(indexed -> indexed != null && indexed.hasHideWhen());
  }

  /**
   * Whether a value that its source has stated may be one that the id's next item must not have.
   */
  public boolean endsWithItsItem(GroupSpec group) {
    return group.id() != owner
        && group.inputs().isEmpty()
        && (group.required() || !outlastsItsItem(group));
  }

  /** Whether a parent's value that hides its items stands when the parent's row is deleted. */
  public boolean keepsBans(GroupSpec group) {
    return group.link() != null && !group.deletePardons() && isJudged(group);
  }

  /**
   * What a derived group is given of an input's value. A withdrawal keeps fields only to keep the
   * item hidden, so only a group that can hide gets those.
   */
  public Fields inputFor(GroupSpec derived, Cell input, Fields value) {
    return !input.isWithdrawn()
            || input.group() == owner
            || withRollback().anyMatch(each -> each.valueCanHide(derived))
        ? value
        : Fields.EMPTY;
  }

  /** This configuration, and any that a rollback would bring back. */
  public Stream<Configuration> withRollback() {
    return Stream.concat(Stream.of(this), Stream.ofNullable(transition.previous()));
  }

  /** The ids of the group's fields that {@code serve} names, now or after a rollback. */
  public Set<Integer> boundsAcrossRollback(int group) {
    return withRollback()
        .flatMap(each -> each.schedule.boundsIn(group).stream())
        .collect(Collectors.toSet());
  }

  /**
   * Whether an item may be hidden for want of the group's row: it is the owner, is required, or
   * leads to a group that is.
   */
  public boolean absenceHides(GroupSpec group) {
    return group.id() == owner
        || group.required()
        || dependents().stream().anyMatch(other -> other.required() && follows(other, group.id()));
  }

  /** Whether a value of the group, or its absence, can take an item out of search. */
  public boolean decidesWhatIsServed(GroupSpec group) {
    return valueCanHide(group) || absenceHides(group);
  }

  /** The number of the index that queries use. */
  public long index() {
    return indexing.index();
  }

  /** The configuration of each index that is kept current: this one, then any second. */
  public List<Configuration> indexes() {
    Configuration second = transition.second();
    return second == null ? List.of(this) : List.of(this, second);
  }

  /** The configuration of one of those indexes; null for any other. */
  public @Nullable Configuration ofIndex(long index) {
    Configuration second = transition.second();
    return index == index() ? this : second != null && second.index() == index ? second : null;
  }

  /** The configuration whose index is being built, if one is. */
  public @Nullable Configuration building() {
    Configuration second = transition.second();
    return second != null && second.index() > index() ? second : null;
  }

  /** Whether the index before this one is still kept, and so may still answer somewhere. */
  public boolean isSwitching() {
    return transition.second() != null && building() == null;
  }

  /** Whether it scores the same index by other weights or synonyms than the one before it. */
  public boolean changesRanking() {
    Configuration previous = transition.previous();
    return previous != null && ranksOtherThan(previous);
  }

  /** The same, against any other configuration. */
  public boolean ranksOtherThan(Configuration other) {
    return other.index() == index()
        && !(other.synonyms.equals(synonyms) && other.weights().equals(weights()));
  }

  /**
   * Whether the ranking may have changed since a version. Only the last change is known.
   *
   * @param earlier 0 if the reader has named none
   */
  public boolean mayRankOtherThan(long earlier) {
    return (earlier != 0 && earlier < version - 1) || (earlier < version && changesRanking());
  }

  private Map<FieldRef, Float> weights() {
    Map<FieldRef, Float> weights = new HashMap<>();
    for (GroupSpec group : groups) {
      group.fields().stream()
          .filter(field -> field.type() == FieldType.TEXT && field.indexed())
          .forEach(field -> weights.put(new FieldRef(group.id(), field.id()), field.weight()));
    }
    return weights;
  }

  /** Whether the group's stored values may have other fields or types than it has now. */
  public boolean isReshaped(GroupSpec group) {
    return indexing.reshaped().contains(group.id());
  }

  public boolean isRetyped(GroupSpec group) {
    return indexing.retyped().contains(group.id());
  }

  /**
   * The groups whose values an assembler needs even if they did not change: those that can hide an
   * item, and those that it converts, since a large value may become one that the record carries.
   */
  public int[] groupsSentWhole() {
    return indexes().stream()
        .flatMap(index ->
            index.groups.stream().filter(group -> group.hasHideWhen() || index.isRetyped(group)))
        .mapToInt(GroupSpec::id)
        .distinct()
        .toArray();
  }

  /**
   * What it would mean to replace this configuration with another text.
   *
   * @throws InvalidInputException naming the cause and the place
   */
  public Plan next(String nextYaml) {
    Configuration previous = transition.previous();
    // Applying the earlier file again is a rollback too.
    return previous != null && previous.yaml.equals(nextYaml)
        ? next(nextYaml, () -> new Ids(this).withThoseOf(previous))
        : next(nextYaml, () -> new Ids(this));
  }

  /**
   * What it would mean to return to the configuration that this one replaced.
   *
   * @throws InvalidInputException if there is none, or the way back is closed
   */
  public Plan rollback() {
    Configuration previous = transition.previous();
    if (previous == null) {
      throw new InvalidInputException("there is no earlier configuration to return to");
    }
    // Only a switch of models leaves the text as it was.
    return next(previous.yaml.equals(yaml) ? previous.servedYaml : previous.yaml);
  }

  /** The groups that hold other groups' values by their next models. */
  public List<GroupSpec> nextModels() {
    return dependents().stream().filter(GroupSpec::isNextModel).toList();
  }

  /** The derived groups that the last change ended. A rollback gives them new ids. */
  public List<GroupSpec> discardedGroups() {
    Configuration previous = transition.previous();
    return previous == null || transition.second() != null
        ? List.of()
        : previous.groups.stream()
            .filter(was -> was.derive() != null && group(was.id()) == null)
            .toList();
  }

  /** The group, or null if it has been removed or is not served yet. */
  public @Nullable GroupSpec servedGroup(int id) {
    GroupSpec group = group(id);
    return group == null || group.isNextModel() ? null : group;
  }

  /**
   * What it would mean to serve the next models' values.
   *
   * @throws InvalidInputException if there is no next model, or another change is under way
   */
  public Plan switchModels() {
    if (nextModels().isEmpty()) {
      throw new InvalidInputException("no derived group has a next model to switch to");
    }
    Configuration building = building();
    if (building != null && building.yaml.equals(yaml)) {
      return next(yaml);
    }
    requireSettled();
    return planFor(ModelChanges.switched(this));
  }

  /**
   * The next configuration, with which a restore begins, and under which no fence of another epoch
   * is taken.
   *
   * @throws InvalidInputException while an index is being built or retired
   */
  public Configuration inEpoch(long newEpoch) {
    requireSettled();
    return at(version + 1, indexing, Transition.NONE, newEpoch, Restoring.LOADING);
  }

  /** The same, as the first configuration of a collection whose fences no other one takes. */
  public Configuration beginningIn(long firstEpoch) {
    return inEraOf(firstEpoch, Restoring.NO);
  }

  /**
   * Whether a reader may not have heard that a restore has closed the cluster. Only one that has
   * keeps what it reads from its clients.
   *
   * @param readersVersion that of the reader's configuration; 0 if it serves no client
   */
  public boolean isClosedUnknownTo(long readersVersion) {
    return restoring.isRestore() && readersVersion != 0 && readersVersion < version;
  }

  /**
   * The next configuration, at another step of a restore. No rollback leads back to an earlier one.
   *
   * @throws InvalidInputException while an index is being built or retired
   */
  public Configuration restoring(Restoring step) {
    requireSettled();
    return at(version + 1, indexing, Transition.NONE, epoch, step);
  }

  /** The same, at a version that is so many higher. A second index always has that version too. */
  public Configuration skipping(long versions) {
    Configuration second = transition.second();
    return at(
        version + versions,
        indexing,
        new Transition(
            second == null ? null : second.skipping(versions),
            transition.previous(),
            transition.abandoned(),
            transition.unconfirmed()));
  }

  private void requireSettled() {
    if (transition.second() != null) {
      throw new InvalidInputException(
          "another change is under way; wait for it, or end it with `freshet config cancel`");
    }
  }

  private Plan next(String nextYaml, Supplier<Ids> ids) {
    Configuration building = building();
    if (building != null && nextYaml.equals(building.yaml)) {
      return new Plan(this, Differences.between(this, building));
    }
    if (building == null && nextYaml.equals(yaml)) {
      return new Plan(this, List.of());
    }
    requireSettled();
    return planFor(ModelChanges.applying(this, nextYaml, ids));
  }

  private Plan planFor(Configuration read) {
    Configuration target = read.inEraOf(epoch, restoring);
    List<Plan.Step> steps = Differences.between(this, target);
    boolean needsRebuild = steps.stream().anyMatch(Plan.Step::needsRebuild);
    if (needsRebuild && restoring.isClosedLoad()) {
      throw new InvalidInputException(
          "this change needs a second index, which cannot be built during a closed load; run `freshet load finish` first");
    }
    return new Plan(
        needsRebuild ? Transition.begin(this, target) : Transition.inPlace(this, target), steps);
  }

  /** The same groups and sources at another point of the cluster's history. */
  Configuration at(long newVersion, Indexing newIndexing, Transition newTransition) {
    return at(newVersion, newIndexing, newTransition, epoch, restoring);
  }

  private Configuration inEraOf(long newEpoch, Restoring step) {
    return at(version, indexing, transition, newEpoch, step);
  }

  /** For reading a request and writing its reply as if there were no other fields. */
  public Configuration onlyWith(BiPredicate<GroupSpec, FieldSpec> isKept) {
    List<GroupSpec> narrowed =
        groups.stream()
            .map(group ->
                group.withFields(
                    group.fields().stream().filter(field -> isKept.test(group, field)).toList()))
            .filter(group -> !group.fields().isEmpty())
            .toList();
    return with(narrowed, fieldIdsUsed);
  }

  /** The same, but that it never gives out the ids of the groups which another one has added. */
  Configuration withGroupIdsOf(Configuration other) {
    List<Integer> used =
        Stream.concat(fieldIdsUsed.stream(), other.fieldIdsUsed.stream().skip(fieldIdsUsed.size()))
            .toList();
    return with(groups, used);
  }

  /**
   * The configuration under which the own rows of a group's children are written and read. It has
   * only the owner and that group, and is never stored.
   */
  public Configuration ofChildRows(GroupSpec many) {
    return with(List.of(requireNonNull(group(owner)), childRowsOf(many)), fieldIdsUsed)
        .at(version, indexing, Transition.NONE);
  }

  /** The group as {@link #ofChildRows} has it. */
  public GroupSpec childRowsOf(GroupSpec many) {
    return many.asChildRows(owner);
  }

  private Configuration with(List<GroupSpec> newGroups, List<Integer> used) {
    return new Configuration(
        version,
        owner,
        newGroups,
        sources,
        synonyms,
        schedule,
        yaml,
        servedYaml,
        used,
        indexing,
        transition,
        epoch,
        restoring);
  }

  private Configuration at(
      long newVersion,
      Indexing newIndexing,
      Transition newTransition,
      long newEpoch,
      Restoring step) {
    return new Configuration(
        newVersion,
        owner,
        groups.stream()
            .map(group -> group.withRuledLate(newIndexing.ruledLate().contains(group.id())))
            .toList(),
        sources,
        synonyms,
        schedule,
        yaml,
        servedYaml,
        fieldIdsUsed,
        newIndexing,
        newTransition,
        newEpoch,
        step);
  }

  /** Reads what {@link #encode} wrote. */
  public static Configuration decode(ByteString encoded) {
    ByteReader in = new ByteReader(encoded);
    long format = in.varint();
    if (format < FORMAT || format > FORMAT_WITH_TABLES) {
      throw new IllegalStateException(
          "the stored configuration has format "
              + format
              + ", but this release reads "
              + FORMAT
              + " to "
              + FORMAT_WITH_TABLES);
    }
    long epoch = format == FORMAT ? 0 : in.varint();
    Restoring step = format >= FORMAT_RESTORING ? STEPS.get(in.varint32()) : Restoring.NO;
    return ZonedBounds.readFrom(in, readFrom(in, format, epoch, step));
  }

  /** The configuration with its version and ids, for logs and the network. */
  public ByteString encode() {
    ByteWriter out = new ByteWriter(2 * yaml.length());
    int format = lowestFormat();
    out.varint(format);
    if (format >= FORMAT_WITH_EPOCH) {
      out.varint(epoch);
    }
    if (format >= FORMAT_RESTORING) {
      out.varint(STEPS.indexOf(restoring));
    }
    writeTo(out, format);
    ZonedBounds.writeTo(out, this);
    return out.toByteString();
  }

  private int lowestFormat() {
    if (!indexing.tables().equals(TableHistory.UNKNOWN)) {
      return FORMAT_WITH_TABLES;
    }
    if (indexes().stream().anyMatch(named -> !named.indexing.ruledLate().isEmpty())) {
      return FORMAT_WITH_LATE_RULES;
    }
    if (Stream.concat(indexes().stream(), Stream.ofNullable(transition.previous()))
        .anyMatch(named -> !named.nextModels().isEmpty())) {
      return FORMAT_WITH_NEXT_MODELS;
    }
    return restoring != Restoring.NO ? FORMAT_RESTORING : epoch != 0 ? FORMAT_WITH_EPOCH : FORMAT;
  }

  private static Configuration readFrom(
      ByteReader in, long format, long epoch, Restoring restoring) {
    long version = in.varint();
    String yaml = in.string();
    String served = format >= FORMAT_WITH_NEXT_MODELS ? in.string() : "";
    Configuration read =
        ConfigurationReader.read(version, yaml, served.isEmpty() ? yaml : served, new Ids(in));
    Indexing indexing =
        Indexing.readFrom(in, format >= FORMAT_WITH_LATE_RULES, format >= FORMAT_WITH_TABLES);
    Transition transition =
        Transition.readFrom(in, nested -> readFrom(nested, format, epoch, restoring));
    return read.at(read.version, indexing, transition, epoch, restoring);
  }

  private void writeTo(ByteWriter out, int format) {
    out.varint(version).string(yaml);
    if (format >= FORMAT_WITH_NEXT_MODELS) {
      out.string(servedYaml.equals(yaml) ? "" : servedYaml);
    }
    new Ids(this).writeTo(out);
    indexing.writeTo(out, format >= FORMAT_WITH_LATE_RULES, format >= FORMAT_WITH_TABLES);
    transition.writeTo(out, nested -> nested.writeTo(out, format));
  }

  @Override
  public String toString() {
    return "configuration " + version;
  }
}
