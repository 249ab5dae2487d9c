package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.packing.CodedText;
import io.freshet.packing.Vocabulary;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.upkeep.Workspace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The text of a shard's items, which queries see as one document for each. An item that has long
 * fields is stored as two parts, so that an edit of its short fields leaves the long ones alone.
 * Whenever the long part is replaced, so is the short one. Only the writer calls it.
 */
public final class TextIndex {
  /**
   * About 1,000 words, which cost as much to index as all the rest of a change. A replica's own
   * vocabulary decides a text's coded size, so no answer may depend on which fields are long.
   */
  private static final int LEAST_CODED_BYTES_OF_A_LONG_TEXT = 2048;

  /** A field that is so much shorter than the longest stays out, so that its edits spare that. */
  private static final int MOST_TIMES_SHORTER = 3;

  private static final int TEXT_BYTES_PER_CODED_BYTE = 3;

  /**
   * One field of one item.
   *
   * @param key as {@link Layout#key} gives it
   * @param bit stands for the field in {@link #longFields}; with 0 it never counts as long
   */
  public record Text(int key, long bit, ByteBuffer coded, Analysis analysis) {
    private boolean isLong(int longest) {
      return bit != 0
          && coded.remaining()
              >= Math.max(LEAST_CODED_BYTES_OF_A_LONG_TEXT, longest / MOST_TIMES_SHORTER);
    }
  }

  private final Vocabulary vocabulary;
  private final Overlays overlays;
  private final Yardsticks yardsticks = new Yardsticks();
  private final TermIndex wholes;
  private final TermIndex shortParts;
  private final TermIndex longParts;
  private final Column longFields;
  private final Column longestBytes;
  private final Joins joins;

  /**
   * @param cachedBytes the heap for postings that searches have joined
   * @param listener hears of the segments that queries see
   * @param sections is asked at each rewrite how to find an item's section in a {@link DocOrder}
   */
  public TextIndex(
      Workspace space,
      Vocabulary vocabulary,
      Overlays overlays,
      long cachedBytes,
      TermIndex.Listener listener,
      Supplier<IntUnaryOperator> sections) {
    this.vocabulary = vocabulary;
    this.overlays = overlays;
    wholes = new TermIndex(space, "text", yardsticks, listener, sections);
    shortParts = wholes.twin("short-parts");
    longParts = new TermIndex(space, "long-parts", yardsticks, (_, _) -> {}, sections);
    longFields = space.columns().column("long fields");
    longestBytes = space.columns().column("longest text");
    joins = new Joins(shortParts, longParts, cachedBytes);
  }

  public List<TermIndex> indexes() {
    return List.of(wholes, shortParts, longParts);
  }

  /** Of the documents that queries see. */
  public Column locations() {
    return wholes.locations();
  }

  /** The bits of the fields that are in the item's long part; 0 if it is stored whole. */
  public long longFields(int ordinal) {
    return longFields.get(ordinal);
  }

  /** Says what searches usually give each text field, by its {@link Layout#key}. */
  public void weigh(Map<Integer, Float> usual) {
    if (yardsticks.weigh(usual)) {
      yardsticks.revise();
      indexes().forEach(TermIndex::followYardstick);
    }
  }

  /**
   * Opens what {@link #checkpoint} described, or an empty index.
   *
   * @return the items that must be given again, with their long fields if they have none now
   */
  public BitSet open(@Nullable ByteReader saved) throws IOException {
    BitSet lost = wholes.open(saved);
    lost.or(shortParts.open(saved));
    longParts.open(saved).stream()
        .forEach(ordinal -> {
          remove(ordinal);
          lost.set(ordinal);
        });
    return lost;
  }

  public void checkpoint(ByteWriter out) {
    indexes().forEach(index -> index.checkpoint(out));
  }

  /** Replaces all of the item's text, and returns about how many bytes that has. */
  public long replace(int ordinal, Audience audience, List<Text> texts) throws IOException {
    int longest = 0;
    for (Text text : texts) {
      longest = Math.max(longest, text.coded.remaining());
    }
    long bits = 0;
    for (Text text : texts) {
      bits |= text.isLong(longest) ? text.bit : 0;
    }
    if (bits != longFields.get(ordinal)) {
      remove(ordinal);
      longFields.set(ordinal, bits);
    }
    if (bits == 0) {
      return add(wholes, ordinal, audience, texts);
    }
    longestBytes.set(ordinal, longest);
    long apart = bits;
    Map<Boolean, List<Text>> byLength =
        texts.stream().collect(Collectors.partitioningBy(text -> (text.bit & apart) != 0));
    return add(longParts, ordinal, Audience.ALL, requireNonNull(byLength.get(true)))
        + replaceShort(ordinal, audience, requireNonNull(byLength.get(false)));
  }

  /** The same for all but its {@link #longFields}, of which it must have some. */
  public long replaceShort(int ordinal, Audience audience, List<Text> texts) throws IOException {
    return add(shortParts, ordinal, audience, texts);
  }

  /** Whether some of an item's other fields have grown so that they belong in its long part. */
  public boolean outgrow(int ordinal, List<Text> others) {
    int longest = (int) longestBytes.get(ordinal);
    return others.stream().anyMatch(text -> text.isLong(longest));
  }

  private long add(TermIndex index, int ordinal, Audience audience, List<Text> texts)
      throws IOException {
    long bytes = 0;
    for (Text text : texts) {
      bytes += (long) TEXT_BYTES_PER_CODED_BYTE * text.coded.remaining();
    }
    overlays.makeRoom(bytes + texts.size() + 1);
    index.startDocument(ordinal, audience);
    for (Text text : texts) {
      index.addText(text.key, new CodedText(text.coded), vocabulary, text.analysis);
    }
    return bytes;
  }

  public void show(int ordinal, Audience audience) {
    (longFields.get(ordinal) == 0 ? wholes : shortParts).show(ordinal, audience);
  }

  public void remove(int ordinal) {
    if (longFields.get(ordinal) == 0) {
      wholes.remove(ordinal);
    } else {
      shortParts.remove(ordinal);
      longParts.remove(ordinal);
      longFields.set(ordinal, 0);
      longestBytes.set(ordinal, 0);
    }
  }

  /** As {@link TermIndex#stragglers}, of the long parts or of the other documents. */
  public int[] stragglers(boolean ofLongParts, int most) {
    int[] items = (ofLongParts ? longParts : wholes).stragglers(most);
    return ofLongParts || items.length > 0 ? items : shortParts.stragglers(most);
  }

  public FieldLengths sampleLengths(int docs) {
    return yardsticks.lengths(docs);
  }

  /** Every segment that has documents, as queries see it now. */
  public List<SegmentView> view() {
    List<SegmentView> segments = new ArrayList<>(wholes.view());
    segments.addAll(joins.view());
    return segments;
  }
}
