package io.freshet.search.query.execute;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/** Finds each term of a query in every segment once, for its statistics and its postings alike. */
final class TermLookups {
  private final IndexReader reader;
  private final Map<String, @Nullable TermsEnum[]> dictionaries = new HashMap<>();
  private final Map<Term, TermStates> found = new HashMap<>();

  TermLookups(IndexReader reader) {
    this.reader = reader;
  }

  TermStates find(String field, String text) throws IOException {
    Term term = new Term(field, text);
    TermStates states = found.get(term);
    if (states == null) {
      states = new TermStates(reader.getContext());
      @Nullable TermsEnum[] leaves = dictionaries(field);
      for (int leaf = 0; leaf < leaves.length; leaf++) {
        TermsEnum terms = leaves[leaf];
        if (terms != null && terms.seekExact(term.bytes())) {
          states.register(terms.termState(), leaf, terms.docFreq(), terms.totalTermFreq());
        }
      }
      found.put(term, states);
    }
    return states;
  }

  private @Nullable TermsEnum[] dictionaries(String field) throws IOException {
    @Nullable TermsEnum[] leaves = dictionaries.get(field);
    if (leaves == null) {
      leaves = new TermsEnum[reader.leaves().size()];
      for (LeafReaderContext leaf : reader.leaves()) {
        Terms terms = leaf.reader().terms(field);
        leaves[leaf.ord] = terms == null ? null : terms.iterator();
      }
      dictionaries.put(field, leaves);
    }
    return leaves;
  }
}
