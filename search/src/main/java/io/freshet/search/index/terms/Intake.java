package io.freshet.search.index.terms;

/**
 * Takes an overlay's documents. What it is given waits, across documents, until there is enough to
 * post together or until a view needs it.
 */
abstract sealed class Intake permits TextIntake, KeywordIntake {
  final Lexicon lexicon;
  final PostingPool postings;

  Intake(Lexicon lexicon, PostingPool postings) {
    this.lexicon = lexicon;
    this.postings = postings;
  }

  /** Posts all that waits, and gives the docs' layouts as they are now, for any thread. */
  abstract NumberLists finish();

  long bytes() {
    return postings.bytes();
  }
}
