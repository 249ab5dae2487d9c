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

  /** It starts without the lexicon if that is a large part of what filled this one. */
  Overlay successorWhenFull() {
    return next(lexicon.bytes() < bytes(0) / 4, /* sameRoom= */ true);
  }

  /**
   * An empty overlay that need not learn the same words again.
   *
   * @param sameRoom whether it starts with room for about as much as this one holds
   */
  Overlay successor(boolean sameRoom) {
    return next(/* inherits= */ true, sameRoom);
  }

  private Overlay next(boolean inherits, boolean sameRoom) {
    Overlay next =
        inherits && lexicon.bytes() < MAX_INHERITED_BYTES ? new Overlay(lexicon) : new Overlay();
    if (sameRoom) {
      fields.forEach(
          (name, held) -> next.fields.put(name, new OverlayField(held.field, next.lexicon, held)));
    }
    return next;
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
