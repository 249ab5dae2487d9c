package io.freshet.sources.compare;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeSpellingsTest {
  /** Without schemas, this text is a part of a child's key, so it must be Debezium's very own. */
  @ParameterizedTest
  @CsvSource({
    "2020-03-29 01:01:40.5, 2020-03-29T01:01:40.5Z",
    "2020-03-29 01:01:40.120000, 2020-03-29T01:01:40.12Z",
    "2020-03-29 01:01:40.12345, 2020-03-29T01:01:40.12345Z",
    "2020-03-29 01:00:00, 2020-03-29T01:00:00Z"
  })
  void isoTimestampHasNoTrailingZerosInItsFraction(String printed, String sent) {
    assertThat(new TimeSpellings("isostring").timestamp(6).encode().apply(printed).asString())
        .isEqualTo(sent);
  }
}
