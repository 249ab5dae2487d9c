package io.freshet.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import io.freshet.runtime.Disk;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.KeyValueStore.Write;
import io.freshet.runtime.StoreException;
import io.freshet.runtime.level.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private static final long MEMORY = 32 << 20;

  @TempDir Path folder;
  private FileDisk disk;

  @BeforeEach
  void open() {
    disk = FileDisk.open(folder, Release.THIS, MEMORY);
  }

  @AfterEach
  void close() {
    disk.close();
  }

  private static byte[] bytes(int value) {
    return new byte[] {(byte) value};
  }

  private static Write put(int key, int value) {
    return new Write(bytes(key), bytes(value));
  }

  /** On a full disk, another program takes any block that a start frees. */
  @Test
  void openingAgainEmptiesTheTrashAndMakesNoNewName() throws IOException {
    disk.close();
    Files.createDirectories(folder.resolve(".trash/half/deleted"));
    Files.setLastModifiedTime(folder, FileTime.fromMillis(0));

    open();

    assertThat(Files.getLastModifiedTime(folder).toMillis()).isZero();
    assertThat(folder.resolve(".trash")).isEmptyDirectory();
  }

  @Test
  void closedDiskMakesNoFolder() {
    disk.close();

    assertThatThrownBy(() -> disk.folder("late")).hasMessageContaining("the node has stopped");
    assertThat(folder.resolve("late")).doesNotExist();
  }

  @Test
  void opensThoughTheTrashCannotBeMadeAndMakesItLater() throws IOException {
    disk.folder("doomed");
    disk.close();
    Path trash = folder.resolve(".trash");
    Files.delete(trash);
    // No folder can be made under the name of a broken link.
    Files.createSymbolicLink(trash, folder.resolve("nowhere"));

    open();
    Files.delete(trash);
    disk.delete("doomed");

    assertThat(disk.list("")).isEmpty();
  }

  @Test
  void compactingARangeFreesWhatWasReplacedInIt() {
    KeyValueStore store = disk.openStore("rows");
    store.write(List.of(put(0, 0), new Write(bytes(1), new byte[1 << 20]), put(2, 0)));
    store.sync();
    store.write(List.of(put(1, 2)));

    store.compact(bytes(0), bytes(2));
    // The old tables are deleted a moment later, and a close waits for that.
    store.close();

    assertThat(folder.resolve("rows").toFile().listFiles())
        .allMatch(file -> file.length() < 1 << 20);
    assertThat(disk.openStore("rows").get(bytes(1))).containsExactly(2);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void noteOutlivesTheNodeAndIsNoPartOfItsFolder(@TempDir Path other) {
    Disk.Note note = disk.note("FileDiskTest");
    note.write(bytes(1));
    note.write(bytes(2));
    close();
    try (FileDisk another = FileDisk.open(other, Release.THIS, MEMORY)) {
      assertThat(another.note("FileDiskTest").read()).containsExactly(2);
      assertThat(another.note("never written").read()).isEmpty();
    }
  }

  @Test
  void scrubFindsAFlippedByteThatNoReadHasMet() throws IOException {
    KeyValueStore store = disk.openStore("rows");
    store.write(
        IntStream.range(0, 100).mapToObj(key -> new Write(bytes(key), new byte[1000])).toList());
    store.sync();
    assertThat(store.scrub()).isGreaterThan(100_000);
    assertThat(store.scrub()).isZero();

    Path table =
        MoreFiles.listFiles(folder.resolve("rows")).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .collect(MoreCollectors.onlyElement());
    try (FileChannel file = FileChannel.open(table, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.wrap(bytes(1)), 50_000);
    }
    store.check();
    for (ThrowingCallable call : List.<ThrowingCallable>of(store::scrub, store::check)) {
      assertThatExceptionOfType(StoreException.class)
          .isThrownBy(call)
          .matches(StoreException::isDamage);
    }
  }

  @Test
  void storeThatCouldNotCreateAFileFailsItsCheckUntilItIsOpenedAgain() throws IOException {
    KeyValueStore store = disk.openStore("rows");
    store.write(List.of(put(1, 2)));
    store.sync();
    store.write(List.of(put(3, 4)));
    Files.move(folder.resolve("rows"), folder.resolve("away"));
    assertThatThrownBy(store::sync).isInstanceOf(StoreException.class);
    Files.move(folder.resolve("away"), folder.resolve("rows"));
    assertThatExceptionOfType(StoreException.class)
        .isThrownBy(store::check)
        .matches(e -> !e.isDamage());

    store.close();
    KeyValueStore again = disk.openStore("rows");
    again.check();
    assertThat(again.get(bytes(1))).containsExactly(2);
  }

  @Test
  void peekChangesNoFileOfAStoreThatHasLostTrackOfItsTables() throws IOException {
    try (KeyValueStore store = disk.openStore("rows")) {
      store.write(List.of(put(1, 2)));
      store.sync();
    }
    assertThat(disk.peek("rows", bytes(1))).containsExactly(2);
    Path rows = folder.resolve("rows");
    Path manifest = rows.resolve(Files.readString(rows.resolve("CURRENT")).strip());
    try (FileChannel file = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 20);
    }
    List<String> files = disk.list("rows");

    assertThat(disk.peek("rows", bytes(1))).isNull();
    assertThat(disk.list("rows")).isEqualTo(files).anyMatch(name -> name.endsWith(".sst"));

    Files.delete(rows.resolve("CURRENT"));
    assertThatExceptionOfType(StoreException.class)
        .isThrownBy(() -> disk.peek("rows", bytes(1)))
        .matches(StoreException::isDamage);
    assertThat(disk.list("rows")).hasSize(files.size() - 1);
  }

  @Test
  void linkKeepsAFileThatIsDeleted() {
    disk.replace("log/a", bytes(1));
    disk.link("log/a", "aside/a");
    disk.delete("log/a");
    disk.link("log/a", "aside/a");

    assertThat(disk.salvage("aside/a"))
        .matches(Disk.Salvage::whole)
        .extracting(Disk.Salvage::bytes)
        .isEqualTo(bytes(1));
  }

  @Test
  void filesAndStoresOutliveTheNode() {
    try (Disk.AppendFile file = disk.create("raft/log/1")) {
      file.append(ByteBuffer.wrap(bytes(1)));
      file.append(ByteBuffer.wrap(bytes(2)));
      file.sync();
    }
    disk.replace("raft/id", bytes(3));
    disk.replace("raft/id", bytes(4));
    KeyValueStore store = disk.openStore("raft/rows");
    store.write(List.of(put(5, 6)));
    store.sync();
    close();
    open();
    assertThat(disk.list("")).containsExactly("raft");
    assertThat(disk.list("raft")).containsExactly("id", "log", "rows");
    assertThat(disk.read("raft/log/1")).containsExactly(1, 2);
    assertThat(disk.read("raft/id")).containsExactly(4);
    assertThat(disk.openStore("raft/rows").get(bytes(5))).containsExactly(6);
  }

  @Test
  void deletingAFolderTakesAllInIt() {
    disk.replace("a/b/c", bytes(1));
    disk.openStore("a/rows").close();
    disk.delete("a");
    disk.delete("a");
    assertThat(disk.read("a/b/c")).isNull();
    assertThat(disk.list("a")).isEmpty();
  }

  @Test
  void aSecondNodeIsRefusedTheFolder() {
    assertThatThrownBy(() -> FileDisk.open(folder, Release.THIS, MEMORY))
        .hasMessageContainingAll(folder.toString(), "another node is using it");
  }

  @Test
  void anUnknownFormatIsRefusedByName() throws IOException {
    close();
    Files.writeString(folder.resolve("FORMAT"), "freshet data 999\n");
    assertThatThrownBy(this::open).hasMessageContaining("its format is 'freshet data 999'");
  }

  @Test
  void aNewerReleaseLeavesTheFolderToTheOlderUntilItIsMarked() throws IOException {
    close();
    Release older = new Release("older", 3, 3);
    Release newer = new Release("newer", 3, 4);
    Release newest = new Release("newest", 4, 5);
    Files.writeString(folder.resolve("FORMAT"), "freshet data 2\n");
    FileDisk.open(folder, newer, MEMORY).close();
    assertThat(folder.resolve("FORMAT")).hasContent("freshet data 3");
    FileDisk.open(folder, older, MEMORY).close();
    try (FileDisk finished = FileDisk.open(folder, newer, MEMORY)) {
      finished.markLevel(4);
    }
    assertThatThrownBy(() -> FileDisk.open(folder, older, MEMORY)).hasMessageContaining("too old");
    try (FileDisk later = FileDisk.open(folder, newest, MEMORY)) {
      assertThat(later.level()).isEqualTo(4);
    }
  }

  @Test
  void aFolderBelowTheOldestLevelKeepsItsLevelAndIsClosedToEarlierReleases() throws IOException {
    close();
    String closed = "freshet data 3, closed to earlier releases";
    for (String found : List.of("freshet data 1", "freshet data 2", "freshet data 3", closed)) {
      Files.writeString(folder.resolve("FORMAT"), found + "\n");
      try (FileDisk opened = FileDisk.open(folder, Release.THIS, MEMORY)) {
        assertThat(opened.level()).isEqualTo(3);
      }
      assertThat(folder.resolve("FORMAT")).hasContent(closed);
    }
    try (FileDisk finished = FileDisk.open(folder, Release.THIS, MEMORY)) {
      finished.markLevel(4);
    }
    assertThat(folder.resolve("FORMAT")).hasContent("freshet data 4");
  }

  @Test
  void aFolderThatTakesNoNewFileIsStillMarked(@TempDir Path full) throws IOException {
    try (FileDisk marked = FileDisk.open(full, Release.THIS, MEMORY)) {
      Files.createDirectory(full.resolve(".FORMAT.new"));
      marked.markLevel(4);
    }
    assertThat(Files.readString(full.resolve("FORMAT")).strip()).isEqualTo("freshet data 4");
  }

  @Test
  void scansKeepUnsignedOrderAndTheirBoundsAndSnapshotsTheirMoment() {
    KeyValueStore store = disk.openStore("rows");
    store.write(List.of(put(1, 1), put(2, 2), put(200, 3), put(201, 4)));
    KeyValueStore.Snapshot snapshot = store.snapshot();
    store.write(List.of(new Write(bytes(2), null), put(200, 9)));
    List<Integer> then = new ArrayList<>();
    List<Integer> now = new ArrayList<>();
    snapshot.scan(bytes(2), bytes(201), (_, value) -> then.add((int) value[0]));
    store.scan(bytes(2), null, (_, value) -> now.add((int) value[0]));
    assertThat(then).containsExactly(2, 3);
    assertThat(now).containsExactly(9, 4);
    assertThat(snapshot.get(bytes(2))).containsExactly(2);
  }

  @Test
  void closingAStoreUnderItsReadersFailsThemAndNotTheProcess() {
    KeyValueStore store = disk.openStore("rows");
    store.write(IntStream.range(0, 100).mapToObj(i -> put(i, i)).toList());
    KeyValueStore.Snapshot snapshot = store.snapshot();
    CompletableFuture<Boolean> reading = new CompletableFuture<>();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> {
          while (true) {
            snapshot.scan(bytes(0), null, (_, _) -> true);
            reading.complete(true);
          }
        });
    reading.join();
    store.close();
    assertThatThrownBy(reader::join).hasCauseInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> store.get(bytes(1))).hasMessageContaining("closed");
    snapshot.close();
  }
}
