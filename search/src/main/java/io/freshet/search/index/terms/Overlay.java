package io.freshet.search.index.terms;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReader;

/** Postings on the heap, to which documents are only added. */
final class Overlay implements Segment.Postings {
  private static final int BYTES_PER_DOC = 8;

  private final Map<String, OverlayField> fields = new LinkedHashMap<>();

  /** An empty overlay with room for about as much as this one holds. */
  Overlay successor() {
    Overlay next = new Overlay();
    fields.forEach((name, held) -> next.fields.put(name, new OverlayField(held.field, held)));
    return next;
  }

  void index(int doc, TermField field, Consumer<OverlayField> terms) {
    OverlayField target = fields.get(field.name());
    if (target == null) {
      target = new OverlayField(field, null);
      fields.put(field.name(), target);
    }
    target.start(doc);
    terms.accept(target);
    target.finish();
  }

  long bytes(int maxDoc) {
    long bytes = (long) maxDoc * BYTES_PER_DOC;
    for (OverlayField field : fields.values()) {
      bytes += field.bytes();
    }
    return bytes;
  }

  @Override
  public LeafReader reader(int maxDoc) {
    Map<String, OverlayTerms> frozen = new HashMap<>();
    fields.forEach((name, field) -> {
      OverlayTerms terms = field.freeze(maxDoc);
      if (terms != null) {
        frozen.put(name, terms);
      }
    });
    return new OverlayReader(frozen, maxDoc);
  }
}
