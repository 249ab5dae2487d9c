package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.packing.CodedText;
import io.freshet.packing.Vocabulary;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** An inverted index with at most one current document for each item. Only the writer calls it. */
public final class TermIndex implements Closeable {

  /** The writer waits for the background threads rather than go past these. */
  private static final int MAX_DRAINS = 2;

  private static final int MAX_SEGMENTS = 32;

  /** With more segments than this, a merge that has had to wait for spare time gets help. */
  private static final int SEGMENTS_THAT_CANNOT_WAIT = 10;

  private static final int INSTALL_BATCH = 64;
  private static final int DOCS_THAT_SHOW_LENGTHS = 2000;

  private final Workspace space;
  private final Path folder;
  private final boolean isText;
  private final Listener listener;
  private final Supplier<IntUnaryOperator> sections;
  private final Yardsticks yardsticks;

  /** Each item's segment id, which starts from 1, followed by its doc; 0 if it has no document. */
  private final Column locations;

  /** The overlay is the last. */
  private final List<Segment> segments = new ArrayList<>();

  // At most two of each: one that runs in spare time, and an urgent one if there was none.
  private final List<Rewrite> drains = new ArrayList<>();
  private final List<Rewrite> merges = new ArrayList<>();

  private final RestingOverlays resting = new RestingOverlays();
  private long upkeepNanos;
  private int spareSegments;

  /** It rises by two, since a {@link #twin} has the even ones. */
  private int nextId = 1;

  private long rewrites;
  private final DrainTiming timing = new DrainTiming();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** Hears of a drain or a merge as it is taken in. */
  public interface Listener {
    void rewritten(DocOrder order, int id);
  }

  /** An index of keywords. */
  public TermIndex(Workspace space, String name) {
    this(space, name, name, /* isText= */ false, new Yardsticks(), (_, _) -> {}, () -> _ -> 0);
  }

  /**
   * An index of text.
   *
   * @param sections is asked at each rewrite how to find an item's section in a {@link DocOrder}
   */
  TermIndex(
      Workspace space,
      String name,
      Yardsticks yardsticks,
      Listener listener,
      Supplier<IntUnaryOperator> sections) {
    this(space, name, name, /* isText= */ true, yardsticks, listener, sections);
  }

  private TermIndex(
      Workspace space,
      String name,
      String locationsName,
      boolean isText,
      Yardsticks yardsticks,
      Listener listener,
      Supplier<IntUnaryOperator> sections) {
    this.isText = isText;
    this.listener = listener;
    this.sections = sections;
    this.space = space;
    this.folder = space.folder().resolve(name);
    this.locations = space.columns().column(locationsName + " location");
    this.yardsticks = yardsticks;
    yardsticks.add(this);
  }

  /** Another index with the same locations. An item must leave one before it enters the other. */
  TermIndex twin(String name) {
    String own = folder.getFileName().toString();
    TermIndex twin = new TermIndex(space, name, own, isText, yardsticks, listener, sections);
    twin.nextId = 2;
    return twin;
  }

  private int takeId() {
    nextId += 2;
    return nextId - 2;
  }

  static long locationOf(int segment, int doc) {
    return ((long) segment << 32) | doc;
  }

  public static int segmentOf(long location) {
    return (int) (location >>> 32);
  }

  public static int docOf(long location) {
    return (int) location;
  }

  public Column locations() {
    return locations;
  }

  /**
   * Opens what {@link #checkpoint} described, or an empty index.
   *
   * @return the items whose documents were in an overlay, and must be given again. Queries see the
   *     documents of all others, until they are {@linkplain #show shown} otherwise
   */
  public BitSet open(@Nullable ByteReader saved) throws IOException {
    if (saved != null) {
      nextId = saved.varint32();
      for (int left = saved.varint32(); left > 0; left--) {
        int id = saved.varint32();
        space.checks().require(path(id));
        DiskSegment stored = DiskSegment.open(path(id));
        segments.add(new Segment(id, stored, new int[stored.maxDoc]));
        yardsticks.latest = stored.yardstick();
      }
    }
    Retired.sweep(folder, stored());
    BitSet lost = new BitSet();
    locations.forEachUsedStretch((first, values, count) -> claimDocs(first, values, count, lost));
    segments.forEach(Segment::showAllClaimed);
    long ofFirstItem = space.columns().items() == 0 ? 0 : locations.get(0);
    for (Segment segment : segments) {
      segment.fillVacancies(segmentOf(ofFirstItem) == segment.id ? docOf(ofFirstItem) : -1);
    }
    startOverlay(new Overlay(yardsticks.revise()));
    return lost;
  }

  private void claimDocs(int first, long[] places, int count, BitSet lost) {
    Segment segment = null;
    for (int i = 0; i < count; i++) {
      long location = places[i];
      if (segment == null || segment.id != segmentOf(location)) {
        segment = location == 0 ? null : holder(segments, location);
      }
      if (segment != null) {
        segment.claim(docOf(location), first + i);
      } else if (location != 0 && (segmentOf(location) - nextId) % 2 == 0) {
        lost.set(first + i);
        locations.set(first + i, 0);
      }
    }
  }

  /** Replaces the item's document by an empty one, to which text or keywords are then added. */
  public void startDocument(int ordinal, Audience audience) {
    if (segments.getLast().maxDoc() >= PostingPool.MAX_DOCS || showsOtherLengths()) {
      closeOverlay();
    }
    discard(ordinal);
    Segment overlay = segments.getLast();
    place(overlay, overlay.addDoc(), ordinal, audience);
  }

  /** The first overlay starts with guessed lengths, and its drain would have to redo every code. */
  private boolean showsOtherLengths() {
    return isText
        && segments.size() == 1
        && segments.getLast().maxDoc() == DOCS_THAT_SHOW_LENGTHS
        && !overlay().yardstick.equals(yardsticks.revise());
  }

  /** Closes the overlay if the yardstick has been revised since it began. */
  void followYardstick() {
    if (!segments.isEmpty() && !overlay().yardstick.equals(yardsticks.latest)) {
      closeOverlay(yardsticks.latest);
    }
  }

  /** Gives the newest document one of its text fields, named by its {@link Layout#key}. */
  void addText(int field, CodedText text, Vocabulary vocabulary, Analysis analysis) {
    overlay().addText(segments.getLast().maxDoc() - 1, field, text, vocabulary, analysis);
  }

  /** Gives the newest document one value of a keyword field. */
  public void addKeyword(byte[] bytes, int from, int to) {
    overlay().addKeyword(segments.getLast().maxDoc() - 1, bytes, from, to);
  }

  private Overlay overlay() {
    return (Overlay) segments.getLast().contents;
  }

  public void remove(int ordinal) {
    discard(ordinal);
    locations.set(ordinal, 0);
  }

  public void show(int ordinal, Audience audience) {
    long location = locations.get(ordinal);
    requireNonNull(holder(segments, location)).show(docOf(location), audience);
  }

  private void discard(int ordinal) {
    long location = locations.get(ordinal);
    if (location != 0) {
      requireNonNull(holder(segments, location)).discard(docOf(location));
    }
  }

  private void place(Segment segment, int doc, int ordinal, Audience audience) {
    segment.assign(doc, ordinal, audience);
    locations.set(ordinal, locationOf(segment.id, doc));
  }

  private static @Nullable Segment holder(List<Segment> among, long location) {
    for (int i = 0; i < among.size(); i++) {
      if (among.get(i).id == segmentOf(location)) {
        return among.get(i);
      }
    }
    return null;
  }

  /** Every segment that has documents, as queries see it now. */
  public List<SegmentView> view() {
    List<SegmentView> views = new ArrayList<>(segments.size());
    for (Segment segment : segments) {
      if (segment.currentCount() > 0) {
        views.add(segment.view());
      }
    }
    return views;
  }

  /** How many drains and merges have been taken in. */
  public long rewrites() {
    return rewrites;
  }

  /** The heap that the segments' lists of items take. */
  public long bytes() {
    long docs = 0;
    for (Segment segment : segments) {
      docs += segment.maxDoc();
    }
    return Integer.BYTES * docs;
  }

  /** Its segments and its column. */
  public long storedBytes() {
    return stored().stream().mapToLong(DiskSegment::bytes).sum() + locations.bytes();
  }

  /** About how much heap the open overlay takes. */
  long overlayBytes() {
    return overlay().bytes(segments.getLast().maxDoc());
  }

  /** The same, or 0 if closing the overlay would free nothing. */
  long closableBytes() {
    return overlay().isBlank() ? 0 : overlayBytes();
  }

  /** About how much heap the overlays take that rest or are being drained. */
  long closedBytes() {
    long bytes = resting.bytes();
    for (Rewrite drain : drains) {
      Segment closed = drain.sources().getFirst();
      bytes += ((Overlay) closed.contents).bytes(closed.maxDoc());
    }
    return bytes;
  }

  /** Starts to drain a resting overlay, or else waits for a drain. There must be one or other. */
  void freeOneOverlay() throws IOException {
    Segment oldest = drains.size() < MAX_DRAINS ? resting.takeDue(upkeepNanos, -1) : null;
    if (oldest != null) {
      drain(oldest);
    } else {
      install(drains.removeLast());
    }
  }

  /** Starts a new overlay. The old one is written to the disk, unless it empties first. */
  void closeOverlay() {
    timing.noteFull();
    closeOverlay(yardsticks.revise());
  }

  private void closeOverlay(Yardstick next) {
    Segment closed = segments.getLast();
    resting.add(closed, upkeepNanos);
    startOverlay(closed.maxDoc() == 0 ? new Overlay(next) : overlay().successorWhenFull(next));
  }

  private void drain(Segment closed) throws IOException {
    if (closed.currentCount() == 0) {
      retire(closed);
      return;
    }
    if (drains.size() == MAX_DRAINS) {
      install(drains.removeLast());
    }
    drains.forEach(waiting -> waiting.result().hurry());
    Executor lane = drains.isEmpty() ? space.lanes().drains() : space.lanes().urgent();
    drains.add(new Rewrite(List.of(closed), Job.start(lane, rewriting(List.of(closed)))));
  }

  private void startOverlay(Overlay overlay) {
    timing.restart();
    segments.add(new Segment(takeId(), overlay, new int[0]));
  }

  /**
   * Takes in the drains and merges that have ended, and starts those that are due.
   *
   * @param restingBytes the most heap that full overlays may take before they are drained
   */
  public void upkeep(long nowNanos, long restingBytes) throws IOException {
    upkeepNanos = nowNanos;
    segments.forEach(segment -> segment.seenAt(nowNanos));
    installEnded(drains);
    followYardstick();
    if (timing.isDue(nowNanos, segments.getLast().maxDoc())) {
      Segment closed = segments.getLast();
      Yardstick next = yardsticks.revise();
      startOverlay(
          timing.isIdle() ? new Overlay(next) : overlay().successor(next, !timing.isQuiet()));
      drain(closed);
    }
    if (drains.size() < MAX_DRAINS || resting.bytes() > restingBytes) {
      Segment due = resting.takeDue(nowNanos, restingBytes);
      if (due != null) {
        drain(due);
      }
    }
    installEnded(merges);
    MergeChoice choice =
        new MergeChoice(segments, timing.fillsOverlays(), space.heapBytes().getAsLong());
    int open = segments.size() - choice.fullSegments();
    if (open > MAX_SEGMENTS && !merges.isEmpty()) {
      install(merges.removeLast());
    }
    // What a load has left gives way to the searches that follow it.
    spareSegments =
        open > SEGMENTS_THAT_CANNOT_WAIT
            ? Math.max(spareSegments, choice.spareSegments())
            : choice.spareSegments();
    boolean urgent = open > SEGMENTS_THAT_CANNOT_WAIT + spareSegments;
    if (urgent) {
      merges.forEach(waiting -> waiting.result().hurry());
    }
    if (merges.size() < (urgent ? 2 : 1)) {
      startMerge(choice, urgent ? space.lanes().urgent() : space.lanes().merges(), nowNanos);
    }
  }

  private void installEnded(List<Rewrite> running) throws IOException {
    for (int i = running.size() - 1; i >= 0; i--) {
      if (running.get(i).result().isDone()) {
        install(running.remove(i));
      }
    }
  }

  /**
   * Some items whose documents keep a nearly empty segment alive. Giving them again frees it for
   * less than a merge would cost.
   */
  public int[] stragglers(int most) {
    return Stream.concat(resting.all().stream(), notBeingMerged().stream())
        .filter(segment -> segment.currentCount() > 0 && MergeChoice.isSpent(segment))
        .findFirst()
        .map(segment -> segment.currentItems(most))
        .orElse(new int[0]);
  }

  private List<Segment> notBeingMerged() {
    List<Segment> free = new ArrayList<>(onDisk());
    merges.forEach(merge -> free.removeAll(merge.sources()));
    return free;
  }

  private void startMerge(MergeChoice choice, Executor lane, long nowNanos) {
    List<Segment> free = notBeingMerged();
    List<Segment> empty = free.stream().filter(segment -> segment.currentCount() == 0).toList();
    empty.forEach(this::retire);
    free.removeAll(empty);
    List<Segment> chosen =
        timing.isIdle() && drains.isEmpty()
            ? choice.whileIdle(free, nowNanos)
            : choice.among(free, nowNanos);
    List<Segment> fitting =
        chosen.isEmpty() ? chosen : choice.fitting(chosen, space.disk().spareBytes());
    Job<Rewrite.Written> merge =
        fitting.isEmpty()
            ? null
            : space.disk().tryToStart(lane, MergeChoice.diskFor(fitting), rewriting(fitting));
    if (merge != null) {
      merges.add(new Rewrite(fitting, merge));
    }
  }

  private IOSupplier<Rewrite.Written> rewriting(List<Segment> sources) {
    int id = takeId();
    return Rewrite.of(sources, id, path(id), isText, yardsticks.latest, sections.get());
  }

  /** Moves to the written segment each item whose document is still in one of its sources. */
  private void install(Rewrite rewrite) throws IOException {
    boolean isMerge = rewrite.sources().getFirst().contents instanceof DiskSegment;
    if (isMerge && space.disk().putsOff(rewrite.result())) {
      return;
    }
    Rewrite.Written result = rewrite.result().await();
    Segment written = result.segment();
    for (int doc = 0; doc < written.maxDoc(); doc++) {
      if (doc % INSTALL_BATCH == 0) {
        prefetch(written, doc, Math.min(written.maxDoc(), doc + INSTALL_BATCH));
      }
      int ordinal = written.ordinal(doc);
      long location = locations.get(ordinal);
      Segment source = holder(rewrite.sources(), location);
      if (source != null) {
        place(written, doc, ordinal, source.audience(docOf(location)));
      }
    }
    listener.rewritten(result.order(), written.id);
    rewrite.sources().forEach(this::retire);
    segments.add(written);
    rewrites++;
    // Largest first, so that a top-k search raises its bar early. The sort is stable.
    segments.sort(Comparator.comparingInt(s -> s.contents instanceof Overlay ? 0 : -s.maxDoc()));
  }

  private void prefetch(Segment segment, int from, int to) {
    long sum = 0;
    for (int doc = from; doc < to; doc++) {
      sum += locations.get(segment.ordinal(doc)) + space.columns().touch(segment.ordinal(doc));
    }
    touched = sum;
  }

  private void retire(Segment segment) {
    segments.remove(segment);
    if (segment.contents instanceof DiskSegment stored) {
      space.retired().add(stored);
    }
  }

  /** Describes the segments on the disk, which are durable already. */
  public void checkpoint(ByteWriter out) {

    List<Segment> durable = onDisk();
    out.varint(nextId).varint(durable.size());
    durable.forEach(segment -> out.varint(segment.id));
  }

  public void nameFiles(NamedFiles named) {
    stored().forEach(segment -> named.add(segment.path()));
  }

  private List<Segment> onDisk() {
    return segments.stream().filter(segment -> segment.contents instanceof DiskSegment).toList();
  }

  public Stream<Path> files() {
    return stored().stream().map(DiskSegment::path);
  }

  private List<DiskSegment> stored() {
    return onDisk().stream().map(segment -> (DiskSegment) segment.contents).toList();
  }

  private Path path(int id) {
    return folder.resolve(Integer.toString(id));
  }

  @Override
  public void close() throws IOException {
    Stream.concat(drains.stream(), merges.stream())
        .flatMap(rewrite -> Stream.ofNullable(rewrite.result().abandon()))
        .forEach(written -> segments.add(written.segment()));
    space.retired().views().closeOnceUnread(stored());
  }
}
