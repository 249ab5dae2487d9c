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
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One term's postings in the sources of a merge, without the docs that are left out, and numbered
 * as in the result. Lucene's own way passes each posting through several layers and a packed map.
 */
final class KeptPostings extends PostingsEnum {
  /** By doc of all the sources in a row, its doc in the result, or -1. */
  private final int[] newDocs;

  private MultiPostingsEnum all;
  private int nextSource;
  private PostingsEnum source;
  private int base;
  private int doc;

  private KeptPostings(int[] newDocs, MultiPostingsEnum all) {
    this.newDocs = newDocs;
    reset(all);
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
            return reuse instanceof KeptPostings kept
                ? kept.reset((MultiPostingsEnum) in.postings(kept.all, flags))
                : new KeptPostings(newDocs, (MultiPostingsEnum) in.postings(null, flags));
          }
        };
      }
    };
  }

  private KeptPostings reset(MultiPostingsEnum postings) {
    all = postings;
    source = all.getSubs()[0].postingsEnum;
    base = all.getSubs()[0].slice.start();
    nextSource = 1;
    doc = -1;
    return this;
  }

  @Override
  public int nextDoc() throws IOException {
    while (true) {
      int old = source.nextDoc();
      if (old != NO_MORE_DOCS) {
        doc = newDocs[base + old];
        if (doc >= 0) {
          return doc;
        }
      } else if (nextSource < all.getNumSubs()) {
        MultiPostingsEnum.EnumWithSlice next = all.getSubs()[nextSource++];
        source = next.postingsEnum;
        base = next.slice.start();
      } else {
        doc = NO_MORE_DOCS;
        return doc;
      }
    }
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
  public int freq() throws IOException {
    return source.freq();
  }

  @Override
  public int nextPosition() throws IOException {
    return source.nextPosition();
  }

  @Override
  public int startOffset() {
    return -1;
  }

  @Override
  public int endOffset() {
    return -1;
  }

  @Override
  public @Nullable BytesRef getPayload() {
    return null;
  }
}
