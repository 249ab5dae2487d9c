package io.freshet.search.query.execute;

import io.freshet.search.query.wire.Clause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The completions of a word, or its near spellings. It is compiled once for all fields. */
final class LooseWord {
  /** People rarely mistype the first letter, and fixing it spares most of the dictionary. */
  private static final int FIXED_LETTERS = 1;

  private final CompiledAutomaton terms;

  private LooseWord(CompiledAutomaton terms) {
    this.terms = terms;
  }

  static List<LooseWord> of(Clause clause) {
    List<LooseWord> loose = new ArrayList<>();
    String word = clause.getTerms(0);
    if (clause.getPrefix()) {
      loose.add(new LooseWord(new PrefixQuery(new Term("", word)).getCompiled()));
    }
    if (clause.getTypos() > 0) {
      loose.add(
          new LooseWord(
              FuzzyQuery.getFuzzyAutomaton(
                  word, clause.getTypos(), FIXED_LETTERS, /* transpositions= */ true)));
    }
    return loose;
  }

  boolean accepts(String term) {
    BytesRef bytes = new BytesRef(term);
    return terms.getByteRunnable().run(bytes.bytes, bytes.offset, bytes.length);
  }

  Query in(String field) {
    return new InField(field, terms);
  }

  private static final class InField extends MultiTermQuery {
    private final CompiledAutomaton terms;

    InField(String field, CompiledAutomaton terms) {
      super(field, CONSTANT_SCORE_BLENDED_REWRITE);
      this.terms = terms;
    }

    @Override
    protected TermsEnum getTermsEnum(Terms dictionary, AttributeSource unused) throws IOException {
      return terms.getTermsEnum(dictionary);
    }

    @Override
    public void visit(QueryVisitor visitor) {
      visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
      return "loose word in " + field;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof InField query
          && field.equals(query.field)
          && terms.equals(query.terms);
    }

    @Override
    public int hashCode() {
      return field.hashCode();
    }
  }
}
