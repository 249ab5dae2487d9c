package io.freshet.search.index.terms;

import java.util.HashMap;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;

/** A field as Lucene knows it. One that has frequencies has norms too. */
public record TermField(String name, IndexOptions options) {
  boolean hasFrequencies() {
    return options == IndexOptions.DOCS_AND_FREQS || hasPositions();
  }

  boolean hasPositions() {
    return options == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
  }

  public FieldInfo describe(int number, DocValuesType docValues) {
    return new FieldInfo(
        name,
        number,
        /* storeTermVector= */ false,
        /* omitNorms= */ options == IndexOptions.DOCS,
        /* storePayloads= */ false,
        options,
        docValues,
        DocValuesSkipIndexType.NONE,
        -1,
        new HashMap<>(),
        0,
        0,
        0,
        0,
        VectorEncoding.FLOAT32,
        VectorSimilarityFunction.EUCLIDEAN,
        /* softDeletesField= */ false,
        /* isParentField= */ false);
  }
}
