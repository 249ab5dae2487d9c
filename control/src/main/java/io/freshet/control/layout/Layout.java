package io.freshet.control.layout;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.consensus.Members;
import io.freshet.consensus.Replica;
import io.freshet.control.CollectionId;
import io.freshet.control.Recoveries;
import io.freshet.control.Role;
import io.freshet.control.wire.CollectionDelta;
import io.freshet.control.wire.Connectors;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Policy;
import io.freshet.control.wire.Retired;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import io.freshet.control.wire.StoredLayout;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the control group has decided, at one version. It is immutable.
 *
 * @param version 0 for a node that has not joined
 * @param configuration encoded; empty until the first is applied
 * @param retired the nodes that were forgotten while drained
 * @param shards empty until the first placement
 * @param epochs who keeps the cut, by range of shards
 * @param gaps the sources' open gaps, encoded
 * @param level whose formats the nodes write
 * @param collections by number, those other than {@code default}, to which the other components
 *     belong
 */
public record Layout(
    long version,
    String cluster,
    Policy policy,
    Copies controllers,
    ByteString configuration,
    Connectors connectors,
    NavigableMap<String, Member> members,
    Retired retired,
    List<Shard> shards,
    List<Epoch> epochs,
    ByteString gaps,
    int level,
    NavigableMap<Long, Part> collections) {

  /**
   * A collection other than {@code default}.
   *
   * @param own has only what is decided for this collection alone
   */
  public record Part(CollectionId id, Layout own) {}

  public static final Layout NONE =
      new Layout(
          0,
          "",
          Policy.getDefaultInstance(),
          Copies.getDefaultInstance(),
          ByteString.EMPTY,
          Connectors.getDefaultInstance(),
          Collections.emptyNavigableMap(),
          Retired.getDefaultInstance(),
          List.of(),
          List.of(),
          ByteString.EMPTY,
          Release.FIRST_LEVEL,
          Collections.emptyNavigableMap());
  private static final int MAX_RETIRED = 2000;
  private static final int FORMAT = 1;

  /** Release 0.1.0 would send items to the wrong shards, so it must not read such a layout. */
  private static final int FORMAT_WITH_SPLITS = 2;

  public boolean exists() {
    return version > 0;
  }

  /** Which recovery founded the control group that decided it; 0 for the cluster's first group. */
  public long recovery() {
    return Recoveries.of(version);
  }

  public boolean isFollowedBy(Delta delta) {
    return delta.getWhole() ? delta.getVersion() > version : delta.getVersion() == version + 1;
  }

  /** An empty delta that follows this layout. */
  public Delta.Builder change() {
    return Delta.newBuilder().setVersion(version + 1);
  }

  public boolean isChangedBy(Delta delta) {
    return !delta.equals(change().build());
  }

  public Layout with(Delta delta) {
    Layout base = delta.getWhole() ? NONE : this;
    return new Layout(
        delta.getVersion(),
        delta.getWhole() ? delta.getCluster() : cluster,
        delta.hasPolicy() ? delta.getPolicy() : base.policy,
        delta.hasControllers() ? delta.getControllers() : base.controllers,
        delta.hasConfiguration() ? delta.getConfiguration() : base.configuration,
        delta.hasConnectors() ? delta.getConnectors() : base.connectors,
        base.membersWith(delta),
        delta.hasRetired() ? delta.getRetired() : base.retired,
        replaced(base.shards, delta.getShardsList(), Shard::getNumber, shard -> shard),
        replaced(base.epochs, delta.getEpochsList(), Epoch::getRange, epoch -> epoch),
        delta.hasGaps() ? delta.getGaps() : base.gaps,
        Math.max(delta.getLevel(), base.level),
        base.collectionsWith(delta));
  }

  private NavigableMap<Long, Part> collectionsWith(Delta delta) {
    if (delta.getCollectionsCount() == 0) {
      return collections;
    }
    TreeMap<Long, Part> next = new TreeMap<>(collections);
    for (CollectionDelta change : delta.getCollectionsList()) {
      Part part =
          next.getOrDefault(
              change.getNumber(),
              new Part(new CollectionId(change.getNumber(), change.getName()), NONE));
      if (change.getDropped()) {
        next.remove(change.getNumber());
      } else {
        next.put(change.getNumber(), new Part(part.id(), part.own().with(change.getOwn())));
      }
    }
    return Collections.unmodifiableNavigableMap(next);
  }

  /** All collections, {@code default} first and then the oldest. */
  public List<CollectionId> collectionIds() {
    return Stream.concat(
            Stream.of(CollectionId.DEFAULT), collections.values().stream().map(Part::id))
        .toList();
  }

  public boolean has(CollectionId id) {
    return id.isDefault() || collections.containsKey(id.number());
  }

  /** Whether the collection of this number was made and then dropped. */
  public boolean hasDropped(long number) {
    return number > 0 && number <= version && !collections.containsKey(number);
  }

  /**
   * The layout as it would be if this collection were the cluster's only one. For one that this
   * layout lacks it has no shards.
   */
  public Layout of(CollectionId id) {
    if (id.isDefault()) {
      return new Layout(
          version,
          cluster,
          policy,
          controllers,
          configuration,
          connectors,
          members,
          retired,
          shards,
          epochs,
          gaps,
          level,
          NONE.collections);
    }
    Part part = collections.get(id.number());
    Layout own = part == null ? NONE : part.own();
    Policy ofItsOwn =
        own.policy.toBuilder()
            .setStagingCopies(policy.getStagingCopies())
            .setSearchCopies(policy.getSearchCopies())
            .setReplaceAfterMillis(policy.getReplaceAfterMillis())
            // Nearly every machine of a fleet lacks a small collection, and is not spare for that.
            .setSearchCopiesGiven(true)
            .build();
    return new Layout(
        version,
        id.idIn(cluster),
        ofItsOwn,
        controllers,
        own.configuration,
        own.connectors,
        members,
        retired,
        own.shards,
        own.epochs,
        own.gaps,
        level,
        NONE.collections);
  }

  /** Adds to a delta of the cluster what a delta of one collection changes in that collection. */
  public static Delta.Builder addTo(Delta.Builder delta, CollectionId id, Delta change) {
    Delta own =
        change.toBuilder()
            .clearVersion()
            .clearWhole()
            .clearCluster()
            .clearControllers()
            .clearMembers()
            .clearForgotten()
            .clearRetired()
            .clearLevel()
            .build();
    if (id.isDefault()) {
      return delta.mergeFrom(own);
    }
    return own.equals(Delta.getDefaultInstance())
        ? delta
        : delta.addCollections(CollectionDelta.newBuilder().setNumber(id.number()).setOwn(own));
  }

  /** The shards of all collections. */
  public Stream<Shard> allShards() {
    return Stream.concat(
        shards.stream(), collections.values().stream().flatMap(part -> part.own().shards.stream()));
  }

  /** Whether the node runs a connector of any collection. */
  public boolean runsConnector(String node) {
    return connectors.getNodeBySourceMap().containsValue(node)
        || collections.values().stream().anyMatch(part -> part.own().runsConnector(node));
  }

  private NavigableMap<String, Member> membersWith(Delta delta) {
    if (delta.getMembersCount() + delta.getForgottenCount() == 0) {
      return members;
    }
    TreeMap<String, Member> next = new TreeMap<>(members);
    delta.getMembersList().forEach(member -> next.put(member.getAddress(), member));
    delta.getForgottenList().forEach(next::remove);
    return Collections.unmodifiableNavigableMap(next);
  }

  /** A list by number, with the changed entries put in and the new ones added. */
  public static <C, T> List<T> replaced(
      List<T> byNumber, List<C> changed, ToIntFunction<C> number, Function<C, T> convert) {
    if (changed.isEmpty()) {
      return byNumber;
    }
    List<T> next = new ArrayList<>(byNumber);
    for (C entry : changed) {
      if (number.applyAsInt(entry) == next.size()) {
        next.add(convert.apply(entry));
      } else {
        next.set(number.applyAsInt(entry), convert.apply(entry));
      }
    }
    return Collections.unmodifiableList(next);
  }

  public Delta whole() {
    return Delta.newBuilder()
        .setVersion(version)
        .setWhole(true)
        .setCluster(cluster)
        .setPolicy(policy)
        .setControllers(controllers)
        .setConfiguration(configuration)
        .setConnectors(connectors)
        .addAllMembers(members.values())
        .setRetired(retired)
        .addAllShards(shards)
        .addAllEpochs(epochs)
        .setGaps(gaps)
        .setLevel(level)
        .addAllCollections(collections.values().stream().map(Layout::whole).toList())
        .build();
  }

  private static CollectionDelta whole(Part part) {
    return CollectionDelta.newBuilder()
        .setNumber(part.id().number())
        .setName(part.id().name())
        .setOwn(part.own().whole())
        .build();
  }

  /** How many shards serve. They come first, and the rest are being filled. */
  public int servingShards() {
    int count = shards.size();
    while (count > 0
        && shards.get(count - 1).hasSplit()
        && shards.get(count - 1).getSplit().getStage() != Split.Stage.STAGE_SERVING) {
      count--;
    }
    return count;
  }

  public boolean hasSplits() {
    return !shards.isEmpty() && shards.getLast().hasSplit();
  }

  /** One with no roles and no speed, if the node is not a member. */
  public Member member(String node) {
    return members.getOrDefault(node, Member.getDefaultInstance());
  }

  public boolean isAlive(String node) {
    Member member = members.get(node);
    return member != null && member.getAlive();
  }

  /** Whether the node is alive and warm. */
  public boolean isReady(String node) {
    Member member = members.get(node);
    return member != null && member.getAlive() && !member.getCold() && !member.getWarming();
  }

  public boolean isWarming(String node) {
    Member member = members.get(node);
    return member != null && member.getAlive() && member.getWarming();
  }

  /** Whether a node has been drained, be it a member or forgotten since. */
  public boolean isDrained(String node) {
    Member member = members.get(node);
    return member == null ? retired.getNodesList().contains(node) : member.getDraining();
  }

  /** Makes a delta retire the drained nodes that it forgets, and strike off those that return. */
  public Delta.Builder retire(Delta.Builder delta, Collection<String> returned) {
    List<String> nodes = new ArrayList<>(retired.getNodesList());
    nodes.removeAll(returned);
    delta.getForgottenList().stream().filter(this::isDrained).forEach(nodes::add);
    return nodes.equals(retired.getNodesList())
        ? delta
        : delta.setRetired(
            Retired.newBuilder()
                .addAllNodes(nodes.subList(Math.max(0, nodes.size() - MAX_RETIRED), nodes.size())));
  }

  /**
   * The live members that can be given work of this kind, by address. A connector needs its disk
   * only now and then, so a node with a bad one will do if there is no other.
   */
  public List<Member> candidates(Role role) {
    List<Member> live =
        members.values().stream()
            .filter(member -> member.getAlive() && accepts(member, role))
            .toList();
    if (role != Role.SOURCE) {
      return live.stream().filter(member -> !member.getFailing()).toList();
    }
    List<Member> sound = live.stream().filter(member -> !hasBadDisk(member)).toList();
    return sound.isEmpty() ? live : sound;
  }

  public static boolean hasBadDisk(Member member) {
    return member.getBadDisk() || member.getFailing();
  }

  public static boolean accepts(Member member, Role role) {
    return !member.getDraining() && member.getRolesList().contains(role.name());
  }

  /** The wanted nodes, then those that are handing over. */
  public static List<String> holders(Copies copies) {
    return Stream.concat(copies.getWantedList().stream(), copies.getLeavingList().stream())
        .toList();
  }

  public static List<String> keepers(Epoch epoch) {
    return epoch.getKeepersList().stream().map(Keeper::getAddress).toList();
  }

  public static boolean isSettled(Copies copies) {
    return copies.getJoiningCount() + copies.getLeavingCount() == 0;
  }

  public static List<NodeId> nodeIds(Collection<String> addresses) {
    return addresses.stream().map(NodeId::new).toList();
  }

  public static GroupMembers report(Members members) {
    return GroupMembers.newBuilder()
        .addAllVoters(members.voters().stream().map(NodeId::address).toList())
        .addAllLearners(members.learners().stream().map(NodeId::address).toList())
        .build();
  }

  /** The members of a group that this node leads, and those that lag. */
  public static GroupMembers reportWithLag(Replica<?, ?> leader) {
    return report(leader.members()).toBuilder()
        .addAllLagging(leader.lagging().stream().map(NodeId::address).toList())
        .build();
  }

  /** How often a shard's founders were chosen anew. Each attempt is another Raft group. */
  public static int attempt(Shard shard) {
    return shard.hasSplit() ? shard.getSplit().getAttempt() : shard.getAttempt();
  }

  /** What the cluster still relies on a node for, in words. */
  public List<String> dutiesOf(String node) {
    List<String> duties = new ArrayList<>();
    if (holders(controllers).contains(node)) {
      duties.add("the control group");
    }
    if (epochs.stream().anyMatch(epoch -> keepers(epoch).contains(node))) {
      duties.add("the cut");
    }
    for (Shard shard : shards) {
      if (holders(shard.getStaging()).contains(node)
          || holders(shard.getSearch()).contains(node)
          || shard.getAssemblersList().contains(node)) {
        duties.add("shard " + shard.getNumber());
      }
    }
    new TreeMap<>(connectors.getNodeBySourceMap())
        .forEach((source, runner) -> {
          if (runner.equals(node)) {
            duties.add("source " + source);
          }
        });
    for (Part part : collections.values()) {
      part.own()
          .dutiesOf(node)
          .forEach(duty -> duties.add(duty + " of collection " + part.id().name()));
    }
    return duties;
  }

  /** Every set of replicas that holds data: the control group, then each shard's two. */
  public Stream<Copies> allCopies() {
    return Stream.concat(
        Stream.of(controllers),
        allShards().flatMap(shard -> Stream.of(shard.getStaging(), shard.getSearch())));
  }

  /** What the first placement still waits for, or null if it can be made. */
  public @Nullable String placementWaitsFor() {
    long alive = members.values().stream().filter(Member::getAlive).count();
    if (alive < policy.getNodes()) {
      return policy.getNodes() + " nodes; " + alive + " are here";
    }
    return Stream.of(Role.STAGING, Role.ASSEMBLER, Role.SEARCH)
        .filter(role -> candidates(role).isEmpty())
        .map(role -> "a node with the " + role.label() + " role")
        .findFirst()
        .orElse(null);
  }

  public byte[] encode() {
    return StoredLayout.newBuilder()
        .setFormat(hasSplits() ? FORMAT_WITH_SPLITS : FORMAT)
        .setLayout(whole())
        .build()
        .toByteArray();
  }

  public static Layout decode(byte[] bytes) throws InvalidProtocolBufferException {
    StoredLayout stored = StoredLayout.parseFrom(bytes);
    if (stored.getFormat() != FORMAT && stored.getFormat() != FORMAT_WITH_SPLITS) {
      throw new IllegalStateException(
          "the stored cluster map has format "
              + stored.getFormat()
              + ", but this release reads at most "
              + FORMAT_WITH_SPLITS);
    }
    return NONE.with(stored.getLayout());
  }

  @Override
  public String toString() {
    return "layout " + version + " of cluster " + cluster;
  }
}
