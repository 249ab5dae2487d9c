package io.freshet.server.routes.admin;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollbackAnswerTest {
  private static final Plan PLAN =
      Plan.first(Configuration.parse("{owner: a, groups: {a: {fields: {title: text}}}}"));

  @Test
  void aRollbackThatMayHaveBeenStoredDoesNotAskToBeSentAgain() {
    for (Throwable doubt :
        List.of(
            new Refusal(ErrorCode.TIMEOUT, "not in force"),
            new UnavailableException("no leader"))) {
      assertThat(statusAfter(doubt)).isEqualTo(ErrorCode.CONFLICT.status());
    }
    assertThat(statusAfter(new InvalidInputException("another came first")))
        .isEqualTo(ErrorCode.INVALID.status());
  }

  private static int statusAfter(Throwable failure) {
    return ConfigRoutes.notToBeRepeated(failedFuture(failure), PLAN)
        .exceptionally(Refusal::replyTo)
        .join()
        .status();
  }
}
