package io.freshet.search.query.execute.words;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.index.terms.TermList;
import io.freshet.search.query.execute.segments.Intersection;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.spelling.NearStarts;
import io.freshet.search.query.execute.spelling.NearWord;
import io.freshet.search.query.execute.spelling.Spellings;
import io.freshet.search.query.execute.spelling.TermSignatures;
import io.freshet.search.query.request.Typos;
import io.freshet.search.query.tree.Patterns;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.TextPattern;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.UnaryOperator;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * The completions and near spellings of a word, or the words of its pattern, without the word
 * itself. For one thread.
 */
public final class LooseWord {
  private static final int TERMS_BETWEEN_CHECKS = 256;
  private static final int MOST_NEAR_REMEMBERED = 128;

  /** Walking the terms of one letter costs about this share of making all terms' signatures. */
  private static final double SHARE_OF_A_LETTER = 0.125;

  /** For a list of up to so many terms, so that the cache hears when one has grown. */
  private record Signatures(int room) {}

  private record Question(BytesRef word, boolean prefix, int typos, TextPattern pattern) {}

  // Merging so many postings costs as much as opening a term, and as reading one's positions.
  private static final int POSTINGS_PER_TERM = 60;
  private static final int POSTINGS_PER_NARROWED_ONE = 4;

  /** Where a filter leaves more of a segment, the completions are listed for every filter. */
  private static final double MOST_SHARE_LISTED_ALONE = 0.4;

  /**
   * @param stretches null for the whole segment
   */
  private record InFields(
      Question question, ImmutableIntArray fields, @Nullable ImmutableIntArray stretches) {}

  private final Question question;

  /** Null if no typo is forgiven. */
  private final @Nullable NearWord near;

  private final boolean hasPattern;
  private @Nullable CompiledAutomaton compiled;
  private @Nullable NearStarts nearStarts;
  private int seen;

  /** By the number of a segment, all its near spellings, which a suggestion asks for again. */
  private final Map<Integer, List<Map.Entry<BytesRef, Postings>>> fewNear = new HashMap<>();

  public LooseWord(Clause clause) {
    question =
        new Question(
            new BytesRef(clause.getTerms(0)),
            clause.getPrefix(),
            clause.getTypos(),
            clause.getPattern());
    hasPattern = clause.hasPattern();
    near =
        question.typos == 0 ? null : new NearWord(question.word, question.typos, question.prefix);
  }

  boolean asksTheSameAs(LooseWord other) {
    return question.equals(other.question);
  }

  private boolean completes(BytesRef term) {
    return question.prefix && StringHelper.startsWith(term, question.word);
  }

  public boolean accepts(String term) {
    BytesRef bytes = new BytesRef(term);
    TextPattern pattern = question.pattern;
    if (pattern.hasNear()
        && pattern.getSwaps()
        && pattern.getFixedLetters() == 0
        && bytes.length == term.length()
        && question.word.length == pattern.getNear().length()) {
      // For the few words of a page, an automaton takes longer to make than it saves.
      return isWord(bytes) && Typos.isNear(pattern.getNear(), term, pattern.getEdits(), false);
    }
    if (hasPattern) {
      compiled = compiled == null ? Patterns.compile(question.pattern) : compiled;
      return isWord(bytes) && Patterns.accepts(compiled, bytes);
    }
    return completes(bytes) || (near != null && near.accepts(bytes));
  }

  /** Stems, accented forms, markers and breaks start with a control character. */
  private static boolean isWord(BytesRef term) {
    return term.length > 0 && Byte.toUnsignedInt(term.bytes[term.offset]) >= ' ';
  }

  /** It may leave out docs that the search's filter rules out. */
  Spellings in(Occurrences.Reader reader) {
    Spellings found = foundIn(reader);
    reader.query.keep(found.docs);
    return found;
  }

  private Spellings foundIn(Occurrences.Reader reader) {
    WordQuery query = reader.query;
    InFields whole = new InFields(question, query.fields.searched(), null);
    int[] stretches = question.prefix ? fewStretches(reader) : null;
    Object segment = reader.segment.contents().dictionary().identity();
    if (segment == null) {
      return find(reader, stretches, _ -> {});
    }
    Spellings all =
        query.cache.onceItPays(
            segment,
            whole,
            stretches == null ? 1 : 0,
            () -> find(reader, null, _ -> {}),
            Spellings::bytes);
    if (all != null) {
      return all;
    }
    return query.cache.answer(
        reader.segment,
        new InFields(question, whole.fields, ImmutableIntArray.copyOf(requireNonNull(stretches))),
        () -> find(reader, stretches, share -> query.cache.didWithout(segment, whole, share)),
        Spellings::bytes);
  }

  private static int @Nullable [] fewStretches(Occurrences.Reader reader) {
    Segment segment = reader.segment;
    int[] stretches =
        new Intersection(segment, reader.query.scope.in(segment)).stretchesWithMoreThan(0);
    return docsIn(stretches) <= MOST_SHARE_LISTED_ALONE * segment.maxDoc() ? stretches : null;
  }

  private static int docsIn(int[] stretches) {
    int docs = 0;
    for (int i = 0; i < stretches.length; i += 2) {
      docs += stretches[i + 1] - stretches[i];
    }
    return docs;
  }

  /**
   * @param cost hears what it took, as a share of listing them for the whole segment
   */
  private Spellings find(
      Occurrences.Reader reader, int @Nullable [] stretches, DoubleConsumer cost) {
    WordQuery query = reader.query;
    Segment segment = reader.segment;
    UnaryOperator<Postings> narrower = reader.narrower(stretches);
    int covered = stretches == null ? segment.maxDoc() : docsIn(stretches);
    Spellings.Builder found = new Spellings.Builder(segment.maxDoc(), covered, query.memory);
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    forEach(
        segment,
        query,
        (_, term) -> {
          reader.spend((int) term.size());
          sizes.accept(term.size());
          found.add(term, narrower.apply(term));
        });
    double terms = POSTINGS_PER_TERM * (1.0 + sizes.getCount());
    double postings =
        (reader.searchesEveryField ? 1.0 : POSTINGS_PER_NARROWED_ONE) * sizes.getSum();
    cost.accept((terms + postings * covered / segment.maxDoc()) / (terms + postings));
    return found.build();
  }

  /** Walks those that a segment has, in any order. There may be millions. */
  public void forEach(Segment segment, WordQuery query, BiConsumer<BytesRef, Postings> each) {
    query.deadline.check();
    Dictionary dictionary = segment.contents().dictionary();
    if (hasPattern) {
      forEachOfPattern(dictionary.terms(), query, each);
    } else if (question.prefix) {
      forEachLonger(dictionary.terms(), query, each);
    } else if (near != null) {
      List<Map.Entry<BytesRef, Postings>> known = fewNear.get(segment.number());
      if (known != null) {
        known.forEach(term -> each.accept(term.getKey(), term.getValue()));
        return;
      }
      List<Map.Entry<BytesRef, Postings>> first = new ArrayList<>();
      forEachNear(
          near,
          dictionary,
          query,
          (text, docs) -> {
            if (first.size() <= MOST_NEAR_REMEMBERED) {
              first.add(Map.entry(BytesRef.deepCopyOf(text), docs));
            }
            each.accept(text, docs);
          });
      if (first.size() <= MOST_NEAR_REMEMBERED) {
        fewNear.put(segment.number(), first);
      }
    }
  }

  private void forEachOfPattern(
      TermCursor cursor, WordQuery query, BiConsumer<BytesRef, Postings> each) {
    CompiledAutomaton pattern =
        query.cache.answer(
            question.pattern,
            () -> Patterns.compile(question.pattern),
            CompiledAutomaton::ramBytesUsed);
    cursor.forEachAccepted(
        pattern,
        others(
            query,
            term -> {
              if (isWord(term)) {
                each.accept(term, cursor.postings());
              }
            }));
  }

  private void forEachLonger(
      TermCursor cursor, WordQuery query, BiConsumer<BytesRef, Postings> each) {
    Consumer<BytesRef> give = others(query, term -> each.accept(term, cursor.postings()));
    walk(cursor, question.word, give);
    if (question.typos > 0) {
      if (nearStarts == null) {
        nearStarts = new NearStarts(question.word.utf8ToString(), question.typos);
      }
      nearStarts.walk(
          cursor,
          term -> {
            if (!completes(term)) {
              give.accept(term);
            }
          });
    }
  }

  private void forEachNear(
      NearWord word, Dictionary dictionary, WordQuery query, BiConsumer<BytesRef, Postings> each) {
    List<Dictionary> parts = dictionary.parts();
    for (int i = 0; i < parts.size(); i++) {
      int part = i;
      Consumer<BytesRef> give =
          text -> {
            if (word.accepts(text)) {
              Term term = new Term(text);
              Postings docs =
                  parts.size() == 1 || firstWith(term, parts) == part
                      ? dictionary.find(term)
                      : null;
              if (docs != null) {
                each.accept(text, docs);
              }
            }
          };
      forEachLike(word, parts.get(part), query, others(query, give));
    }
  }

  private static int firstWith(Term term, List<Dictionary> parts) {
    return Iterables.indexOf(parts, part -> part.find(term) != null);
  }

  /** Gives the terms that the word accepts, and maybe others. */
  private static void forEachLike(
      NearWord word, Dictionary part, WordQuery query, Consumer<BytesRef> each) {
    TermList list = part.termList();
    int room = part.identity() == null ? 2 * Integer.highestOneBit(list.size()) : list.size();
    long bytes = TermSignatures.bytes(room);
    TermSignatures signatures =
        query.cache.hasRoomFor(bytes)
            ? query.cache.onceItPays(
                list.identity(),
                new Signatures(room),
                SHARE_OF_A_LETTER,
                TermSignatures::new,
                _ -> bytes)
            : null;
    if (signatures == null) {
      walk(part.terms(), word.start, each);
    } else {
      signatures.forEachLike(word, list, query.deadline, each);
    }
  }

  private static void walk(TermCursor cursor, BytesRef start, Consumer<BytesRef> each) {
    BytesRef term = cursor.seekCeil(start) == TermsEnum.SeekStatus.END ? null : cursor.term();
    for (; term != null && StringHelper.startsWith(term, start); term = cursor.next()) {
      each.accept(term);
    }
  }

  /** Passes on all terms but the word itself, and now and then looks at the time. */
  private Consumer<BytesRef> others(WordQuery query, Consumer<BytesRef> each) {
    return term -> {
      if (++seen % TERMS_BETWEEN_CHECKS == 0) {
        query.deadline.check();
      }
      if (!term.bytesEquals(question.word)) {
        each.accept(term);
      }
    };
  }
}
