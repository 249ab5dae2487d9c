package io.freshet.search.index.terms;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.lucene.index.LeafReader;

/** Postings on the heap, to which documents are only added. */
final class Overlay implements Segment.Postings {
  private static final int BYTES_PER_DOC = 8;

  /** A lexicon is handed on only up to this size, since it never forgets a term. */
  private static final int MAX_INHERITED_BYTES = 12 << 20;

  private final Lexicon lexicon;
  private final Map<String, OverlayField> fields = new LinkedHashMap<>();

  Overlay() {
    this(new Lexicon());
  }

  private Overlay(Lexicon lexicon) {
    this.lexicon = lexicon;
  }

  /**
   * An empty overlay with room for about as much as this full one holds. It starts without the
   * lexicon if that is a large part of what filled this one.
   */
  Overlay successorWhenFull() {
    Overlay next = lexicon.bytes() < bytes(0) / 4 ? successor() : new Overlay();
    fields.forEach(
        (name, held) -> next.fields.put(name, new OverlayField(held.field, next.lexicon, held)));
    return next;
  }

  /** An empty overlay that need not learn the same words again. */
  Overlay successor() {
    return lexicon.bytes() < MAX_INHERITED_BYTES ? new Overlay(lexicon) : new Overlay();
  }

  OverlayField field(TermField field) {
    OverlayField known = fields.get(field.name());
    if (known == null) {
      known = new OverlayField(field, lexicon, null);
      fields.put(field.name(), known);
    }
    return known;
  }

  long bytes(int maxDoc) {
    long bytes = lexicon.bytes() + (long) maxDoc * BYTES_PER_DOC;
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
