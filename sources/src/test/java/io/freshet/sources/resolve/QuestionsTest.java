package io.freshet.sources.resolve;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemId;
import io.freshet.sources.resolve.Endpoint.Priority;
import io.freshet.sources.resolve.Questions.Ask;
import io.freshet.sources.resolve.Questions.Fate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QuestionsTest {
  private boolean bulkHasItsPlaces;
  private final Questions<String, String> questions = new Questions<>(128, () -> bulkHasItsPlaces);
  private int oldTaken;

  @ParameterizedTest
  @EnumSource(names = {"FIRST_TRY", "RETRY"})
  void halvesOfAnOutageAreJoinedAgainBesideNewQuestions(Priority priority) {
    offer(2048, "old", priority);
    for (int request = 0; request < 1500; request++) {
      send(_ -> true);
    }
    for (int request = 0; request < 100; request++) {
      offer(1, "edit", Priority.FIRST_TRY);
      send(_ -> false);
    }
    assertThat(oldTaken).isEqualTo(2048);
  }

  @Test
  void serverThatTakesOnlySmallBatchesIsNotAskedMuchMoreForTheJoining() {
    offer(2048, "old", Priority.RETRY);
    // Halving alone takes 496 requests.
    for (int request = 0; request < 620 && questions.hasBatch(false); request++) {
      send(batch -> batch.size() > 8);
    }
    assertThat(oldTaken).isEqualTo(2048);
  }

  @Test
  void suspectsBehindARateLimitGoInFullBatches() {
    assertThat(cyclesOfARateLimit(10)).endsWith(128, 128, 128);
  }

  @Test
  void suspectsGoAloneAgainOnceRestsNoLongerHelp() {
    cyclesOfARateLimit(10);
    for (int cycle = 0; cycle < 5; cycle++) {
      questions.rest();
      failTwelveSuspectBatches();
    }
    questions.rest();
    assertThat(questions.takeBatch(false)).hasSize(1);
  }

  @Test
  void anIdTakesOneTurnHoweverManyQuestionsWaitAboutIt() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Questions<String, String> line = new Questions<>(1 + random.nextInt(8), () -> false);
      List<Ask<String, String>> asks = new ArrayList<>();
      for (int n = 0; n < 200; n++) {
        String id = "id" + random.nextInt(20);
        Priority priority =
            List.of(Priority.values()).get(random.nextInt(Priority.values().length));
        asks.add(new Ask<>(id, ItemId.of(id), 0, priority, 0, new CompletableFuture<>()));
      }
      asks.forEach(line::offer);

      List<String> sent = new ArrayList<>();
      while (line.hasBatch(false)) {
        for (Ask<String, String> ask : line.takeBatch(false)) {
          sent.add(ask.question());
          ask.answer().complete(ask.question());
        }
      }

      assertThat(sent).as("seed %d", seed).doesNotHaveDuplicates();
      assertThat(asks).allMatch(ask -> ask.question().equals(ask.answer().getNow("")));
    }
  }

  @Test
  void answerToNewerInputsIsNotGivenForOlderOnes() {
    ItemId id = ItemId.of("a");
    Ask<String, String> older =
        new Ask<>("older", id, 0, Priority.FIRST_TRY, 0, new CompletableFuture<>());
    questions.offer(older);
    questions.offer(new Ask<>("newer", id, 0, Priority.FIRST_TRY, 0, new CompletableFuture<>()));

    List<Ask<String, String>> batch = questions.takeBatch(false);
    batch.getFirst().answer().complete("of the newer");

    assertThat(batch).map(Ask::question).containsExactly("newer");
    assertThat(older.answer()).isCompletedExceptionally();
  }

  @Test
  void hotItemsLeaveTurnsToRetriesAndToBulkWork() {
    Questions<String, String> line = new Questions<>(1, () -> false);
    for (Priority priority : List.of(Priority.HOT, Priority.RETRY, Priority.BULK)) {
      for (int n = 0; n < 160; n++) {
        line.offer(new Ask<>("id", null, 0, priority, 0, new CompletableFuture<>()));
      }
    }
    List<Priority> sent =
        Stream.generate(() -> line.takeBatch(false).getFirst().priority()).limit(160).toList();

    assertThat(Collections.frequency(sent, Priority.RETRY)).isBetween(30, 40);
    assertThat(Collections.frequency(sent, Priority.BULK)).isBetween(8, 10);
  }

  @Test
  void bulkWorkSharesNoRequestWithLiveWorkAndLeavesItTheLastPlaces() {
    offer(10, "bulk", Priority.BULK);
    offer(1, "live", Priority.RETRY);

    assertThat(questions.takeBatch(false)).map(Ask::question).containsExactly("live");
    bulkHasItsPlaces = true;
    assertThat(questions.takeBatch(false)).isEmpty();
    bulkHasItsPlaces = false;
    assertThat(questions.takeBatch(false)).hasSize(10);
  }

  /** The sizes of the requests that are taken, which is one after each rest. */
  private List<Integer> cyclesOfARateLimit(int cycles) {
    offer(20_000, "old", Priority.UNANSWERED_BEFORE);
    List<Integer> sizes = new ArrayList<>();
    for (int cycle = 0; cycle < cycles; cycle++) {
      questions.rest();
      List<Ask<String, String>> batch = questions.takeBatch(false);
      questions.note(batch, Fate.TAKEN);
      sizes.add(batch.size());
      failTwelveSuspectBatches();
    }
    return sizes;
  }

  private void failTwelveSuspectBatches() {
    for (int request = 0; request < 12; request++) {
      questions.note(questions.takeBatch(false), Fate.UNANSWERED);
    }
  }

  private void offer(int count, String id, Priority priority) {
    for (int i = 0; i < count; i++) {
      questions.offer(new Ask<>(id, null, 0, priority, 0, new CompletableFuture<>()));
    }
  }

  private void send(Predicate<List<Ask<String, String>>> refuses) {
    List<Ask<String, String>> batch = questions.takeBatch(false);
    boolean refused = refuses.test(batch);
    questions.note(batch, refused ? Fate.REFUSED : Fate.TAKEN);
    if (refused && batch.size() == 1) {
      offer(1, batch.getFirst().question(), Priority.REFUSED_BEFORE);
    } else if (refused) {
      questions.halve(batch);
    } else {
      oldTaken += (int) batch.stream().filter(ask -> ask.question().equals("old")).count();
    }
  }
}
