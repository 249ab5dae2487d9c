package io.freshet.search.index;

import static com.google.common.base.Verify.verify;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A record as one Lucene document. Only a visible one has searchable fields. */
record RecordDocument(int ordinal, ItemRecord record) {
  static final String ID = "_id";
  static final String VISIBLE = "_visible";
  private static final String RECORD = "_record";
  private static final org.apache.lucene.document.FieldType TEXT_WITHOUT_POSITIONS =
      new org.apache.lucene.document.FieldType(TextField.TYPE_NOT_STORED);

  static {
    TEXT_WITHOUT_POSITIONS.setIndexOptions(IndexOptions.DOCS_AND_FREQS);
  }

  static @Nullable RecordDocument find(IndexReader reader, ItemId id) throws IOException {
    int doc = findDoc(reader, new Term(ID, new BytesRef(id.utf8())));
    return doc < 0 ? null : read(reader, doc);
  }

  /** The live doc that has a unique term, or -1. */
  static int findDoc(IndexReader reader, Term term) throws IOException {
    for (LeafReaderContext leaf : reader.leaves().reversed()) {
      PostingsEnum docs = leaf.reader().postings(term, PostingsEnum.NONE);
      Bits live = leaf.reader().getLiveDocs();
      while (docs != null && docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        if (live == null || live.get(docs.docID())) {
          return leaf.docBase + docs.docID();
        }
      }
    }
    return -1;
  }

  static RecordDocument read(IndexReader reader, int doc) throws IOException {
    LeafReaderContext leaf = reader.leaves().get(ReaderUtil.subIndex(doc, reader.leaves()));
    BinaryDocValues records = DocValues.getBinary(leaf.reader(), RECORD);
    verify(records.advanceExact(doc - leaf.docBase));
    ByteReader in = new ByteReader(BytesRef.deepCopyOf(records.binaryValue()).bytes);
    return new RecordDocument(
        in.varint32(),
        new ItemRecord(
            ItemId.fromUtf8(in.sized()),
            ItemRecord.Visibility.valueOf(in.string()),
            Row.wrap(in.sized())));
  }

  static Term ordinalTerm(int ordinal) {
    return new Term(IndexFields.ORDINAL, Integer.toString(ordinal));
  }

  Document toLucene(Configuration configuration) {
    Document document = new Document();
    document.add(new StringField(ID, new BytesRef(record.id().utf8()), Field.Store.NO));
    byte[] encoded =
        new ByteWriter(record.row().bytes().length + 64)
            .varint(ordinal)
            .sized(record.id().utf8())
            .string(record.visibility().name())
            .sized(record.row().bytes())
            .toByteArray();
    document.add(new BinaryDocValuesField(RECORD, new BytesRef(encoded)));
    document.add(
        new StringField(IndexFields.ORDINAL, ordinalTerm(ordinal).bytes(), Field.Store.NO));
    document.add(new NumericDocValuesField(IndexFields.ORDINAL, ordinal));
    document.add(
        new NumericDocValuesField(IndexFields.ID_HASH, Integer.toUnsignedLong(record.id().hash())));
    if (record.visibility() == ItemRecord.Visibility.VISIBLE) {
      document.add(new StringField(VISIBLE, VISIBLE, Field.Store.NO));
      for (Cell cell : record.row().cells()) {
        GroupSpec group = configuration.group(cell.group());
        if (group != null && cell.fields() != null) {
          @Nullable Object[] values = cell.fields().toArray(group.fieldSlots());
          for (FieldSpec field : group.fields()) {
            Object value = values[field.id()];
            if (value != null && field.indexed()) {
              add(document, IndexFields.name(new FieldRef(group.id(), field.id())), field, value);
            }
          }
        }
      }
    }
    return document;
  }

  private static void add(Document document, String name, FieldSpec field, Object value) {
    switch (field.type()) {
      case TEXT ->
          document.add(
              new Field(
                  name,
                  (String) value,
                  field.phrases() ? TextField.TYPE_NOT_STORED : TEXT_WITHOUT_POSITIONS));
      case KEYWORD -> {
        for (Object keyword : value instanceof List<?> list ? list : List.of(value)) {
          document.add(new KeywordField(name, (String) keyword, Field.Store.NO));
        }
      }
      case LONG, DOUBLE, BOOLEAN, TIMESTAMP -> {
        document.add(new LongPoint(name, IndexFields.toLong(value)));
        document.add(new NumericDocValuesField(name, IndexFields.toLong(value)));
      }
      case VECTOR, JSON -> {}
    }
  }
}
