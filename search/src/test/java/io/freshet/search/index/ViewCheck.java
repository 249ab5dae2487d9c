package io.freshet.search.index;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.BestOfTerms;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.vector.Boosting;
import io.freshet.search.vector.Only;
import io.freshet.search.vector.VectorScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.index.TermsEnum.SeekStatus;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/** Compares everything that a view offers with the model at the same sequence. */
record ViewCheck(SearchView view, ModelShard.State state) {
  /**
   * @param docs by leaf
   */
  private record Case(String name, IntFunction<DocSet> docs, Predicate<ItemRecord> matches) {}

  void run(ModelShard draws) throws IOException {
    assertThat(view.sequence()).isEqualTo(state.sequence());
    assertThat(view.get(ItemId.of("never written"))).isNull();
    state
        .records()
        .forEach((id, record) -> assertThat(view.get(id)).isEqualTo(ModelShard.served(record)));
    check(new Case("everything", _ -> DocSets.EVERY, _ -> true)).forEach(this::checkItem);
    checkVectors();
    List<Case> cases = cases(draws);
    for (Case one : cases) {
      check(one);
      Case other = cases.get(draws.skewed(cases.size()));
      check(both(one, other));
      check(both(other, not(one)));
    }
  }

  private static Case both(Case one, Case other) {
    return new Case(
        one.name() + " and " + other.name(),
        leaf -> DocSets.all(List.of(one.docs().apply(leaf), other.docs().apply(leaf))),
        one.matches().and(other.matches()));
  }

  private static Case not(Case one) {
    return new Case(
        "not " + one.name(), leaf -> DocSets.not(one.docs().apply(leaf)), one.matches().negate());
  }

  private List<Case> cases(ModelShard draws) {
    String word = draws.word();
    String next = draws.word();
    long min = draws.number();
    long max = draws.number();
    List<Case> cases = new ArrayList<>();
    cases.add(
        new Case(
            "word " + word,
            leaf -> requireNonNullElse(dictionary(leaf).find(new Term(word)), DocSets.NONE),
            record -> text(record).contains(" " + word + " ")));
    cases.add(
        new Case(
            "prefix " + word,
            leaf -> completions(word, leaf),
            record -> text(record).contains(" " + word)));
    cases.add(
        filter(
            ItemFilter.numberRange(ModelShard.VIEWS, min, max),
            r -> value(r, ModelShard.VIEWS) instanceof Long views && views >= min && views <= max));
    cases.add(
        filter(
            ItemFilter.numberRange(ModelShard.SCORE, IndexFields.toLong(-0.5), Long.MAX_VALUE),
            r -> value(r, ModelShard.SCORE) instanceof Double score && score >= -0.5));
    List<ItemId> ids = List.of(ItemId.of("item-1"), ItemId.of("item-" + draws.skewed(999)));
    cases.add(filter(ItemFilter.idIn(ids), record -> ids.contains(record.id())));
    Map<FieldRef, List<String>> wanted = new LinkedHashMap<>();
    wanted.put(ModelShard.TAGS, List.of(word, next, "w399"));
    wanted.put(ModelShard.CREATOR, List.of("c" + draws.skewed(300)));
    wanted.put(ModelShard.STATE, List.of("s" + draws.skewed(4)));
    wanted.forEach((field, values) -> {
      String from = values.getFirst();
      cases.add(keywordCase(ItemFilter.keywordIn(field, values), field, values::contains));
      cases.add(keywordCase(ItemFilter.keywordRange(field, null, null), field, _ -> true));
      cases.add(
          keywordCase(
              ItemFilter.keywordRange(
                  field, new ItemFilter.Bound(from, false), new ItemFilter.Bound(from + "5", true)),
              field,
              held -> held.compareTo(from) > 0 && held.compareTo(from + "5") <= 0));
    });
    return cases;
  }

  private Dictionary dictionary(int leaf) {
    return view.segments().get(leaf).dictionary();
  }

  private DocSet completions(String prefix, int leaf) {
    BestOfTerms.Builder found =
        new BestOfTerms.Builder(
            view.segments().get(leaf).maxDoc(), view.segments().get(leaf).maxDoc());
    TermCursor terms = dictionary(leaf).terms();
    BytesRef term = terms.seekCeil(new BytesRef(prefix)) == SeekStatus.END ? null : terms.term();
    for (; term != null && term.utf8ToString().startsWith(prefix); term = terms.next()) {
      found.add(terms.postings());
    }
    return Objects.requireNonNullElse(found.build(), DocSets.NONE);
  }

  private Case filter(ItemFilter filter, Predicate<ItemRecord> matches) {
    return new Case(
        filter.getClass().getName(), leaf -> view.passing(filter, () -> {})[leaf], matches);
  }

  private Case keywordCase(ItemFilter filter, FieldRef field, Predicate<String> accepts) {
    return filter(filter, record -> keywords(record, field).stream().anyMatch(accepts));
  }

  /** Reads the docs one by one and, where it can, as windows. Returns the items' ordinals. */
  private List<Integer> check(Case one) {
    List<Integer> found = new ArrayList<>();
    for (int leaf = 0; leaf < view.segments().size(); leaf++) {
      SegmentView segment = view.segments().get(leaf);
      DocSet docs = DocSets.all(List.of(segment.docs(), one.docs().apply(leaf)));
      int[] held = IntStream.range(0, segment.maxDoc()).filter(docs::contains).toArray();
      for (int doc : held) {
        found.add(segment.ordinals()[doc]);
        assertThat(view.place(found.getLast())).isEqualTo((long) leaf << 32 | doc);
      }
      if (docs.isListed()) {
        long[] window = new long[DocSet.WINDOW_LONGS];
        docs.addTo(window, 0);
        assertThat(BitSet.valueOf(window).stream().toArray()).as(one.name()).isEqualTo(held);
      }
    }
    List<ItemId> expected =
        state.records().values().stream()
            .filter(record -> record.visibility() == Visibility.VISIBLE)
            .filter(one.matches())
            .map(ItemRecord::id)
            .toList();
    assertThat(found.stream().map(view::id).sorted().toList())
        .as("%s at %s", one.name(), state.sequence())
        .isEqualTo(expected);
    return found;
  }

  private void checkItem(int ordinal) {
    ItemRecord record = state.records().get(view.id(ordinal));
    assertThat(view.record(ordinal)).isEqualTo(record);
    assertThat(view.get(record.id(), group -> group == 3).row())
        .isEqualTo(
            record
                .row()
                .withoutLargeValues()
                .withValuesAfter(-1, group -> group == 3 ? record.row().cell(3).fields() : null));
    assertThat(view.value(ordinal, 0)).isEqualTo(record.row().cell(0).fields());

    assertThat(view.hashes().get(ordinal)).isEqualTo(Integer.toUnsignedLong(record.id().hash()));
    assertThat(number(ModelShard.VIEWS, ordinal)).isEqualTo(value(record, ModelShard.VIEWS));
    for (FieldRef text : List.of(ModelShard.WORDS, ModelShard.TITLE)) {
      checkPositions(ordinal, text, padded(record, text).strip());
    }
    for (FieldRef field : List.of(ModelShard.TAGS, ModelShard.CREATOR, ModelShard.STATE)) {
      KeywordReader reader = view.keywords(field);
      reader.read(new int[] {ordinal}, 1);
      assertThat(
              IntStream.range(0, reader.end(0))
                  .mapToObj(i -> reader.value(reader.number(i)).utf8ToString())
                  .sorted()
                  .toList())
          .isEqualTo(keywords(record, field).stream().distinct().sorted().toList());
    }
  }

  private void checkPositions(int ordinal, FieldRef field, String text) {
    Dictionary dictionary = dictionary(SearchView.leafAt(view.place(ordinal)));
    int doc = SearchView.docAt(view.place(ordinal));
    Layout layout = new Layout(dictionary).at(doc);
    String[] words = text.isEmpty() ? new String[0] : text.split(" ", -1);
    int place =
        IntStream.range(0, layout.fields())
            .filter(at -> layout.field(at) == Layout.key(field.group(), field.field()))
            .findFirst()
            .orElse(-1);
    assertThat(place < 0 ? 0 : layout.length(place)).isEqualTo(words.length);
    IntsRefBuilder positions = new IntsRefBuilder();
    for (int i = 0; i < words.length; i++) {
      assertThat(dictionary.find(new Term(words[i])).positions(doc, positions)).isTrue();
      assertThat(
              Arrays.binarySearch(positions.ints(), 0, positions.length(), layout.start(place) + i))
          .isNotNegative();
    }
  }

  /** Every vector is there once, hidden or not, at the angle that its record gives. */
  private void checkVectors() throws IOException {
    float[] target = new float[ModelShard.DIMENSIONS];
    target[0] = 1;
    Map<ItemId, Float> expected = new TreeMap<>();
    state
        .records()
        .forEach((id, record) -> {
          if (value(record, ModelShard.VECTOR) instanceof float[] vector) {
            expected.put(id, VectorUtil.cosine(vector, target));
          }
        });
    VectorScan scan = new VectorScan(ModelShard.VECTOR, target, expected.size() + 1, Boosting.NONE);
    scan.add(0, view.vectors(), -1, new Only(((ColumnarView) view).snapshot.items(), _ -> true));
    for (VectorScan.Candidate found : scan.bestFirst()) {
      assertThat(found.highestScore() - expected.remove(view.id(found.ordinal())))
          .isBetween(-0.002f, 0.01f);
    }
    assertThat(expected).isEmpty();
  }

  private @Nullable Long number(FieldRef field, int ordinal) {
    Numbers values = view.numbers(field);
    long[] inBulk = new long[1];
    values.get(new int[] {ordinal}, 1, inBulk);
    assertThat(inBulk[0]).isEqualTo(values.get(ordinal));
    return values.isValue(ordinal, inBulk[0]) ? inBulk[0] : null;
  }

  private static String text(ItemRecord record) {
    return padded(record, ModelShard.WORDS) + padded(record, ModelShard.TITLE);
  }

  private static List<String> keywords(ItemRecord record, FieldRef field) {
    return switch (value(record, field)) {
      case String one -> List.of(one);
      case List<?> list -> list.stream().map(String.class::cast).toList();
      case null, default -> List.of();
    };
  }

  private static String padded(ItemRecord record, FieldRef field) {
    return value(record, field) instanceof String text ? " " + text + " " : "";
  }

  private static @Nullable Object value(ItemRecord record, FieldRef field) {
    Fields fields = record.row().cell(field.group()).fields();
    return fields == null ? null : fields.get(field.field());
  }
}
