package io.freshet.search.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.search.index.terms.Analysis;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A text field's terms: its words, each followed by its stems if the field has a language. */
public record WordAnalysis(WordSplitter splitter, @Nullable Stemmer stemmer) implements Analysis {
  @Override
  public void analyze(ByteBuffer utf8, Sink sink) {
    splitter.split(
        utf8,
        (term, from, to, spelledTo, kind, _, _) -> {
          sink.accept(term, from, to, kind.step());
          if (stemmer != null && kind.hasOwnStem()) {
            for (String stem : stemmer.stems(new String(term, to, spelledTo - to, UTF_8))) {
              byte[] bytes = stem.getBytes(UTF_8);
              sink.accept(bytes, 0, bytes.length, 0);
            }
          }
        });
  }
}
