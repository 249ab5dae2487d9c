package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;

import java.util.function.IntPredicate;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Cuts postings down to some of the text fields, for one thread. Unlike {@link FieldSpans}, it
 * needs no table of all docs, and reads overlays too.
 */
public final class FieldNarrower {
  private final Yardstick yardstick;
  private final Layout layout;
  private final IntPredicate counts;
  private final IntsRefBuilder positions = new IntsRefBuilder();

  /**
   * @param counts takes a field's {@link Layout#key}
   */
  public FieldNarrower(Dictionary segment, IntPredicate counts) {
    this.yardstick = segment.yardstick();
    this.layout = new Layout(segment);
    this.counts = counts;
  }

  /** As {@link FieldSpans#list}. */
  public Postings list(Postings term, int[] stretches) {
    IntsRefBuilder kept = new IntsRefBuilder();
    term.inBatches(
        stretches,
        (entries, length, first) -> {
          for (int i = 0; i < length; i++) {
            int doc = entries[i] >>> CODE_BITS;
            term.positionsAt(first + i, positions);
            int code = yardstick.code(layout.at(doc), positions.ints(), positions.length(), counts);
            if (code > 0) {
              kept.append(doc << CODE_BITS | code);
            }
          }
        });
    return Postings.listOf(kept);
  }
}
