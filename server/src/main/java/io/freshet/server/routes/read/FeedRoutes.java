package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.assembly.RecordBuilder;
import io.freshet.model.ItemRecord;
import io.freshet.model.Notice;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.RecordWriter;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** The feed, for users' own derivers and sinks. */
public final class FeedRoutes {
  private static final int MAX_READERS = 256;
  private static final int MAX_NOTICES = 10_000;
  private static final int MAX_RECORDS = 1_000;
  private static final int MAX_WAIT_MILLIS = 30_000;
  private static final Duration POLL = Duration.ofMillis(100);

  private final Backend backend;
  private final Feed feed;
  private final Semaphore readers = new Semaphore(MAX_READERS);

  public FeedRoutes(Backend backend) {
    this.backend = backend;
    feed = new Feed(backend.staging(), backend::map);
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
    return page(call, MAX_NOTICES)
        .thenApply(page -> {
          Configuration configuration = backend.configuration();
          return reply(
              page,
              out ->
                  Feed.noticesOf(page, configuration)
                      .forEach(notice -> writeNotice(out, configuration, notice)));
        });
  }

  private CompletableFuture<Reply> records(Call call) {
    return page(call, MAX_RECORDS)
        .thenCompose(page ->
            feed.rowsOf(page, backend.map())
                .thenApply(items -> {
                  Configuration configuration = backend.configuration();
                  RecordBuilder builder = new RecordBuilder(configuration);
                  return reply(
                      page,
                      out ->
                          items.forEach(item ->
                              writeRecord(
                                  out, configuration, builder.build(item.id(), item.row()))));
                }));
  }

  private CompletableFuture<Feed.Page> page(Call call, int maxLimit) {
    FeedCursor cursor = FeedCursor.parse(call.parameter("cursor"), Fences.epoch(backend.map()));
    int limit = call.number("limit", MAX_RECORDS, 1, maxLimit);
    long wait = TimeUnit.MILLISECONDS.toNanos(call.number("wait_ms", 0, 0, MAX_WAIT_MILLIS));
    if (!readers.tryAcquire()) {
      throw new Refusal(
          ErrorCode.THROTTLED, "this node has " + MAX_READERS + " readers of the feed already");
    }
    return poll(cursor, limit, backend.environment().loop().nanoTime() + wait)
        .whenComplete((_, _) -> readers.release());
  }

  private CompletableFuture<Feed.Page> poll(FeedCursor cursor, int limit, long deadline) {
    return feed.read(cursor, limit)
        .thenCompose(page ->
            page.isIdle(cursor) && backend.environment().loop().nanoTime() - deadline < 0
                ? backend.pause(POLL).thenCompose(_ -> poll(page.next(), limit, deadline))
                : completedFuture(page));
  }

  private Reply reply(Feed.Page page, Consumer<JsonGenerator> entries) {
    return Reply.object(out -> {
      out.writeArrayPropertyStart("entries");
      entries.accept(out);
      out.writeEndArray();
      out.writeStringProperty("cursor", page.next().toString(Fences.epoch(backend.map())));
    });
  }

  private static void writeNotice(JsonGenerator out, Configuration configuration, Notice notice) {
    GroupSpec group = configuration.group(notice.group());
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
}
