package io.freshet.search.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.search.IndexView;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ViewShelfTest {
  private static final int LIMIT = ViewShelf.MAX_CHANGES_PAST_A_STUCK_CUT;

  private final ViewShelf shelf = new ViewShelf();
  private final NavigableSet<Long> open = new TreeSet<>();

  private void openAt(long sequence) {
    open.add(sequence);
    shelf.add(
        new IndexView() {
          @Override
          public long sequence() {
            return sequence;
          }

          @Override
          public ItemRecord get(ItemId id) {
            return null;
          }

          @Override
          public boolean tryRetain() {
            return true;
          }

          @Override
          public void release() {
            open.remove(sequence);
          }
        });
  }

  @Test
  void aCutThatStandsStillHoldsNoViewOpenForEver() {
    openAt(100);
    shelf.moveCut(100, 0);
    for (long sequence = 200; sequence <= LIMIT; sequence += 100) {
      openAt(sequence);
    }
    assertThat(shelf.holds(100)).isTrue();

    openAt(LIMIT + 200);

    assertThat(open).hasSize(32).allMatch(sequence -> sequence > LIMIT - 32 * 100);
  }

  @Test
  void aFewLargeGenerationsLeaveTheCutItsView() {
    openAt(100);
    shelf.moveCut(100, 0);
    for (long generation = 1; generation <= 16; generation++) {
      openAt(generation * LIMIT);
    }
    assertThat(shelf.holds(100)).isTrue();
  }
}
