package io.freshet.search.index.terms;

import java.io.IOException;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/**
 * Lucene's default codec, under its own name and with the same files, but fed with {@link
 * KeptPostings} when it merges.
 */
final class RewritingCodec extends FilterCodec {
  static final Codec INSTANCE = new RewritingCodec(Codec.getDefault());

  private final PostingsFormat format;

  private RewritingCodec(Codec standard) {
    super(standard.getName(), standard);
    format = new Format(standard.postingsFormat());
  }

  @Override
  public PostingsFormat postingsFormat() {
    return format;
  }

  private static final class Format extends PostingsFormat {
    private final PostingsFormat standard;

    Format(PostingsFormat standard) {
      super(standard.getName());
      this.standard = standard;
    }

    @Override
    public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
      return standard.fieldsProducer(state);
    }

    @Override
    public FieldsConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
      FieldsConsumer writer = standard.fieldsConsumer(state);
      return new FieldsConsumer() {
        @Override
        public void merge(MergeState sources, NormsProducer norms) throws IOException {
          write(KeptPostings.of(sources), new ShortestNorms());
        }

        @Override
        public void write(Fields fields, NormsProducer norms) throws IOException {
          writer.write(fields, norms);
        }

        @Override
        public void close() throws IOException {
          writer.close();
        }
      };
    }
  }

  /**
   * The postings writer reads norms only to bound each block's scores, and queries here have bounds
   * of their own. Calling every doc the shortest keeps Lucene's valid, and saves a read a posting.
   */
  private static final class ShortestNorms extends NormsProducer {
    @Override
    public NumericDocValues getNorms(FieldInfo field) {
      return new DenseValues(Integer.MAX_VALUE) {
        @Override
        protected boolean load(int target) {
          return true;
        }

        @Override
        public long longValue() {
          return 1;
        }
      };
    }

    @Override
    public void checkIntegrity() {}

    @Override
    public void close() {}
  }
}
