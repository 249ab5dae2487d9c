package io.freshet.server.backup.take;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Fence;
import io.freshet.model.json.Json;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.server.jobs.Tally;
import io.freshet.storage.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRunTest {
  @TempDir Path folder;

  @Test
  void aRunThatFailsRemovesItsOwnPartsAndNoOthers() throws Exception {
    assertThatThrownBy(() -> backUp(new FailingAtItsEnd())).hasMessage("no space left");
    assertThat(parts()).isEmpty();

    backUp(new Shardless());
    Set<String> sound = parts();
    assertThatThrownBy(() -> backUp(new FailingAtItsEnd())).hasMessage("no space left");

    assertThat(parts()).isEqualTo(sound).hasSize(1);
    assertThat(new BackupFolder(Location.of(folder)).points()).hasSize(1);
  }

  @Test
  void aKilledRunsPartsGoBeforeTheNextWritesAny() throws Exception {
    backUp(new Shardless());
    Set<String> sound = parts();
    Files.createFile(folder.resolve("freshet-part-left.rows"));

    backUp(
        new Shardless() {
          @Override
          public Piece copyState(Location to, Start start)
              throws IOException, InterruptedException {
            assertThat(parts()).isEqualTo(sound);
            return super.copyState(to, start);
          }
        });
  }

  private void backUp(Copying cluster) throws IOException, InterruptedException {
    BackupOrder order = new BackupOrder(folder.toString(), false, 14);
    assertThat(new BackupRun(cluster, order, Location.of(folder), new Tally()).run()).isPresent();
  }

  private Set<String> parts() {
    return Set.of(folder.toFile().list((_, name) -> name.startsWith("freshet-part-")));
  }

  private static class Shardless implements Copying {
    @Override
    public Start start() {
      return new Start(
          "one",
          1,
          "{owner: a, groups: {a: {fields: {title: text}}}}",
          Fence.of(0, 1).toString(),
          "",
          List.of(),
          5);
    }

    @Override
    public Long items() {
      return 0L;
    }

    @Override
    public Piece copyState(Location to, Start start) throws IOException, InterruptedException {
      Page only = new Page(null, null, List.of(Json.MAPPER.createObjectNode()), null, null);
      return Piece.write(to, null, _ -> Optional.of(only));
    }

    @Override
    public Piece copyRows(Location to, Export export) {
      throw new AssertionError("it has no shards");
    }

    @Override
    public Semaphore turnsOf(int shard) {
      return new Semaphore(1);
    }
  }

  private static final class FailingAtItsEnd extends Shardless {
    @Override
    public Long items() {
      throw new IllegalStateException("no space left");
    }
  }
}
