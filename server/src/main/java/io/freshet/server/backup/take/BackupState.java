package io.freshet.server.backup.take;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.backup.folder.Hashes;
import io.freshet.server.http.Bodies;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.Keys;
import io.freshet.sources.SourceBackups;
import io.freshet.sources.postgres.spelling.FoldedFields;
import io.freshet.sources.support.Task;
import io.freshet.staging.ShardBackups;
import io.freshet.staging.wire.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What a backup holds beside its rows: checkpoints, markers of snapshots, gaps, spellings of ids,
 * API keys, dead letters and writers' windows. Restoring an entry twice is harmless. The methods
 * block.
 */
public final class BackupState {
  private static final String CHECKPOINT = "checkpoint";
  private static final String EPOCH = "epoch";
  private static final String FLOORS = "floors";
  private static final String FOLDED = "folded";
  private static final String GAP = "gap";
  private static final String IMPORT = "import";
  private static final String KEY = "key";
  private static final String LETTER = "letter";
  private static final String MICROSECONDS = "microseconds";
  private static final String READ = "read";
  private static final String SNAPSHOTS = "snapshots";
  private static final String SPELLING = "spelling";
  private static final String WRITER = "writer";

  /**
   * @param name of the source, the group, the key or the writer
   */
  public record Entry(String kind, String name, JsonNode value) {
    public boolean holdsApiKey() {
      return KEY.equals(kind);
    }

    public boolean holdsFirstRead() {
      return READ.equals(kind);
    }

    public boolean holdsGap() {
      return GAP.equals(kind);
    }

    static boolean isWhole(@Nullable Entry given) {
      return given != null
          && given.kind != null
          && given.name != null
          && given.value != null
          && given.value.isObject();
    }
  }

  public record Page(List<Entry> state, @Nullable String next) {}

  private record Seqs(
      Hashes hashes, long floor, List<Long> seqs, @Nullable List<Integer> fingerprints) {}

  private final Backend backend;

  public BackupState(Backend backend) {
    this.backend = backend;
  }

  static Entry entry(Hashes shard, ShardBackups.Window window) {
    HashRange own = window.range();
    Hashes hashes = own == null ? shard : new Hashes(own.getFirst(), own.getLast());
    return new Entry(
        WRITER,
        window.writer(),
        Bodies.MAPPER.valueToTree(
            new Seqs(hashes, window.floor(), window.seqs(), window.fingerprints())));
  }

  /**
   * The first page has the checkpoints, the spellings and the keys, and later ones the letters.
   *
   * @param from a source's name, a slash, and the position of its last letter so far
   */
  public Page read(@Nullable String from) throws InterruptedException {
    SourceBackups sources = backend.sources().backups();
    List<Entry> entries = new ArrayList<>();
    if (from == null) {
      for (String source : backend.configuration().sources().keySet()) {
        sources.firstRead(source).ifPresent(value -> entries.add(new Entry(READ, source, value)));
        sources
            .checkpoint(source)
            .ifPresent(value -> entries.add(new Entry(CHECKPOINT, source, value)));
        sources
            .snapshots(source)
            .ifPresent(value -> entries.add(new Entry(SNAPSHOTS, source, value)));
        sources.epoch(source).ifPresent(value -> entries.add(new Entry(EPOCH, source, value)));
        sources
            .spelling(source)
            .ifPresent(value -> entries.add(new Entry(SPELLING, source, value)));
      }
      for (GroupSpec group : backend.configuration().groups()) {
        sources
            .completeImport(group)
            .ifPresent(value -> entries.add(new Entry(IMPORT, group.name(), value)));
        sources
            .floors(group)
            .ifPresent(value -> entries.add(new Entry(FLOORS, group.name(), value)));
        sources
            .microseconds(group)
            .ifPresent(value -> entries.add(new Entry(MICROSECONDS, group.name(), value)));
      }
      sources
          .gaps()
          .forEach(value -> entries.add(new Entry(GAP, value.path("source").asString(), value)));
      FoldedFields.Recorded folded = FoldedFields.ever(backend.metadata());
      if (!folded.fields().isEmpty()) {
        entries.add(new Entry(FOLDED, "", Bodies.MAPPER.valueToTree(folded)));
      }
      Task.await(Keys.export(backend.keyRing()))
          .forEach((name, value) -> entries.add(new Entry(KEY, name, value)));
      return new Page(entries, startOf(sources.nextWithLetters("")));
    }
    String[] place = from.split("/", 2);
    if (place.length < 2) {
      throw new InvalidInputException("from must be the next of an earlier page");
    }
    sources
        .letters(place[0], place[1])
        .forEach(value -> entries.add(new Entry(LETTER, place[0], value)));
    return new Page(
        entries,
        entries.isEmpty()
            ? startOf(sources.nextWithLetters(place[0]))
            : startOf(place[0]) + entries.getLast().value().get("position").asString());
  }

  public void restore(@Nullable List<Entry> entries) throws InterruptedException {
    var _ = restore(entries, _ -> true);
  }

  /**
   * @param mayBeFirstAdmin as for {@link Keys#restore}
   * @return the API keys that were left out, since others have their names
   */
  public List<String> restore(@Nullable List<Entry> entries, Predicate<String> mayBeFirstAdmin)
      throws InterruptedException {
    if (entries == null || !entries.stream().allMatch(Entry::isWhole)) {
      throw new InvalidInputException("each entry of state needs a kind, a name and a value");
    }
    if (!backend.configuration().sources().isEmpty()
        && entries.stream().anyMatch(entry -> !entry.kind().equals(KEY))) {
      throw new InvalidInputException("a backup's state goes to a cluster that has no sources yet");
    }
    SourceBackups sources = backend.sources().backups();
    int shards = backend.map().shards().size();
    Map<String, List<JsonNode>> letters = new TreeMap<>();
    Map<Integer, List<ShardBackups.Window>> windows = new TreeMap<>();
    List<String> namesTaken = new ArrayList<>();
    try {
      for (Entry entry : entries) {
        switch (entry.kind()) {
          case CHECKPOINT -> sources.restoreCheckpoint(entry.name(), entry.value());
          case EPOCH -> sources.restoreEpoch(entry.name(), entry.value());
          case FLOORS -> sources.restoreFloors(entry.name(), entry.value());
          case FOLDED ->
              FoldedFields.remember(
                  backend.metadata(),
                  Bodies.MAPPER.treeToValue(entry.value(), FoldedFields.Recorded.class));
          case GAP -> sources.restoreGap(entry.value());
          case IMPORT -> sources.restoreCompleteImport(entry.name(), entry.value());
          case KEY -> {
            if (!Task.await(Keys.restore(backend.keyRing(), entry.value(), mayBeFirstAdmin))) {
              namesTaken.add(entry.name());
            }
          }
          case LETTER ->
              letters.computeIfAbsent(entry.name(), _ -> new ArrayList<>()).add(entry.value());
          case MICROSECONDS -> sources.restoreMicroseconds(entry.name(), entry.value());
          case READ -> sources.restoreFirstRead(entry.name(), entry.value());
          case SNAPSHOTS -> sources.restoreSnapshots(entry.name(), entry.value());
          case SPELLING -> sources.restoreSpelling(entry.name(), entry.value());
          case WRITER -> distribute(entry, windows);
          default ->
              throw new InvalidInputException(
                  Names.unknown(
                      "kind",
                      entry.kind(),
                      List.of(
                          CHECKPOINT,
                          EPOCH,
                          FLOORS,
                          FOLDED,
                          GAP,
                          IMPORT,
                          KEY,
                          LETTER,
                          MICROSECONDS,
                          READ,
                          SNAPSHOTS,
                          SPELLING,
                          WRITER)));
        }
      }
      for (Map.Entry<String, List<JsonNode>> source : letters.entrySet()) {
        sources.restoreLetters(source.getKey(), source.getValue());
      }
    } catch (JacksonException e) {
      throw new InvalidInputException("an entry's value is not as a backup wrote it");
    }
    Task.await(
        CompletableFuture.allOf(
            windows.entrySet().stream()
                .map(shard -> backend.backups().restore(shard.getKey(), shard.getValue()))
                .toArray(CompletableFuture[]::new)));
    if (backend.map().shards().size() != shards) {
      throw new UnavailableException(
          "a shard was split meanwhile, and its new half may lack these windows");
    }
    return namesTaken;
  }

  /**
   * A resend goes wherever its item now lives, which may be any shard that overlaps the old one.
   * The old one's floor must not bind that shard's other items.
   */
  private void distribute(Entry entry, Map<Integer, List<ShardBackups.Window>> byShard) {
    Seqs saved = Bodies.MAPPER.treeToValue(entry.value(), Seqs.class);
    Hashes old = saved.hashes();
    if (old == null) {
      throw new InvalidInputException("a writer's entry needs its hashes");
    }
    ShardBackups.Window window =
        new ShardBackups.Window(
            entry.name(),
            saved.floor(),
            saved.seqs(),
            Objects.requireNonNullElse(saved.fingerprints(), List.of()));
    ClusterMap map = backend.map();
    for (Placement shard : map.shards()) {
      Hashes range = Hashes.of(map, shard.shard());
      if (range.overlaps(old)) {
        byShard
            .computeIfAbsent(shard.shard(), _ -> new ArrayList<>())
            .add(old.holds(range) ? window : window.onlyFor(old.first(), old.last()));
      }
    }
  }

  private static @Nullable String startOf(@Nullable String source) {
    return source == null ? null : source + "/";
  }
}
