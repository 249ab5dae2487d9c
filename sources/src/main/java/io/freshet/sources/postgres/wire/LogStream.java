package io.freshet.sources.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.sources.postgres.catalog.ServerText;
import io.freshet.sources.sql.Database;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.postgresql.copy.CopyDual;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * A slot's stream. The driver's own would hold each message whole, though one row may have a
 * gigabyte, and would report to the server only while it reads. This one hands a message out piece
 * by piece, and reports from another thread, so the reader may be busy for any time.
 */
public final class LogStream {
  private static final Duration REPORT_GAP = Duration.ofMillis(500);
  private static final Instant POSTGRES_EPOCH = Instant.parse("2000-01-01T00:00:00Z");
  private static final int HEADER_BYTES = 3 * Long.BYTES;

  private final PGStream wire;
  private final CopyDual copy;
  private final byte[] discarded = new byte[8192];
  private long confirmed;

  /** The bytes of the present message that have not been read. */
  private int left;

  /**
   * @param from the position before which no commit is sent, if the slot is not further on
   */
  public LogStream(
      Connection replication, String slot, long from, String publication, ServerText text)
      throws SQLException {
    Database.column(
        replication,
        "select set_config('wal_sender_timeout', '60s', false), set_config('client_encoding', ?, false)",
        text.raw() ? "SQL_ASCII" : "UTF8");
    BaseConnection driver = replication.unwrap(BaseConnection.class);
    wire = wireOf(driver);
    copy =
        driver
            .getCopyAPI()
            .copyDual(
                "START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s', messages 'true')"
                    .formatted(slot, LogSequenceNumber.valueOf(from).asString(), publication));
  }

  /** The driver has no public way to its socket once it has set up TLS. */
  private static PGStream wireOf(BaseConnection driver) {
    try {
      Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
      field.setAccessible(true);
      return (PGStream) field.get(driver.getQueryExecutor());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the PostgreSQL driver that Freshet was built with", e);
    }
  }

  /** The server's microseconds for a moment. */
  public static long micros(Instant moment) {
    return ChronoUnit.MICROS.between(POSTGRES_EPOCH, moment);
  }

  /** Moves on to the next message of the log, and says if there is one. */
  boolean next(boolean wait) throws IOException, SQLException {
    skip(left);
    while (wait || wire.hasMessagePending()) {
      int kind = wire.receiveChar();
      left = wire.receiveInteger4() - Integer.BYTES;
      if (kind == 'd' && readByte() == 'w') {
        skip(HEADER_BYTES);
        return true;
      } else if (kind == 'E') {
        throw new PSQLException(new ServerErrorMessage(new String(read(left), UTF_8)));
      } else if (kind == 'c' || kind == 'C') {
        throw new SQLException("the server ended the stream");
      }
      skip(left);
    }
    return false;
  }

  boolean hasRemaining() {
    return left > 0;
  }

  int readByte() throws IOException {
    left--;
    return wire.receiveChar();
  }

  int readShort() throws IOException {
    left -= Short.BYTES;
    return wire.receiveInteger2();
  }

  int readInt() throws IOException {
    left -= Integer.BYTES;
    return wire.receiveInteger4();
  }

  long readUnsigned() throws IOException {
    return Integer.toUnsignedLong(readInt());
  }

  long readLong() throws IOException {
    return readUnsigned() << Integer.SIZE | readUnsigned();
  }

  byte[] read(int bytes) throws IOException {
    left -= bytes;
    return wire.receive(bytes);
  }

  /** The driver's own skip never returns once the server has closed the connection. */
  void skip(int bytes) throws IOException {
    left -= bytes;
    for (int rest = bytes; rest > 0; rest -= discarded.length) {
      wire.receive(discarded, 0, Math.min(rest, discarded.length));
    }
  }

  /** Lets the slot pass every commit before this position. Any thread may call. */
  public synchronized void confirm(long position) throws SQLException {
    confirmed = Math.max(confirmed, position);
    ByteBuffer report = ByteBuffer.allocate(2 + 4 * Long.BYTES).put((byte) 'r');
    report.putLong(confirmed).putLong(confirmed).putLong(confirmed).putLong(micros(Instant.now()));
    copy.writeToCopy(report.array(), 0, report.capacity());
    copy.flushCopy();
  }

  /** The same, with the next report of {@link #keepAlive}. */
  public synchronized void confirmLater(long position) {
    confirmed = Math.max(confirmed, position);
  }

  /** Tells the server that the reader lives, until the connection ends. */
  public void keepAlive() throws InterruptedException {
    try {
      while (true) {
        confirm(0);
        Thread.sleep(REPORT_GAP);
      }
    } catch (SQLException e) {
      // The reader meets the same end, and may learn its reason.
    }
  }
}
