package io.freshet.server.backup.take;

import io.freshet.control.ClusterMap;
import io.freshet.control.Metadata;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.saved.BlockWriter;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.backup.folder.Block;
import io.freshet.server.backup.folder.Hashes;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Task;
import io.freshet.staging.ShardBackups;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a cluster out for a backup, from any node. */
public record Exporter(Backend backend) {
  public Start start() throws InterruptedException {
    Fence fence = Task.await(backend.staging().fence());
    Optional<Metadata.Entry> epoch = Task.await(backend.metadata().get(Start.LAST_EPOCH));
    // This also brings the node's map up to date, so that no split is overlooked.
    Configuration configuration = Task.await(backend.admin().configuration());
    ClusterMap map = backend.map();
    return new Start(
        map.clusterId(),
        configuration.version(),
        configuration.servedYaml(),
        fence.toString(),
        epoch.map(entry -> HexFormat.of().formatHex(entry.value().toByteArray())).orElse(""),
        map.shards().stream().map(shard -> Hashes.of(map, shard.shard())).toList(),
        backend.environment().level().isSince07() ? Manifest.FORMAT : Manifest.FIRST_WITH_BLOCKS);
  }

  public Page state(@Nullable String from) throws InterruptedException {
    requireWhole();
    BackupState.Page page = new BackupState(backend).read(from);
    return new Page(null, null, asJson(page.state().stream()), page.next(), null);
  }

  /** Empty if the shard no longer has the snapshot. */
  public Optional<Page> rows(Export export) throws InterruptedException {
    requireWhole();
    ClusterMap map = backend.map();
    if (map.shards().size() < export.shards()
        || backend.configuration().version() < export.configuration()) {
      throw new UnavailableException("this node has not heard of the newest changes yet");
    }
    Hashes hashes = Hashes.of(map, export.shard());
    Optional<ShardBackups.Page> found =
        Task.await(
            backend
                .backups()
                .export(export.shard(), export.after(), export.buildsOn(), export.from()));
    requireWhole();
    return found.map(page -> {
      if (!page.diverged() && page.sequence() < export.through()) {
        throw new UnavailableException(
            "shard " + export.shard() + " has not reached the backup's fence");
      }
      return new Page(
          blocks(page.items(), export.after()),
          null,
          asJson(page.windows().stream().map(window -> BackupState.entry(hashes, window))),
          page.next(),
          page.diverged());
    });
  }

  private static List<JsonNode> asJson(Stream<BackupState.Entry> entries) {
    return entries.<JsonNode>map(Bodies.MAPPER::valueToTree).toList();
  }

  /** A cluster that is being restored may hold an item without its takedown. */
  private void requireWhole() {
    if (backend.isClosed()) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "the cluster is closed for a restore; back it up once that has ended");
    }
  }

  private List<Block> blocks(List<Staging.Item> items, long after) {
    Configuration configuration = backend.configuration();
    List<Block> blocks = new ArrayList<>();
    BlockWriter block = new BlockWriter(configuration);
    long hash = 0;
    for (Staging.Item item : items) {
      hash = Integer.toUnsignedLong(item.id().hash());
      for (Change.RestoreCell cell : cellsOf(configuration, item, after)) {
        if (block.add(cell).cells() >= Block.FULL_CELLS || block.bytes() >= Block.FULL_BYTES) {
          blocks.add(Block.of(block, hash));
          block = new BlockWriter(configuration);
        }
      }
    }
    if (block.cells() > 0) {
      blocks.add(Block.of(block, hash));
    }
    return blocks;
  }

  /** Derived groups, and an item's copy of its parent, are left out: a restore makes them anew. */
  private static List<Change.RestoreCell> cellsOf(
      Configuration configuration, Staging.Item item, long after) {
    ItemId parent = item.parentName();
    ItemId id = parent != null ? parent : item.id();
    Version deletedAt = item.row().deletedAt();
    List<Cell> cells = new ArrayList<>(item.row().cellsChangedAfter(after));
    if (deletedAt != null
        && cells.stream().noneMatch(cell -> cell.group() == configuration.owner())) {
      cells.add(item.row().cell(configuration.owner()));
    }
    List<Change.RestoreCell> saved = new ArrayList<>();
    for (Cell cell : cells) {
      GroupSpec group = configuration.group(cell.group());
      if (group != null && group.derive() == null && (group.link() == null || parent != null)) {
        saved.add(new Change.RestoreCell(group.many() ? item.id() : id, cell, deletedAt));
      }
    }
    return saved;
  }
}
