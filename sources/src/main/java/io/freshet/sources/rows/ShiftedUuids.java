package io.freshet.sources.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * MariaDB's log drops the zero bytes at the end of a {@code uuid}, and Debezium puts them back at
 * its start. So a streamed UUID that begins with a zero byte has several readings.
 */
public final class ShiftedUuids {
  public static final String REMEDY =
      "make the column binary(16) or char(36), and have Debezium take a snapshot";

  private static final Pattern MAY_BE_SHIFTED =
      Pattern.compile("00\\p{XDigit}{6}(-\\p{XDigit}{4}){3}-\\p{XDigit}{10}(?!00)\\p{XDigit}{2}");

  /** A longer shift is likelier to be a small number that is written as a UUID. */
  private static final int LONGEST_LIKELY_SHIFT = 4;

  private static final int RFC_VARIANT = 2;
  private static final int LAST_VERSION = 8;

  private ShiftedUuids() {}

  /** All that the text may stand for, the most shifted first and itself last; else none. */
  public static List<String> readingsOf(String streamed) {
    if (!streamed.startsWith("00") || !MAY_BE_SHIFTED.matcher(streamed).matches()) {
      return List.of();
    }
    List<String> readings = new ArrayList<>(List.of(streamed));
    for (UUID uuid = UUID.fromString(streamed); uuid.getMostSignificantBits() >>> 56 == 0; ) {
      long low = uuid.getLeastSignificantBits();
      uuid = new UUID(uuid.getMostSignificantBits() << 8 | low >>> 56, low << 8);
      readings.add(uuid.toString());
    }
    return readings.reversed();
  }

  /** The only reading that has the version and variant bits of RFC 9562; null if there is none. */
  public static @Nullable String onlyValidAmong(List<String> readings) {
    List<String> valid =
        readings.reversed().stream()
            .limit(LONGEST_LIKELY_SHIFT + 1)
            .filter(text -> isValid(UUID.fromString(text)))
            .toList();
    return valid.size() == 1 ? valid.getFirst() : null;
  }

  private static boolean isValid(UUID uuid) {
    return uuid.variant() == RFC_VARIANT && uuid.version() >= 1 && uuid.version() <= LAST_VERSION;
  }

  public static String doubtAbout(String streamed) {
    return "Debezium moves the zero bytes at the end of MariaDB's uuid to its start, so %s may stand for another; %s"
        .formatted(streamed, REMEDY);
  }
}
