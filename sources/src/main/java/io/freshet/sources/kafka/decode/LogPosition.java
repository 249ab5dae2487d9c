package io.freshet.sources.kafka.decode;

import static io.freshet.sources.kafka.decode.Columns.text;

import io.freshet.model.LogEvent;
import io.freshet.model.Sent;
import io.freshet.model.Version;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Where Debezium's {@code source} block puts an event in the log of PostgreSQL or MySQL.
 *
 * @param position 0 if it names none
 * @param version the position as users see it
 * @param commit where PostgreSQL's commit before it ends; 0 if it names none
 * @param opensStream whether it may be of the first commit after a snapshot
 * @param showsStream whether it names the stream, which a connector's first snapshot does not
 */
public record LogPosition(
    long position, Version version, long commit, boolean opensStream, boolean showsStream) {
  static final LogPosition NONE = new LogPosition(0, Version.of(0), 0, false, false);

  private static final Pattern LAST_COMMIT = Pattern.compile("\\[\\s*(?:null|\"(\\d{1,18})\")");
  private static final Pattern LAST_CHANGE = Pattern.compile("\"(\\d{1,18})\"\\s*]");
  private static final Pattern FILE_NUMBER = Pattern.compile("\\.(\\d{1,8})$");

  /** A file of the binary log ends with the first transaction past a gigabyte. */
  private static final int BITS_IN_A_FILE = 36;

  public static LogPosition of(JsonNode source) {
    return source.has("file") ? inBinaryLog(source) : inWriteAheadLog(source);
  }

  private static LogPosition inWriteAheadLog(JsonNode source) {
    long lsn = count(source, "lsn");
    Matcher sequence = LAST_COMMIT.matcher(text(source.path("sequence")));
    boolean isGiven = sequence.lookingAt();
    long commit = isGiven && sequence.group(1) != null ? Long.parseLong(sequence.group(1)) : 0;
    return new LogPosition(lsn, Version.of(lsn), commit, commit == 0, commit != 0);
  }

  /** The position is the entry's. In a compressed one, each statement numbers its rows from 0. */
  private static LogPosition inBinaryLog(JsonNode source) {
    Matcher name = FILE_NUMBER.matcher(text(source.path("file")));
    long pos = count(source, "pos");
    long row = count(source, "row");
    if (!name.find() || pos == 0 || pos >>> BITS_IN_A_FILE != 0) {
      return NONE;
    }
    long file = Long.parseLong(name.group(1));
    return new LogPosition(
        (file << BITS_IN_A_FILE) + pos,
        Version.of(file, pos, row),
        0,
        false,
        count(source, "server_id") != 0);
  }

  /** 0 unless the key holds a positive integer. */
  public static long count(JsonNode source, String key) {
    JsonNode value = source.path(key);
    return value.isIntegralNumber() && value.canConvertToLong()
        ? Math.max(0, value.longValue())
        : 0;
  }

  /** How far the stream had come. An incremental snapshot's row may say so only in its sequence. */
  long reached(JsonNode source) {
    if (position != 0 || commit != 0) {
      return Math.max(position, commit);
    }
    Matcher change = LAST_CHANGE.matcher(text(source.path("sequence")));
    return change.find() ? Long.parseLong(change.group(1)) : 0;
  }

  public boolean isInBinaryLog() {
    return version.size() > 1;
  }

  LogEvent as(
      LogEvent.Kind kind,
      LogEvent.Numbering numbering,
      long aheadUntil,
      LogEvent.@Nullable Images images,
      Sent sent) {
    return new LogEvent(
        kind, numbering, position, commit, opensStream, 0, aheadUntil, images, sent, false);
  }
}
