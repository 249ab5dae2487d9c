package io.freshet.search.index.terms;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the overlays of one shard's inverted indexes within a budget of heap. Room is made before a
 * document is added, so the bound holds whatever the documents' size, and however many come between
 * two views. A document that is larger than the budget has the overlays to itself.
 */
public final class Overlays {
  /** Full overlays may rest in as much heap as two open ones take. */
  public static final int RESTING_BUDGETS = 2;

  /** Those that rest and those that are being drained. */
  private static final int CLOSED_BUDGETS = 3;

  /** If every word is new. A word that is known takes a tenth of this. */
  private static final int HEAP_PER_BYTE_OF_WORDS = 20;

  /** The bounds may be passed by this much, which spares small budgets from constant measuring. */
  private static final int TOLERANCE_BYTES = 1 << 20;

  private final List<TermIndex> indexes;
  private long budget;

  /** What may be added before the overlays are measured again. */
  private long slack;

  /**
   * @param indexes a list that may grow
   */
  public Overlays(List<TermIndex> indexes, long budget) {
    this.indexes = indexes;
    this.budget = budget;
  }

  /** Sets how much the open overlays may hold together, and closes some if they hold more. */
  public void limitTo(long bytes) throws IOException {
    budget = bytes;
    fit(0);
  }

  /** Call it before a document is started. It may wait for a drain. */
  public void makeRoom(long bytesOfWords) throws IOException {
    long most = HEAP_PER_BYTE_OF_WORDS * bytesOfWords;
    if (most > slack) {
      // An overlay is not closed early for a document that could overfill it only slightly.
      fit(Math.max(0, most - budget / 4));
    }
    slack -= most;
  }

  private void fit(long coming) throws IOException {
    long open = indexes.stream().mapToLong(TermIndex::overlayBytes).sum();
    while (open + coming > budget) {
      TermIndex largest =
          Collections.max(indexes, Comparator.comparingLong(TermIndex::closableBytes));
      if (largest.closableBytes() == 0) {
        break;
      }
      open -= largest.overlayBytes();
      largest.closeOverlay();
      open += largest.overlayBytes();
    }
    long closed = closedBytes();
    while (closed > 0
        && closed + Math.max(0, coming - budget) > CLOSED_BUDGETS * budget + TOLERANCE_BYTES) {
      Collections.max(indexes, Comparator.comparingLong(TermIndex::closedBytes)).freeOneOverlay();
      closed = closedBytes();
    }
    slack = Math.max(budget - open, budget / 8) + TOLERANCE_BYTES;
  }

  private long closedBytes() {
    return indexes.stream().mapToLong(TermIndex::closedBytes).sum();
  }
}
