package io.freshet.search.index.terms;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.MultiFields;
import org.apache.lucene.index.MultiPostingsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderSlice;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * One term's postings in the sources of a merge, without the docs that are left out, and numbered
 * as in the result. Lucene's own way passes each posting through several layers and a packed map.
 */
final class KeptPostings extends PlainPostings {
  private static final int BATCH = 256;

  /** By doc of all the sources in a row, its doc in the result, or -1. */
  private final int[] newDocs;

  private MultiPostingsEnum all;
  private boolean hasFrequencies;
  private boolean hasPositions;
  private int source;

  // A batch of postings. The positions of each start at its place in the one array.
  private final int[] docs = new int[BATCH];
  private final int[] frequencies = new int[BATCH];
  private final int[] places = new int[BATCH];
  private int[] positions = {};
  private int count;
  private int index;
  private int doc;

  private KeptPostings(int[] newDocs, MultiPostingsEnum all) {
    this.newDocs = newDocs;
    this.all = all;
  }

  static Fields of(MergeState merge) throws IOException {
    List<Fields> fields = new ArrayList<>();
    List<ReaderSlice> slices = new ArrayList<>();
    int[] newDocs = new int[IntStream.of(merge.maxDocs).sum()];
    for (int source = 0, base = 0; source < merge.maxDocs.length; base += merge.maxDocs[source++]) {
      if (merge.fieldsProducers[source] != null) {
        merge.fieldsProducers[source].checkIntegrity();
        fields.add(merge.fieldsProducers[source]);
        slices.add(new ReaderSlice(base, merge.maxDocs[source], slices.size()));
      }
      for (int doc = 0; doc < merge.maxDocs[source]; doc++) {
        newDocs[base + doc] = merge.docMaps[source].get(doc);
      }
    }
    Fields all = new MultiFields(fields.toArray(Fields[]::new), slices.toArray(ReaderSlice[]::new));
    return new FilterLeafReader.FilterFields(all) {
      @Override
      public @Nullable Terms terms(String field) throws IOException {
        Terms terms = in.terms(field);
        return terms == null ? null : kept(terms, newDocs);
      }
    };
  }

  private static Terms kept(Terms terms, int[] newDocs) {
    return new FilterLeafReader.FilterTerms(terms) {
      @Override
      public TermsEnum iterator() throws IOException {
        return new FilterLeafReader.FilterTermsEnum(in.iterator()) {
          @Override
          public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
            KeptPostings kept =
                reuse instanceof KeptPostings used
                    ? used
                    : new KeptPostings(newDocs, (MultiPostingsEnum) in.postings(null, flags));
            kept.reset((MultiPostingsEnum) in.postings(kept.all, flags), flags);
            return kept;
          }
        };
      }
    };
  }

  private void reset(MultiPostingsEnum postings, int flags) {
    all = postings;
    hasFrequencies = featureRequested(flags, FREQS);
    hasPositions = featureRequested(flags, POSITIONS);
    source = 0;
    count = 0;
    index = -1;
    doc = -1;
  }

  @Override
  public int nextDoc() throws IOException {
    for (index++; index >= count && source < all.getNumSubs(); index = 0) {
      count = keep(read());
    }
    doc = index < count ? docs[index] : NO_MORE_DOCS;
    return doc;
  }

  /** Reads the next batch of one source, and returns its size. */
  private int read() throws IOException {
    PostingsEnum from = all.getSubs()[source].postingsEnum;
    int base = all.getSubs()[source].slice.start();
    int place = 0;
    for (int read = 0; read < BATCH; read++) {
      int old = from.nextDoc();
      if (old == NO_MORE_DOCS) {
        source++;
        return read;
      }
      docs[read] = base + old;
      frequencies[read] = hasFrequencies ? from.freq() : 1;
      places[read] = place;
      if (hasPositions && newDocs[base + old] >= 0) {
        positions = ArrayUtil.grow(positions, place + frequencies[read]);
        for (int left = frequencies[read]; left > 0; left--) {
          positions[place++] = from.nextPosition();
        }
      }
    }
    return BATCH;
  }

  /** Closes up the postings that are kept, with no branch, since none could be predicted. */
  private int keep(int read) {
    int kept = 0;
    for (int i = 0; i < read; i++) {
      int renumbered = newDocs[docs[i]];
      docs[kept] = renumbered;
      frequencies[kept] = frequencies[i];
      places[kept] = places[i];
      kept += ~renumbered >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int advance(int target) throws IOException {
    return slowAdvance(target);
  }

  @Override
  public long cost() {
    return all.cost();
  }

  @Override
  public int freq() {
    return frequencies[index];
  }

  @Override
  public int nextPosition() {
    return positions[places[index]++];
  }
}
