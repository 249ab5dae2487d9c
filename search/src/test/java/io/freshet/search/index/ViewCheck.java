package io.freshet.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.config.FieldRef;
import io.freshet.search.vector.Only;
import io.freshet.search.vector.VectorScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/** Compares everything that a view offers with the model at the same sequence. */
record ViewCheck(SearchView view, ModelShard.State state) {
  private record Case(Query query, Predicate<ItemRecord> matches) {}

  void run(ModelShard draws) throws IOException {
    assertThat(view.sequence()).isEqualTo(state.sequence());
    assertThat(view.get(ItemId.of("never written"))).isNull();
    state
        .records()
        .forEach((id, record) -> assertThat(view.get(id)).isEqualTo(ModelShard.served(record)));
    for (ScoreDoc hit : check(new Case(MatchAllDocsQuery.INSTANCE, _ -> true))) {
      checkDoc(hit.doc);
    }
    checkVectors();
    List<Case> cases = cases(draws);
    for (Case one : cases) {
      check(one);
      Case other = cases.get(draws.skewed(cases.size()));
      check(new Case(both(one, Occur.FILTER, other), one.matches().and(other.matches())));
      check(
          new Case(both(other, Occur.MUST_NOT, one), other.matches().and(one.matches().negate())));
    }
  }

  private static Query both(Case first, Occur occur, Case second) {
    return new BooleanQuery.Builder()
        .add(first.query(), Occur.MUST)
        .add(second.query(), occur)
        .build();
  }

  private List<Case> cases(ModelShard draws) {
    String word = draws.word();
    String next = draws.word();
    String words = IndexFields.name(ModelShard.WORDS);
    long min = draws.number();
    long max = draws.number();
    List<Case> cases = new ArrayList<>();
    for (FieldRef text : List.of(ModelShard.WORDS, ModelShard.TITLE)) {
      cases.add(
          new Case(
              new TermQuery(new Term(IndexFields.name(text), word)),
              r -> padded(r, text).contains(" " + word + " ")));
    }
    cases.add(
        new Case(
            new PhraseQuery(words, word, next),
            r -> padded(r, ModelShard.WORDS).contains(" " + word + " " + next + " ")));
    cases.add(
        new Case(
            new PrefixQuery(new Term(words, word)),
            r -> padded(r, ModelShard.WORDS).contains(" " + word)));
    cases.add(
        new Case(
            view.numberRange(ModelShard.VIEWS, min, max),
            r -> value(r, ModelShard.VIEWS) instanceof Long views && views >= min && views <= max));
    cases.add(
        new Case(
            view.numberRange(ModelShard.SCORE, IndexFields.toLong(-0.5), Long.MAX_VALUE),
            r -> value(r, ModelShard.SCORE) instanceof Double score && score >= -0.5));
    List<ItemId> ids = List.of(ItemId.of("item-1"), ItemId.of("item-" + draws.skewed(999)));
    cases.add(new Case(view.idIn(ids), record -> ids.contains(record.id())));
    Map<FieldRef, List<String>> wanted = new LinkedHashMap<>();
    wanted.put(ModelShard.TAGS, List.of(word, next, "w399"));
    wanted.put(ModelShard.CREATOR, List.of("c" + draws.skewed(300)));
    wanted.put(ModelShard.STATE, List.of("s" + draws.skewed(4)));
    wanted.forEach((field, values) -> {
      String from = values.getFirst();
      cases.add(keywordCase(view.keywordIn(field, values), field, values::contains));
      cases.add(keywordCase(view.keywordRange(field, null, null), field, _ -> true));
      cases.add(
          keywordCase(
              view.keywordRange(
                  field, new SearchView.Bound(from, false), new SearchView.Bound(from + "5", true)),
              field,
              held -> held.compareTo(from) > 0 && held.compareTo(from + "5") <= 0));
    });
    return cases;
  }

  private static Case keywordCase(Query query, FieldRef field, Predicate<String> accepts) {
    return new Case(query, record -> keywords(record, field).stream().anyMatch(accepts));
  }

  private ScoreDoc[] check(Case one) throws IOException {
    IndexSearcher searcher = new IndexSearcher(view.reader());
    searcher.setQueryCache(null);
    ScoreDoc[] hits = searcher.search(one.query(), state.records().size() + 1).scoreDocs;
    List<ItemId> expected =
        state.records().values().stream()
            .filter(record -> record.visibility() == Visibility.VISIBLE)
            .filter(one.matches())
            .map(ItemRecord::id)
            .toList();
    assertThat(Arrays.stream(hits).map(hit -> view.id(view.ordinal(hit.doc))).sorted().toList())
        .as("%s at %s", one.query(), state.sequence())
        .isEqualTo(expected);
    assertThat(searcher.count(one.query())).as("count of %s", one.query()).isEqualTo(hits.length);
    return hits;
  }

  private void checkDoc(int doc) throws IOException {
    int ordinal = view.ordinal(doc);
    ItemRecord record = state.records().get(view.id(ordinal));
    assertThat(view.doc(ordinal)).isEqualTo(doc);
    assertThat(view.record(ordinal)).isEqualTo(record);
    assertThat(view.get(record.id(), group -> group == 3).row())
        .isEqualTo(
            record
                .row()
                .withoutLargeValues()
                .withValuesAfter(-1, group -> group == 3 ? record.row().cell(3).fields() : null));
    assertThat(view.value(ordinal, 0)).isEqualTo(record.row().cell(0).fields());

    List<LeafReaderContext> leaves = view.reader().leaves();
    LeafReaderContext leaf = leaves.get(ReaderUtil.subIndex(doc, leaves));
    int inLeaf = doc - leaf.docBase;
    assertThat(number(leaf, IndexFields.ORDINAL, inLeaf)).isEqualTo(ordinal);
    assertThat(number(leaf, IndexFields.ID_HASH, inLeaf))
        .isEqualTo(Integer.toUnsignedLong(record.id().hash()));
    assertThat(number(leaf, IndexFields.name(ModelShard.VIEWS), inLeaf))
        .isEqualTo(value(record, ModelShard.VIEWS));
    for (FieldRef field : List.of(ModelShard.TAGS, ModelShard.CREATOR, ModelShard.STATE)) {
      KeywordReader reader = view.keywords(field);
      reader.read(view.ordinals(leaf, new int[] {inLeaf}, 1));
      assertThat(
              IntStream.range(0, reader.end(0))
                  .mapToObj(i -> reader.value(reader.number(i)).utf8ToString())
                  .sorted()
                  .toList())
          .isEqualTo(keywords(record, field).stream().distinct().sorted().toList());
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
    VectorScan scan = new VectorScan(ModelShard.VECTOR, target, expected.size() + 1);
    scan.add(0, view.vectors(), new Only(((ColumnarView) view).snapshot.items(), _ -> true));
    for (VectorScan.Candidate found : scan.bestFirst()) {
      assertThat(found.highestCosine() - expected.remove(view.id(found.ordinal())))
          .isBetween(-0.002f, 0.01f);
    }
    assertThat(expected).isEmpty();
  }

  private static @Nullable Long number(LeafReaderContext leaf, String name, int doc)
      throws IOException {
    NumericDocValues values = DocValues.getNumeric(leaf.reader(), name);
    Long one = values.advanceExact(doc) ? values.longValue() : null;
    long[] inBulk = new long[1];
    DocValues.getNumeric(leaf.reader(), name).longValues(1, new int[] {doc}, inBulk, -77);
    assertThat(inBulk[0]).isEqualTo(one == null ? -77 : one);
    return one;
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
