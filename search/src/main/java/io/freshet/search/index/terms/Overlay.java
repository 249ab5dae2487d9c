package io.freshet.search.index.terms;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReader;

/** Postings on the heap, to which documents are only added. */
final class Overlay implements Segment.Postings {
  private static final int BYTES_PER_DOC = 8;

  /** A lexicon is handed on only up to this size, since it never forgets a term. */
  private static final int MAX_INHERITED_BYTES = 12 << 20;

  /**
   * A field takes room for every term of its lexicon, also those that only other fields have. So
   * the fields after these have a lexicon each.
   */
  private static final int FIELDS_SHARING_A_LEXICON = 8;

  /** Its batches, and its arrays at their first size. */
  private static final int BYTES_PER_FIELD = 5000;

  private final Lexicon lexicon;
  private final List<Lexicon> ownLexicons = new ArrayList<>();
  private final Map<String, OverlayField> fields = new LinkedHashMap<>();

  Overlay() {
    this(new Lexicon());
  }

  private Overlay(Lexicon lexicon) {
    this.lexicon = lexicon;
  }

  /** It starts without the lexicon if that is a large part of what filled this one. */
  Overlay successorWhenFull() {
    boolean mostlyPostings = lexicon.bytes() < bytes(0) / 4;
    return next(mostlyPostings, /* sameRoom= */ lexicon.bytes() < MAX_INHERITED_BYTES);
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
    fields.values().forEach(OverlayField::finish);
    ownLexicons.forEach(Lexicon::forgetRuns);
    if (!next.lexicon.equals(lexicon)) {
      lexicon.forgetRuns();
    }
    if (sameRoom) {
      fields.values().stream()
          .limit(FIELDS_SHARING_A_LEXICON)
          // Spare room is not counted, and a shard may have hundreds of keyword indexes.
          .filter(held -> held.field.hasFrequencies())
          .forEach(held ->
              next.fields.put(held.field.name(), new OverlayField(held.field, next.lexicon, held)));
    }
    return next;
  }

  OverlayField field(TermField field) {
    OverlayField known = fields.get(field.name());
    if (known == null) {
      boolean shares = fields.size() < FIELDS_SHARING_A_LEXICON;
      if (!shares) {
        ownLexicons.add(new Lexicon());
      }
      known = new OverlayField(field, shares ? lexicon : ownLexicons.getLast(), null);
      fields.put(field.name(), known);
    }
    return known;
  }

  /** Whether it holds no more than a new one. */
  boolean isBlank() {
    return fields.isEmpty() && lexicon.size() == 0;
  }

  /** A field keeps a norm for each doc up to its last. The first few fields' do not matter. */
  static long mostBytesToOpen(int fields, int maxDoc) {
    return (long) Math.max(0, fields - FIELDS_SHARING_A_LEXICON) * (BYTES_PER_FIELD + maxDoc);
  }

  long bytes(int maxDoc) {
    long bytes = lexicon.bytes() + (long) maxDoc * BYTES_PER_DOC;
    for (OverlayField field : fields.values()) {
      bytes += field.bytes();
    }
    for (Lexicon own : ownLexicons) {
      bytes += BYTES_PER_FIELD + own.bytes();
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
