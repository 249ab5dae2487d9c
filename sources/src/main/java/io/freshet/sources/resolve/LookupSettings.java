package io.freshet.sources.resolve;

import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.sources.sql.Database;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import io.freshet.sources.support.Statements;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A group's {@code lookup} block. */
public final class LookupSettings {
  /** One copy of the source, and how it is asked. */
  record Copy(
      Function<Secrets, Endpoint.Transport<ItemId, Found>> transport,
      Endpoint.Limits limits,
      Pause pause) {}

  private static final int MAX_BATCH = 10_000;

  /** A reference to a secret is taken whole, since the path of a file has slashes. */
  private static final Pattern AUTHORITY =
      Pattern.compile("(?:[a-z:]+://)?((?:\\$\\{[^}]*}|[^/?])++)");

  final GroupSpec group;
  final Copy replica;
  final @Nullable Copy primary;
  final int primaryPerSecond;
  final int auditPerSecond;

  /** How far the copy at {@code url} may be behind. */
  final Duration longestLag;

  /** The primary's host and port, as written; empty if there is no primary. */
  final String primaryServer;

  private final boolean isSql;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public LookupSettings(
      Setting block, GroupSpec group, Configuration configuration, BooleanSupplier isSince07) {
    this.group = group;
    boolean sql = block.get("query").isGiven();
    List<String> own =
        sql ? List.of("user", "password", "life") : List.of("headers", "paths", "ca_file");
    List<String> common =
        List.of(
            "url",
            "primary_url",
            "primary_per_second",
            "audit_per_second",
            "lag_ms",
            "batch_size",
            "concurrency",
            "timeout_ms",
            "query");
    block.allowOnly(Stream.concat(common.stream(), own.stream()).toArray(String[]::new));
    Setting primaryUrl = block.get("primary_url");
    Setting budget = block.get("primary_per_second");
    if (budget.isGiven() && !primaryUrl.isGiven()) {
      throw budget.error("needs a primary_url");
    }
    Function<Setting, Copy> reader =
        url ->
            sql
                ? sqlCopy(block, url, group)
                : httpCopy(block, url, group, configuration, isSince07);
    replica = reader.apply(block.get("url"));
    primary = primaryUrl.isGiven() ? reader.apply(primaryUrl) : null;
    isSql = sql;
    primaryPerSecond = Settings.integer(budget, 1, 1_000_000, 100);
    auditPerSecond = Settings.auditRate(block);
    longestLag = Duration.ofMillis(Settings.integer(block.get("lag_ms"), 0, 86_400_000, 30_000));
    primaryServer = primaryUrl.isGiven() ? serverOf(primaryUrl.text()) : "";
  }

  /** What would keep the lookup's answers from being used. It asks for no item. */
  public List<Problem> check(Secrets secrets) {
    return isSql ? replica.transport().apply(secrets).check() : List.of();
  }

  private static String serverOf(String url) {
    Matcher authority = AUTHORITY.matcher(url);
    String server = authority.lookingAt() ? authority.group(1) : url;
    return server.substring(server.lastIndexOf('@') + 1);
  }

  private static Copy sqlCopy(Setting block, Setting url, GroupSpec group) {
    Database database = new Database(url, block);
    String sql = block.get("query").text();
    if (!sql.contains("?")) {
      throw block.get("query").error("needs a place for the ids, as in: where id = any(?)");
    }
    SqlLookup.Query query =
        new SqlLookup.Query(
            sql,
            group,
            block.get("life").isGiven() ? block.get("life").text() : null,
            timeout(block));
    return new Copy(
        secrets -> new SqlLookup(database, query, secrets), batched(block), new Pause());
  }

  private static Copy httpCopy(
      Setting block,
      Setting url,
      GroupSpec group,
      Configuration configuration,
      BooleanSupplier isSince07) {
    if (url.text().matches("(jdbc:)?postgres.*")) {
      throw block.get("query").error("missing; a lookup in PostgreSQL needs a query");
    }
    HttpService.Address address = HttpService.Address.read(url, block, timeout(block));
    Setting paths =
        Settings.optionalBlock(
            block.get("paths"),
            "items",
            "id",
            "version",
            "life",
            "fields",
            "deleted",
            "ignore",
            Statements.ABSENT_IS_NULL);
    JsonMapping mapping =
        JsonMapping.read(paths, group, Statements.read(paths, configuration, group, isSince07));
    boolean single = address.url().contains(HttpService.ID);
    if (!single && !block.get("batch_size").isGiven()) {
      throw url.error("needs {id} for a GET of one item, or batch_size for a POST of many");
    }
    JsonPath items = single ? null : JsonPath.read(paths.get("items"), "items");
    return new Copy(
        secrets -> new HttpLookup(new HttpService(address, secrets), mapping, items),
        single ? new Endpoint.Limits(1, concurrency(block, 32)) : batched(block),
        new Pause());
  }

  private static Endpoint.Limits batched(Setting block) {
    return new Endpoint.Limits(
        Settings.integer(block.get("batch_size"), 1, MAX_BATCH, 500), concurrency(block, 4));
  }

  private static int concurrency(Setting block, int absent) {
    return Settings.integer(block.get("concurrency"), 1, 1024, absent);
  }

  private static Duration timeout(Setting block) {
    return Duration.ofMillis(Settings.integer(block.get("timeout_ms"), 1, 60_000, 2000));
  }
}
