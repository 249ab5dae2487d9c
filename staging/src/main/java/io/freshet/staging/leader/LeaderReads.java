package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.staging.client.ReadReplies;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.ChangeLog;
import io.freshet.staging.shard.Need;
import io.freshet.staging.shard.RowFetcher;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.ReadReply;
import io.freshet.staging.wire.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads of {@code Staging}, as a shard's leader answers them. {@link ReadReplies} decodes them.
 */
public final class LeaderReads {
  private static final int MAX_REPLY_BYTES = 4 << 20;

  private LeaderReads() {}

  /** The rows asked for, or as many of the first as fit in a reply. */
  public static CompletableFuture<ReadReply> rows(ShardLeader leader, ReadRequest request) {
    List<ItemId> ids =
        request.getIdsList().stream().map(id -> ItemId.fromUtf8(id.toByteArray())).toList();
    return leader
        .shard()
        .readAhead(ids.stream().map(Need::wholeRow).toList())
        .thenCompose(_ -> leader.readBarrier())
        .thenApply(_ -> {
          ByteWriter out = new ByteWriter(1024);
          int bytes = Math.min(request.getLimit(), MAX_REPLY_BYTES);
          for (int i = 0; i < ids.size() && out.size() < bytes; i++) {
            ItemId id = ids.get(i);
            out.sized(id.utf8()).sized(leader.shard().wholeRow(id).bytes());
          }
          return reply(leader.shard()).setPayload(out.toByteString()).build();
        });
  }

  public static CompletableFuture<ReadReply> letters(ShardLeader leader, ReadRequest request) {
    Shard shard = leader.shard();
    String source = request.getId().toStringUtf8();
    return leader
        .readBarrier()
        .thenApply(_ ->
            reply(shard)
                .setPayload(shard.letters().read(source, request.getPosition(), request.getLimit()))
                .build());
  }

  public static CompletableFuture<ReadReply> letterSources(ShardLeader leader) {
    Shard shard = leader.shard();
    return leader
        .readBarrier()
        .thenApply(_ -> reply(shard).setPayload(shard.letters().sources()).build());
  }

  public static CompletableFuture<ReadReply> head(ShardLeader leader) {
    return leader.readBarrier().thenApply(_ -> reply(leader.shard()).build());
  }

  /** The sequence up to which every change of a parent in this shard has reached all its items. */
  public static CompletableFuture<ReadReply> spreadThrough(ShardLeader leader) {
    Shard shard = leader.shard();
    return leader
        .readBarrier()
        .thenApply(_ ->
            ReadReply.newBuilder()
                .setSequence(
                    shard.links().unspread(0, 1).stream()
                        .mapToLong(oldest -> oldest.sequence() - 1)
                        .findAny()
                        .orElse(shard.sequence()))
                .build());
  }

  public static CompletableFuture<ReadReply> scan(
      RowFetcher fetcher, Shard shard, ReadRequest request) {
    int limit = Math.max(1, request.getLimit());
    RowFetcher.Extent extent =
        request.getWithParents()
            ? RowFetcher.Extent.WHOLE_ROWS_AND_PARENTS
            : RowFetcher.Extent.WHOLE_ROWS;
    return (request.hasOnlyGroup()
            ? fetcher.scanGroup(shard, request.getOnlyGroup(), request.getId(), limit)
            : fetcher.scan(shard, request.getAfter(), request.getId(), limit, extent))
        .thenApply(page ->
            ReadReply.newBuilder()
                .setSequence(page.getAsOf())
                .setPayload(page.getRows())
                .setNext(page.getNext())
                .build());
  }

  /** The items of a linked group wait for their parents, so its source owes only those. */
  public static CompletableFuture<ReadReply> debts(ShardLeader leader, ReadRequest request) {
    ItemId after = ReadReplies.optionalId(request.getId());
    return leader
        .shard()
        .readAheadOwing(request.getGroup(), request.getBulk(), after, request.getLimit())
        .thenCompose(_ -> debtsWithRows(leader.shard(), request));
  }

  private static CompletableFuture<ReadReply> debtsWithRows(Shard shard, ReadRequest request) {
    GroupSpec.Derivation derivation = derivationOf(shard, request.getGroup());
    List<ItemId> owing = owing(shard, request);
    CompletableFuture<Void> read =
        shard.readAhead(
            owing.stream()
                .map(id ->
                    derivation == null
                        ? Need.row(id)
                        : derivation.hasSeveralGroups()
                            ? Need.wholeRow(id)
                            : Need.value(id, derivation.from().getFirst().group()))
                .toList());
    boolean isCurrent = read.isDone();
    return read.thenApply(_ -> debts(shard, request, isCurrent ? owing : owing(shard, request)));
  }

  private static GroupSpec.@Nullable Derivation derivationOf(Shard shard, int derived) {
    return shard.groups().stream()
        .filter(group -> group.id() == derived)
        .map(GroupSpec::derive)
        .filter(Objects::nonNull)
        .findAny()
        .orElse(null);
  }

  private static List<ItemId> owing(Shard shard, ReadRequest request) {
    int group = request.getGroup();
    ItemId after = ReadReplies.optionalId(request.getId());
    if (shard.linkedGroup(group) == null) {
      // Nobody can pay a removed group's debts, and their inputs are not known.
      return shard.groups().stream().anyMatch(known -> known.id() == group)
          ? shard.debts().owing(group, request.getBulk(), after, request.getLimit())
          : List.of();
    }
    return request.getBulk() ? List.of() : owedParents(shard, group, after, request.getLimit());
  }

  /** They are in the order of their names, so those that were handed over lie among the rest. */
  private static List<ItemId> owedParents(
      Shard shard, int group, @Nullable ItemId after, int limit) {
    List<ItemId> own = new ArrayList<>();
    List<ItemId> names = shard.debts().owedParents(group, after, limit);
    while (!names.isEmpty()) {
      names.stream()
          .map(name -> Parents.id(group, name.utf8()))
          .filter(shard.splits()::owns)
          .forEach(own::add);
      names =
          own.size() < limit
              ? shard.debts().owedParents(group, names.getLast(), limit - own.size())
              : List.of();
    }
    return own;
  }

  private static ReadReply debts(Shard shard, ReadRequest request, List<ItemId> owing) {
    GroupSpec.Derivation derivation = derivationOf(shard, request.getGroup());
    ByteWriter out = new ByteWriter(256);
    for (ItemId id : owing) {
      if (!shard.splits().owns(id)) {
        break;
      }
      Rows.Held held = shard.rows().get(id);
      ItemId name = Parents.isParent(id) ? Parents.nameOf(id) : id;
      requireNonNull(held.row.cell(request.getGroup()).owed()).writeTo(out.sized(name.utf8()));
      out.varint(derivation == null ? 0 : 1);
      if (derivation != null) {
        Configuration configuration = requireNonNull(shard.configuration());
        out.sized(
            derivation
                .inputsIn(input ->
                    Conversions.asConfigured(
                        configuration,
                        requireNonNull(configuration.group(input)),
                        held.row.cell(input).valueOrEmpty(held)))
                .bytes());
      }
      if (out.size() > MAX_REPLY_BYTES) {
        break;
      }
    }
    return reply(shard).setPayload(out.toByteString()).build();
  }

  public static ReadReply notices(Shard shard, ReadRequest request) {
    // What a child took from its parent has no notices.
    if (request.getAfter()
        < Math.max(shard.changes().tail(), shard.splits().lineage().getOpenedAt())) {
      return reply(shard).setTooOld(true).build();
    }
    ByteWriter out = new ByteWriter(256);
    int room = request.getLimit();
    for (long sequence = request.getAfter() + 1;
        sequence <= shard.sequence() && room > 0 && out.size() < MAX_REPLY_BYTES;
        sequence++) {
      ChangeLog.Entry change = shard.changes().entry(sequence);
      ItemId id = change.id();
      if (id != null && !Parents.isParent(id) && !shard.splits().isDrop(id, sequence)) {
        // A reader's place is a sequence, so one change's notices go together.
        List<Notice> notices = change.notices(id);
        if (notices.size() > room && out.size() > 0) {
          break;
        }
        for (Notice notice : notices) {
          notice.version().writeTo(out.varint(sequence).sized(id.utf8()).varint(notice.group()));
        }
        room -= notices.size();
      }
    }
    return reply(shard).setPayload(out.toByteString()).build();
  }

  /** The age of the first change after a sequence. */
  public static ReadReply age(Shard shard, long after, long nowNanos) {
    ByteWriter out = new ByteWriter(16);
    if (after >= shard.changes().tail() && after < shard.sequence()) {
      out.varint(nowNanos - shard.changes().appliedAtNanos(after + 1));
    }
    return reply(shard).setPayload(out.toByteString()).build();
  }

  public static ReadReply status(ShardLeader leader, String noRoom) {
    return reply(leader.shard())
        .setStanding(leader.standing().toBuilder().setNoRoom(noRoom))
        .build();
  }

  private static ReadReply.Builder reply(Shard shard) {
    return ReadReply.newBuilder().setSequence(shard.sequence());
  }

  /**
   * A sequence that covers the answers to the links set up to the one asked about; 0 if none does
   * yet. With {@code with_parents}, the links that await a backfill count too.
   */
  public static CompletableFuture<ReadReply> linkedThrough(
      ShardLeader leader, ReadRequest request) {
    // A leader that was deposed may not know of a backfill.
    return (request.getWithParents() ? leader.readBarrier() : CompletableFuture.allOf())
        .thenApply(_ ->
            ReadReply.newBuilder()
                .setSequence(
                    leader.links().linkedThrough(request.getAfter(), request.getWithParents()))
                .build());
  }

  /** Its sequence is 0 unless the linked groups of the index that is asked about are built. */
  public static ReadReply linksBuilt(ShardLeader leader, ReadRequest request) {
    boolean built = leader.links().isBuilt(request.getAfter(), leader.released());
    return ReadReply.newBuilder().setSequence(built ? leader.released() : 0).build();
  }
}
