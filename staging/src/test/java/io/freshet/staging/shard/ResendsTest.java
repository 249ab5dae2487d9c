package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.once;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ResendsTest {
  private final LoneShard lone = new LoneShard(1 << 20);

  static List<Change> writes() {
    return List.of(
        new Change.Expect(A, ENGAGEMENT, Version.of(1), Fields.of(1L), once(1)),
        new Change.Patch(A, ENGAGEMENT, Fields.of(1L), once(1)));
  }

  private WriteResult apply(Change change) {
    return lone.apply(ShardFormat.VERSION, List.of(change)).getFirst();
  }

  @Test
  void aPatchThatItsWriterGaveUpCannotFollowOneOfItsNextRound() {
    lone.configure(ShardFormat.VERSION, CONFIGURATION);
    LongFunction<Change> patch =
        seq ->
            new Change.Patch(
                A, ENGAGEMENT, Fields.of(seq), new Change.WriterSeq("in-rounds:w", seq));
    long nextRound = 1_000_000_000_000L;
    apply(patch.apply(1));
    assertThat(apply(patch.apply(nextRound + 2)).outcome()).isEqualTo(Outcome.APPLIED);
    lone.reopen();

    assertThat(apply(patch.apply(2)).outcome()).isEqualTo(Outcome.INVALID);
    assertThat(apply(patch.apply(nextRound + 2)).outcome()).isEqualTo(Outcome.DUPLICATE);
    assertThat(apply(patch.apply(nextRound + 1)).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @MethodSource("writes")
  void aResendIsToldItsOwnVersionAndNeverARivals(Change own) {
    lone.configure(ShardFormat.VERSION, CONFIGURATION);
    apply(new Change.Expect(A, ENGAGEMENT, null, Fields.of(0L), null));
    apply(own);
    assertThat(apply(own).version()).isEqualTo(Version.of(2));

    apply(new Change.Expect(A, ENGAGEMENT, Version.of(2), Fields.of(2L), null));

    assertThat(apply(own).outcome()).isEqualTo(Outcome.DUPLICATE);
    assertThat(apply(own).version()).isNull();
  }

  @Test
  void aWriteForAnotherLifeIsNoResend() {
    lone.configure(ShardFormat.VERSION, CONFIGURATION);
    Change add = new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1));
    apply(add.in(new Life(Version.of(1))));
    assertThat(apply(add.in(new Life(Version.of(1)))).outcome()).isEqualTo(Outcome.DUPLICATE);
    assertThat(apply(add.in(new Life(Version.of(2)))).outcome()).isEqualTo(Outcome.INVALID);
  }

  @Test
  void aWriteThatRelease05AppliedIsStillKnownWithItsLife() {
    lone.configure(7, CONFIGURATION);
    Change add = new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)).in(new Life(Version.of(1)));
    lone.apply(7, List.of(add));
    assertThat(apply(add).outcome()).isEqualTo(Outcome.DUPLICATE);
  }
}
