package io.freshet.search.index.terms;

import io.freshet.packing.CodedText;
import io.freshet.packing.Vocabulary;
import org.jspecify.annotations.Nullable;

/** Postings on the heap, to which documents are only added. It holds either text or keywords. */
final class Overlay implements Segment.Contents {
  private static final int BYTES_PER_DOC = 8;

  /** A lexicon is handed on only up to this size, since it never forgets a term. */
  private static final int MAX_INHERITED_BYTES = 12 << 20;

  private final Lexicon lexicon;
  final Yardstick yardstick;

  /** How many ints its pool starts with. */
  private final int room;

  /** Null until something is added, since a shard may have hundreds of idle keyword indexes. */
  private @Nullable Intake intake;

  private final TermOrder order;

  Overlay(Yardstick yardstick) {
    this(new Lexicon(), yardstick, 0);
  }

  private Overlay(Lexicon lexicon, Yardstick yardstick, int room) {
    this.lexicon = lexicon;
    this.yardstick = yardstick;
    this.room = room;
    this.order = new TermOrder(lexicon);
  }

  /** It starts without the lexicon if that is a large part of what filled this one. */
  Overlay successorWhenFull(Yardstick next) {
    boolean mostlyPostings = lexicon.bytes() < bytes(0) / 4;
    return next(mostlyPostings, next, /* sameRoom= */ lexicon.bytes() < MAX_INHERITED_BYTES);
  }

  /**
   * An empty overlay that need not learn the same words again.
   *
   * @param sameRoom whether it starts with room for about as much text as this one holds
   */
  Overlay successor(Yardstick next, boolean sameRoom) {
    return next(/* inherits= */ true, next, sameRoom);
  }

  private Overlay next(boolean inherits, Yardstick next, boolean sameRoom) {
    boolean handsOn = inherits && lexicon.bytes() < MAX_INHERITED_BYTES;
    if (intake != null) {
      intake.finish();
    }
    if (!handsOn) {
      lexicon.forgetRuns();
    }
    return new Overlay(
        handsOn ? lexicon : new Lexicon(),
        next,
        sameRoom && intake instanceof TextIntake ? intake.postings.used() : 0);
  }

  void addText(int doc, int field, CodedText text, Vocabulary vocabulary, Analysis analysis) {
    if (intake == null) {
      intake = new TextIntake(lexicon, yardstick, room, vocabulary);
    }
    ((TextIntake) intake).add(doc, field, text, analysis);
  }

  void addKeyword(int doc, byte[] bytes, int from, int to) {
    if (intake == null) {
      intake = new KeywordIntake(lexicon);
    }
    ((KeywordIntake) intake).add(doc, bytes, from, to);
  }

  /** Whether it holds no more than a new one. */
  boolean isBlank() {
    return intake == null && lexicon.size() == 0;
  }

  long bytes(int maxDoc) {
    return lexicon.bytes() + (long) maxDoc * BYTES_PER_DOC + (intake == null ? 0 : intake.bytes());
  }

  @Override
  public Dictionary dictionary(int maxDoc) {
    Intake held =
        intake == null ? new TextIntake(lexicon, yardstick, 0, new Vocabulary(0)) : intake;
    NumberLists layouts = held.finish();
    return new OverlayTerms(lexicon, held.postings, order, maxDoc, layouts, yardstick);
  }
}
