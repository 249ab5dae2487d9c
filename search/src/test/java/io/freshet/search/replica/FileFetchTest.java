package io.freshet.search.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Environment;
import io.freshet.search.IndexFiles;
import io.freshet.simulation.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FileFetchTest {
  private static final int PIECES = 5;

  /** Gives a few pieces, and takes any. */
  private static final class Pieces implements IndexFiles.Source, IndexFiles.Target {
    private int given;

    @Override
    public IndexFiles.@Nullable Piece next() {
      return given == PIECES ? null : new IndexFiles.Piece("file", given++, new byte[1]);
    }

    @Override
    public void write(IndexFiles.Piece piece) {}

    @Override
    public IndexFiles.Round begin(IndexFiles.Holding receiver) {
      return new IndexFiles.Round(1, 0, 1, List.of());
    }

    @Override
    public void begin(IndexFiles.Round round) {}

    @Override
    public IndexFiles.Holding holding() {
      return IndexFiles.Holding.NOTHING;
    }

    @Override
    public void reserve(long heldBytes) {}

    @Override
    public void end() {}

    @Override
    public IndexFiles.Source offer() {
      return new Pieces();
    }

    @Override
    public long sequence() {
      return 0;
    }

    @Override
    public void install() {}

    @Override
    public void close() {}
  }

  @Test
  void copiesFromOnePeerTakeTurns() {
    World world = new World(1);
    Environment peer = world.node("peer").environment();
    Environment env = world.node("new").environment();
    FileSender sender = new FileSender(peer, _ -> completedFuture(new Pieces()), () -> false);
    peer.rpc().serve(ReplicaMethods.FILES, (_, request) -> sender.answer(request));

    List<CompletableFuture<Long>> copies =
        IntStream.range(0, 3)
            .mapToObj(shard ->
                new FileFetch(
                        env, peer.self(), env.workers().serial("index"), new Pieces(), () -> true)
                    .run(FileFetch.request(shard, 0), /* reserves= */ true))
            .toList();

    assertThat(copies).map(world::await).containsOnly((long) PIECES);
  }
}
