package io.freshet.search.index;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.index.terms.TermField;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.IndexOptions;

/** All that an index needs to know of a field, and keeps of the configuration. */
record IndexedField(FieldRef ref, FieldType type, boolean phrases) {
  static List<IndexedField> of(Configuration configuration) {
    List<IndexedField> fields = new ArrayList<>();
    for (GroupSpec group : configuration.groups()) {
      for (FieldSpec field : group.fields()) {
        if (field.indexed() && field.type() != FieldType.JSON) {
          fields.add(
              new IndexedField(
                  new FieldRef(group.id(), field.id()), field.type(), field.phrases()));
        }
      }
    }
    return fields;
  }

  static IndexedField readFrom(ByteReader in) {
    return new IndexedField(
        new FieldRef(in.varint32(), in.varint32()),
        FieldType.valueOf(in.string()),
        in.varint() == 1);
  }

  void writeTo(ByteWriter out) {
    out.varint(ref.group()).varint(ref.field()).string(type.name()).varint(phrases ? 1 : 0);
  }

  String name() {
    return IndexFields.name(ref);
  }

  TermField asText() {
    return new TermField(
        name(), phrases ? IndexOptions.DOCS_AND_FREQS_AND_POSITIONS : IndexOptions.DOCS_AND_FREQS);
  }
}
