package io.freshet.search.query.execute;

import io.freshet.search.query.wire.Clause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.automaton.CompiledAutomaton;

/** The completions of a word, or its near spellings. It is compiled once for all fields. */
final class LooseWord {
  /** People rarely mistype the first letter, and fixing it spares most of the dictionary. */
  private static final int FIXED_LETTERS = 1;

  private record Question(String field, String word, int typos) {}

  private final String word;
  private final int typos;
  private final CompiledAutomaton terms;

  /** With no typos, it is a prefix. */
  private LooseWord(String word, int typos) {
    this.word = word;
    this.typos = typos;
    this.terms =
        typos == 0
            ? new PrefixQuery(new Term("", word)).getCompiled()
            : FuzzyQuery.getFuzzyAutomaton(word, typos, FIXED_LETTERS, /* transpositions= */ true);
  }

  static List<LooseWord> of(Clause clause) {
    List<LooseWord> loose = new ArrayList<>();
    if (clause.getPrefix()) {
      loose.add(new LooseWord(clause.getTerms(0), 0));
    }
    if (clause.getTypos() > 0) {
      loose.add(new LooseWord(clause.getTerms(0), clause.getTypos()));
    }
    return loose;
  }

  boolean accepts(String term) {
    BytesRef bytes = new BytesRef(term);
    return terms.getByteRunnable().run(bytes.bytes, bytes.offset, bytes.length);
  }

  /** The docs that hold any such term in the field. Each earns the same score. */
  Part in(ShardSet shards, String field, float score) throws IOException {
    List<Optional<DocIdSet>> holders =
        shards
            .cache()
            .answers(
                shards,
                new Question(field, word, typos),
                segment -> holders(segment.inView().reader(), field),
                DocIdSet::ramBytesUsed);
    return segment -> {
      Optional<DocIdSet> docs = holders.get(segment.number());
      return docs.isPresent() ? Part.constant(docs.get().iterator(), score) : null;
    };
  }

  private Optional<DocIdSet> holders(LeafReader leaf, String field) throws IOException {
    Terms dictionary = leaf.terms(field);
    TermsEnum accepted = dictionary == null ? TermsEnum.EMPTY : terms.getTermsEnum(dictionary);
    if (accepted.next() == null) {
      return Optional.empty();
    }
    DocIdSetBuilder docs = new DocIdSetBuilder(leaf.maxDoc());
    PostingsEnum postings = null;
    do {
      postings = accepted.postings(postings, PostingsEnum.NONE);
      docs.add(postings);
    } while (accepted.next() != null);
    return Optional.of(docs.build());
  }
}
