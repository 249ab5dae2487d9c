package io.freshet.search.query.execute.words;

import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.text.Stemmer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** The ways in which consecutive terms of one segment's docs spell a word, as "wi" and "fi" do. */
final class JoinedParts {
  /** A term that spells the word up to the character {@code end}. */
  private record Part(Postings term, int end) {}

  private final Occurrences.Reader reader;
  private final String word;
  private final @Nullable Stemmer stemmer;
  private final Map<Integer, List<Part>> byStart = new HashMap<>();
  private final IntsRefBuilder positions = new IntsRefBuilder();

  /**
   * @param stemmer with one, the last part may have another ending than the word
   */
  JoinedParts(Occurrences.Reader reader, String word, @Nullable Stemmer stemmer) {
    this.reader = reader;
    this.word = word;
    this.stemmer = stemmer;
  }

  /** How many terms from a position on spell the word, for each way in which they do. */
  BitSet counts(int doc, int position) {
    BitSet counts = new BitSet();
    BitSet spelled = new BitSet();
    spelled.set(0);
    for (int count = 1; !spelled.isEmpty(); count++) {
      BitSet further = new BitSet();
      for (int start = spelled.nextSetBit(0); start >= 0; start = spelled.nextSetBit(start + 1)) {
        for (Part part : byStart.computeIfAbsent(start, this::partsFrom)) {
          if (!further.get(part.end()) && isAt(part.term(), doc, position + count - 1)) {
            further.set(part.end());
          }
        }
      }
      counts.set(count, further.get(word.length()));
      further.clear(word.length());
      spelled = further;
    }
    return counts;
  }

  private List<Part> partsFrom(int start) {
    List<Part> parts = new ArrayList<>();
    for (int end = start; end < word.length(); ) {
      end = word.offsetByCodePoints(end, 1);
      addIfKnown(word.substring(start, end), end, parts);
    }
    if (stemmer != null && start > 0) {
      for (String stem : stemmer.stems(word.substring(start))) {
        addIfKnown(stem, word.length(), parts);
      }
    }
    return parts;
  }

  private void addIfKnown(String text, int end, List<Part> parts) {
    Postings term = reader.segment.contents().dictionary().find(new Term(text));
    if (term != null) {
      parts.add(new Part(term, end));
    }
  }

  private boolean isAt(Postings term, int doc, int position) {
    return reader.read(term, doc, positions)
        && Arrays.binarySearch(positions.ints(), 0, positions.length(), position) >= 0;
  }
}
