package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Notice;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.DerivationInputs;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.staging.client.ReadReplies;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.ChangeLog;
import io.freshet.staging.shard.Need;
import io.freshet.staging.shard.RowFetcher;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.ChangeAge;
import io.freshet.staging.wire.DebtList;
import io.freshet.staging.wire.DebtsQuestion;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.LetterCount;
import io.freshet.staging.wire.LetterCountQuestion;
import io.freshet.staging.wire.LetterList;
import io.freshet.staging.wire.LetterSources;
import io.freshet.staging.wire.LettersQuestion;
import io.freshet.staging.wire.LinkedQuestion;
import io.freshet.staging.wire.LinksBuiltQuestion;
import io.freshet.staging.wire.MarksQuestion;
import io.freshet.staging.wire.NoticeList;
import io.freshet.staging.wire.NoticesQuestion;
import io.freshet.staging.wire.RowPage;
import io.freshet.staging.wire.RowsQuestion;
import io.freshet.staging.wire.ScanQuestion;
import io.freshet.staging.wire.Standing;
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
  public static CompletableFuture<RowPage> rows(ShardLeader leader, RowsQuestion request) {
    List<ItemId> ids =
        request.getIdsList().stream().map(id -> ItemId.fromUtf8(id.toByteArray())).toList();
    return leader
        .shard()
        .readAhead(ids.stream().map(Need::wholeRow).toList())
        .thenCompose(_ -> leader.readBarrier())
        .thenApply(_ -> {
          ByteWriter out = new ByteWriter(1024);
          int bytes = Math.min(request.getBytes(), MAX_REPLY_BYTES);
          for (int i = 0; i < ids.size() && out.size() < bytes; i++) {
            ItemId id = ids.get(i);
            out.sized(id.utf8()).sized(leader.shard().wholeRow(id).bytes());
          }
          return RowPage.newBuilder()
              .setAsOf(leader.shard().sequence())
              .setRows(out.toByteString())
              .build();
        });
  }

  public static CompletableFuture<LetterList> letters(ShardLeader leader, LettersQuestion request) {
    return leader
        .readBarrier()
        .thenApply(_ ->
            leader
                .shard()
                .letters()
                .read(request.getSource(), request.getFrom(), request.getLimit()));
  }

  public static CompletableFuture<LetterCount> letterCount(
      ShardLeader leader, LetterCountQuestion request) {
    return leader.readBarrier().thenApply(_ -> leader.shard().letters().count(request.getSource()));
  }

  public static CompletableFuture<LetterSources> letterSources(ShardLeader leader) {
    return leader.readBarrier().thenApply(_ -> leader.shard().letters().sources());
  }

  public static CompletableFuture<UInt64Value> head(ShardLeader leader) {
    return leader.readBarrier().thenApply(_ -> UInt64Value.of(leader.shard().sequence()));
  }

  public static CompletableFuture<UInt64Value> spreadThrough(ShardLeader leader) {
    Shard shard = leader.shard();
    return leader
        .readBarrier()
        .thenApply(_ ->
            UInt64Value.of(
                shard.links().unspread(0, 1).stream()
                    .mapToLong(oldest -> oldest.sequence() - 1)
                    .findAny()
                    .orElse(shard.sequence())));
  }

  public static CompletableFuture<RowPage> scan(
      RowFetcher fetcher, Shard shard, ScanQuestion request, RowFetcher.Extent extent) {
    int limit = Math.max(1, request.getLimit());
    return fetcher
        .scan(shard, request.getChangedAfter(), request.getFrom(), limit, extent)
        .thenApply(LeaderReads::toPage);
  }

  public static CompletableFuture<RowPage> marks(
      RowFetcher fetcher, Shard shard, MarksQuestion request) {
    return fetcher
        .scanGroup(shard, request.getGroup(), request.getFrom(), Math.max(1, request.getLimit()))
        .thenApply(LeaderReads::toPage);
  }

  private static RowPage toPage(FetchReply page) {
    return RowPage.newBuilder()
        .setAsOf(page.getAsOf())
        .setRows(page.getRows())
        .setNext(page.getNext())
        .build();
  }

  /** The items of a linked group wait for their parents, so its source owes only those. */
  public static CompletableFuture<DebtList> debts(ShardLeader leader, DebtsQuestion request) {
    ItemId after = ReadReplies.optionalId(request.getAfter());
    return leader
        .shard()
        .readAheadOwing(request.getGroup(), request.getBulk(), after, request.getLimit())
        .thenCompose(_ -> debtsWithRows(leader.shard(), request));
  }

  private static CompletableFuture<DebtList> debtsWithRows(Shard shard, DebtsQuestion request) {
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

  private static List<ItemId> owing(Shard shard, DebtsQuestion request) {
    int group = request.getGroup();
    ItemId after = ReadReplies.optionalId(request.getAfter());
    if (shard.linkedGroup(group) == null) {
      // Nobody can pay a removed group's debts, and their inputs are not known.
      return shard.groups().stream().anyMatch(known -> known.id() == group)
          ? shard.debts().owing(group, request.getBulk(), after, request.getLimit())
          : List.of();
    }
    return owedParents(shard, group, request.getBulk(), after, request.getLimit());
  }

  /** They are in the order of their names, so those that were handed over lie among the rest. */
  private static List<ItemId> owedParents(
      Shard shard, int group, boolean bulk, @Nullable ItemId after, int limit) {
    List<ItemId> own = new ArrayList<>();
    List<ItemId> names = shard.debts().owedParents(group, bulk, after, limit);
    while (!names.isEmpty()) {
      names.stream()
          .map(name -> Parents.id(group, name.utf8()))
          .filter(shard.splits()::owns)
          .forEach(own::add);
      names =
          own.size() < limit
              ? shard.debts().owedParents(group, bulk, names.getLast(), limit - own.size())
              : List.of();
    }
    return own;
  }

  private static DebtList debts(Shard shard, DebtsQuestion request, List<ItemId> owing) {
    GroupSpec.Derivation derivation = derivationOf(shard, request.getGroup());
    DebtList.Builder debts = DebtList.newBuilder();
    long bytes = 0;
    for (ItemId id : owing) {
      if (!shard.splits().owns(id)) {
        break;
      }
      Rows.Held held = shard.rows().get(id);
      ItemId name = Parents.isParent(id) ? Parents.nameOf(id) : id;
      ByteWriter owed = new ByteWriter(32);
      Cell cell = held.row.cell(request.getGroup());
      requireNonNull(cell.owed()).writeTo(owed);
      DebtList.Debt.Builder debt =
          DebtList.Debt.newBuilder()
              .setId(ByteString.copyFrom(name.utf8()))
              .setVersion(owed.toByteString());
      if (cell.namedLife() instanceof Life(Version start)) {
        ByteWriter life = new ByteWriter(16);
        start.writeTo(life);
        debt.setLife(life.toByteString());
      }
      if (derivation != null) {
        Configuration configuration = requireNonNull(shard.configuration());
        debt.setInputs(
            ByteString.copyFrom(
                new DerivationInputs(configuration, derivation)
                    .pack(input ->
                        Conversions.asConfigured(
                            configuration,
                            requireNonNull(configuration.group(input)),
                            configuration.inputFor(
                                requireNonNull(configuration.group(request.getGroup())),
                                held.row.cell(input),
                                held.row.cell(input).valueOrEmpty(held))))
                    .bytes()));
      }
      DebtList.Debt whole = debt.build();
      debts.addDebts(whole);
      bytes += whole.getSerializedSize();
      if (bytes > MAX_REPLY_BYTES) {
        break;
      }
    }
    return debts.build();
  }

  public static NoticeList notices(Shard shard, NoticesQuestion request) {
    // What a child took from its parent has no notices.
    if (request.getAfter()
        < Math.max(shard.changes().tail(), shard.splits().lineage().getOpenedAt())) {
      return NoticeList.newBuilder().setTooOld(true).build();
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
    return NoticeList.newBuilder().setNotices(out.toByteString()).build();
  }

  /** A change from before the election has none, since this node may have replayed it. */
  public static ChangeAge age(ShardLeader leader, long sequence, long nowNanos) {
    Shard shard = leader.shard();
    ChangeAge.Builder age = ChangeAge.newBuilder();
    if (sequence > Math.max(shard.changes().tail(), leader.headWhenElected)
        && sequence <= shard.sequence()) {
      age.setNanos(nowNanos - shard.changes().appliedAtNanos(sequence));
    }
    return age.build();
  }

  public static Standing status(ShardLeader leader, String noRoom) {
    return leader.standing().toBuilder().setNoRoom(noRoom).build();
  }

  public static CompletableFuture<UInt64Value> linkedThrough(
      ShardLeader leader, LinkedQuestion request) {
    // A leader that was deposed may not know of a backfill.
    return (request.getEveryLink() ? leader.readBarrier() : CompletableFuture.allOf())
        .thenApply(_ ->
            UInt64Value.of(
                leader.links().linkedThrough(request.getSequence(), request.getEveryLink())));
  }

  public static BoolValue linksBuilt(ShardLeader leader, LinksBuiltQuestion request) {
    long cut = leader.released();
    return BoolValue.of(leader.links().isBuilt(request.getIndex(), cut) && cut > 0);
  }
}
