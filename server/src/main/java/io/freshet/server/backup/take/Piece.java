package io.freshet.server.backup.take;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.freshet.server.backup.folder.Block;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.folder.PartFile;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The durable files of consecutive pages.
 *
 * @param cursor the last that the pages gave; empty if none did
 * @param lastHash that of the last row; 0 if there was none
 */
public record Piece(
    End end, List<Manifest.Part> rows, List<Manifest.Part> state, String cursor, long lastHash) {
  /** What a crash costs at most, and the unit in which a restore spreads over nodes. */
  private static final long FULL_BYTES = 32 << 20;

  /** Why a piece has no further page. */
  public enum End {
    /** More follow, from the cursor. */
    FULL,
    LAST,
    /** The shard's snapshot went with its leader. */
    LOST,
    /** The cluster's history is not the one that the earlier run holds. */
    DIVERGED
  }

  /** Gives the page at a cursor, or the first. */
  public interface Pages {
    /** Empty if the snapshot is lost. */
    Optional<Page> read(@Nullable String from) throws InterruptedException;
  }

  public static Piece write(Location folder, @Nullable String first, Pages pages)
      throws IOException, InterruptedException {
    try (PartFile rows = new PartFile(folder);
        PartFile state = new PartFile(folder)) {
      long lastHash = 0;
      for (String from = first; ; ) {
        Page page = pages.read(from).orElse(null);
        if (page == null || Boolean.TRUE.equals(page.diverged())) {
          return new Piece(page == null ? End.LOST : End.DIVERGED, List.of(), List.of(), "", 0);
        }
        for (Block block : requireNonNullElse(page.blocks(), List.<Block>of())) {
          rows.add(block);
          lastHash = block.lastHash();
        }
        for (String line : requireNonNullElse(page.lines(), List.<String>of())) {
          rows.add(line);
        }
        for (JsonNode entry : page.state()) {
          state.add(entry.toString());
        }
        from = page.next() == null ? from : page.next();
        if (page.next() == null || rows.blockBytes() >= FULL_BYTES) {
          return new Piece(
              page.next() == null ? End.LAST : End.FULL,
              rows.finish(),
              state.finish(),
              Strings.nullToEmpty(from),
              lastHash);
        }
      }
    }
  }

  Piece followedBy(Piece next) {
    return new Piece(
        next.end,
        Stream.concat(rows.stream(), next.rows.stream()).toList(),
        Stream.concat(state.stream(), next.state.stream()).toList(),
        next.cursor,
        Math.max(lastHash, next.lastHash));
  }

  long lines() {
    return rows.stream().mapToLong(Manifest.Part::lines).sum();
  }
}
