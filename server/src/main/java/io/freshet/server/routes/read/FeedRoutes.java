package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.freshet.assembly.RecordBuilder;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Notice;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.RecordWriter;
import io.freshet.search.index.FirstPasses;
import io.freshet.search.query.execute.filters.RecordFilter;
import io.freshet.search.query.wire.Filter;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The feed, for users' own derivers and sinks. */
public final class FeedRoutes {
  private static final int MAX_READERS = 256;
  private static final int MAX_NOTICES = 10_000;
  private static final int MAX_RECORDS = 1_000;
  private static final int NOTICE_BYTES = 128;
  private static final int MAX_WAIT_MILLIS = 30_000;
  private static final Duration POLL = Duration.ofMillis(100);

  private final Backend backend;
  private final ReadTurns turns;
  private final Feed feed;
  private final Semaphore readers = new Semaphore(MAX_READERS);

  public FeedRoutes(Backend backend, ReadTurns turns) {
    this.turns = turns;
    this.backend = backend;
    feed =
        new Feed(
            backend.staging(),
            (shard, after, from, limit) ->
                turns.take(shard, () -> backend.staging().scan(shard, after, from, limit)),
            backend::map);
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/feed/notices", this::notices)
            .allow(Permission.FEED)
            .taking("cursor", "limit", "wait_ms"),
        Route.get("/v1/feed/records", this::records)
            .allow(Permission.FEED)
            .taking("cursor", "limit", "wait_ms"));
  }

  private CompletableFuture<Reply> notices(Call call) {
    if (call.grant().filter() != null || call.grant().fields() != null) {
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "notices have no values to hold against this key's filter and fields; read /v1/feed/records");
    }
    boolean hasPassedOver = RecordsCursor.namesIndex(call.parameter("cursor"));
    RecordsCursor cursor = cursorOf(call).under(backend.configuration());
    Feed source = hasPassedOver ? feed.beginningByScan() : feed;
    return page(source, call, cursor.place(), MAX_NOTICES, null)
        .thenApply(page -> {
          Configuration configuration = backend.configuration();
          List<Notice> notices = source.noticesOf(page, configuration);
          boolean namesIndex =
              hasPassedOver
                  || notices.stream()
                      .anyMatch(notice -> configuration.servedGroup(notice.group()) == null);
          call.memory()
              .holdForReply(
                  notices.stream()
                      .mapToLong(notice -> NOTICE_BYTES + notice.id().utf8().length)
                      .sum());
          return reply(
              namesIndex
                  ? new RecordsCursor(page.next(), cursor.index()).toString(configuration.epoch())
                  : page.next().toString(configuration.epoch()),
              notices,
              (out, notice) -> writeNotice(out, configuration, notice));
        });
  }

  private CompletableFuture<Reply> records(Call call) {
    NoticedRows noticed = new NoticedRows(backend.staging(), backend::map, turns, call.memory());
    // An index that takes over while this request waits is noticed by the next.
    RecordsCursor cursor = cursorOf(call).under(backend.configuration());
    return page(feed, call, cursor.place(), MAX_RECORDS, noticed)
        .thenCompose(page ->
            backend
                .queries()
                .due(backend.configuration())
                .thenCombine(
                    backend.sightOf(call),
                    (due, sight) -> {
                      Configuration configuration = backend.configuration();
                      RecordBuilder builder = new RecordBuilder(configuration);
                      Filter scope = sight.scope(configuration);
                      FirstPasses firstPasses = FirstPasses.of(configuration);
                      Configuration shown = sight.narrow(configuration);
                      return reply(
                          new RecordsCursor(page.next(), cursor.index())
                              .toString(configuration.epoch()),
                          Stream.concat(noticed.rows().stream(), page.scanned().stream()).toList(),
                          (out, item) -> {
                            ItemRecord record = due.judge(builder.build(item.id(), item.row()));
                            if (sight.filter() == null
                                || (record.visibility() != ItemRecord.Visibility.DELETED
                                    && RecordFilter.passes(record, scope, firstPasses))) {
                              writeRecord(out, shown, record);
                            } else {
                              writeOutside(out, item.id());
                            }
                          });
                    }));
  }

  private RecordsCursor cursorOf(Call call) {
    return RecordsCursor.parse(call.parameter("cursor"), backend.configuration());
  }

  private CompletableFuture<Feed.Page> page(
      Feed source, Call call, FeedCursor cursor, int maxLimit, @Nullable NoticedRows rows) {

    int limit = call.number("limit", MAX_RECORDS, 1, maxLimit);
    long wait = TimeUnit.MILLISECONDS.toNanos(call.number("wait_ms", 0, 0, MAX_WAIT_MILLIS));
    if (!readers.tryAcquire()) {
      throw new Refusal(
          ErrorCode.THROTTLED, "this node has " + MAX_READERS + " readers of the feed already");
    }
    return poll(source, cursor, limit, rows, backend.environment().loop().nanoTime() + wait)
        .whenComplete((_, _) -> readers.release());
  }

  private CompletableFuture<Feed.Page> poll(
      Feed source, FeedCursor cursor, int limit, @Nullable NoticedRows rows, long deadline) {
    return source
        .read(cursor, limit, rows)
        .thenApply(backend::ifStillOpen)
        .thenCompose(page ->
            page.isIdle(cursor) && backend.environment().loop().nanoTime() - deadline < 0
                ? backend
                    .pause(POLL)
                    .thenCompose(_ -> poll(source, page.next(), limit, rows, deadline))
                : completedFuture(page));
  }

  private static <T> Reply reply(
      String cursor, List<T> entries, BiConsumer<JsonGenerator, T> entry) {

    return Reply.list("entries", entries, entry, out -> out.writeStringProperty("cursor", cursor));
  }

  private static void writeNotice(JsonGenerator out, Configuration configuration, Notice notice) {
    GroupSpec group = configuration.servedGroup(notice.group());
    if (group != null) {
      out.writeStartObject();
      out.writeStringProperty("id", notice.id().toString());
      out.writeStringProperty("group", group.name());
      RecordWriter.writeVersion(out, "version", notice.version());
      out.writeEndObject();
    }
  }

  private static void writeRecord(
      JsonGenerator out, Configuration configuration, ItemRecord record) {
    out.writeStartObject();
    RecordWriter.writeRecordProperties(out, configuration, record);
    out.writeStringProperty("visibility", record.visibility().name().toLowerCase(Locale.ROOT));
    out.writeEndObject();
  }

  /** A reader that holds the item must drop it, and no other learns its id. */
  private static void writeOutside(JsonGenerator out, ItemId id) {
    out.writeStartObject();
    out.writeStringProperty("id_sha256", Hashing.sha256().hashBytes(id.utf8()).toString());
    out.writeStringProperty("visibility", "outside");
    out.writeEndObject();
  }
}
