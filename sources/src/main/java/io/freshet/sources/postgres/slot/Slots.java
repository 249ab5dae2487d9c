package io.freshet.sources.postgres.slot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.freshet.control.CollectionId;
import io.freshet.control.Metadata;
import io.freshet.model.Doubt;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.wire.LogStream;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.SourceGaps;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source's epochs in the control group, and their slots on the server. A slot's name holds its
 * epoch, so a node with an old epoch cannot read from a new slot.
 *
 * <p>A new epoch starts with a copy of the last one's slot, if that is whole. So the stream goes on
 * at once, and no stated delete or insert falls between the two. If there is no room for a copy, it
 * takes that slot over. A reader looks at the stored epoch after it has opened the slot, so one of
 * an earlier epoch stages nothing from it either.
 */
public final class Slots {
  private static final Logger LOG = LoggerFactory.getLogger(Slots.class);

  /** No epoch starts above a higher version, so that numbers are left for those that follow. */
  public static final long HIGHEST_RIVAL = Long.MAX_VALUE - (1L << 32);

  private static final long LAST_EPOCH = Long.MAX_VALUE - (1L << 30);
  static final String EPOCHS = "sources/postgres/";
  static final String LAST_NUMBER = "sources/last-epoch";
  private static final int MAX_SOURCES = 1000;

  private static final String WHOLE_SLOTS =
      """
      select slot_name, confirmed_flush_lsn from pg_replication_slots
      where starts_with(slot_name, ?) and database = current_database()
        and wal_status is distinct from 'lost' and confirmed_flush_lsn is not null
      """;

  private static final String ROOM_FOR_A_SLOT =
      "select count(*) < current_setting('max_replication_slots')::int from pg_replication_slots";

  /**
   * An epoch that is ready to be read.
   *
   * @param position its slot's confirmed one
   * @param server when the server started
   */
  public record Opened(Epoch epoch, long position, String server) {}

  private final Metadata metadata;
  private final SourceGaps gaps;
  private final FirstReads firstReads;
  private final Stored<Long> lastEpoch;
  private final Stored<Epoch> stored;
  private final BooleanSupplier isSince06;
  private final String source;
  private final String prefix;

  public Slots(Context context, String source) {
    this.source = source;
    metadata = context.metadata();
    gaps = context.gaps();
    firstReads = new FirstReads(context);
    isSince06 = context::isSince06;
    lastEpoch = new Stored<>(metadata, LAST_NUMBER, Long.class);
    stored = new Stored<>(metadata, EPOCHS + source, Epoch.class);
    prefix = nameIn(context.clusterId(), source) + "_";
  }

  private static String nameIn(String collectionId, String source) {
    return "%s_%08x"
        .formatted(
            sqlName(source),
            Hashing.murmur3_32_fixed().hashString(collectionId + "/" + source, UTF_8).asInt());
  }

  /**
   * The one that a connector manages. Two collections may have sources of one name in one database.
   */
  public static String publicationOf(String collectionId, String source) {
    return CollectionId.isOfAnother(collectionId) ? nameIn(collectionId, source) : sqlName(source);
  }

  /** A name for the source that needs no quotes, and leaves room for a suffix. */
  static String sqlName(String source) {
    String plain = source.toLowerCase(Locale.ROOT).replace('-', '_');
    return "freshet_" + plain.substring(0, Math.min(plain.length(), 26));
  }

  static long position(String text) {
    return LogSequenceNumber.valueOf(text).asLong();
  }

  /** When the server was started, which tells it from any other. */
  public static String startOf(Connection connection) throws SQLException {
    return Database.column(connection, "select pg_postmaster_start_time()").getFirst();
  }

  public String name(Epoch epoch) {
    return prefix + epoch.slot();
  }

  /** For a slot that ends with its connection. */
  public String temporaryName(PGConnection connection) {
    return prefix + "ahead_" + connection.getBackendPID();
  }

  public @Nullable Epoch current() throws InterruptedException {
    return stored.get();
  }

  /** Changes the stored epoch, and fails if another has replaced it. */
  public Epoch update(Epoch epoch, UnaryOperator<Epoch> change) throws InterruptedException {
    return stored.update(now -> {
      if (now == null || now.number() != epoch.number()) {
        throw new UnavailableException("another node has taken the source over");
      }
      return change.apply(now);
    });
  }

  /** The epoch to read in: the stored one if its slot has missed nothing, or else a new one. */
  public Opened open(Connection replication, Catalog catalog, Activity activity)
      throws SQLException, InterruptedException {
    List<String> system =
        Database.query(
                replication,
                "IDENTIFY_SYSTEM",
                row -> List.of(row.getString(1), row.getString(2), row.getString(3)))
            .getFirst();
    String origin = system.get(0) + "/" + system.get(1) + "/" + catalog.fingerprint();
    String server = startOf(replication);
    Epoch epoch = current();
    if (epoch != null && epoch.start() > 0) {
      release(replication, name(epoch));
      // Its last reader may have recorded more on its way out.
      epoch = current();
    }
    Long slotAt = epoch == null ? null : wholeSlots(replication).get(epoch.slot());
    boolean rewound =
        epoch != null
            && position(system.get(2)) < Math.max(epoch.acknowledged(), epoch.trail().commit());
    String flaw = flawOf(epoch, system, rewound, slotAt, server);
    boolean hasMissedNothing = flaw == null;
    if (epoch != null && slotAt != null && hasMissedNothing) {
      if (epoch.origin().equals(origin)) {
        return new Opened(epoch, slotAt, server);
      }
      flaw = "the tables, their publication or their mapping changed";
    }
    LOG.info("source {} takes a snapshot, since {}", source, flaw);
    activity.enter("starting", "");
    if (epoch != null
        && epoch.start() > 0
        && (rewound || slotAt == null || slotAt > epoch.acknowledged())) {
      openGaps(catalog.tables(), name(epoch));
    } else if (epoch == null && isSince06.getAsBoolean()) {
      openGaps(readBefore(catalog), prefix);
    }
    if (epoch != null && (rewound || wasOnAnotherServer(epoch, system, server))) {
      noteLastCommitTime(replication, epoch, rewound);
    }
    // Only reading on could prove that a restarted server's log is the same.
    boolean isWhole =
        hasMissedNothing
            && (requireNonNull(epoch).trail().server().equals(server)
                || epoch.trail().commit() < requireNonNull(slotAt));
    Epoch next = begin(replication, origin, isWhole ? epoch : null, catalog, activity);
    return new Opened(next, next.acknowledged(), server);
  }

  /** The tables that it had read when it was removed. A restore notes no scope, and is closed. */
  private List<Table> readBefore(Catalog catalog) throws InterruptedException {
    List<Table> tables = new ArrayList<>();
    for (Table table : catalog.tables()) {
      if (firstReads.lastScope(source, table.group()) != null) {
        tables.add(table);
      }
    }
    return tables;
  }

  private void openGaps(List<Table> tables, String slot) throws InterruptedException {
    for (Table table : tables) {
      gaps.open(
          Doubt.LOSS,
          source,
          table.group().id(),
          slot,
          "its slot no longer has every unread change; a new snapshot will make up for that");
    }
  }

  /**
   * Why the epoch's slot may not tell all that has happened since its snapshot; null if it does.
   */
  private static @Nullable String flawOf(
      @Nullable Epoch epoch,
      List<String> system,
      boolean rewound,
      @Nullable Long slotAt,
      String server) {
    if (epoch == null || epoch.phase() == Epoch.Phase.VOID) {
      return "it has no current one";
    }
    if (!isOfTimeline(epoch, system)) {
      return "the server changed";
    }
    if (rewound) {
      return "the server was restored to an earlier time";
    }
    if (slotAt == null) {
      return "its slot was lost";
    }
    if (slotAt > epoch.acknowledged()) {
      // A reader confirms only what the epoch has recorded.
      return "another program has moved its slot";
    }
    return !epoch.trail().exact() && !epoch.trail().server().equals(server)
        ? "the server restarted while no connector knew how far it had read"
        : null;
  }

  private static boolean isOfTimeline(Epoch epoch, List<String> system) {
    return epoch.origin().startsWith(system.get(0) + "/" + system.get(1) + "/");
  }

  /** An epoch of 0.2.0 names no server, and may have read any commit of its timeline. */
  private static boolean wasOnAnotherServer(Epoch epoch, List<String> system, String server) {
    String last = epoch.trail().server();
    return last.isEmpty() ? !isOfTimeline(epoch, system) : !last.equals(server);
  }

  /** On a server that it has never read, an epoch has read nothing that was committed there. */
  private void noteLastCommitTime(Connection connection, Epoch epoch, boolean rewound)
      throws SQLException, InterruptedException {
    long started =
        LogStream.micros(
            Database.query(
                    connection,
                    "select pg_postmaster_start_time()",
                    row -> row.getObject(1, OffsetDateTime.class).toInstant())
                .getFirst());
    Epoch.Trail trail = epoch.trail();
    boolean isLast = (rewound || trail.exact()) && !epoch.inherits(trail.commit());
    update(epoch, now -> now.endedAt(isLast ? trail.time() : Math.max(trail.time(), started)));
  }

  /** Gives up an epoch with its slot, which cannot be read any further. */
  public void abandon(Connection connection, Epoch epoch)
      throws SQLException, InterruptedException {
    update(epoch, Epoch::voided);
    dropBefore(connection, epoch.number() + 1);
  }

  /** Goes well past a rival's version, since the rows that follow may hold somewhat higher ones. */
  public void skipEpochsThrough(long rival) throws InterruptedException {
    long floor = rival + Math.min(rival, (Long.MAX_VALUE - rival) / 2);
    long inUse = highestInUse();
    lastEpoch.update(last -> Math.max(sound(last, inUse), floor));
  }

  /** Drops every slot that the source has on a server, so that it keeps no log for them. */
  void dropAll(Connection connection) throws SQLException {
    dropBefore(connection, Long.MAX_VALUE);
  }

  void forget() throws InterruptedException {
    stored.delete();
  }

  /**
   * @param whole the last epoch, if its slot has missed nothing
   */
  private Epoch begin(
      Connection replication,
      String origin,
      @Nullable Epoch whole,
      Catalog catalog,
      Activity activity)
      throws SQLException, InterruptedException {
    long inUse = highestInUse();
    long number = lastEpoch.update(last -> sound(last, inUse) + 1);
    Epoch unborn = Epoch.unborn(number, origin, current());
    stored.update(old -> old != null && old.number() > number ? old : unborn);
    Long last = lastSlot(replication, unborn);
    boolean goesOn = last != null;
    long slot = last != null ? inherit(replication, last, unborn) : number;
    dropBefore(replication, slot);
    if (!goesOn) {
      activity.enter("starting", "creating a slot, which waits for the open transactions to end");
      Database.column(
          replication, "select pg_create_logical_replication_slot(?, 'pgoutput')", prefix + number);
    }
    Long slotAt = wholeSlots(replication).get(slot);
    if (slotAt == null) {
      throw new UnavailableException("the new slot was lost at once");
    }
    // No reader of an earlier epoch is left, so none has staged a commit past this mark.
    long start = goesOn ? Watermark.mark(replication) : slotAt;
    return update(
        unborn,
        epoch -> {
          Epoch started = epoch.startedAt(start, slotAt, slot);
          return goesOn && whole != null ? started.keeping(whole, catalog.storage()) : started;
        });
  }

  /** 0.3.0 could raise the counter until it overflowed. It then goes on above the epochs in use. */
  private static long sound(@Nullable Long last, long inUse) {
    return last == null ? 0 : last < 0 || last > LAST_EPOCH ? inUse : last;
  }

  private long highestInUse() throws InterruptedException {
    return Task.await(metadata.list(EPOCHS, EPOCHS, MAX_SOURCES)).stream()
        .mapToLong(entry -> Stored.decode(entry, Epoch.class).number())
        .reduce(0, Math::max);
  }

  /** A slot from before the epochs that it remembers would give old changes new versions. */
  private @Nullable Long lastSlot(Connection replication, Epoch unborn) throws SQLException {
    Long last = wholeSlots(replication).lowerKey(unborn.number());
    return last == null
            || unborn.earlier().isEmpty()
            || last < Math.min(unborn.slot(), unborn.earlier().getFirst().number())
        ? null
        : last;
  }

  /** Gives the number of the slot that goes on from the last one. */
  private long inherit(Connection replication, long last, Epoch unborn) throws SQLException {
    release(replication, prefix + last);
    if (Database.column(replication, ROOM_FOR_A_SLOT).contains("f")) {
      return last;
    }
    Database.column(
        replication,
        "select pg_copy_logical_replication_slot(?::name, ?::name, false)",
        prefix + last,
        prefix + unborn.number());
    return unborn.number();
  }

  /** By epoch, the confirmed positions of the source's slots that can be read. */
  private NavigableMap<Long, Long> wholeSlots(Connection connection) throws SQLException {
    NavigableMap<Long, Long> slots = new TreeMap<>();
    for (Map.Entry<String, String> slot :
        Database.query(
            connection,
            WHOLE_SLOTS,
            row -> Map.entry(row.getString(1), row.getString(2)),
            prefix)) {
      Long epoch = epochOf(slot.getKey());
      if (epoch != null) {
        slots.put(epoch, position(slot.getValue()));
      }
    }
    return slots;
  }

  private @Nullable Long epochOf(String slot) {
    return Longs.tryParse(slot.substring(prefix.length()));
  }

  private void dropBefore(Connection connection, long number) throws SQLException {
    for (String slot :
        Database.column(
            connection,
            "select slot_name from pg_replication_slots where starts_with(slot_name, ?)",
            prefix)) {
      Long epoch = epochOf(slot);
      if (epoch != null && epoch < number) {
        release(connection, slot);
        Database.column(
            connection,
            "select pg_drop_replication_slot(slot_name) from pg_replication_slots"
                + " where slot_name = ?",
            slot);
      }
    }
  }

  /** A frozen node would hold its slot until the server's timeout, a minute by default. */
  private static void release(Connection connection, String slot) throws SQLException {
    Database.column(
        connection,
        "select pg_terminate_backend(active_pid, 2000) from pg_replication_slots"
            + " where slot_name = ? and active",
        slot);
  }

  /** The present epoch, if staging may be compared with a group's table. */
  public Epoch streaming(int group) throws InterruptedException {
    Epoch epoch = current();
    if (epoch == null
        || (epoch.phase() != Epoch.Phase.STREAM && epoch.phase() != Epoch.Phase.SWEEP)
        || epoch.wasGivenUp()
        || epoch.isBehind(group)
        || epoch.asksAbout(group)) {
      throw new UnavailableException("the source is taking a snapshot, or is paused");
    }
    return epoch;
  }
}
