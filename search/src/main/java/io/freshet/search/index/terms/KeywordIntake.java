package io.freshet.search.index.terms;

/** Posts keywords, which have neither positions nor weights. */
final class KeywordIntake extends Intake {
  private final KeyBatch waiting = new KeyBatch();
  private final int[] answers = new int[KeyBatch.SIZE];

  KeywordIntake(Lexicon lexicon) {
    super(lexicon, new PostingPool(/* positions= */ false, 0));
  }

  void add(int doc, byte[] bytes, int from, int to) {
    if (waiting.add(bytes, from, to, doc)) {
      finish();
    }
  }

  @Override
  NumberLists finish() {
    lexicon.idsOf(waiting, answers);
    postings.prepare(answers, waiting.count, lexicon.size());
    for (int i = 0; i < waiting.count; i++) {
      postings.addKeyword(answers[i], waiting.tags[i]);
    }
    waiting.clear();
    return NumberLists.NONE;
  }
}
