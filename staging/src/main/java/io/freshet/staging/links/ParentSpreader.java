package io.freshet.staging.links;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.AgeClock;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.LinkIndex;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.Spread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the changes of the parents that live in one shard to their items in every shard. It runs
 * on that shard's leader. Only the list of unspread changes is durable: a new leader starts each
 * from the beginning, and skips the items that have it.
 *
 * <p>A parent's items in one shard are walked in laps, and each round of a lap carries the parent's
 * newest value. So a change reaches all of them within one lap's time, however often the parent
 * changes. It has spread once a lap that began after it has ended in every shard.
 *
 * <p>Every round moves all open parents on a little, so a small creator never waits for a large
 * one. Rounds are paced like bulk rows. But most parents have few items, so the first of them in
 * each shard go at once, as a live write.
 *
 * <p>Changes are taken up in their order, for a bounded number of parents. While an import has
 * filled those places, the parents of live writes are opened ahead of their turn.
 *
 * <p>A lap also covers its parent's changes that still wait in the list. They are finished in their
 * turn without another, so a backlog costs one lap for each parent, and not for each change.
 *
 * <p>A parent that only waits for room gives up its place once places are scarce. Its changes stay
 * in the durable list, which is walked again for them, in half of the places at most.
 *
 * <p>A live ban is opened ahead of all other changes, and has rounds of its own, which wait for
 * neither other fan-outs nor live writes. So has a live pardon, whose rounds are live writes.
 *
 * <p>A ban never just waits. Where it finds no room, a walk that adds no value hides all its items
 * first. The lap then goes on from where it stopped.
 */
public final class ParentSpreader {
  private static final int MAX_OPEN = 256;

  /** Answers a spread in place of the item reached. No id has this byte alone. */
  public static final ByteString NO_ROOM = ByteString.copyFrom(new byte[] {(byte) 0xFF});

  /** Nodes say once a second how much room they have. */
  private static final Duration WAIT_FOR_ROOM = Duration.ofMillis(500);

  /** Shards date a copy by its arrival, unless they are told that it took longer than this. */
  private static final Duration LATE = Duration.ofMillis(250);

  private static final long NONE = Long.MAX_VALUE;
  private static final int MOST_CHANGES = 16_384;
  private static final int MOST_SPREAD_AHEAD = 32_768;
  private static final int MOST_CHANGES_A_STEP = 1024;
  private static final int ITEMS_PER_ROUND = 1024;

  /**
   * A round is a commit, which a flood can slow to a tenth of a second even while it is refused.
   */
  private static final int ITEMS_PER_ROUND_OF_BANS = 4096;

  private static final int FIRST_ITEMS = 128;
  private static final int PARENTS_PER_FIRST_ROUND = 8;

  /** Each item gets a copy of its parent, so a round of large parents reaches fewer. */
  private static final int COPIED_BYTES_PER_ROUND = 4 << 20;

  private enum Urgency {
    BAN,
    PARDON,
    EDIT
  }

  /** A parent with changes that have not spread. */
  private final class Open {
    final ItemId parent;

    /** Those that it is to finish. It has none if it was opened ahead of its turn. */
    final Deque<LinkIndex.Unspread> changes = new ArrayDeque<>();

    /** The sequence of its newest known change. */
    long wanted;

    /** The sequence of its newest live ban; 0 if it has none. */
    long bannedAt;

    /** The same for pardons. */
    long pardonedAt;

    /** Whether it has changes that were set aside before. */
    boolean isRetried;

    /** By shard. */
    List<Lap> laps = List.of();

    Open(ItemId parent) {
      this.parent = parent;
      startOver();
      long covered = requireNonNullElse(spreadAhead.remove(parent), 0L);
      laps.forEach(lap -> lap.covered = covered);
    }

    void startOver() {
      laps = Stream.generate(() -> new Lap(this)).limit(shardCount).toList();
    }

    /** Its laps go on from their places, and do not wait for the ordinary rounds under way. */
    void ban(long sequence) {
      laps = laps.stream().map(lap -> lap.urgency() == Urgency.BAN ? lap : lap.resumed()).toList();
      bannedAt = sequence;
    }

    void pardon(long sequence) {
      laps = laps.stream().map(lap -> lap.urgency() == Urgency.EDIT ? lap.resumed() : lap).toList();
      pardonedAt = sequence;
    }

    long covered() {
      return laps.stream().mapToLong(lap -> lap.covered).min().orElse(0);
    }

    /** Whether its newest value found no room, and nothing else is left to do for it. */
    boolean onlyWaits() {
      return covered() < wanted
          && (changes.isEmpty() || changes.element().sequence() > covered())
          && laps.stream().allMatch(lap -> lap.covered >= wanted || lap.isRefused());
    }
  }

  /** How far one parent has come in one shard. */
  private static final class Lap {
    final Open of;
    ByteString place = ByteString.EMPTY;
    long beganAt;

    /** Every item has the parent's changes up to this sequence. */
    long covered;

    /** The parent's sequence in its last round. */
    long carried;

    boolean carriesBan;
    long lastRound;
    boolean sending;

    /** If its last round found no room, when the next may go. */
    @Nullable Long heldUntilNanos;

    /** The place of the walk that only hides, while there is one. */
    @Nullable ByteString hiding;

    /** The bans up to this sequence need no further such walk. */
    long hiddenThrough;

    Lap(Open of) {
      this.of = of;
    }

    Lap resumed() {
      Lap next = new Lap(of);
      next.place = place;
      next.beganAt = beganAt;
      next.covered = covered;
      return next;
    }

    Urgency urgency() {
      if (covered < of.bannedAt) {
        return Urgency.BAN;
      }
      return covered < of.pardonedAt ? Urgency.PARDON : Urgency.EDIT;
    }

    boolean isDue(long nowNanos) {
      return !sending
          && covered < of.wanted
          && (heldUntilNanos == null || nowNanos - heldUntilNanos >= 0);
    }

    boolean isRefused() {
      return !sending && heldUntilNanos != null && carried >= of.wanted;
    }

    ByteString next() {
      return hiding != null ? hiding : place;
    }

    void carry(Row parent, boolean isBan) {
      carried = parent.sequence();
      carriesBan = isBan;
      if (!isBan && hiding != null) {
        hiding = null;
        hiddenThrough = 0;
      }
      beganAt = place.isEmpty() ? carried : beganAt;
    }

    void reach(ByteString item, long nowNanos) {
      heldUntilNanos = null;
      if (hiding != null) {
        hiding = item.isEmpty() ? null : item;
      } else if (!item.equals(NO_ROOM)) {
        place = item;
        covered = place.isEmpty() ? beganAt : covered;
      } else if (carriesBan && hiddenThrough < carried) {
        hiding = ByteString.EMPTY;
        hiddenThrough = carried;
      } else {
        heldUntilNanos = nowNanos + WAIT_FOR_ROOM.toNanos();
      }
    }
  }

  /** Each has one round under way at most. */
  private record Lane(int target, Urgency urgency, boolean paced) {}

  private final Loop loop;
  private final AgeClock ages;
  private final Shard shard;
  private final int home;
  private final IntSupplier shardsInMap;
  private final StagingClient staging;
  private final UnservedCopies unserved;
  private final Runnable wake;
  private final long startedAtNanos;
  private final Map<ItemId, Open> open = new LinkedHashMap<>();

  /** How far parents that are not open have spread, if that is past the changes that were taken. */
  private final Map<ItemId, Long> spreadAhead = new HashMap<>();

  private final Set<Lane> busy = new HashSet<>();
  private int shardCount;
  private long takenThrough;
  private long seenThrough;
  private long bansThrough;
  private long pardonsThrough;
  private int openChanges;
  private int parentsInTurn;
  private long rounds;
  private boolean finishing;
  private boolean full;
  private boolean lacksRoom;

  /** The oldest change that was set aside since the last walk for such changes began. */
  private long oldestSetAside = NONE;

  /** How far that walk has come, if it is under way. */
  private long retriedThrough = NONE;

  private long retryAtNanos;

  ParentSpreader(
      Loop loop,
      Shard shard,
      int home,
      IntSupplier shardsInMap,
      StagingClient staging,
      UnservedCopies unserved,
      Runnable wake) {
    this.unserved = unserved;
    this.loop = loop;
    this.ages = new AgeClock(loop);
    this.shard = shard;
    this.home = home;
    this.shardsInMap = shardsInMap;
    this.staging = staging;
    this.wake = wake;
    this.startedAtNanos = loop.nanoTime();
    this.retryAtNanos = startedAtNanos;
  }

  /** Whether so many changes are waiting that bulk rows must not add to them. */
  boolean isFull() {
    return full;
  }

  /** Whether its last step left nothing to do. */
  boolean isIdle() {
    return open.isEmpty() && !hasSetAside();
  }

  private boolean hasSetAside() {
    return oldestSetAside != NONE || retriedThrough != NONE;
  }

  void step() {
    if (shardCount != shardsInMap.getAsInt()) {
      // Items that were not reached may have moved to a new shard.
      shardCount = shardsInMap.getAsInt();
      open.values().forEach(Open::startOver);
      spreadAhead.clear();
    }
    closeSpreadParents();
    if ((full || hasSetAside()) && !finishing) {
      open.values().stream().filter(Open::onlyWaits).toList().forEach(this::setAside);
    }
    if (hasSetAside() && loop.nanoTime() - retryAtNanos >= 0) {
      retrySetAside();
    }
    openBans();
    openPardons();
    takeChanges();
    if (full) {
      openLiveParents();
    } else if (open.isEmpty()) {
      spreadAhead.clear();
    }
    for (int target = 0; target < shardCount && !open.isEmpty(); target++) {
      for (Urgency urgency : Urgency.values()) {
        sendRound(new Lane(target, urgency, false));
        sendRound(new Lane(target, urgency, true));
      }
    }
    finishSpread();
  }

  private void closeSpreadParents() {
    for (Iterator<Open> each = open.values().iterator(); each.hasNext(); ) {
      Open spreading = each.next();
      if (spreading.changes.isEmpty() && spreading.covered() >= spreading.wanted) {
        each.remove();
        if (spreading.covered() > takenThrough && spreadAhead.size() < MOST_SPREAD_AHEAD) {
          spreadAhead.put(spreading.parent, spreading.covered());
        }
      }
    }
  }

  private void openBans() {
    int places = placesBeside(parent -> parent.bannedAt);
    if (places > 0) {
      for (LinkIndex.Unspread ban : shard.links().unspreadBans(bansThrough, places)) {
        want(ban).ban(ban.sequence());
        bansThrough = ban.sequence();
      }
    }
  }

  private void openPardons() {
    int places = placesBeside(parent -> parent.pardonedAt);
    if (places > 0) {
      for (LinkIndex.Unspread pardon : shard.links().unspreadPardons(pardonsThrough, places)) {
        want(pardon).pardon(pardon.sequence());
        pardonsThrough = pardon.sequence();
      }
    }
  }

  /** Those that are left by the parents which have not spread up to such a sequence. */
  private int placesBeside(ToLongFunction<Open> sequence) {
    return MAX_OPEN
        - (int)
            open.values().stream()
                .filter(parent -> parent.covered() < sequence.applyAsLong(parent))
                .count();
  }

  /** Parents are counted, so that one that keeps changing leaves room for the others. */
  private void takeChanges() {
    full = false;
    for (LinkIndex.Unspread change : shard.links().unspread(takenThrough, MAX_OPEN + 1)) {
      full = !take(change);
      if (full) {
        return;
      }
      takenThrough = change.sequence();
    }
  }

  /** False if there is no place for it. */
  private boolean take(LinkIndex.Unspread change) {
    Open known = open.get(change.parent());
    boolean isNew = known == null || known.changes.isEmpty();
    if (openChanges == MOST_CHANGES || (isNew && parentsInTurn == MAX_OPEN)) {
      return false;
    }
    want(change).changes.add(change);
    openChanges++;
    parentsInTurn += isNew ? 1 : 0;
    return true;
  }

  private void setAside(Open waiting) {
    open.remove(waiting.parent);
    while (!waiting.changes.isEmpty()) {
      oldestSetAside = Math.min(oldestSetAside, waiting.changes.element().sequence());
      forgetOldestChange(waiting);
    }
    if (waiting.isRetried) {
      retryAtNanos = loop.nanoTime() + WAIT_FOR_ROOM.toNanos();
    }
  }

  private void retrySetAside() {
    if (retriedThrough == NONE) {
      retriedThrough = oldestSetAside - 1;
      oldestSetAside = NONE;
    }
    long places = MAX_OPEN / 2 - open.values().stream().filter(parent -> parent.isRetried).count();
    List<LinkIndex.Unspread> changes = shard.links().unspread(retriedThrough, MAX_OPEN);
    for (LinkIndex.Unspread change : changes) {
      if (change.sequence() <= takenThrough && !isTaken(change)) {
        if (places-- <= 0 || !take(change)) {
          return;
        }
        Open retried = want(change);
        retried.isRetried = true;
        // A ban is set aside only once its items are hidden.
        retried.laps.forEach(
            lap -> lap.hiddenThrough = Math.max(lap.hiddenThrough, change.sequence()));
      }
      retriedThrough = change.sequence();
    }
    if (changes.size() < MAX_OPEN || retriedThrough >= takenThrough) {
      retriedThrough = NONE;
    }
  }

  private boolean isTaken(LinkIndex.Unspread change) {
    Open known = open.get(change.parent());
    return known != null
        && known.changes.stream().anyMatch(taken -> taken.sequence() == change.sequence());
  }

  /** While parents wait for room, a ban passes the changes before it. */
  private void openLiveParents() {
    boolean lackedRoom = lacksRoom;
    lacksRoom =
        hasSetAside()
            || open.values().stream()
                .flatMap(spreading -> spreading.laps.stream())
                .anyMatch(lap -> lap.heldUntilNanos != null || lap.hiding != null);
    seenThrough = lacksRoom && !lackedRoom ? takenThrough : Math.max(seenThrough, takenThrough);
    for (LinkIndex.Unspread change : shard.links().unspread(seenThrough, MOST_CHANGES_A_STEP)) {
      ItemId parent = change.parent();
      Cell cell = shard.rows().get(parent).row.cell(Parents.groupOf(parent));
      boolean isBan = lacksRoom && mayBan(parent);
      boolean hasSpread = spreadAhead.getOrDefault(parent, 0L) >= change.sequence();
      if (!hasSpread && (isBan || !cell.bulk() || cell.owed() != null)) {
        if (open.size() < (isBan ? 3 : 2) * MAX_OPEN || open.containsKey(parent)) {
          want(change);
        } else if (isBan || !lacksRoom) {
          return;
        }
      }
      seenThrough = change.sequence();
    }
  }

  private boolean mayBan(ItemId parent) {
    GroupSpec group = shard.linkedGroup(Parents.groupOf(parent));
    return group != null
        && requireNonNull(shard.configuration()).decidesWhatIsServed(group)
        && (LinkRules.mayBan(group, shard.wholeRow(parent).cell(group.id()))
            || bans(parent, shard.wholeRow(parent)));
  }

  private boolean bans(ItemId parent, Row row) {
    GroupSpec group = shard.linkedGroup(Parents.groupOf(parent));
    return group != null
        && (LinkRules.bans(group, row.cell(group.id()))
            || LinkRules.isUndue(
                requireNonNull(shard.configuration()), row.cell(group.id()), loop.wallMillis()));
  }

  private Open want(LinkIndex.Unspread change) {
    Open spreading = open.computeIfAbsent(change.parent(), Open::new);
    spreading.wanted = Math.max(spreading.wanted, change.sequence());
    return spreading;
  }

  private void finishSpread() {
    if (finishing) {
      return;
    }
    List<Open> owners = new ArrayList<>();
    Map<Integer, Long> oldestByGroup = new TreeMap<>();
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    for (Open spreading : open.values()) {
      long covered = spreading.covered();
      List<LinkIndex.Unspread> spread =
          spreading.changes.stream()
              .takeWhile(change -> change.sequence() <= covered)
              .limit(MOST_CHANGES_A_STEP - owners.size())
              .toList();
      for (LinkIndex.Unspread change : spread) {
        owners.add(spreading);
        oldestByGroup.merge(Parents.groupOf(change.parent()), change.sequence(), Math::min);
        batch.addFinished(ByteString.copyFrom(change.key()));
      }
      if (!spread.isEmpty() && !shard.rows().get(spreading.parent).row.owedCells().isEmpty()) {
        batch.addOwedParents(ByteString.copyFrom(spreading.parent.utf8()));
      }
    }
    if (!owners.isEmpty()) {
      finishing = true;
      oldestByGroup.forEach(this::dateIfLate);
      whenAnswered(
          staging.link(home, batch.build(), 0),
          answer -> {
            finishing = false;
            answer.ifPresent(_ -> owners.forEach(this::forgetOldestChange));
          });
    }
  }

  /** Once it is finished here, only the items' shards can say that a change is not served yet. */
  private void dateIfLate(int group, long sequence) {
    long changedAt = shard.changes().dateNanos(sequence, startedAtNanos);
    if (ages.nanoTime() - ages.at(changedAt) > LATE.toNanos()) {
      // Other shards take this age on trust, so no wall clock may add to it.
      unserved.add(group, sequence, loop.nanoTime() - changedAt, shardCount);
    }
  }

  private void forgetOldestChange(Open spreading) {
    spreading.changes.remove();
    openChanges--;
    parentsInTurn -= spreading.changes.isEmpty() ? 1 : 0;
  }

  /** The laps that a lane's next round may move on, those that have waited longest first. */
  private List<Lap> due(Lane lane) {
    List<Lap> first = new ArrayList<>();
    List<Lap> paced = new ArrayList<>();
    open.values().stream()
        .map(spreading -> spreading.laps.get(lane.target()))
        .filter(lap -> lap.urgency() == lane.urgency() && lap.isDue(loop.nanoTime()))
        .sorted(Comparator.comparingLong(lap -> lap.lastRound))
        .forEach(lap ->
            (lap.next().isEmpty() && first.size() < PARENTS_PER_FIRST_ROUND ? first : paced)
                .add(lap));
    return lane.paced() ? paced : first;
  }

  /** As many of those as one batch holds, each with its parent's row. */
  private Map<Lap, Row> nextRound(Lane lane) {
    Map<Lap, Row> round = new LinkedHashMap<>();
    long bytes = 0;
    for (Lap lap : due(lane)) {
      if (bytes >= LinkWork.BATCH_BYTES) {
        break;
      }
      Row parent = shard.wholeRow(lap.of.parent);
      round.put(lap, parent);
      bytes += parent.bytes().length;
    }
    return round;
  }

  private void sendRound(Lane lane) {
    Map<Lap, Row> round = busy.contains(lane) ? Map.of() : nextRound(lane);
    if (round.isEmpty()) {
      return;
    }
    busy.add(lane);
    rounds++;

    int pacedRows =
        !lane.paced()
            ? 0
            : lane.urgency() == Urgency.BAN ? ITEMS_PER_ROUND_OF_BANS : ITEMS_PER_ROUND;
    int items = lane.paced() ? pacedRows / round.size() : FIRST_ITEMS;
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    round.forEach((lap, parent) -> {
      lap.sending = true;
      lap.lastRound = rounds;
      lap.carry(parent, bans(lap.of.parent, parent));
      int copies = COPIED_BYTES_PER_ROUND / round.size() / parent.bytes().length;
      batch.addSpreads(
          Spread.newBuilder()
              .setParent(ByteString.copyFrom(lap.of.parent.utf8()))
              .setValue(
                  ParentValue.newBuilder()
                      .setGroup(Parents.groupOf(lap.of.parent))
                      .setRow(ByteString.copyFrom(parent.bytes())))
              .setAfter(lap.next())
              .setOnlyHides(lap.hiding != null)
              .setLimit(lap.hiding != null ? items : Math.clamp(copies, 1, items)));
    });

    List<Lap> laps = List.copyOf(round.keySet());
    whenAnswered(
        switch (lane.urgency()) {
          case BAN -> staging.ban(lane.target(), batch.build(), pacedRows);
          case PARDON -> staging.pardon(lane.target(), batch.build());
          case EDIT -> staging.link(lane.target(), batch.build(), pacedRows);
        },
        answer -> {
          busy.remove(lane);
          laps.forEach(lap -> lap.sending = false);
          answer
              .map(ByteReader::new)
              .ifPresent(places ->
                  laps.forEach(
                      lap -> lap.reach(ByteString.copyFrom(places.sized()), loop.nanoTime())));
        });
  }

  /** After a failure the leader's next tick tries again. */
  private void whenAnswered(
      CompletableFuture<Optional<ByteString>> sent, Consumer<Optional<ByteString>> done) {
    Futures.guard(
        loop,
        sent.thenAccept(answer -> {
          done.accept(answer);
          answer.ifPresent(_ -> wake.run());
        }));
  }
}
