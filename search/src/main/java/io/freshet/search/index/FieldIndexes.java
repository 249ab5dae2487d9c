package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldType;
import io.freshet.packing.CodedText;
import io.freshet.packing.Vocabulary;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.terms.Audience;
import io.freshet.search.index.terms.FieldLengths;
import io.freshet.search.index.terms.Overlays;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermIndex;
import io.freshet.search.index.terms.TextIndex;
import io.freshet.search.index.text.WordAnalysis;
import io.freshet.search.index.text.WordSplitter;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.Workspace;
import io.freshet.search.vector.VectorIndex;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends each changed value to the one structure that holds its field. All of an item's text is one
 * document, so that a query scores its fields together; every item that is not deleted has one.
 */
final class FieldIndexes implements Closeable {
  /** The fields at one moment. */
  record View(
      List<SegmentView> text,
      ImmutableIntArray textFields,
      Column textLocations,
      ImmutableMap<FieldRef, NumberColumn> numbers,
      ImmutableMap<FieldRef, ChangedItems> movedPoints,
      ImmutableMap<FieldRef, KeywordIndex.View> keywords,
      PendingGroups.View pending,
      FilterCache.View filters,
      ForeignDocs foreign) {}

  /** Takes a field's new value. */
  private interface Setter {
    void set(int ordinal, Fields.Slices group) throws IOException;
  }

  /** How much of an item's text must be indexed again. Each includes those before it. */
  enum TextChange {
    NONE,
    SHORT_FIELDS,
    ALL
  }

  private record Text(int id, int key, long bit, WordAnalysis analysis) {}

  private record Other(int id, Setter setter) {}

  /** What one group indexes. */
  private static final class Group {
    final List<Text> texts = new ArrayList<>();
    final List<Other> others = new ArrayList<>();

    /** Those that a change of the group is likely to write. */
    Column[] columns = {};

    int slots;

    /** Whether it has text beside these long fields. */
    boolean hasTextBeside(long longFields) {
      for (Text field : texts) {
        if ((field.bit() & longFields) == 0) {
          return true;
        }
      }
      return false;
    }

    void writes(Column column) {
      columns = ObjectArrays.concat(columns, column);
    }
  }

  /** A few milliseconds of work. */
  private static final int STRAGGLERS_AT_A_TIME = 256;

  private static final int STRAGGLERS_BYTES_AT_A_TIME = 1 << 20;
  private static final int DOCS_SAMPLED_FOR_SIZES = 200;

  /** By their numbers in the column of hidden items. */
  private static final List<Audience> AUDIENCES =
      List.of(Audience.ALL, Audience.PRIVILEGED, Audience.NONE);

  final PendingGroups pending;

  private final Workspace space;
  private final VectorIndex vectors;
  private final Vocabulary vocabulary;
  private final Column hidden;
  private final TextIndex text;
  private final List<TermIndex> termIndexes = new ArrayList<>();
  private final Overlays overlays;
  private final Map<FieldRef, IndexedField> fields = new LinkedHashMap<>();

  /** By id. A group that indexes nothing may be missing at the end. */
  private final List<Group> groups = new ArrayList<>();

  private final Map<FieldRef, KeywordIndex> keywords = new LinkedHashMap<>();
  private final FilterCache filters;
  private final Sections sections;
  private final ForeignDocs foreign = new ForeignDocs();
  private final WordSplitter splitter = new WordSplitter();
  private final Map<WordAnalysis, WordAnalysis> analyses = new LinkedHashMap<>();
  private final Map<FieldRef, NumberColumn> numbers = new LinkedHashMap<>();
  private final Map<FieldRef, PointColumn> points = new LinkedHashMap<>();
  private ImmutableMap<FieldRef, NumberColumn> numbersOfViews = ImmutableMap.of();
  private int[] textGroups = {};
  private int owner;
  private ImmutableIntArray textFields = ImmutableIntArray.of();

  FieldIndexes(
      Workspace space,
      VectorIndex vectors,
      Vocabulary vocabulary,
      PendingGroups pending,
      long overlayBudget) {
    this.vocabulary = vocabulary;
    overlays = new Overlays(termIndexes, overlayBudget);
    this.space = space;
    this.vectors = vectors;
    this.pending = pending;
    hidden = space.columns().column("hidden");
    filters = new FilterCache(space.columns());
    sections = new Sections(space.columns(), keywords.values(), filters);
    text =
        new TextIndex(
            space, vocabulary, overlays, overlayBudget / 2, filters::rewritten, sections::choose);
    termIndexes.addAll(text.indexes());
  }

  /** Opens what {@link #checkpoint} described, if anything, and refills the overlays. */
  void open(@Nullable ByteReader saved, Configuration configuration, RecordStore records)
      throws IOException {
    text.weigh(IndexedField.weights(configuration));
    BitSet lostText = text.open(saved);
    hidden.forEachUsedStretch(this::hideDocuments);
    for (int left = saved == null ? 0 : saved.varint32(); left > 0; left--) {
      IndexedField field = IndexedField.readFrom(requireNonNull(saved));
      FieldRef ref = field.ref();
      records.readEach(
          add(field, saved),
          new int[] {ref.group()},
          (ordinal, record) -> set(ordinal, ref, record.value(ref.group())));
    }
    records.readEach(
        lostText,
        textGroups,
        (ordinal, record) -> indexText(ordinal, TextChange.SHORT_FIELDS, record::codedValue));
  }

  private void hideDocuments(int first, long[] audiences, int count) {
    for (int i = 0; i < count; i++) {
      if (audiences[i] != 0 && hasDocument(first + i)) {
        text.show(first + i, AUDIENCES.get((int) audiences[i]));
      }
    }
  }

  /** Names the filters that searches have been using, for {@link #prepareFor}. */
  byte[] usedFilters() {
    return UsedFilters.write(filters.keptTests(), space.columns());
  }

  /** Finds at once what those searches will want. Call it once, before any view. */
  void prepareFor(byte[] usedFilters, long nowNanos) {
    List<ColumnTest> tests =
        new ArrayList<>(UsedFilters.read(usedFilters, space.columns(), numbers.values()));
    tests.addAll(sections.guessFilters(tests));
    filters.keepAtOnce(tests, text, nowNanos);
    vectors.divideAtOnceBy(sections.filtered());
  }

  void checkpoint(ByteWriter out) {
    text.checkpoint(out);
    out.varint(fields.size());
    for (IndexedField field : fields.values()) {
      field.writeTo(out);
      KeywordIndex keyword = keywords.get(field.ref());
      if (keyword != null) {
        keyword.checkpoint(out);
      }
    }
  }

  void nameFiles(NamedFiles named) {
    termIndexes.forEach(index -> index.nameFiles(named));
  }

  /** Starts to index the fields that are new. No item has a value for them yet. */
  void extendTo(Configuration configuration) throws IOException {
    owner = configuration.owner();
    pending.follow(FirstPasses.of(configuration), group -> !lacksFields(configuration, group));
    text.weigh(IndexedField.weights(configuration));
    for (IndexedField field : IndexedField.of(configuration)) {
      if (!fields.containsKey(field.ref())) {
        add(field, null);
      }
    }
  }

  /** Whether the group has indexed fields, and this index has none of them yet. */
  private boolean lacksFields(Configuration configuration, int group) {
    return fields.keySet().stream().noneMatch(field -> field.group() == group)
        && IndexedField.of(configuration).stream().anyMatch(field -> field.ref().group() == group);
  }

  /**
   * Empties the fields that another configuration lacks or indexes differently, and leaves them out
   * of every checkpoint from now on. So the index must be opened anew before it is used.
   *
   * @return the fields of that configuration that hold no value yet, other than text
   */
  List<FieldRef> keepOnly(Configuration next) throws IOException {
    Set<IndexedField> held = new LinkedHashSet<>(fields.values());
    Set<IndexedField> wanted = new LinkedHashSet<>(IndexedField.of(next));
    if (Sets.symmetricDifference(held, wanted).stream().anyMatch(IndexedField::isText)) {
      IntStream.range(0, space.columns().items()).forEach(text::remove);
    }
    for (IndexedField field : Sets.difference(held, wanted)) {
      for (int ordinal = 0; !field.isText() && ordinal < space.columns().items(); ordinal++) {
        set(ordinal, field.ref(), null);
      }
      fields.remove(field.ref());
    }
    return Sets.difference(wanted, held).stream()
        .filter(field -> !field.isText())
        .map(IndexedField::ref)
        .toList();
  }

  boolean hasDocument(int ordinal) {
    return text.locations().get(ordinal) != 0;
  }

  /** Indexes one field of a group's value, unless it is text. */
  void set(int ordinal, FieldRef ref, @Nullable Fields value) throws IOException {
    Group group = groups.get(ref.group());
    for (Other field : group.others) {
      if (field.id() == ref.field()) {
        field.setter().set(ordinal, slices(value, group));
      }
    }
  }

  /** Returns the items whose values must be given again. */
  private BitSet add(IndexedField field, @Nullable ByteReader saved) throws IOException {
    FieldRef ref = field.ref();
    int id = ref.field();
    fields.put(ref, field);
    while (groups.size() <= ref.group()) {
      groups.add(new Group());
    }
    Group group = groups.get(ref.group());
    group.slots = Math.max(group.slots, ref.field() + 1);
    switch (field.type()) {
      case TEXT -> {
        if (group.texts.isEmpty()) {
          textGroups = Ints.concat(textGroups, new int[] {ref.group()});
          group.writes(text.locations());
        }
        WordAnalysis analysis =
            analyses.computeIfAbsent(new WordAnalysis(splitter, field.stemmer()), same -> same);
        long bit = textFields.length() < Long.SIZE ? 1L << textFields.length() : 0;
        group.texts.add(new Text(ref.field(), field.key(), bit, analysis));
        textFields = ImmutableIntArray.builder().addAll(textFields).add(field.key()).build();
      }
      case VECTOR -> {
        group.others.add(
            new Other(id, (item, value) -> vectors.put(ref, item, (float[]) value.get(id))));
        group.writes(vectors.locations(ref));
        return saved == null ? new BitSet() : vectors.lost(ref);
      }
      case KEYWORD -> {
        KeywordIndex keyword = addKeywords(field, group);
        group.others.add(
            new Other(id, (item, value) -> setKeywords(keyword, item, value.strings(id))));
        return keyword.open(saved);
      }
      case GEO_POINT -> {
        NumberColumn number = addNumbers(ref);
        PointColumn point = new PointColumn(space.columns(), number);
        points.put(ref, point);
        group.others.add(new Other(id, (item, value) -> point.set(item, value.get(id))));
        group.writes(number.columns().getFirst());
      }
      default -> {
        if (field.many()) {
          return addNumberList(field, group).open(saved);
        }
        NumberColumn number = addNumbers(ref);
        group.others.add(new Other(id, (item, value) -> number.set(item, value.get(id))));
        group.writes(number.columns().getFirst());
      }
    }
    return new BitSet();
  }

  private KeywordIndex addKeywords(IndexedField field, Group group) {
    KeywordIndex keyword = new KeywordIndex(space, overlays, field.name());
    keywords.put(field.ref(), keyword);
    termIndexes.add(keyword.rare);
    group.writes(keyword.masks);
    group.writes(keyword.rare.locations());
    return keyword;
  }

  private NumberColumn addNumbers(FieldRef ref) {
    NumberColumn number = new NumberColumn(space.columns(), IndexFields.name(ref));
    numbers.put(ref, number);
    return number;
  }

  private KeywordIndex addNumberList(IndexedField field, Group group) {
    int id = field.ref().field();
    KeywordIndex each = addKeywords(field, group);
    NumberColumn lowest = addNumbers(NumberLists.end(field.ref(), false));
    NumberColumn highest = addNumbers(NumberLists.end(field.ref(), true));
    Setter setter =
        (item, value) -> {
          long[] list = NumberLists.of(value.get(id));
          setKeywords(each, item, NumberLists.asKeywords(list));
          lowest.set(item, list.length == 0 ? null : list[0]);
          highest.set(item, list.length == 0 ? null : list[list.length - 1]);
        };
    group.others.add(new Other(id, setter));
    return each;
  }

  private void setKeywords(KeywordIndex field, int ordinal, Fields.Strings values)
      throws IOException {
    long before = field.masks.get(ordinal);
    field.set(ordinal, values);
    if (field.masks.get(ordinal) != before) {
      vectors.noteChanged(field.masks, ordinal);
    }
  }

  int[] textGroups() {
    return textGroups;
  }

  /** Those that an edit of the item's short text reads. */
  int[] shortTextGroups(int ordinal) {
    long longFields = text.longFields(ordinal);
    return longFields == 0
        ? textGroups
        : Arrays.stream(textGroups)
            .filter(id -> groups.get(id).hasTextBeside(longFields))
            .toArray();
  }

  /** Reads the columns that a change of a group may write, and returns a sum that means nothing. */
  long touch(int ordinal, int group) {
    long sum = 0;
    if (group < groups.size()) {
      for (Column column : groups.get(group).columns) {
        sum += column.touch(ordinal);
      }
    }
    return sum;
  }

  boolean hasText(int group) {
    return group < groups.size() && !groups.get(group).texts.isEmpty();
  }

  /** Indexes a group's value, except its text, whatever it was before. */
  void set(int ordinal, int groupId, @Nullable Fields value) throws IOException {
    if (groupId < groups.size()) {
      Group group = groups.get(groupId);
      Fields.Slices now = slices(value, group);
      for (Other field : group.others) {
        field.setter().set(ordinal, now);
      }
    }
  }

  /**
   * Indexes the change of a group that has text, except in its text. Returns how that changed.
   *
   * @param before coded, like {@code codedAfter}
   */
  TextChange change(
      int ordinal,
      int groupId,
      @Nullable Fields before,
      @Nullable Fields after,
      @Nullable Fields codedAfter)
      throws IOException {
    Group group = groups.get(groupId);
    Fields.Slices old = slices(before, group);
    Fields.Slices now = slices(codedAfter, group);
    for (Other field : group.others) {
      if (!now.isSame(field.id(), old)) {
        field.setter().set(ordinal, slices(after, group));
      }
    }
    TextChange change = TextChange.NONE;
    for (Text field : group.texts) {
      if (!isSameText(old.utf8(field.id()), now.utf8(field.id()))) {
        if ((text.longFields(ordinal) & field.bit()) != 0) {
          return TextChange.ALL;
        }
        change = TextChange.SHORT_FIELDS;
      }
    }
    return change;
  }

  private boolean isSameText(@Nullable ByteBuffer one, @Nullable ByteBuffer other) {
    if (one == null || other == null) {
      return one == null && other == null;
    }
    return new CodedText(one).isSame(new CodedText(other), vocabulary);
  }

  private static Fields.Slices slices(@Nullable Fields value, Group group) {
    return (value == null ? Fields.EMPTY : value).slices(group.slots);
  }

  /**
   * Replaces the item's text document, and returns about how many bytes it indexed.
   *
   * @param values coded, by group
   */
  long indexText(int ordinal, TextChange change, IntFunction<@Nullable Fields> values)
      throws IOException {
    long kept = change == TextChange.ALL ? 0 : text.longFields(ordinal);
    if (kept != 0) {
      List<TextIndex.Text> others = textsBeside(kept, values);
      if (!text.outgrow(ordinal, others)) {
        return text.replaceShort(ordinal, audience(ordinal), others);
      }
    }
    return text.replace(ordinal, audience(ordinal), textsBeside(0, values));
  }

  private List<TextIndex.Text> textsBeside(long longFields, IntFunction<@Nullable Fields> values) {
    List<TextIndex.Text> texts = new ArrayList<>();
    for (int id : textGroups) {
      Group group = groups.get(id);
      Fields value = group.hasTextBeside(longFields) ? values.apply(id) : null;
      if (value == null) {
        continue;
      }
      Fields.Slices slices = slices(value, group);
      for (Text field : group.texts) {
        ByteBuffer coded = slices.utf8(field.id());
        if (coded != null && (field.bit() & longFields) == 0) {
          texts.add(new TextIndex.Text(field.key(), field.bit(), coded, field.analysis()));
        }
      }
    }
    return texts;
  }

  /** Hides or shows an item that has a text document. */
  void setAudienceOf(int ordinal, ItemRecord record) {
    Audience audience =
        record.visibility() == ItemRecord.Visibility.VISIBLE
            ? Audience.ALL
            : record.exists(owner) ? Audience.PRIVILEGED : Audience.NONE;
    hidden.set(ordinal, AUDIENCES.indexOf(audience));
    text.show(ordinal, audience);
  }

  /** Takes the item out of every index. */
  void remove(int ordinal) throws IOException {
    for (Group group : groups) {
      for (Other field : group.others) {
        field.setter().set(ordinal, slices(null, group));
      }
    }
    pending.remove(ordinal);
    hidden.set(ordinal, 0);
    text.remove(ordinal);
  }

  private Audience audience(int ordinal) {
    return AUDIENCES.get((int) hidden.get(ordinal));
  }

  /**
   * @param overlayBudget what the open overlays may hold together
   */
  void upkeep(long nowNanos, long overlayBudget, RecordStore records) throws IOException {
    long bytes = 0;
    for (TextChange part : List.of(TextChange.SHORT_FIELDS, TextChange.ALL)) {
      int[] stragglers = text.stragglers(part == TextChange.ALL, STRAGGLERS_AT_A_TIME);
      for (int ordinal : stragglers) {
        records.willRead(ordinal, shortTextGroups(ordinal));
      }
      records.prefetch();
      for (int ordinal : stragglers) {
        if (bytes < STRAGGLERS_BYTES_AT_A_TIME) {
          bytes += indexText(ordinal, part, records.latest(ordinal)::codedValue);
        }
      }
    }
    vectors.upkeep(nowNanos);
    for (TermIndex index : termIndexes) {
      // Only text is worth it, and only its stragglers are given again.
      index.upkeep(
          nowNanos, text.indexes().contains(index) ? Overlays.RESTING_BUDGETS * overlayBudget : 0);
    }
    overlays.limitTo(overlayBudget);
    filters.want(sections.guessFilters(filters.keptTests()));
    filters.upkeep(nowNanos, text, overlayBudget);
    vectors.divideBy(sections.filtered());
  }

  /** The heap that it takes for its items, beside the overlays. */
  long bytes() {
    return termIndexes.stream().mapToLong(TermIndex::bytes).sum();
  }

  /** What each field's index takes. The text fields share one, in proportion to their words. */
  Map<FieldRef, Long> bytesByField() {
    FieldLengths lengths = text.sampleLengths(DOCS_SAMPLED_FOR_SIZES);
    long textBytes = text.indexes().stream().mapToLong(TermIndex::storedBytes).sum();
    long words = Math.max(1, lengths.fields().stream().mapToLong(lengths::words).sum());
    return Maps.toMap(
        fields.keySet(),
        ref -> {
          IndexedField field = requireNonNull(fields.get(ref));
          return switch (keywords.containsKey(ref) ? FieldType.KEYWORD : field.type()) {
            case TEXT -> (long) ((double) textBytes * lengths.words(field.key()) / words);
            case VECTOR -> vectors.storedBytes(ref);
            case KEYWORD -> {
              KeywordIndex keyword = requireNonNull(keywords.get(ref));
              yield keyword.masks.bytes() + keyword.rare.storedBytes();
            }
            default ->
                requireNonNull(numbers.get(ref)).columns().stream().mapToLong(Column::bytes).sum();
          };
        });
  }

  long rewrites() {
    return termIndexes.stream().mapToLong(TermIndex::rewrites).sum()
        + vectors.rewrites()
        + filters.added()
        + pending.sweepSteps();
  }

  View view() {
    if (numbersOfViews.size() < numbers.size()) {
      numbersOfViews = ImmutableMap.copyOf(numbers);
    }
    return new View(
        text.view(),
        textFields,
        text.locations(),
        numbersOfViews,
        ImmutableMap.copyOf(Maps.transformValues(points, PointColumn::view)),
        ImmutableMap.copyOf(Maps.transformValues(keywords, KeywordIndex::view)),
        pending.view(),
        filters.view(text),
        foreign);
  }

  Stream<Path> files() {
    return termIndexes.stream().flatMap(TermIndex::files);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(termIndexes);
  }
}
