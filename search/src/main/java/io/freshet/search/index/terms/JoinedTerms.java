package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.LSBRadixSorter;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * A segment of short parts with their long parts, as if each doc had its long fields after its
 * short ones. It never changes, and any thread may read it.
 *
 * <p>Its <em>sources</em> are the segment itself, which is the first, and the segments that hold
 * the long parts.
 */
final class JoinedTerms implements Dictionary {
  record Question(Object segment, Term term) {}

  /** A term's joined entries. They keep no file or overlay in use. */
  record Entries(int[] all, int ceiling) {
    private static final int BYTES_BESIDE = 192;

    int bytes() {
      return BYTES_BESIDE + Integer.BYTES * all.length;
    }
  }

  final int maxDoc;

  /** By doc, where its long part is; 0 only for a doc that counts in no view that has this. */
  final long[] partners;

  final Dictionary[] sources;
  private final int[] ids;
  private final LongParts[] holders;
  private final Cache<Question, Entries> cache;
  private final Object identity = new Object();

  JoinedTerms(
      SegmentView own, long[] partners, List<SegmentView> used, Cache<Question, Entries> cache) {
    this.maxDoc = own.maxDoc();
    this.partners = partners;
    this.cache = cache;
    ids = used.stream().mapToInt(SegmentView::id).toArray();
    holders = new LongParts[ids.length];
    sources = new Dictionary[1 + ids.length];
    sources[0] = own.dictionary();
    for (int i = 0; i < ids.length; i++) {
      holders[i] = new LongParts(used.get(i), partners, maxDoc, yardstick());
      sources[1 + i] = used.get(i).dictionary();
    }
  }

  List<Integer> holderIds() {
    return Ints.asList(ids);
  }

  /** The source that has the doc's long part, or 0 if none has. */
  int sourceOfPartner(int doc) {
    return 1 + Ints.indexOf(ids, TermIndex.segmentOf(partners[doc]));
  }

  /** Adds the share of each other source's docs that belongs to so many of its own. */
  void addShares(long docs, Map<Dictionary, Double> into) {
    double linked = Arrays.stream(holders).mapToInt(LongParts::count).sum();
    for (int i = 0; i < holders.length; i++) {
      into.put(sources[1 + i], holders[i].share() * docs / linked);
    }
  }

  @Override
  public @Nullable Postings find(Term term) {
    Question question = new Question(identity, term);
    @Nullable Postings[] found = new Postings[sources.length];
    Entries entries = cache.getIfPresent(question);
    if (entries == null) {
      for (int source = 0; source < sources.length; source++) {
        found[source] = sources[source].find(term);
      }
      entries = join(found, WholeFields.isMarker(term));
      cache.put(question, entries);
    }
    return entries.all.length == 0 ? null : postings(term, entries, found);
  }

  /**
   * @param found where it may keep the sources' postings, unless it may outlast its view
   */
  Postings postings(Term term, Entries entries, @Nullable Postings @Nullable [] found) {
    return new HeapPostings(
        PostingList.ofEntries(entries.all),
        entries.all.length,
        entries.ceiling,
        new JoinedPositions(this, term, entries.all, found));
  }

  /**
   * @param found a term's postings, by source
   */
  Entries join(@Nullable Postings[] found, boolean isMarker) {
    IntsRefBuilder all = new IntsRefBuilder();
    if (found[0] != null) {
      found[0].forEachEntry(all::append);
    }
    for (int source = 1; source < found.length; source++) {
      if (found[source] != null) {
        holders[source - 1].addEntries(found[source], isMarker, all);
      }
    }
    int[] entries = all.ints();
    new LSBRadixSorter().sort(CODE_BITS + PackedInts.bitsRequired(maxDoc), entries, all.length());
    int count = 0;
    int ceiling = 0;
    for (int i = 0; i < all.length(); i++) {
      int entry = entries[i];
      if (i + 1 < all.length() && entries[i + 1] >>> CODE_BITS == entry >>> CODE_BITS) {
        int sum = (entry & CODE_MASK) + (entries[++i] & CODE_MASK);
        entry &= ~CODE_MASK;
        entry |= isMarker ? WholeFields.ANY_PRINT : Math.min(Yardstick.TOP_CODE, sum);
      }
      entries[count++] = entry;
      ceiling = Math.max(ceiling, entry & CODE_MASK);
    }
    return new Entries(Arrays.copyOf(entries, count), ceiling);
  }

  @Override
  public TermCursor terms() {
    return new JoinedCursor(this);
  }

  @Override
  public List<Dictionary> parts() {
    return List.of(sources);
  }

  @Override
  public TermList termList() {
    return sources[0].termList();
  }

  @Override
  public IntStream sampleDocCounts(int stride) {
    return Arrays.stream(sources).flatMapToInt(source -> source.sampleDocCounts(stride));
  }

  /** That of its largest source. */
  @Override
  public long termCount() {
    long most = 0;
    for (Dictionary source : sources) {
      most = Math.max(most, source.termCount());
    }
    return most;
  }

  @Override
  public NumberLists layouts() {
    return new NumberLists() {
      @Override
      void read(int doc, IntsRefBuilder into) {
        sources[0].layouts().read(doc, into);
        int source = sourceOfPartner(doc);
        if (source > 0) {
          IntsRefBuilder rest = new IntsRefBuilder();
          sources[source].layouts().read(TermIndex.docOf(partners[doc]), rest);
          for (int i = 1; i < rest.length(); i++) {
            into.append(rest.intAt(i));
          }
        }
      }

      @Override
      long touch(int doc, int reads) {
        return sources[0].layouts().touch(doc, reads);
      }
    };
  }

  @Override
  public Yardstick yardstick() {
    return sources[0].yardstick();
  }

  @Override
  public Object identity() {
    return identity;
  }
}
