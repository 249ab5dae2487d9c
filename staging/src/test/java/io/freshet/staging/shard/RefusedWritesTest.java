package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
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
import io.freshet.runtime.Environment;
import io.freshet.simulation.World;
import io.freshet.staging.Fixtures;
import io.freshet.staging.wire.Atomicity;
import io.freshet.staging.wire.LogEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RefusedWritesTest {
  private static final Change ADD = new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1));

  private static final Change DELETE = new Change.Delete(A, CATALOG, Version.of(9));
  private static final Change CREATE =
      new Change.Create(A, CATALOG, Version.of(10), Fields.of("new"));

  private final LoneShard lone = new LoneShard(1 << 20);
  private int format = ShardFormat.VERSION;

  private static Change title(long version, String text) {
    return new Change.Put(A, CATALOG, Version.of(version), Fields.of(text));
  }

  private List<Outcome> write(Change... lines) {
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .addBatches(LoneShard.batchOf(List.of(lines)).setAtomicity(Atomicity.ALL_OR_NONE));
    return LoneShard.resultsOf(lone.apply(format, entry).getFirst()).stream()
        .map(WriteResult::outcome)
        .toList();
  }

  @BeforeEach
  void letARivalTakeTheVersion() {
    lone.configure(format, CONFIGURATION);
    write(title(8, "a rival's"));
  }

  @Test
  void aCopyStillConflictsOnceItsFailedLineIsSuperseded() {
    assertThat(write(title(8, "mended"), ADD)).containsOnly(Outcome.CONFLICT);
    write(title(9, "later"));
    assertThat(write(title(8, "mended"), ADD)).containsOnly(Outcome.CONFLICT);
    lone.reopen();
    assertThat(write(title(8, "mended"), ADD)).containsOnly(Outcome.CONFLICT);
    assertThat(write(title(10, "mended"), ADD)).containsOnly(Outcome.APPLIED);
  }

  @Test
  void aCopyStillConflictsOnceItsItemIsDeleted() {
    Change[] lines = {title(8, "mended"), ADD, title(9, "mended again")};
    assertThat(write(lines)).containsOnly(Outcome.CONFLICT);
    write(DELETE);
    assertThat(write(lines)).containsOnly(Outcome.CONFLICT);
  }

  @Test
  void lineBeforeARepeatedDeleteIsTheOldItems() {
    write(DELETE);
    assertThat(write(ADD, DELETE, CREATE)).startsWith(Outcome.DELETED).endsWith(Outcome.APPLIED);
  }

  @Test
  void lineBetweenTwoLivesIsTheFirstOnes() {
    write(DELETE.in(life(1)));
    write(title(1, "second").in(life(2)), ADD, title(1, "third").in(life(3)));

    Change first = new Change.Expect(A, ENGAGEMENT, null, Fields.of(7L), null);
    assertThat(write(first)).as("the third has no count").containsOnly(Outcome.APPLIED);
  }

  @Test
  void lineAfterALateCopyOfTheDeletedLifeIsTheNextOnes() {
    assertThat(write(DELETE.in(life(1)), title(1, "late").in(life(1)), ADD, CREATE.in(life(2))))
        .containsExactly(Outcome.APPLIED, Outcome.DELETED, Outcome.APPLIED, Outcome.APPLIED);
  }

  private static Life life(int start) {
    return new Life(Version.of(start));
  }

  @Test
  void refusalsLeaveTheHeapAndAreStillKnown() {
    Environment env = new World(1).node("a").environment();
    SideKeys keys = new SideKeys(env.disk().openStore("shard"), env.meters().counter("reads"));
    WriterWindows writers = new WriterWindows(keys, () -> 0);
    for (int n = 0; n < 100; n++) {
      writers.markConflicted(new Change.WriterSeq("conflict:" + n, 0), Fingerprint.NONE);
    }
    assertThat(writers.isOpen("conflict:0")).isFalse();
    assertThat(writers.knows("conflict:0")).isTrue();
  }

  @Test
  void aCopyStillConflictsOnceItsExpectationHolds() {
    Change expect = new Change.Expect(A, ENGAGEMENT, Version.of(1), Fields.of(7L), null);
    assertThat(write(expect, title(9, "guarded"))).containsOnly(Outcome.CONFLICT);
    write(ADD);
    assertThat(write(expect, title(9, "guarded"))).containsOnly(Outcome.CONFLICT);
  }

  @Test
  void aCopyIsStillInvalidOnceItWouldFit() {
    write(new Change.Add(A, ENGAGEMENT, Fields.of(Long.MAX_VALUE), once(2)));
    assertThat(write(ADD, title(9, "beside it"))).containsOnly(Outcome.INVALID);
    write(new Change.Patch(A, ENGAGEMENT, Fields.of(0L), once(3)));
    assertThat(write(ADD, title(9, "beside it"))).containsOnly(Outcome.INVALID);
  }

  @Test
  void aLogOfRelease05ReplaysAsItDid() {
    format = 7;
    write(title(8, "mended"), ADD);
    write(title(9, "later"));
    assertThat(write(title(8, "mended"), ADD)).containsExactly(Outcome.SUPERSEDED, Outcome.APPLIED);
  }

  @Test
  void theRefusalOfAnItemsOnlyLineIsRememberedToo() {
    Change expect = new Change.Expect(A, ENGAGEMENT, Version.of(1), Fields.of(7L), null);
    assertThat(write(expect)).containsOnly(Outcome.CONFLICT);
    write(ADD);
    assertThat(write(expect)).containsOnly(Outcome.CONFLICT);
  }

  @Test
  void anExpectGuardsTheCreationBehindIt() {
    write(DELETE);
    Change wrong = new Change.Expect(A, ENGAGEMENT, Version.of(4), Fields.of(7L), null);
    assertThat(write(wrong, CREATE)).containsOnly(Outcome.CONFLICT);

    Change right = new Change.Expect(A, ENGAGEMENT, null, Fields.of(7L), null);
    assertThat(write(right, CREATE)).containsOnly(Outcome.APPLIED);
  }

  @Test
  void anExpectGuardsTheReleaseOfATombstonesTakedown() {
    write(Fixtures.put(Fixtures.MODERATION, 1, "taken_down"), DELETE);
    Change wrong = new Change.Expect(A, ENGAGEMENT, Version.of(4), Fields.of(7L), null);
    assertThat(write(wrong, title(12, "late"))).containsOnly(Outcome.DELETED);
    assertThat(write(Fixtures.put(Fixtures.MODERATION, 2, "ok"), wrong))
        .containsOnly(Outcome.CONFLICT);
  }

  @Test
  void aLineBeforeItsCreationIsTheNewItemsAndMayBeSentAgain() {
    write(DELETE);
    assertThat(write(ADD, CREATE)).containsOnly(Outcome.APPLIED);
    assertThat(write(ADD, CREATE)).containsOnly(Outcome.DUPLICATE);
  }
}
