package io.freshet.server.routes.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.assembly.audit.wire.AuditCursor;
import io.freshet.assembly.audit.wire.Verdict;
import io.freshet.model.InvalidInputException;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An audit of every shard, a page for each call. The caller holds all its state, as a cursor. */
public final class AuditRoutes {
  private record Page(int shard, int rows, List<Copy> replicas, @Nullable String cursor) {}

  private record Copy(
      String node, int compared, @Nullable String unchecked, List<Item> differences) {}

  private record Item(String id, String kind) {}

  private final Backend backend;

  public AuditRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/audit", this::page).taking("cursor"),
        Route.post("/v1/audit/sources", this::sourcePage).taking("cursor"));
  }

  private CompletableFuture<Reply> sourcePage(Call call) {
    return backend.sources().audit(call.parameter("cursor")).thenApply(Reply::value);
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
                        page.hasNext() ? page.getNext() : startOf(page.getShard() + 1),
                        backend.map().shards().size()))));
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
