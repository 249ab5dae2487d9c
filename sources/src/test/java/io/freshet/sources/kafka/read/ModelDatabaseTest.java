package io.freshet.sources.kafka.read;

import static io.freshet.sources.kafka.read.ModelDatabase.IDS;
import static io.freshet.sources.kafka.read.ModelDatabase.TABLES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.sources.kafka.decode.EventReader;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.read.ModelDatabase.Brand;
import io.freshet.sources.kafka.read.ModelDatabase.Message;
import io.freshet.sources.kafka.read.ModelDatabase.Tuple;
import io.freshet.sources.kafka.rows.BehindSnapshot;
import io.freshet.sources.kafka.rows.OldItemsRows;
import io.freshet.sources.kafka.rows.StoredCheck;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Epochs;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Target;
import io.freshet.staging.rules.EarlyRows;
import io.freshet.staging.rules.LogOrder;
import io.freshet.staging.rules.WriteRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Debezium's events go through the reader and the write rules, under seeded resends, snapshots,
 * compaction, moves and crashes. No read may go back, and the end must equal the database.
 */
class ModelDatabaseTest {
  private static final int SEEDS = Integer.getInteger("seeds", 150);
  private static final int NOTE = 2;
  private static final String OWNERS_LIFE = "life: after.born";

  /** Both tables name the life, so no item may ever show another's stats. */
  private static final String ALL_LIVES = "id: after.id, life: after.born";

  static Stream<Arguments> setups() {
    return Stream.of(Brand.values())
        .flatMap(brand ->
            Stream.of("", OWNERS_LIFE, ALL_LIVES, "version: after.n", "version: source.lsn")
                .filter(paths -> brand == Brand.POSTGRES || !paths.contains("lsn"))
                .map(paths -> Arguments.of(brand, paths)));
  }

  @ParameterizedTest
  @MethodSource("setups")
  void stagingEndsEqualToTheDatabaseAndNeverGoesBack(Brand brand, String paths) {
    play(brand, paths, false);
  }

  /** No event is lost or compacted here, since that could take a cascade's only trace. */
  @ParameterizedTest
  @CsvSource({"MYSQL, ''", "MYSQL, version: after.n", "MARIADB, ''"})
  void unloggedCascadeLeavesNoRow(Brand brand, String paths) {
    play(brand, paths, true);
  }

  private static void play(Brand brand, String paths, boolean cascades) {
    Configuration configuration =
        Configuration.parse(
            """
            owner: items
            groups:
              items: {fields: {n: long, born: long}}
              stats: {fields: {n: long, born: long}}
              note: {fields: {n: long}}
            sources:
              items: {type: kafka, brokers: none, topic: items, group: items, format: debezium, paths: {%s}}
              stats: {type: kafka, brokers: none, topic: stats, group: stats, format: debezium, paths: {%s}}
            """
                .formatted(paths, paths.equals(OWNERS_LIFE) ? "" : paths));
    for (int seed :
        IntStream.concat(IntStream.range(0, SEEDS), IntStream.of(539, 930, 1293)).toArray()) {
      Run run = new Run(configuration, brand, paths, cascades, new Random(seed));
      try {
        run.play();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "%s {%s}, seed %d:%n%s".formatted(brand, paths, seed, run.histories.get(run.suspect)),
            e);
      }
    }
  }

  /** An offset, with what its bookmark holds. */
  private record Spot(int next, long snapshot, long origin) {
    static final Spot START = new Spot(0, 0, 0);
  }

  private static final class Run {
    final Map<String, StringBuilder> histories = new HashMap<>();
    String suspect;

    private final Configuration configuration;
    private final String paths;
    private final boolean cascades;
    private final Random random;
    private final ModelDatabase database;
    private final List<Reader> readers;
    private final Map<String, Row> rows = new HashMap<>();
    private final Map<String, Cell> served = new HashMap<>();

    /** By id, the life for which another writer has last sent a note. */
    private final Map<String, Long> notes = new HashMap<>();

    /** The {@code born} of each item whose delete has been staged. */
    private final Set<Long> deleted = new HashSet<>();

    private long sequence;

    /** The ids for whose sake replies would name the owner's source. */
    private final Set<String> inDoubt = new HashSet<>();

    Run(Configuration configuration, Brand brand, String paths, boolean cascades, Random random) {
      this.cascades = cascades;
      this.configuration = configuration;
      this.paths = paths;
      this.random = random;
      database = new ModelDatabase(brand, cascades, random);
      readers = TABLES.stream().map(Reader::new).toList();
    }

    void play() {
      boolean compacts = random.nextBoolean() && !cascades;
      for (int step = 0; step < 150; step++) {
        Reader reader = readers.get(random.nextInt(2));
        switch (random.nextInt(40)) {
          case 0 -> database.crash();
          case 1 -> database.storeOffsets();
          case 2 -> database.blockingSnapshot();
          case 3 -> database.incrementalSnapshot();
          case 4 -> runIf(random.nextInt(4) == 0, database::move);
          case 5 -> runIf(compacts, reader::crashUntilCompacted);
          case 6 -> reader.crash();
          case 7 -> database.insertBehindADelete(database.anyId());
          case 27 -> runIf(random.nextBoolean(), database::repeatedSnapshot);
          case 8, 9 -> runIf(paths.contains("life"), () -> annotate(database.anyId()));
          case 10, 11, 12, 13 -> database.stream(random.nextInt(8));
          case 14, 15, 16, 17, 18, 19 -> reader.read(random.nextInt(10));
          case 20, 21, 22, 23, 24, 25, 26 -> database.commit(database.anyId());
          default -> database.write(database.anyId());
        }
      }
      database.finish();
      readers.forEach(Reader::finish);
      IDS.forEach(this::compare);
    }

    private static void runIf(boolean wanted, Runnable step) {
      if (wanted) {
        step.run();
      }
    }

    private void annotate(String id) {
      Tuple item = database.rows.get("items" + id);
      if (item != null) {
        notes.put(id, item.born());
        Change note = new Change.Put(ItemId.of(id), NOTE, Version.of(1), Fields.of(item.born()));
        assertThat(apply(note.in(new Life(Version.of(item.born())))).outcome().isFailure())
            .isFalse();
      }
    }

    private void compare(String id) {
      suspect = id;
      for (String table : TABLES) {
        Tuple row = database.rows.get(table + id);
        assertThat(valueOf(id, TABLES.indexOf(table)))
            .as(table)
            .isEqualTo(row == null ? null : row.n());
      }
      Tuple item = database.rows.get("items" + id);
      boolean isNoted = item != null && notes.getOrDefault(id, 0L) == item.born();
      assertThat(valueOf(id, NOTE)).as("note").isEqualTo(isNoted ? item.born() : null);
    }

    /** Nothing dates a row that is ahead of its stream, or orders a compressed entry's tables. */
    private void checkStats(Message staged) {
      deleted.add(staged.deleted());
      if (database.brand != Brand.COMPRESSED
          && LogOrder.aheadUntil(row(staged.id()).cell(1)) == 0
          && valueOf(staged.id(), 1) != null) {
        assertThat((Long) row(staged.id()).cell(1).fields().get(1))
            .as("a deleted item's stats")
            .isNotIn(deleted);
      }
    }

    private void checkOldStatsAreReported(Change change, Row found) {
      String id = change.id().toString();
      OldItemsRows.Tables tables = OldItemsRows.Tables.of(configuration);
      if (tables != null && tables.isBesideLog(change) && tables.replacesItem(change, found)) {
        inDoubt.add(id);
      }
      if (!inDoubt.contains(id) && valueOf(id, 0) != null && valueOf(id, 1) != null) {
        assertThat((Long) row(id).cell(1).fields().get(1))
            .as("the item of stats that are in no doubt")
            .isGreaterThanOrEqualTo((Long) row(id).cell(0).fields().get(1));
      }
      // This doubt is reported only after its write, so it excuses nothing above.
      if (tables != null && change.stated().deletes() && tables.hasUnorderedRow(row(id))) {
        inDoubt.add(id);
      }
    }

    private Row row(String id) {
      return rows.getOrDefault(id, Row.EMPTY);
    }

    private Long valueOf(String id, int group) {
      Cell cell = row(id).cell(group);
      return row(id).cell(0).hasRow() && cell.hasRow() && cell.owed() == null
          ? (Long) cell.fields().get(0)
          : null;
    }

    private WriteRules.Decision apply(Change change) {
      String id = change.id().toString();
      suspect = id;
      WriteRules rules =
          new WriteRules(configuration, row(id), _ -> Fields.EMPTY, false, ++sequence);
      OldItemsRows.Tables tables = OldItemsRows.Tables.of(configuration);
      if (tables != null
          && EarlyRows.UNORDERED.equals(rules.decide(tables.needingOrder(change)).reason())) {
        inDoubt.add(id);
      }
      WriteRules.Decision decision = rules.decide(change);
      histories
          .computeIfAbsent(id, _ -> new StringBuilder())
          .append("%s: %s%n".formatted(change, decision.outcome()));
      Row found = row(id);
      if (decision.row() != null) {
        rows.put(id, Row.wrap(decision.row().bytes()));
      }
      checkOldStatsAreReported(change, found);
      if (paths.equals(ALL_LIVES) && valueOf(id, 0) != null && valueOf(id, 1) != null) {
        assertThat((Long) row(id).cell(1).fields().get(1))
            .as("the item of the stats")
            .isEqualTo(row(id).cell(0).fields().get(1));
      }
      for (int group = 0; group <= NOTE; group++) {
        Long value = valueOf(id, group);
        Cell before = value == null ? null : served.put(group + id, row(id).cell(group));
        if (before != null) {
          assertThat(value)
              .as("group %d", group)
              .isGreaterThanOrEqualTo((Long) before.fields().get(0));
          assertThat(row(id).cell(group).version()).isGreaterThanOrEqualTo(before.version());
        }
      }
      return decision;
    }

    private final class Reader {
      final String table;
      private final EventReader events;
      private BehindSnapshot behind;
      private final long room = random.nextBoolean() ? 0 : Long.MAX_VALUE;
      private long now;
      private int next;
      private long snapshot;
      private long origin;
      private Spot committed = Spot.START;
      private Spot skippedFrom;
      private long epoch;
      private int epochs;

      Reader(String table) {
        this.table = table;
        Setting block = Setting.root(configuration.yaml()).get("sources").get(table);
        events = new KafkaSettings(table, block, configuration, () -> true).reader;
        behind = new BehindSnapshot(events, room, _ -> false);
      }

      void crashUntilCompacted() {
        crash();
        database.compact(table);
      }

      void crash() {
        restart(random.nextInt(4) == 0 ? Spot.START : committed);
      }

      private void restart(Spot spot) {
        next = spot.next();
        snapshot = spot.snapshot();
        origin = spot.origin();
        behind = new BehindSnapshot(events, room, _ -> false);
      }

      void read(int most) {
        List<Message> topic = database.topics.get(table);
        List<Reading> readings = new ArrayList<>();
        for (int left = most; left > 0 && next < topic.size(); left--, next++) {
          Message message = topic.get(next);
          if (message == null && table.equals("items")) {
            // As the connector does for compaction that has taken the owner's unread events.
            inDoubt.addAll(IDS);
          }
          if (message != null && (message.value() != null || topic.get(next - 1) == null)) {
            Reading reading = events.read(eventOf(message));
            assertThat(reading.rejection()).isNull();
            LogEvent log = reading.event().log();
            snapshot = Math.max(snapshot, log == null ? 0 : log.aheadUntil());
            origin = next == 0 && log != null ? log.position() : origin;
            readings.add(reading);
          }
        }
        for (List<Reading> part : BehindSnapshot.parts(readings)) {
          behind.noteStagedBut(_ -> false);
          Map<Target, Row> stored = new HashMap<>();
          behind.toRead(part).forEach(it -> stored.put(it, row(it.id().toString())));
          behind.passed(part, stored).forEach(this::stage);
        }
        // The stream may stall for any time between two reads.
        now += Duration.ofHours(1).toNanos();
        behind
            .overdue(now, now, database.hasSentAll() && next == topic.size())
            .forEach(this::stage);
        if (behind.beginsToSkip()) {
          skippedFrom = new Spot(next, snapshot, origin);
        } else if (behind.mustReadAgain()) {
          committed = skippedFrom;
          restart(committed);
        } else if (behind.isEmpty() && random.nextBoolean()) {
          committed = new Spot(next, snapshot, origin);
        }
      }

      void finish() {
        for (int pass = 0; pass < 50 && !isDone(); pass++) {
          read(Integer.MAX_VALUE);
        }
        assertThat(isDone()).as("%s waits", table).isTrue();
      }

      private boolean isDone() {
        return behind.isEmpty() && next == database.topics.get(table).size();
      }

      private KafkaEvent eventOf(Message message) {
        return KafkaEvent.of(
            new ConsumerRecord<>(
                table,
                0,
                next,
                "{\"id\":\"%s\"}".formatted(message.id()).getBytes(UTF_8),
                message.value() == null ? null : message.value().getBytes(UTF_8)),
            new KafkaEvent.Past(
                1 + TABLES.indexOf(table), snapshot, origin, 0, holeBeforeNext(), false, false),
            false);
      }

      private long holeBeforeNext() {
        return next < database.compactedUpTo.getOrDefault(table, 0)
            ? database.topics.get(table).subList(0, next).indexOf(null)
            : KafkaEvent.Past.NO_HOLE;
      }

      private void stage(Reading read) {
        Row row = row(read.change().id().toString());
        Reading reading =
            ((ReadEvent) read.event()).is(ReadEvent.Trait.VERSIONLESS)
                ? StoredCheck.removal(read, row.cell(read.change().group()), _ -> false, () -> {})
                : read;
        if (reading.change() == null) {
          return;
        }
        WriteRules.Decision decision =
            apply(Epochs.dated(reading.event().placed(reading.change()), epoch));
        if (LogOrder.NEW_EPOCH.equals(decision.reason())) {
          assertThat(++epochs).as("epochs").isLessThanOrEqualTo(database.moves);
          epoch = reading.event().inStream().sourceMillis();
          stage(reading);
        } else if (LogOrder.UNORDERED.equals(decision.reason())) {
          // No row returns to an earlier state here, unless it is inserted and deleted.
          assertThat(database.brand).isEqualTo(Brand.COMPRESSED);
          assertThat(reading.event().isCreation()).isTrue();
        } else {
          assertThat(decision.outcome())
              .as(decision.reason())
              .isNotIn(Outcome.CONFLICT, Outcome.INVALID);
          if (read.event().log() != null && read.event().inStream().hasSource()) {
            checkStats(database.topics.get(table).get((int) read.event().inStream().offset()));
          }
        }
      }
    }
  }
}
