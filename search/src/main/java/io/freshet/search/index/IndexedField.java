package io.freshet.search.index;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Language;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.text.Stemmer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All that an index needs to know of a field, and keeps of the configuration. */
record IndexedField(
    FieldRef ref, FieldType type, boolean phrases, @Nullable Language language, boolean many) {
  private static final int PHRASES = 1;
  private static final int LANGUAGE = 2;
  private static final int MANY = 32;

  static List<IndexedField> of(Configuration configuration) {
    List<IndexedField> fields = new ArrayList<>();
    for (GroupSpec group : configuration.groups()) {
      for (FieldSpec field : group.fields()) {
        if (field.indexed() && field.type() != FieldType.JSON) {
          fields.add(
              new IndexedField(
                  new FieldRef(group.id(), field.id()),
                  field.type(),
                  field.phrases(),
                  field.language(),
                  group.many()));
        }
      }
    }
    return fields;
  }

  static IndexedField readFrom(ByteReader in) {
    FieldRef ref = new FieldRef(in.varint32(), in.varint32());
    FieldType type = FieldType.valueOf(in.string());
    int flags = in.varint32();
    return new IndexedField(
        ref,
        type,
        (flags & PHRASES) != 0,
        (flags & LANGUAGE) == 0 ? null : Language.valueOf(in.string()),
        (flags & MANY) != 0);
  }

  void writeTo(ByteWriter out) {
    out.varint(ref.group()).varint(ref.field()).string(type.name());
    out.varint((phrases ? PHRASES : 0) | (language == null ? 0 : LANGUAGE) | (many ? MANY : 0));
    if (language != null) {
      out.string(language.name());
    }
  }

  boolean isText() {
    return type == FieldType.TEXT;
  }

  @Nullable Stemmer stemmer() {
    return language == null ? null : Stemmer.of(language);
  }

  String name() {
    return IndexFields.name(ref);
  }

  /** What {@link Layout} calls it. */
  int key() {
    return Layout.key(ref.group(), ref.field());
  }

  /** By key, what a word earns in each text field unless a search says otherwise. */
  static Map<Integer, Float> weights(Configuration configuration) {
    Map<Integer, Float> weights = new TreeMap<>();
    for (GroupSpec group : configuration.groups()) {
      for (FieldSpec field : group.fields()) {
        if (field.indexed() && field.type() == FieldType.TEXT) {
          weights.put(Layout.key(group.id(), field.id()), field.weight());
        }
      }
    }
    return weights;
  }
}
