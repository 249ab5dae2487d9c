package io.freshet.staging.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.runtime.level.ByLevel;
import io.freshet.runtime.level.Level;
import io.freshet.runtime.level.Release;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.ShardState;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The versions of a shard's log entries and stored state. Reading an unknown one throws. */
public final class ShardFormat {
  /** The newest version of the log's entries and of the store's keys. */
  public static final int VERSION = 9;

  /** The store of an earlier one may list debts that no row has. */
  static final int FIRST_WITH_SOUND_DEBTS = 4;

  /** The store of an earlier one may hold values that are past a group's limit, and unlisted. */
  static final int FIRST_WITH_KNOWN_SIZES = 4;

  /** The store of an earlier one holds all its large values plain. */
  static final int FIRST_WITH_PACKED_VALUES = 7;

  private static final ByLevel<Integer> WRITTEN = ByLevel.of(8).from(Release.LEVEL_07, VERSION);

  static final byte[] STATE_KEY = {'s'};

  private ShardFormat() {}

  static int writtenAt(Level level) {
    return WRITTEN.at(level.current());
  }

  /** The entry's format also says by which {@link Edition} of the rules it is decided. */
  public static ByteString encode(LogEntry.Builder entry, Level level) {
    return entry.setFormat(writtenAt(level)).build().toByteString();
  }

  public static ShardState stateOf(byte @Nullable [] stored) {
    try {
      ShardState state =
          stored == null
              ? ShardState.newBuilder().setFormat(WRITTEN.oldest()).build()
              : ShardState.parseFrom(stored);
      requireKnown(state.getFormat());
      return state;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  static LogEntry entryOf(ByteString encoded) {
    try {
      CodedInputStream in = encoded.newCodedInput();
      in.enableAliasing(true);
      LogEntry entry = LogEntry.parseFrom(in);
      requireKnown(entry.getFormat());
      return entry;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Edition editionOf(LogEntry entry) {
    return switch (entry.getFormat()) {
      case 1, 2 -> Edition.WITHOUT_MARKS;
      case 3 -> Edition.WITHOUT_PLACES;
      case 4 -> Edition.WITH_PLACES;
      case 5 -> Edition.WITH_INPUTS_FOR_ROLLBACKS;
      case 6 -> Edition.WITH_BANS_FOR_ROLLBACKS;
      case 7 -> Edition.WITH_LIVES;
      case 8 -> Edition.WITH_ONE_ORDER;
      default -> Edition.WITH_RISING_CELLS;
    };
  }

  private static void requireKnown(int format) {
    if (format < 1 || format > VERSION) {
      throw new IllegalStateException(
          "this shard is in format "
              + format
              + ", and this Freshet reads at most format "
              + VERSION);
    }
  }
}
