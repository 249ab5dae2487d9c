package io.freshet.search.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.terms.DocOrder;
import io.freshet.search.index.terms.MovedBits;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermIndex;
import io.freshet.search.index.terms.TextIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The docs that pass one shard's most used column tests, as bits. Testing a doc reads memory at
 * random, while bits are combined 64 at a time. Queries only say what they would like. The writer
 * finds it, and keeps it current by testing just the new docs and the items that crossed an edge.
 */
final class FilterCache {
  private static final int MAX_TESTS = 128;

  /** A test that comes once, such as a range that ends now, is not worth finding every doc. */
  private static final int USES_BEFORE_KEEPING = 3;

  // Several times what reading and testing a doc take, so that new tests never keep the writer
  // busy.
  private static final int PAUSE_NANOS_PER_DOC = 30;
  private static final int PAUSE_NANOS_PER_TEST_OF_A_DOC = 2;

  /** So many tests of one column are found in one pass over the docs. */
  private static final int MOST_TESTS_A_PASS = 32;

  /** A smaller node takes smaller steps. */
  private static final int BUDGET_PER_DOC_OF_A_STEP = 48;

  /** Changes wait for each step. This is a tenth of a second before the code is compiled. */
  private static final int MOST_DOCS_A_STEP = 1 << 20;

  /** So many items show which of a field's keywords are usual. */
  private static final int SAMPLES = 256;

  private static final Duration MOST_PAUSE_SAVED = Duration.ofMillis(300);
  private static final Duration UNUSED_UNTIL_REPLACED = Duration.ofSeconds(5);
  private static final Duration UNUSED_UNTIL_DROPPED = Duration.ofMinutes(10);

  private final Cache<ColumnTest, AtomicInteger> uses =
      Caffeine.newBuilder().maximumSize(4 * MAX_TESTS).executor(Runnable::run).build();
  private final Queue<ColumnTest> wanted = new ArrayBlockingQueue<>(MAX_TESTS);

  private final FilterMisses misses = new FilterMisses();

  // The rest is the writer's.
  private final Columns columns;
  private final Map<ColumnTest, Kept> kept = new LinkedHashMap<>();
  private final Map<Column, List<Kept>> byColumn = new HashMap<>();

  /** By segment id, how many of its docs have been tested. */
  private final Map<Integer, Integer> tested = new HashMap<>();

  /** Those of {@link #kept} whose older docs are still being found, so that no view has them. */
  private final List<Kept> coming = new ArrayList<>();

  /** By segment id, the first doc that has not been put to those. */
  private final Map<Integer, Integer> unfound = new HashMap<>();

  /** What views know of {@link #kept}. */
  private Map<ColumnTest, Place> places = Map.of();

  /** {@link #kept}, with the tests of the same columns together. */
  private Collection<List<Kept>> families = List.of();

  /** The ids of the segments that queries see, in their order. */
  private int[] leaves = {};

  private long nextTestNanos;
  private long added;

  private static final class Kept {
    final ColumnTest test;
    final @Nullable Column firstColumn;

    /** By segment id. The bits of replaced docs mean nothing. */
    final Map<Integer, DocBits.Builder> docs = new HashMap<>();

    /** The same by leaf, or null if the leaves have changed. */
    DocBits.Builder @Nullable [] byLeaf;

    /** The items that may have passed or failed it anew, some of them more than once. */
    final IntsRefBuilder crossed = new IntsRefBuilder();

    volatile boolean isUsed;
    long usedNanos;

    Kept(ColumnTest test, long nowNanos) {
      this.test = test;
      this.firstColumn = test.columns().isEmpty() ? null : test.columns().getFirst();
      this.usedNanos = nowNanos;
    }

    boolean passesNow(int ordinal) {
      return test.passesNow(ordinal, firstColumn == null ? 0 : firstColumn.get(ordinal));
    }

    DocBits.Builder in(int segment) {
      return docs.computeIfAbsent(segment, _ -> new DocBits.Builder());
    }

    DocBits.Builder[] in(int[] leaves) {
      if (byLeaf == null) {
        byLeaf = Arrays.stream(leaves).mapToObj(this::in).toArray(DocBits.Builder[]::new);
      }
      return byLeaf;
    }
  }

  private record Place(Kept kept, int index) {}

  /** What was kept when a view was opened, for any thread. */
  final class View {
    private final Map<ColumnTest, Place> known = places;
    private final DocBits[][] frozen = new DocBits[known.size()][];

    /** By leaf, or null if each doc must be tested. */
    DocBits @Nullable [] docs(ColumnTest test) {
      Place found = known.get(test);
      misses.note(found == null);
      if (found == null) {
        if (uses.get(test, _ -> new AtomicInteger()).incrementAndGet() % USES_BEFORE_KEEPING == 0
            && !wanted.contains(test)) {
          wanted.offer(test);
        }
        return null;
      }
      if (!found.kept.isUsed) {
        found.kept.isUsed = true;
      }
      return frozen[found.index];
    }
  }

  FilterCache(Columns columns) {
    this.columns = columns;
  }

  View view(TextIndex text) {
    catchUp(text);
    View view = new View();
    for (Place place : places.values()) {
      DocBits.Builder[] docs = place.kept.in(leaves);
      view.frozen[place.index] = new DocBits[docs.length];
      Arrays.setAll(view.frozen[place.index], leaf -> docs[leaf].freeze());
    }
    return view;
  }

  /** Those that it keeps or is finding. */
  Collection<ColumnTest> keptTests() {
    return kept.keySet();
  }

  /** Finds their docs step by step, as if searches had asked for them. */
  void want(List<ColumnTest> tests) {
    tests.forEach(wanted::offer);
  }

  /** Finds some tests' docs in one step. Each has a column, and no other test may be coming. */
  void keepAtOnce(List<ColumnTest> tests, TextIndex text, long nowNanos) {
    List<SegmentView> segments = catchUp(text);
    for (ColumnTest test : tests) {
      if (!kept.containsKey(test) && makeRoom(nowNanos)) {
        keep(new Kept(test, nowNanos));
      }
    }
    for (List<Kept> some : Lists.partition(coming, PassedTests.MOST)) {
      PassedTests passed =
          new PassedTests(some.stream().map(one -> one.test).toList(), columns.items());
      for (SegmentView segment : segments) {
        passed.addTo(some.stream().map(one -> one.in(segment.id())).toList(), segment);
      }
    }
    segments.forEach(segment -> fillWords(segment, 0, segment.maxDoc(), text.locations()));
    publishComing();
  }

  /** Takes the wanted tests that have columns, and adds those that are likely to follow. */
  private List<ColumnTest> takeAllWanted() {
    List<ColumnTest> asked = wanted.stream().filter(test -> !test.columns().isEmpty()).toList();
    wanted.removeAll(asked);
    Stream<ColumnTest> likely =
        asked.stream()
            .map(ColumnTest::columns)
            .distinct()
            .flatMap(shared -> likelyNext(shared).stream())
            .filter(test -> !kept.containsKey(test))
            .limit(Math.clamp(MAX_TESTS / 2 - kept.size() - asked.size(), 0, MOST_TESTS_A_PASS));
    return Stream.concat(asked.stream(), likely).toList();
  }

  /** How many tests it has given to views. */
  long added() {
    return added;
  }

  private List<SegmentView> catchUp(TextIndex text) {
    List<SegmentView> segments = text.view();
    int[] ids = new int[segments.size()];
    Arrays.setAll(ids, leaf -> segments.get(leaf).id());
    if (!Arrays.equals(ids, leaves) || tested.size() > ids.length) {
      leaves = ids;
      tested.keySet().retainAll(Ints.asList(ids));
      unfound.keySet().retainAll(Ints.asList(ids));
      for (Kept one : kept.values()) {
        one.docs.keySet().retainAll(Ints.asList(ids));
        one.byLeaf = null;
      }
    }
    segments.forEach(this::testNewDocs);
    for (Kept one : kept.values()) {
      testCrossed(one, text.locations());
    }
    return segments;
  }

  private void testCrossed(Kept one, Column locations) {
    for (int i = 0; i < one.crossed.length(); i++) {
      int ordinal = one.crossed.intAt(i);
      long location = locations.get(ordinal);
      if (location != 0) {
        one.in(leaves)[Ints.indexOf(leaves, TermIndex.segmentOf(location))].set(
            TermIndex.docOf(location), one.passesNow(ordinal));
      }
    }
    one.crossed.clear();
  }

  private void testNewDocs(SegmentView segment) {
    int first = tested.getOrDefault(segment.id(), 0);
    if (first < segment.maxDoc()) {
      families.forEach(family -> test(family, segment, first, segment.maxDoc()));
      tested.put(segment.id(), segment.maxDoc());
    }
  }

  private static void test(List<Kept> family, SegmentView segment, int firstDoc, int end) {
    WordOfValues values = new WordOfValues(family.getFirst().firstColumn, segment.ordinals());
    DocBits.Builder[] docs = new DocBits.Builder[family.size()];
    Arrays.setAll(docs, i -> family.get(i).in(segment.id()));
    for (int from = firstDoc, to; from < end; from = to) {
      to = Math.min(end, (from | (Long.SIZE - 1)) + 1);
      values.read(from, to);
      for (int i = 0; i < docs.length; i++) {
        long earlier = docs[i].word(from) & ~(-1L << from);
        docs[i].setWord(from, earlier | (values.passing(family.get(i).test) << from));
      }
    }
  }

  /** A new segment's bits are those of its sources, closed up. */
  void rewritten(DocOrder order, int id) {
    List<SegmentView> sources = order.sources();
    sources.forEach(this::testNewDocs);
    List<MovedBits.Move> moves = new ArrayList<>();
    for (Kept one : kept.values()) {
      List<DocBits> old = sources.stream().map(source -> one.in(source.id()).freeze()).toList();
      moves.add(new MovedBits.Move(old, one.in(id)));
    }
    MovedBits.follow(order, moves);
    tested.put(id, order.size());
    if (sources.stream().anyMatch(source -> unfound.containsKey(source.id()))) {
      unfound.put(id, 0);
    }
  }

  /** Whether it keeps a test of this column. */
  boolean tests(Column column) {
    return byColumn.containsKey(column);
  }

  void upkeep(long nowNanos, TextIndex text, long overlayBudget) {
    if (kept.isEmpty() && wanted.isEmpty()) {
      nextTestNanos = nowNanos - MOST_PAUSE_SAVED.toNanos();
      return;
    }
    List<SegmentView> segments = catchUp(text);
    for (Kept one : List.copyOf(kept.values())) {
      if (one.test.isSpent()) {
        drop(one);
      } else if (one.isUsed) {
        one.isUsed = false;
        one.usedNanos = nowNanos;
      } else if (nowNanos - one.usedNanos > UNUSED_UNTIL_DROPPED.toNanos()) {
        drop(one);
      }
    }
    if (misses.wereMany()
        && coming.isEmpty()
        && wanted.stream().anyMatch(test -> !test.columns().isEmpty())
        && misses.takeTurnToHurry(nowNanos)) {
      keepAtOnce(takeAllWanted(), text, nowNanos);
      return;
    }
    nextTestNanos = nowNanos + Math.max(nextTestNanos - nowNanos, -MOST_PAUSE_SAVED.toNanos());
    for (int left = Math.clamp(overlayBudget / BUDGET_PER_DOC_OF_A_STEP, 1, MOST_DOCS_A_STEP);
        left > 0; ) {
      if (!coming.isEmpty()) {
        left -= findSome(segments, text.locations(), left);
      } else if (nextTestNanos - nowNanos <= 0 && !wanted.isEmpty()) {
        keepNextFamily(nowNanos);
        segments.forEach(segment -> unfound.put(segment.id(), 0));
        nextTestNanos +=
            coming.isEmpty()
                ? 0
                : (long) columns.items()
                    * (PAUSE_NANOS_PER_DOC + PAUSE_NANOS_PER_TEST_OF_A_DOC * coming.size());
      } else {
        break;
      }
    }
  }

  /** Goes on with the pass for about so many docs, and says for how many. */
  private int findSome(List<SegmentView> segments, Column locations, int most) {
    int found = 0;
    for (SegmentView segment : segments) {
      Integer from = unfound.get(segment.id());
      if (from != null) {
        // A step ends with a whole word of bits.
        int to =
            Math.min(segment.maxDoc(), (from + Math.max(0, most - found) + Long.SIZE) & -Long.SIZE);
        test(coming, segment, from, to);
        fillWords(segment, from, to, locations);
        found += to - from;
        if (to < segment.maxDoc()) {
          unfound.put(segment.id(), to);
          return found;
        }
        unfound.remove(segment.id());
      }
    }
    publishComing();
    return found;
  }

  private void publishComing() {
    added += coming.size();
    coming.clear();
    number();
  }

  /** The first wanted test and others of its columns become those that are coming. */
  private void keepNextFamily(long nowNanos) {
    List<Column> shared = wanted.element().columns();
    for (ColumnTest test : List.copyOf(wanted)) {
      if (coming.size() < MOST_TESTS_A_PASS && test.columns().equals(shared)) {
        wanted.remove(test);
        if (!kept.containsKey(test) && !test.isSpent() && makeRoom(nowNanos)) {
          keep(new Kept(test, nowNanos));
        }
      }
    }
    for (ColumnTest test : coming.isEmpty() ? List.<ColumnTest>of() : likelyNext(shared)) {
      if (coming.size() < MOST_TESTS_A_PASS
          && kept.size() < MAX_TESTS / 2
          && !kept.containsKey(test)) {
        keep(new Kept(test, nowNanos));
      }
    }
  }

  /** Where searches have asked for several of a field's keywords, they will ask for the others. */
  private List<ColumnTest> likelyNext(List<Column> shared) {
    long asked =
        uses.asMap().keySet().stream()
            .filter(test -> test instanceof ColumnTest.AnyBit && test.columns().equals(shared))
            .count();
    return asked >= USES_BEFORE_KEEPING ? usualKeywords(shared.getFirst()) : List.of();
  }

  /** A test for each of the keywords that many items have. */
  List<ColumnTest> usualKeywords(Column masks) {
    long usual = 0;
    for (long i = 0; columns.items() > 0 && i < SAMPLES; i++) {
      usual |= masks.get((int) (columns.items() * i / SAMPLES));
    }
    List<ColumnTest> tests = new ArrayList<>();
    for (usual &= ~KeywordIndex.HAS_RARE; usual != 0; usual &= usual - 1) {
      tests.add(new ColumnTest.AnyBit(masks, Long.lowestOneBit(usual)));
    }
    return tests;
  }

  private boolean makeRoom(long nowNanos) {
    if (kept.size() == MAX_TESTS) {
      Kept idlest =
          Collections.min(kept.values(), Comparator.comparingLong(one -> one.usedNanos - nowNanos));
      if (nowNanos - idlest.usedNanos > UNUSED_UNTIL_REPLACED.toNanos()) {
        drop(idlest);
      }
    }
    return kept.size() < MAX_TESTS;
  }

  private void fillWords(SegmentView segment, int from, int to, Column locations) {
    for (Kept one : coming) {
      DocBits.Builder docs = one.in(segment.id());
      for (int base = from; base < to; base += Long.SIZE) {
        if (lacksOnlyReplaced(docs.word(base), base, segment, locations)) {
          docs.setWord(base, -1);
        }
      }
    }
  }

  private void keep(Kept one) {
    kept.put(one.test, one);
    coming.add(one);
    one.test.watch(one.crossed::append);
    number();
    for (Column column : one.test.columns()) {
      List<Kept> tests = byColumn.computeIfAbsent(column, _ -> new ArrayList<>());
      tests.add(one);
      column.watch((ordinal, before, after) -> noteCrossing(tests, column, ordinal, before, after));
    }
  }

  /** Their bits mean nothing, and a window whose bits are all set takes no memory. */
  private static boolean lacksOnlyReplaced(
      long word, int base, SegmentView segment, Column locations) {
    boolean holds =
        word != 0
            && base + Long.SIZE <= segment.maxDoc()
            && (~word & segment.docs().word(base)) == 0;
    for (long lacked = ~word; holds && lacked != 0; lacked &= lacked - 1) {
      long location = locations.get(segment.ordinals()[base + Long.numberOfTrailingZeros(lacked)]);
      holds = location == 0 || TermIndex.segmentOf(location) != segment.id();
    }
    return holds;
  }

  /** Most changes of a counter cross no filter's edge, and then cost no cache miss. */
  private static void noteCrossing(
      List<Kept> tests, Column column, int ordinal, long before, long after) {
    for (int i = 0; i < tests.size(); i++) {
      if (tests.get(i).test.tellsApart(column, before, after)) {
        tests.get(i).crossed.append(ordinal);
      }
    }
  }

  private void number() {
    places = HashMap.newHashMap(kept.size());
    for (Kept one : kept.values()) {
      if (!coming.contains(one)) {
        places.put(one.test, new Place(one, places.size()));
      }
    }
    families = Multimaps.asMap(Multimaps.index(kept.values(), one -> one.test.columns())).values();
  }

  private void drop(Kept one) {
    kept.remove(one.test);
    coming.remove(one);
    one.test.watch(_ -> {});
    number();
    for (Column column : one.test.columns()) {
      byColumn.computeIfPresent(
          column, (_, tests) -> tests.remove(one) && tests.isEmpty() ? null : tests);
      if (!byColumn.containsKey(column)) {
        column.watch(null);
      }
    }
  }
}
