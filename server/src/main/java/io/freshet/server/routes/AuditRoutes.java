package io.freshet.server.routes;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.assembly.audit.wire.AuditCursor;
import io.freshet.assembly.audit.wire.Verdict;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.sources.MissedEvents;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An audit of every shard, a page for each call. The caller holds all its state, as a cursor. */
final class AuditRoutes {
  private record Page(int shard, int rows, List<Copy> replicas, @Nullable String cursor) {}

  private record Copy(
      String node, int compared, @Nullable String unchecked, List<Item> differences) {}

  private record Item(String id, String kind) {}

  private record SourcePage(
      int compared, int unchecked, List<MissedEvents.Missed> missed, @Nullable String cursor) {}

  private static final int ROWS_ASKED_OF_SOURCES = 100;

  private final Backend backend;

  AuditRoutes(Backend backend) {
    this.backend = backend;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/audit", this::page).taking("cursor"),
        Route.post("/v1/audit/sources", this::sourcePage).taking("cursor"));
  }

  private CompletableFuture<Reply> sourcePage(Call call) {
    if (backend.configuration().groups().stream()
        .noneMatch(group -> group.lookup() != null && group.link() == null)) {
      throw new InvalidInputException(
          "no group of items has a lookup, so no source can be read back");
    }
    int shards = backend.map().shards().size();
    AuditCursor cursor = parse(call, shards);
    ItemId from =
        cursor.getFrom().isEmpty() ? null : ItemId.fromUtf8(cursor.getFrom().toByteArray());
    return backend
        .staging()
        .scan(cursor.getShard(), 0, from, ROWS_ASKED_OF_SOURCES)
        .thenCompose(page -> {
          ItemId next = page.next();
          AuditCursor following =
              next == null
                  ? startOf(cursor.getShard() + 1)
                  : cursor.toBuilder().setFrom(ByteString.copyFrom(next.utf8())).build();
          return backend
              .sources()
              .repairMissed(page.items())
              .thenApply(result ->
                  Reply.value(
                      new SourcePage(
                          result.compared(),
                          result.unchecked(),
                          result.missed(),
                          encode(following, shards))));
        });
  }

  private CompletableFuture<Reply> page(Call call) {
    int shards = backend.map().shards().size();
    return backend
        .audits()
        .page(parse(call, shards))
        .thenApply(page ->
            Reply.value(
                new Page(
                    page.getShard(),
                    page.getRows(),
                    page.getVerdictsList().stream().map(AuditRoutes::copy).toList(),
                    encode(
                        page.hasNext() ? page.getNext() : startOf(page.getShard() + 1), shards))));
  }

  private static AuditCursor parse(Call call, int shards) {
    String text = Objects.requireNonNullElse(call.parameter("cursor"), "");
    String complaint = "the cursor is not one that /v1/audit gave";
    try {
      AuditCursor cursor = AuditCursor.parseFrom(Base64.getUrlDecoder().decode(text));
      if (cursor.getShard() < 0 || cursor.getShard() >= shards || cursor.getOrdinal() < 0) {
        throw new InvalidInputException(complaint);
      }
      return cursor;
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new InvalidInputException(complaint);
    }
  }

  private static AuditCursor startOf(int shard) {
    return AuditCursor.newBuilder().setShard(shard).build();
  }

  /** Null past the last shard. */
  private static @Nullable String encode(AuditCursor next, int shards) {
    return next.getShard() == shards
        ? null
        : Base64.getUrlEncoder().withoutPadding().encodeToString(next.toByteArray());
  }

  private static Copy copy(Verdict verdict) {
    return new Copy(
        verdict.getNode(),
        verdict.getCompared(),
        verdict.getUnchecked().isEmpty() ? null : verdict.getUnchecked(),
        verdict.getDifferencesList().stream()
            .map(found ->
                new Item(
                    found.getId().toStringUtf8(), found.getKind().name().toLowerCase(Locale.ROOT)))
            .toList());
  }
}
