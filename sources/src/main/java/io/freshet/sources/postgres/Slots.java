package io.freshet.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.freshet.control.Metadata;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source's epochs in the control group, and their slots on the server. A slot's name holds its
 * epoch, so a node with an old epoch cannot read from a new slot.
 */
final class Slots {
  private static final Logger LOG = LoggerFactory.getLogger(Slots.class);
  private static final String SLOT_IS_WHOLE =
      "select wal_status is distinct from 'lost' from pg_replication_slots where slot_name = ?";

  private final Stored<Long> lastEpoch;
  private final Stored<Epoch> stored;
  private final String source;
  private final String prefix;

  Slots(Context context, String source) {
    this.source = source;
    Metadata metadata = context.metadata();
    lastEpoch = new Stored<>(metadata, "sources/last-epoch", Long.class);
    stored = new Stored<>(metadata, "sources/postgres/" + source, Epoch.class);
    prefix =
        "%s_%08x_"
            .formatted(
                sqlName(source),
                Hashing.murmur3_32_fixed()
                    .hashString(context.clusterId() + "/" + source, UTF_8)
                    .asInt());
  }

  /** A name for the source that needs no quotes, and leaves room for a suffix. */
  static String sqlName(String source) {
    String plain = source.toLowerCase(Locale.ROOT).replace('-', '_');
    return "freshet_" + plain.substring(0, Math.min(plain.length(), 26));
  }

  static long position(String text) {
    return LogSequenceNumber.valueOf(text).asLong();
  }

  String name(Epoch epoch) {
    return prefix + epoch.number();
  }

  @Nullable Epoch current() throws InterruptedException {
    return stored.get();
  }

  /** Changes the stored epoch, and fails if another has replaced it. */
  Epoch update(Epoch epoch, UnaryOperator<Epoch> change) throws InterruptedException {
    return stored.update(now -> {
      if (now == null || now.number() != epoch.number()) {
        throw new UnavailableException("another node has taken the source over");
      }
      return change.apply(now);
    });
  }

  /** The epoch to read in: the stored one if its slot has missed nothing, or else a new one. */
  Epoch open(Connection replication, String fingerprint, Activity activity)
      throws SQLException, InterruptedException {
    List<String> system =
        Database.query(
                replication,
                "IDENTIFY_SYSTEM",
                row -> List.of(row.getString(1), row.getString(2), row.getString(3)))
            .getFirst();
    String origin = system.get(0) + "/" + system.get(1) + "/" + fingerprint;
    Epoch epoch = current();
    String flaw;
    if (epoch == null || epoch.phase() == Epoch.Phase.VOID) {
      flaw = "it has no slot";
    } else if (epoch.phase() == Epoch.Phase.TRUNCATED) {
      return epoch;
    } else if (!epoch.origin().equals(origin)) {
      flaw = "the server, the tables or their mapping changed";
    } else if (position(system.get(2)) < epoch.acknowledged()) {
      flaw = "the server was restored to an earlier time";
    } else if (!Database.column(replication, SLOT_IS_WHOLE, name(epoch)).contains("t")) {
      flaw = "its slot was lost";
    } else {
      release(replication, name(epoch));
      return epoch;
    }
    LOG.info("source {} takes a snapshot, since {}", source, flaw);
    activity.enter("starting", "creating a slot, which waits for the open transactions to end");
    return begin(replication, origin);
  }

  /** Goes well past a rival's version, since the rows that follow may hold somewhat higher ones. */
  void skipEpochsThrough(long rival) throws InterruptedException {
    long floor = rival + Math.min(rival, (Long.MAX_VALUE - rival) / 2);
    lastEpoch.update(last -> last == null ? floor : Math.max(last, floor));
  }

  /** Drops every slot of the source, so that the server keeps no log for it. */
  void retire(Connection connection) throws SQLException, InterruptedException {
    dropBefore(connection, Long.MAX_VALUE);
    stored.delete();
  }

  private Epoch begin(Connection replication, String origin)
      throws SQLException, InterruptedException {
    long number = lastEpoch.update(last -> last == null ? 1 : last + 1);
    Epoch unborn = Epoch.unborn(number, origin, current());
    stored.update(old -> old != null && old.number() > number ? old : unborn);
    dropBefore(replication, number);
    String start =
        Database.column(
                replication,
                "select lsn from pg_create_logical_replication_slot(?, 'pgoutput')",
                name(unborn))
            .getFirst();
    return update(unborn, epoch -> epoch.startedAt(position(start)));
  }

  private void dropBefore(Connection connection, long number) throws SQLException {
    for (String slot :
        Database.column(
            connection,
            "select slot_name from pg_replication_slots where starts_with(slot_name, ?)",
            prefix)) {
      Long epoch = Longs.tryParse(slot.substring(prefix.length()));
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
}
