package io.freshet.assembly.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.assembly.RecordBuilder;
import io.freshet.assembly.audit.wire.AuditCursor;
import io.freshet.assembly.audit.wire.AuditPage;
import io.freshet.assembly.audit.wire.Difference;
import io.freshet.assembly.audit.wire.Digest;
import io.freshet.assembly.audit.wire.DigestReply;
import io.freshet.assembly.audit.wire.DigestRequest;
import io.freshet.assembly.audit.wire.Verdict;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.Staging;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One page of a shard's audit. It looks both ways: some of staging's rows are sought in each
 * replica, and some of each replica's visible items are sought in staging.
 */
final class PageAudit {
  /** Staging reads them on its loop, which live writes share. */
  private static final int ROWS_PER_READ = 50;

  private static final int BYTES_PER_READ = 1 << 20;

  private record Answer(NodeId node, DigestReply reply, String failure) {}

  /**
   * All that is kept of a row that was read again, since many whole rows would not fit the heap.
   */
  private record Later(long sequence, boolean isServed) {}

  private final Loop loop;
  private final Executor worker;
  private final Staging staging;
  private final Digests digests;
  private final Configuration configuration;
  private final RecordBuilder builder;
  private final AuditCursor cursor;
  private final int limit;
  private final Predicate<ItemId> inShard;
  private final Map<ItemId, Later> laterRows = new HashMap<>();

  PageAudit(
      Loop loop,
      Executor worker,
      Staging staging,
      Digests digests,
      Configuration configuration,
      AuditCursor cursor,
      int limit,
      Predicate<ItemId> inShard) {
    this.inShard = inShard;
    this.loop = loop;
    this.worker = worker;
    this.staging = staging;
    this.digests = digests;
    this.configuration = configuration;
    this.builder = new RecordBuilder(configuration);
    this.cursor = cursor;
    this.limit = limit;
  }

  CompletableFuture<AuditPage> run(List<NodeId> replicas) {
    return scan()
        .thenCompose(page ->
            ask(replicas, page)
                .thenCompose(answers ->
                    readAgain(page, answers)
                        .thenCompose(
                            _ -> Futures.supply(loop, worker, () -> judge(page, answers)))))
        .thenCompose(this::unlessReconfigured);
  }

  private CompletableFuture<Staging.Page> scan() {
    return cursor.getScanned()
        ? completedFuture(new Staging.Page(List.of(), 0, null))
        : staging.scan(
            cursor.getShard(), 0, cursor.getFrom().isEmpty() ? null : id(cursor.getFrom()), limit);
  }

  private CompletableFuture<List<Answer>> ask(List<NodeId> replicas, Staging.Page page) {
    DigestRequest request =
        DigestRequest.newBuilder()
            .setShard(cursor.getShard())
            .setConfiguration(configuration.version())
            .setFence(page.sequence())
            .addAllIds(page.items().stream().map(item -> bytes(item.id())).toList())
            .setFirstOrdinal(cursor.getOrdinal())
            .setOrdinalCount(limit)
            .build();
    return Futures.all(
        replicas.stream()
            .filter(node -> !cursor.getSkippedList().contains(node.address()))
            .map(node ->
                digests
                    .ask(node, request)
                    .thenApply(reply -> new Answer(node, reply, ""))
                    .exceptionally(failure ->
                        new Answer(
                            node,
                            DigestReply.getDefaultInstance(),
                            String.valueOf(Futures.cause(failure).getMessage()))))
            .toList());
  }

  /**
   * Reads the rows of the items that replicas listed, and of those that they lack. These reads
   * start after the views were taken, so they reflect all that the views do.
   */
  private CompletableFuture<Void> readAgain(Staging.Page page, List<Answer> answers) {
    List<ItemId> ids =
        answers.stream()
            .map(Answer::reply)
            .flatMap(reply ->
                Stream.concat(
                    reply.getListedList().stream().map(PageAudit::id), lacking(page, reply)))
            .distinct()
            .filter(inShard)
            .toList();
    return readAgain(ids);
  }

  private CompletableFuture<Void> readAgain(List<ItemId> ids) {
    if (ids.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return staging
        .firstRows(
            cursor.getShard(), ids.subList(0, Math.min(ids.size(), ROWS_PER_READ)), BYTES_PER_READ)
        .thenCompose(items -> {
          for (Staging.Item item : items) {
            Row row = item.row();
            laterRows.put(
                item.id(),
                new Later(row.sequence(), !row.isDeleted() && builder.whyHidden(row) == null));
          }
          return readAgain(List.copyOf(ids.subList(items.size(), ids.size())));
        });
  }

  private static Stream<ItemId> lacking(Staging.Page page, DigestReply reply) {
    return IntStream.range(0, reply.getDigestsCount())
        .filter(i -> reply.getDigests(i).getSequence() == 0)
        .mapToObj(page.items()::get)
        .filter(item -> !item.row().isDeleted())
        .map(item -> item.id());
  }

  private AuditPage judge(Staging.Page page, List<Answer> answers) {
    List<Digest> expected =
        page.items().stream()
            .map(item -> Digests.of(builder.build(item.id(), item.row())))
            .toList();
    AuditPage.Builder result =
        AuditPage.newBuilder().setShard(cursor.getShard()).setRows(expected.size());
    AuditCursor.Builder next = cursor.toBuilder().setOrdinal(cursor.getOrdinal() + limit);
    for (Answer answer : answers) {
      Verdict verdict = judge(page, expected, answer);
      result.addVerdicts(verdict);
      next.setOrdinals(Math.max(next.getOrdinals(), answer.reply().getOrdinals()));
      if (!verdict.getUnchecked().isEmpty() || verdict.getDifferencesCount() > 0) {
        next.addSkipped(verdict.getNode());
      }
    }
    ItemId from = page.next();
    next.setScanned(from == null).setFrom(from == null ? ByteString.EMPTY : bytes(from));
    if (!answers.isEmpty() && (from != null || next.getOrdinal() < next.getOrdinals())) {
      result.setNext(next);
    }
    return result.build();
  }

  private Verdict judge(Staging.Page page, List<Digest> expected, Answer answer) {
    DigestReply reply = answer.reply();
    Verdict.Builder verdict =
        Verdict.newBuilder().setNode(answer.node().address()).setUnchecked(answer.failure());
    Map<ItemId, Difference.Kind> found = new TreeMap<>();
    for (int i = 0; i < reply.getDigestsCount(); i++) {
      Digest held = reply.getDigests(i);
      ItemId id = page.items().get(i).id();
      boolean absent = held.getSequence() == 0;
      // The view is at or past the page, so it may hold a later change, and a delete leaves nothing
      // in it. Any other record must match.
      boolean changedSince =
          absent
              ? reply.getSequence() > page.sequence()
                  && laterRows.containsKey(id)
                  && laterRows.get(id).sequence() > page.sequence()
              : held.getSequence() > page.sequence() && held.getSequence() <= reply.getSequence();
      if (!changedSince) {
        verdict.setCompared(verdict.getCompared() + 1);
        if (absent ? !page.items().get(i).row().isDeleted() : !held.equals(expected.get(i))) {
          found.put(id, kindOf(expected.get(i), held));
        }
      }
    }
    for (ByteString listed : reply.getListedList()) {
      ItemId id = id(listed);
      if (!inShard.test(id)) {
        continue; // A split has taken it, and no query sees it here.
      }
      Later row = requireNonNull(laterRows.get(id));
      if (row.sequence() == 0) {
        found.put(id, Difference.Kind.GHOST);
      } else if (row.sequence() <= reply.getSequence() && !row.isServed()) {
        found.putIfAbsent(id, Difference.Kind.WRONG_VISIBILITY);
      }
    }
    found.forEach((id, kind) ->
        verdict.addDifferences(Difference.newBuilder().setId(bytes(id)).setKind(kind)));
    return verdict.build();
  }

  private static Difference.Kind kindOf(Digest expected, Digest held) {
    if (held.getSequence() == 0) {
      return Difference.Kind.MISSING;
    }
    if (held.getSequence() < expected.getSequence()) {
      return Difference.Kind.STALE;
    }
    return held.getRow() == expected.getRow()
        ? Difference.Kind.WRONG_VISIBILITY
        : Difference.Kind.WRONG_VALUE;
  }

  /** Rows written under a later configuration may rightly give other records. */
  private CompletableFuture<AuditPage> unlessReconfigured(AuditPage page) {
    if (page.getVerdictsList().stream().allMatch(verdict -> verdict.getDifferencesCount() == 0)) {
      return completedFuture(page);
    }
    return staging
        .status(page.getShard())
        .thenApply(status -> {
          if (status.configuration() > configuration.version()) {
            throw new UnavailableException("the configuration changed during the audit");
          }
          return page;
        });
  }

  private static ItemId id(ByteString utf8) {
    return ItemId.fromUtf8(utf8.toByteArray());
  }

  private static ByteString bytes(ItemId id) {
    return ByteString.copyFrom(id.utf8());
  }
}
