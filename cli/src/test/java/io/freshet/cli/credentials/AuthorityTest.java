package io.freshet.cli.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.freshet.model.InvalidInputException;
import io.freshet.server.security.NodeCredentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthorityTest {
  @ParameterizedTest
  @CsvSource({"20, 20", "3650, 825"})
  void aNodeReportsTheEarlierOfItsOwnEndAndItsAuthoritys(
      int daysOfAuthority, int daysReported, @TempDir Path folder) throws Exception {
    Authority authority = Authority.create(Duration.ofDays(daysOfAuthority));
    NodeCredentials node = new NodeCredentials(folder);
    Files.writeString(node.authority(), authority.toPem().certificate());
    Files.writeString(node.certificate(), authority.issue(List.of("localhost")).certificate());

    assertThat(node.expiry())
        .isCloseTo(Instant.now().plus(Duration.ofDays(daysReported)), within(2, ChronoUnit.DAYS));
  }

  @Test
  void expiredAuthorityIssuesNothing() throws Exception {
    Authority expired = Authority.create(Duration.ofHours(1));

    assertThatThrownBy(() -> expired.issue(List.of("localhost")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("expired");
  }

  @Test
  void keyOfAnotherAuthorityIssuesNothing() throws Exception {
    Authority mixed = new Authority(Authority.create().certificate(), Authority.create().key());

    assertThatThrownBy(() -> mixed.issue(List.of("localhost")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("ca.key");
  }
}
