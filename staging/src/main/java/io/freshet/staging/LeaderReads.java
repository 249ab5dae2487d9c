package io.freshet.staging;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.NodeId;
import io.freshet.staging.wire.ReadReply;
import io.freshet.staging.wire.ReadRequest;
import io.freshet.staging.wire.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads of {@link Staging}, as a shard's leader answers them and as the client decodes them.
 */
final class LeaderReads {
  private static final int MAX_REPLY_BYTES = 4 << 20;

  private LeaderReads() {}

  /** The rows asked for, or as many of the first as fit in a reply. */
  static CompletableFuture<ReadReply> rows(ShardLeader leader, ReadRequest request) {
    return leader
        .readBarrier()
        .thenApply(_ -> {
          ByteWriter out = new ByteWriter(1024);
          for (int i = 0; i < request.getIdsCount() && out.size() < MAX_REPLY_BYTES; i++) {
            ItemId id = ItemId.fromUtf8(request.getIds(i).toByteArray());
            out.sized(id.utf8()).sized(leader.shard().wholeRow(id).bytes());
          }
          return reply(leader.shard()).setPayload(out.toByteString()).build();
        });
  }

  static CompletableFuture<ReadReply> letters(ShardLeader leader, ReadRequest request) {
    Shard shard = leader.shard();
    String source = request.getId().toStringUtf8();
    return leader
        .readBarrier()
        .thenApply(_ ->
            reply(shard)
                .setPayload(shard.letters.read(source, request.getPosition(), request.getLimit()))
                .build());
  }

  static CompletableFuture<ReadReply> head(ShardLeader leader) {
    return leader.readBarrier().thenApply(_ -> reply(leader.shard()).build());
  }

  /** The sequence up to which every change of a parent in this shard has reached all its items. */
  static CompletableFuture<ReadReply> spreadThrough(ShardLeader leader) {
    Shard shard = leader.shard();
    return leader
        .readBarrier()
        .thenApply(_ ->
            ReadReply.newBuilder()
                .setSequence(
                    shard.links.unspread(1).stream()
                        .mapToLong(oldest -> oldest.sequence() - 1)
                        .findAny()
                        .orElse(shard.sequence()))
                .build());
  }

  static CompletableFuture<ReadReply> scan(RowFetcher fetcher, Shard shard, ReadRequest request) {
    return fetcher
        .scan(
            shard,
            request.getAfter(),
            request.getId(),
            Math.max(1, request.getLimit()),
            request.getWithParents()
                ? RowFetcher.Extent.WHOLE_ROWS_AND_PARENTS
                : RowFetcher.Extent.WHOLE_ROWS)
        .thenApply(page ->
            ReadReply.newBuilder()
                .setSequence(page.getAsOf())
                .setPayload(page.getRows())
                .setNext(page.getNext())
                .build());
  }

  static Staging.Page toPage(ReadReply reply) {
    List<Staging.Item> items = new ArrayList<>();
    for (ByteReader in = new ByteReader(reply.getPayload()); in.hasMore(); ) {
      items.add(new Staging.Item(ItemId.fromUtf8(in.sized()), Row.wrap(in.sized())));
    }
    return new Staging.Page(items, reply.getSequence(), optionalId(reply.getNext()));
  }

  /** The items of a linked group wait for their parents, so its source owes only those. */
  static ReadReply debts(ShardLeader leader, ReadRequest request) {
    Shard shard = leader.shard();
    if (shard.linkedGroups().stream().noneMatch(group -> group.id() == request.getGroup())) {
      return debts(shard, request);
    }
    NavigableMap<ItemId, Version> due = leader.links().owedParents.due(request.getGroup());
    ItemId after = optionalId(request.getId());
    ByteWriter out = new ByteWriter(256);
    (after == null ? due : due.tailMap(after, false))
        .entrySet().stream()
            .limit(request.getLimit())
            .forEach(debt -> {
              debt.getValue().writeTo(out.sized(debt.getKey().utf8()));
              out.varint(0);
            });
    return reply(shard).setPayload(out.toByteString()).build();
  }

  static ReadReply debts(Shard shard, ReadRequest request) {
    int input =
        shard.groups().stream()
            .filter(group -> group.id() == request.getGroup())
            .map(GroupSpec::derive)
            .filter(Objects::nonNull)
            .mapToInt(GroupSpec.Derivation::inputGroup)
            .findAny()
            .orElse(-1);
    ByteWriter out = new ByteWriter(256);
    for (ItemId id :
        shard.debts.owing(
            request.getGroup(),
            request.getBulk(),
            optionalId(request.getId()),
            request.getLimit())) {
      if (!shard.splits.owns(id)) {
        break;
      }
      Rows.Held held = shard.rows.get(id);
      requireNonNull(held.row.cell(request.getGroup()).owed()).writeTo(out.sized(id.utf8()));
      out.varint(input < 0 ? 0 : 1);
      if (input >= 0) {
        out.sized(held.row.cell(input).valueOrEmpty(held).bytes());
      }
      if (out.size() > MAX_REPLY_BYTES) {
        break;
      }
    }
    return reply(shard).setPayload(out.toByteString()).build();
  }

  static List<Staging.Debt> toDebts(ReadReply reply) {
    List<Staging.Debt> debts = new ArrayList<>();
    for (ByteReader in = new ByteReader(reply.getPayload()); in.hasMore(); ) {
      debts.add(
          new Staging.Debt(
              ItemId.fromUtf8(in.sized()),
              Version.readFrom(in),
              in.varint() == 1 ? Fields.wrap(in.sized()) : null));
    }
    return debts;
  }

  static ReadReply notices(Shard shard, ReadRequest request) {
    // What a child took from its parent has no notices.
    if (request.getAfter() < Math.max(shard.changes.tail(), shard.splits.lineage().getOpenedAt())) {
      return reply(shard).setTooOld(true).build();
    }
    ByteWriter out = new ByteWriter(256);
    int room = request.getLimit();
    for (long sequence = request.getAfter() + 1;
        sequence <= shard.sequence() && room > 0 && out.size() < MAX_REPLY_BYTES;
        sequence++) {
      ChangeLog.Entry change = shard.changes.entry(sequence);
      ItemId id = change.id();
      if (id != null && !Parents.isParent(id) && !shard.splits.isDrop(id, sequence)) {
        change.version().writeTo(out.varint(sequence).sized(id.utf8()).varint(change.group()));
        room--;
      }
    }
    return reply(shard).setPayload(out.toByteString()).build();
  }

  static Optional<List<Notice>> toNotices(ReadReply reply) {
    List<Notice> notices = new ArrayList<>();
    for (ByteReader in = new ByteReader(reply.getPayload()); in.hasMore(); ) {
      notices.add(
          new Notice(
              in.varint(), ItemId.fromUtf8(in.sized()), in.varint32(), Version.readFrom(in)));
    }
    return reply.getTooOld() ? Optional.empty() : Optional.of(notices);
  }

  /** The age of the first change after a sequence. */
  static ReadReply age(Shard shard, long after, long nowNanos) {
    ByteWriter out = new ByteWriter(16);
    if (after >= shard.changes.tail() && after < shard.sequence()) {
      out.varint(nowNanos - shard.changes.appliedAtNanos(after + 1));
    }
    return reply(shard).setPayload(out.toByteString()).build();
  }

  static Optional<Duration> toAge(ReadReply reply) {
    ByteReader in = new ByteReader(reply.getPayload());
    return in.hasMore() ? Optional.of(Duration.ofNanos(in.varint())) : Optional.empty();
  }

  static ReadReply status(ShardLeader leader, String noRoom) {
    return reply(leader.shard())
        .setStanding(leader.standing().toBuilder().setNoRoom(noRoom))
        .build();
  }

  static Staging.ShardStatus toStatus(int shard, ReadReply reply) {
    Standing standing = reply.getStanding();
    return new Staging.ShardStatus(
        shard,
        new NodeId(standing.getLeader()),
        reply.getSequence(),
        standing.getReleased(),
        standing.getItems(),
        standing.getConfiguration(),
        durations(standing.getUnservedNanosMap()),
        standing.getOwedMap(),
        durations(standing.getOwedNanosMap()),
        standing.getNoRoom(),
        standing.hasLeftoverItems() ? standing.getLeftoverItems() : null);
  }

  private static Map<Integer, Duration> durations(Map<Integer, Long> nanos) {
    return new TreeMap<>(Maps.transformValues(nanos, Duration::ofNanos));
  }

  private static @Nullable ItemId optionalId(ByteString id) {
    return id.isEmpty() ? null : ItemId.fromUtf8(id.toByteArray());
  }

  private static ReadReply.Builder reply(Shard shard) {
    return ReadReply.newBuilder().setSequence(shard.sequence());
  }
}
