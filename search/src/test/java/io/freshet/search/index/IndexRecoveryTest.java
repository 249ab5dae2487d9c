package io.freshet.search.index;

import static io.freshet.search.index.ShardIndexTest.advance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.ItemRecord;
import io.freshet.search.IndexFiles;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexRecoveryTest {
  private static final long TINY_HEAP = 1 << 20;

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"11, false", "12, false", "13, true"})
  void aCrashLeavesExactlyTheSequenceThatTheIndexReports(long seed, boolean hasLongTexts)
      throws IOException {
    Random random = new Random(seed);
    ModelShard shard =
        hasLongTexts ? new ModelShard(random, 150).withLongTexts() : new ModelShard(random, 300);
    Map<Long, ModelShard.State> history = new HashMap<>(Map.of(0L, shard.change(0)));
    Path folder = root.resolve("first");
    SteppedNode node = new SteppedNode(random, TINY_HEAP);
    ShardIndex index = node.open(folder);
    for (int crash = 0; crash < 5; crash++) {
      for (int left = 5 + random.nextInt(40); left > 0; left--) {
        ModelShard.State state = shard.change(1 + random.nextInt(100));
        history.put(state.sequence(), state);
        advance(index, state).view().release();
        node.step();
      }
      folder = SteppedNode.crashImage(folder, root.resolve("after-" + crash));
      index.close();
      node = new SteppedNode(random, TINY_HEAP);
      index = node.open(folder);
      SearchView recovered = (SearchView) index.openView();
      new ViewCheck(recovered, history.get(index.progress().newest())).run(shard);
      recovered.release();
    }
    assertThat(index.progress().newest()).isPositive();
    advance(index, shard.change(1)).run(shard);
    index.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {21, 22, 23})
  void filesThatAreCopiedWhileTheIndexChangesOpenAtExactlyOneSequence(long seed)
      throws IOException {
    Random random = new Random(seed);
    ModelShard shard = new ModelShard(random, 300);
    Map<Long, ModelShard.State> history = new HashMap<>();
    SteppedNode node = new SteppedNode(random, TINY_HEAP);
    Path folder = root.resolve("copy");
    try (ShardIndex index = node.open(root.resolve("source"));
        IndexFiles.Target target = new ReceivedFiles(folder)) {
      Runnable change =
          () -> {
            for (int generation = 0; generation < 10; generation++) {
              ModelShard.State state = shard.change(100);
              history.put(state.sequence(), state);
              advance(index, state).view().release();
              node.step();
            }
          };
      change.run();
      change.run();
      try (IndexFiles.Source source = index.offerFiles()) {
        target.begin(source.begin(target.holding()));
        for (IndexFiles.Piece piece = source.next(); piece != null; piece = source.next()) {
          target.write(piece);
          change.run();
        }
      }
      target.end();
      target.install();
      // A later copy breaks off, which must leave these files.
      try (IndexFiles.Source source = index.offerFiles()) {
        target.begin(source.begin(target.holding()));
        Stream.generate(source::next).limit(2).forEach(target::write);
      }
    }
    try (ShardIndex copy = new SteppedNode(random, TINY_HEAP).open(folder)) {
      SearchView view = (SearchView) copy.openView();
      new ViewCheck(view, history.get(copy.progress().newest())).run(shard);
      view.release();
      advance(copy, shard.change(1)).run(shard);
    }
  }

  /** Rounds break off at any piece, and the source restarts between some of them. */
  @ParameterizedTest
  @ValueSource(longs = {41, 42, 43, 44, 45, 46})
  void filesThatAreCollectedInRoundsOpenAtTheLastWholeOne(long seed) throws IOException {
    Random random = new Random(seed);
    ModelShard shard = new ModelShard(random, 300);
    Map<Long, ModelShard.State> history = new HashMap<>();
    SteppedNode node = new SteppedNode(random, TINY_HEAP);
    Path folder = root.resolve("copy");
    int keptFiles = 0;
    long collected = 0;
    ShardIndex index = node.open(root.resolve("source"));
    try (IndexFiles.Target target = new ReceivedFiles(folder);
        IndexFiles.Target third = new ReceivedFiles(root.resolve("third"))) {
      for (int round = 0; round < 12; round++) {
        boolean isAnew = round == 0 || round == 4;
        if (isAnew) {
          index.close();
          index = node.open(root.resolve("source"));
        }
        for (int generation = random.nextInt(1, 12); generation > 0; generation--) {
          ModelShard.State state = shard.change(100);
          history.put(state.sequence(), state);
          advance(index, state).view().release();
          node.step();
        }
        try (IndexFiles.Source source = index.offerFiles()) {
          IndexFiles.Round offered = source.begin(target.holding());
          assertThat(isAnew ? offered.kept() : List.of()).isEmpty();
          keptFiles += offered.kept().size();
          target.begin(offered);
          List<IndexFiles.Piece> pieces =
              Stream.generate(source::next).takeWhile(Objects::nonNull).toList();
          if (isAnew || (round < 11 && random.nextBoolean())) {
            pieces.forEach(target::write);
            target.end();
            collected = offered.sequence();
            assertSameFiles(ReceivedFiles.incomingFor(folder), root.resolve("source"));
          } else {
            pieces.stream().limit(random.nextInt(1, pieces.size() + 1)).forEach(target::write);
          }
        }
        try (IndexFiles.Source passedOn = target.offer()) {
          third.begin(passedOn.begin(third.holding()));
          Stream.generate(passedOn::next).takeWhile(Objects::nonNull).forEach(third::write);
          third.end();
        }
        assertThat(List.of(target.sequence(), third.sequence())).containsOnly(collected);
      }
      third.install();
      target.install();
    } finally {
      index.close();
    }
    assertThat(keptFiles).isPositive();
    try (ShardIndex third = new SteppedNode(random, TINY_HEAP).open(root.resolve("third"))) {
      SearchView view = (SearchView) third.openView();
      new ViewCheck(view, history.get(collected)).run(shard);
      view.release();
    }
    try (ShardIndex copy = new SteppedNode(random, TINY_HEAP).open(folder)) {
      assertThat(copy.progress().oldest()).isEqualTo(collected);
      SearchView view = (SearchView) copy.openView();
      new ViewCheck(view, history.get(collected)).run(shard);
      view.release();
      advance(copy, shard.change(1)).run(shard);
    }
  }

  /** An original may have grown since. */
  private static void assertSameFiles(Path copy, Path original) throws IOException {
    for (Path file : files(copy)) {
      assertThat(Files.mismatch(file, original.resolve(copy.relativize(file))))
          .as(file.toString())
          .isIn(-1L, Files.size(file));
    }
  }

  @Test
  void aCopyFailsOnceItsSourceHasBeenClosed() throws IOException {
    Random random = new Random(24);
    ShardIndex index = new SteppedNode(random, TINY_HEAP).open(root);
    advance(index, new ModelShard(random, 300).change(300)).view().release();
    try (IndexFiles.Source source = index.offerFiles()) {
      source.begin(IndexFiles.Holding.NOTHING);
      assertThat(source.next()).isNotNull();
      index.close();
      assertThatThrownBy(source::next).hasMessageContaining("closed");
    }
  }

  @Test
  void aQuietIndexDrainsItsOverlayAndSavesItself() throws IOException {
    Random random = new Random(16);
    ModelShard shard = new ModelShard(random, 4000);
    SteppedNode node = new SteppedNode(random, 1L << 30);
    Path folder = root.resolve("quiet");
    try (ShardIndex index = node.open(folder)) {
      ModelShard.State state = shard.change(10_000);
      ViewCheck busy = advance(index, state);
      boolean improved = false;
      for (int second = 0; second < 30; second++) {
        node.step();
        improved |= index.tidy();
      }
      assertThat(improved).isTrue();
      assertThat(files(folder.resolve("text"))).isNotEmpty();
      new ViewCheck((SearchView) index.openView(), state).run(shard);
      busy.run(shard);
      try (ShardIndex recovered =
          node.open(SteppedNode.crashImage(folder, root.resolve("image")))) {
        assertThat(recovered.progress()).isEqualTo(index.progress());
      }
    }
  }

  @Test
  void anIdleIndexMergesItsSegments() throws IOException {
    Random random = new Random(17);
    ModelShard shard = new ModelShard(random, 2000);
    SteppedNode node = new SteppedNode(random, TINY_HEAP);
    try (ShardIndex index = node.open(root)) {
      for (int generation = 0; generation < 20; generation++) {
        advance(index, shard.change(300)).view().release();
      }
      for (int second = 0; second < 40; second++) {
        node.step();
        index.tidy();
      }
      ViewCheck merged = advance(index, shard.change(0));
      // Two segments at most, and the overlay.
      assertThat(merged.view().segments()).hasSizeLessThanOrEqualTo(3);
      merged.run(shard);
    }
  }

  @Test
  void theDiskStaysFlatWhileItemsAreRewritten() throws IOException {
    Random random = new Random(13);
    ModelShard shard = new ModelShard(random, 200);
    SteppedNode node = new SteppedNode(random, 4 * TINY_HEAP);
    long[] peaks = new long[2];
    try (ShardIndex index = node.open(root)) {
      for (int generation = 0; generation < 300; generation++) {
        advance(index, shard.change(100)).view().release();
        node.step();
        peaks[generation / 150] = Math.max(peaks[generation / 150], bytes(root));
      }
    }
    assertThat(peaks[1]).isLessThan(peaks[0] * 5 / 4);
  }

  @Test
  void withoutSpareTimeSegmentsStayFewAndTheWriterWritesNone() throws IOException {
    Random random = new Random(18);
    ModelShard shard = new ModelShard(random, 3000);
    SteppedNode node = new SteppedNode(random, TINY_HEAP / 2);
    Set<Path> written = new HashSet<>();
    try (ShardIndex index = node.open(root)) {
      for (int generation = 0; generation < 150; generation++) {
        ViewCheck check = advance(index, shard.change(100));
        assertThat(written).containsAll(files(root.resolve("text")));
        // Those of the merge that waits, as many again, and three overlays.
        assertThat(check.view().segments()).hasSizeLessThanOrEqualTo(20);
        check.view().release();
        node.stepWithoutSpareTime();
        written.addAll(files(root.resolve("text")));
      }
      assertThat(written).hasSizeGreaterThan(20);
      advance(index, shard.change(0)).run(shard);
    }
  }

  @Test
  void textThatIsSoonReplacedIsWrittenOnlyOnceItSettles() throws IOException {
    Random random = new Random(20);
    ModelShard shard = new ModelShard(random, 150);
    SteppedNode node = new SteppedNode(random, 5 * TINY_HEAP / 2);
    try (ShardIndex index = node.open(root)) {
      int leaves = 0;
      for (int second = 0; second < 30 || leaves < 2; second++) {
        ViewCheck check = advance(index, shard.change(400));
        leaves = check.view().segments().size();
        check.run(shard);
        check.view().release();
        node.step();
        assertThat(second).isLessThan(200);
      }
      assertThat(files(root.resolve("text"))).isEmpty();
      for (int second = 0; second < 20; second++) {
        node.step();
        index.tidy();
      }
      assertThat(files(root.resolve("text"))).isNotEmpty();
      advance(index, shard.change(0)).run(shard);
    }
  }

  @Test
  void aQuietIndexCleansItsLogsTightly() throws IOException {
    Random random = new Random(19);
    ModelShard shard = new ModelShard(random, 1000);
    SteppedNode node = new SteppedNode(random, 4 * TINY_HEAP);
    try (ShardIndex index = node.open(root.resolve("aged"))) {
      for (int generation = 0; generation < 100; generation++) {
        advance(index, shard.change(300)).view().release();
      }
      for (int second = 0; second < 400; second++) {
        node.stepWithoutSpareTime();
        index.tidy();
      }
      try (ShardIndex fresh = node.open(root.resolve("fresh"))) {
        advance(fresh, shard.change(0)).view().release();
      }
      assertThat(recordBytes(root.resolve("aged")))
          .isLessThan(recordBytes(root.resolve("fresh")) * 3 / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "checkpoint",
        "columns",
        "text",
        "keywords-2.0",
        "records",
        "amendments",
        "values",
        "vectors"
      })
  void damageIsReportedAndNeverServed(String part) throws IOException {
    Random random = new Random(14);
    ModelShard shard = new ModelShard(random, 300);
    SteppedNode node = new SteppedNode(random, TINY_HEAP / 8);
    try (ShardIndex index = node.open(root)) {
      for (int generation = 0; generation < 20; generation++) {
        advance(index, shard.change(100)).view().release();
        node.step();
      }
    }
    for (Path file : files(root.resolve(part))) {
      byte[] bytes = Files.readAllBytes(file);
      for (int at = bytes.length / 2; at < bytes.length; at += 50) {
        bytes[at] ^= 1;
      }
      Files.write(file, bytes);
    }
    ModelShard.State state = shard.change(0);
    assertThatThrownBy(
            () -> {
              try (ShardIndex index = node.open(root)) {
                IndexView view = index.openView();
                for (ItemRecord record : state.records().values()) {
                  try {
                    assertThat(view.get(record.id())).isEqualTo(ModelShard.served(record));
                  } catch (UncheckedIOException refused) {
                    // The writer must hear of it too, below.
                  }
                }
                index.apply(ModelShard.CONFIGURATION, List.of(), index.progress());
              }
            })
        .isInstanceOfAny(
            IOException.class, UncheckedIOException.class, IllegalStateException.class);
  }

  @Test
  void anIndexOfAnEarlierReleaseStartsEmpty() throws IOException {
    Random random = new Random(21);
    ModelShard shard = new ModelShard(random, 100);
    SteppedNode node = new SteppedNode(random, TINY_HEAP);
    try (ShardIndex index = node.open(root)) {
      advance(index, shard.change(500)).view().release();
    }
    byte[] bytes = Files.readAllBytes(root.resolve("checkpoint"));
    bytes[org.apache.lucene.codecs.CodecUtil.headerLength("FreshetIndex") - 1] = 4;
    Files.write(root.resolve("checkpoint"), bytes);
    try (ShardIndex index = node.open(root)) {
      assertThat(index.progress()).isEqualTo(Progress.EMPTY);
      advance(index, shard.change(1)).run(shard);
    }
  }

  @Test
  void anUnknownFormatIsRefused() throws IOException {
    SteppedNode node = new SteppedNode(new Random(15), TINY_HEAP);
    node.open(root).close();
    byte[] bytes = Files.readAllBytes(root.resolve("checkpoint"));
    bytes[org.apache.lucene.codecs.CodecUtil.headerLength("FreshetIndex") - 1] = 99;
    Files.write(root.resolve("checkpoint"), bytes);
    assertThatThrownBy(() -> node.open(root))
        .hasMessageContaining("Format version is not supported");
  }

  private static long recordBytes(Path index) throws IOException {
    return bytes(index.resolve("records"))
        + bytes(index.resolve("amendments"))
        + bytes(index.resolve("values"));
  }

  private static long bytes(Path under) throws IOException {
    return files(under).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private static List<Path> files(Path under) throws IOException {
    try (Stream<Path> found = Files.walk(under)) {
      return found.filter(Files::isRegularFile).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {31, 32, 33, 34, 35, 36})
  void aDamagedRecordIsNotCopiedAndFailsItsIndex(long seed) throws IOException {
    Random random = new Random(seed);
    try (ShardIndex index = new SteppedNode(random, TINY_HEAP).open(root)) {
      advance(index, new ModelShard(random, 300).change(300)).view().release();
      index.save();
      Path file = root.resolve("records/1");
      byte[] content = Files.readAllBytes(file);
      // Half of the runs hit a header.
      content[random.nextInt(seed % 2 == 0 ? 16 : content.length)] ^=
          (byte) (1 << random.nextInt(8));
      Files.write(file, content, StandardOpenOption.WRITE);

      try (IndexFiles.Source source = index.offerFiles()) {
        source.begin(IndexFiles.Holding.NOTHING);
        assertThatThrownBy(() -> Stream.generate(source::next).takeWhile(Objects::nonNull).toList())
            .hasMessageContaining("damaged");
      }
      assertThatThrownBy(index::tidy).hasMessageContaining("has failed");
    }
  }
}
