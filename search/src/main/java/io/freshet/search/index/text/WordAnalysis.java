package io.freshet.search.index.text;

import io.freshet.search.index.terms.Analysis;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A text field's terms: its words, each followed by its stem if the field has a language. */
public record WordAnalysis(WordSplitter splitter, @Nullable Stemmer stemmer) implements Analysis {
  @Override
  public void analyze(ByteBuffer utf8, Sink sink) {
    WordSplitter.Sink words =
        (term, from, to, kind, _, _) -> sink.accept(term, from, to, kind.step());
    splitter.split(utf8, stemmer == null ? words : stemmer.addingStems(utf8, words));
  }
}
