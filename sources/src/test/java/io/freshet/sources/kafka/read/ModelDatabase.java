package io.freshet.sources.kafka.read;

import io.freshet.model.json.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/**
 * A database of items and their stats, and the Debezium that captures it, with the positions and
 * times that the real ones give. Each written row has a higher {@code n} than any before it.
 */
final class ModelDatabase {
  enum Brand {
    POSTGRES,
    MYSQL,
    /** MySQL, whose transactions are each one entry. */
    COMPRESSED,
    /** Its events have their statement's start, in whole seconds. */
    MARIADB
  }

  static final List<String> TABLES = List.of("items", "stats");
  static final List<String> IDS = List.of("a", "b", "c");

  /**
   * @param born the {@code n} at which its item was inserted
   */
  record Tuple(long n, long born) {}

  /**
   * @param value null in a tombstone
   * @param deleted for an item's delete, its {@code born}; else 0
   */
  record Message(String id, String value, long deleted) {}

  private record Write(String table, String id, String op, Tuple row, long lsn, long millis) {}

  private record Entry(Write write, Tuple before, long position, long lastCommit, long millis) {}

  /** By table and id. */
  final Map<String, Tuple> rows = new TreeMap<>();

  /** What compaction has taken is null. */
  final Map<String, List<Message>> topics =
      Map.of("items", new ArrayList<>(), "stats", new ArrayList<>());

  int moves;

  /** By table, where its topic ended at its last compaction. */
  final Map<String, Integer> compactedUpTo = new TreeMap<>();

  final Brand brand;
  private final boolean cascades;
  private final Set<Write> unlogged = new HashSet<>();
  private final Random random;

  /** By the id whose rows each has locked. */
  private final Map<String, List<Write>> open = new TreeMap<>();

  private final List<Entry> log = new ArrayList<>();
  private int streamed;
  private int flushed;
  private long end = 900_000_000;
  private long lastCommit;
  private long connectedAt;
  private long clock = 1_700_000_000_000L;
  private long n;

  /**
   * @param cascades whether an item's delete takes its stats without a word in the log
   */
  ModelDatabase(Brand brand, boolean cascades, Random random) {
    this.cascades = cascades;
    this.brand = brand;
    this.random = random;
    IDS.forEach(this::write);
    commit("a");
    commit("b");
    write("a");
    connect();
  }

  String anyId() {
    return IDS.get(random.nextInt(IDS.size()));
  }

  void write(String id) {
    Tuple item = visibleTo("items", id);
    Tuple stats = visibleTo("stats", id);
    int choice = random.nextInt(6);
    if (item == null) {
      add("items", id, "c", new Tuple(++n, n));
    } else if (choice < 2) {
      add("items", id, "u", new Tuple(++n, item.born()));
    } else if (choice < 4) {
      add("stats", id, stats == null ? "c" : "u", new Tuple(++n, item.born()));
    } else {
      if (stats != null) {
        add("stats", id, "d", stats);
        if (cascades && choice == 5) {
          unlogged.add(open.get(id).getLast());
        }
      }
      if (choice == 5) {
        add("items", id, "d", item);
      }
    }
  }

  /** An insert is logged, and then waits for the transaction that deletes its key. */
  void insertBehindADelete(String id) {
    commit(id);
    Tuple item = rows.get("items" + id);
    if (item != null && !rows.containsKey("stats" + id)) {
      long lsn = end += 100;
      add("items", id, "d", item);
      commit(id);
      open.put(
          id, new ArrayList<>(List.of(new Write("items", id, "c", new Tuple(++n, n), lsn, clock))));
      commit(id);
    }
  }

  private Tuple visibleTo(String table, String id) {
    Tuple row = rows.get(table + id);
    for (Write write : open.getOrDefault(id, List.of())) {
      row = !write.table().equals(table) ? row : write.op().equals("d") ? null : write.row();
    }
    return row;
  }

  private void add(String table, String id, String op, Tuple row) {
    long waited = op.equals("u") ? random.nextInt(1200) : 0;
    open.computeIfAbsent(id, _ -> new ArrayList<>())
        .add(new Write(table, id, op, row, end += 100, clock - waited));
  }

  void commit(String id) {
    List<Write> writes = open.remove(id);
    if (writes == null) {
      return;
    }
    clock += random.nextBoolean() ? 0 : random.nextInt(900);
    end += brand == Brand.COMPRESSED ? 100 : 0;
    for (Write write : writes) {
      end += brand == Brand.MYSQL || brand == Brand.MARIADB ? 100 : 0;
      long position = brand == Brand.POSTGRES ? write.lsn() : end;
      long millis = brand == Brand.MARIADB ? write.millis() / 1000 * 1000 : clock;
      if (!unlogged.remove(write)) {
        log.add(
            new Entry(write, rows.get(write.table() + write.id()), position, lastCommit, millis));
      }
      rows.compute(write.table() + id, (_, _) -> write.op().equals("d") ? null : write.row());
    }
    lastCommit = end += 50;
  }

  void stream(int most) {
    for (int left = most; left > 0 && streamed < log.size(); left--) {
      Entry entry = log.get(streamed++);
      Write write = entry.write();
      ObjectNode source = source(entry.position(), entry.lastCommit(), entry.millis(), 1);
      send(write.table(), write.id(), write.op(), entry.before(), write.row(), source);
    }
  }

  void finish() {
    IDS.forEach(this::commit);
    stream(Integer.MAX_VALUE);
  }

  void storeOffsets() {
    flushed = streamed;
  }

  void crash() {
    streamed = flushed;
  }

  /** Its rows have the position at which the stream has paused, and today's content. */
  void blockingSnapshot() {
    Entry paused = streamed == 0 ? null : log.get(streamed - 1);
    if (paused != null && paused.lastCommit() != 0) {
      lateSnapshot(source(paused.position(), paused.lastCommit(), snapshotTime(), 1));
    }
  }

  /**
   * A connector starts over, and never sends what was edited in between. In an empty topic nothing
   * would tell that from a first snapshot.
   */
  void repeatedSnapshot() {
    finish();
    if (topics.values().stream().anyMatch(List::isEmpty)) {
      return;
    }
    storeOffsets();
    if (random.nextInt(3) == 0) {
      loseEdits();
    }
    clock += 2400;
    lateSnapshot(source(end += 10, 0, snapshotTime(), 0));
  }

  /** A snapshot is dated by its start, and reads each table later. */
  private void lateSnapshot(ObjectNode source) {
    for (String table : TABLES) {
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        String id = anyId();
        write(id);
        commit(id);
      }
      snapshot(table, source, "true");
    }
    clock++;
  }

  private void loseEdits() {
    if (cascades) {
      return;
    }
    rows.replaceAll((_, row) -> random.nextBoolean() ? row : new Tuple(++n, row.born()));
  }

  boolean hasSentAll() {
    return streamed == log.size();
  }

  void incrementalSnapshot() {
    stream(Integer.MAX_VALUE);
    // PostgreSQL streams no write before its commit.
    long reached = brand == Brand.POSTGRES && lastCommit == 0 ? connectedAt : end;
    ObjectNode source = source(reached, lastCommit, clock + random.nextInt(300), 1);
    snapshot(brand == Brand.POSTGRES ? source.putNull("lsn") : source, "incremental");
  }

  /** The new server's log is lower, and what was edited on the way is in neither. */
  void move() {
    finish();
    moves++;
    loseEdits();
    end /= 2;
    clock += 60_000;
    connect();
  }

  private void connect() {
    log.clear();
    streamed = 0;
    flushed = 0;
    lastCommit = 0;
    connectedAt = end += 10;
    snapshot(source(connectedAt, 0, snapshotTime(), 0), "true");
    clock += brand == Brand.MARIADB ? 1200 : 0;
  }

  private long snapshotTime() {
    clock++;
    return brand == Brand.POSTGRES ? clock : clock / 1000 * 1000;
  }

  private void snapshot(ObjectNode source, String kind) {
    TABLES.forEach(table -> snapshot(table, source, kind));
  }

  private void snapshot(String table, ObjectNode source, String kind) {
    source.put("snapshot", kind);
    IDS.stream()
        .filter(id -> rows.containsKey(table + id))
        .forEach(id -> send(table, id, "r", null, rows.get(table + id), source));
  }

  private ObjectNode source(long position, long commit, long millis, int server) {
    ObjectNode source = Json.MAPPER.createObjectNode().put("ts_ms", millis);
    return brand == Brand.POSTGRES
        ? source
            .put("lsn", position)
            .put(
                "sequence",
                "[%s,\"%d\"]".formatted(commit == 0 ? null : "\"" + commit + "\"", position))
        : source
            .put("file", "binlog." + position / 1000)
            .put("pos", 4 + position % 1000)
            .put("row", 0)
            .put("server_id", server);
  }

  private void send(
      String table, String id, String op, Tuple before, Tuple row, ObjectNode source) {
    ObjectNode event = Json.MAPPER.createObjectNode().put("op", op).set("source", source);
    event.put("ts_ms", clock);
    ObjectNode columns = event.putObject(op.equals("d") ? "before" : "after").put("id", id);
    boolean isWhole = !op.equals("d") || brand != Brand.POSTGRES;
    columns.put("n", isWhole ? row.n() : 0).put("born", isWhole ? row.born() : 0);
    if (op.equals("u") && brand != Brand.POSTGRES) {
      event.putObject("before").put("id", id).put("n", before.n()).put("born", before.born());
    }
    long deleted = op.equals("d") && table.equals("items") ? row.born() : 0;
    topics.get(table).add(new Message(id, event.toString(), deleted));
    if (op.equals("d")) {
      topics.get(table).add(new Message(id, null, 0));
    }
  }

  /** Compaction takes longer to come than Kafka Connect takes to send its copies. */
  void compact(String table) {
    stream(Integer.MAX_VALUE);
    storeOffsets();
    List<Message> topic = topics.get(table);
    compactedUpTo.put(table, topic.size());
    List<String> seen = new ArrayList<>();
    for (int offset = topic.size() - 1; offset >= 0; offset--) {
      Message message = topic.get(offset);
      if (message != null && seen.contains(message.id())) {
        topic.set(offset, null);
      } else if (message != null) {
        seen.add(message.id());
      }
    }
  }
}
