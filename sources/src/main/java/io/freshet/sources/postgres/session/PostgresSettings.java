package io.freshet.sources.postgres.session;

import io.freshet.model.CaseFolding;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.catalog.TableMapping;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Settings;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The entry of one PostgreSQL source, read and checked, and the way to its catalog. */
public final class PostgresSettings {
  public final Database database;
  public final String publication;
  public final int auditPerSecond;
  public final boolean namesAuditRate;
  public final int snapshotReaders;

  public final String name;
  public final List<TableMapping> mappings;
  private final boolean managesPublication;

  /** The groups whose tables have an id that ignores case, once the catalog has been read. */
  public final CompletableFuture<Set<Integer>> caseless = new CompletableFuture<>();

  /**
   * @param collectionId as {@link Context#clusterId}
   */
  public PostgresSettings(
      String name, Setting block, Configuration configuration, String collectionId) {
    this.name = name;
    block.allowOnly(
        "type",
        "on_gap",
        "url",
        "user",
        "password",
        "publication",
        "tables",
        "audit_per_second",
        "snapshot_readers");
    database = new Database(block.get("url"), block);
    auditPerSecond = Settings.auditRate(block);
    namesAuditRate = block.get("audit_per_second").isGiven();
    snapshotReaders = Settings.integer(block.get("snapshot_readers"), 1, 256, 8);
    managesPublication = !block.get("publication").isGiven();
    publication = Settings.text(block.get("publication"), Slots.publicationOf(collectionId, name));
    if (!publication.matches("[a-z_][a-z0-9_]{0,62}")) {
      throw block.get("publication").error("use lower-case letters, digits and '_'");
    }
    mappings =
        block.get("tables").values().stream()
            .map(entry -> TableMapping.read(entry, configuration))
            .sorted(Comparator.comparingInt(mapping -> mapping.group().id()))
            .toList();
  }

  public List<GroupSpec> groups() {
    return mappings.stream().map(TableMapping::group).toList();
  }

  void noteTables(List<Table> tables) {
    if (tables.size() == mappings.size()) {
      caseless.complete(
          tables.stream()
              .filter(table -> table.columns().getFirst().equality() != CaseFolding.NONE)
              .map(table -> table.mapping().group().id())
              .collect(Collectors.toSet()));
    }
  }

  public Catalog catalog(Connection connection) throws SQLException {
    return new Catalog(connection, mappings, publication, managesPublication);
  }

  /** A group's table. It fails unless a query shows what the epoch's log should have brought. */
  public Table table(Connection connection, Epoch epoch, int group) throws SQLException {
    Table table = Table.feeding(group, tables(connection, epoch));
    if (table.isBroken()) {
      throw new UnavailableException(table.name() + " cannot be read; `sources check` says why");
    }
    return table;
  }

  public List<Table> tables(Connection connection, Epoch epoch) throws SQLException {
    Catalog catalog = catalog(connection);
    if (catalog.stopsAllTables()) {
      throw new UnavailableException(catalog.complaint());
    }
    if (!epoch.origin().endsWith("/" + catalog.fingerprint())) {
      throw new UnavailableException("the tables have changed, and a new snapshot is due");
    }
    return catalog.tables();
  }
}
