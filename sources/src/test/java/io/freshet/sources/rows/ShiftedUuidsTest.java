package io.freshet.sources.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShiftedUuidsTest {
  @Test
  void trueUuidIsAmongTheReadingsAndNoOtherIsEverChosen() {
    Random random = new Random(7);
    int chosen = 0;
    for (int i = 0; i < 20_000; i++) {
      int leading = random.nextInt(3);
      int trailing = random.nextInt(leading == 0 ? 1 : 0, 3);
      long version = random.nextInt(1, 9);
      UUID uuid =
          new UUID(
              ((random.nextLong() >>> (8 * leading)) & ~0xf000L) | (version << 12),
              ((random.nextLong() >>> 2) | Long.MIN_VALUE) & (-1L << (8 * trailing)));

      List<String> readings = ShiftedUuids.readingsOf(asStreamed(uuid));
      String valid = ShiftedUuids.onlyValidAmong(readings);

      assertThat(readings).contains(uuid.toString()).endsWith(asStreamed(uuid));
      assertThat(valid).isIn(null, uuid.toString());
      chosen += valid == null ? 0 : 1;
    }
    assertThat(chosen).isGreaterThan(14_000);
  }

  @Test
  void otherTextsHaveOneReading() {
    assertThat(
            List.of(
                new UUID(0, 0).toString(),
                "00",
                "7c9e6679-7425-40de-944b-e07fc1f90a01",
                "009e6679-7425-40de-944b-e07fc1f90a00"))
        .allMatch(text -> ShiftedUuids.readingsOf(text).isEmpty());
  }

  private static String asStreamed(UUID uuid) {
    String digits = uuid.toString().replace("-", "");
    while (digits.endsWith("00")) {
      digits = "00" + digits.substring(0, digits.length() - 2);
    }
    return digits.replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
  }
}
