package io.freshet.server.backup.restore;

import com.google.common.collect.Iterables;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.folder.PartReader;
import io.freshet.server.backup.take.BackupState;
import io.freshet.server.security.Keys;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A point's API keys.
 *
 * @param firstAdmin the revocation of the first admin key, if it has one. That is restored last,
 *     since the command may be running with that key
 */
public record BackedUpKeys(List<BackupState.Entry> others, List<BackupState.Entry> firstAdmin) {
  /** The part that a run writes first has them. The others are the shards' windows. */
  public static BackedUpKeys read(Location folder, Manifest point)
      throws IOException, InterruptedException {
    BackedUpKeys keys = new BackedUpKeys(new ArrayList<>(), new ArrayList<>());
    for (Manifest.Part part :
        Iterables.limit(point.state(), point.namesFields() ? 1 : Integer.MAX_VALUE)) {
      new PartReader(folder, part)
          .readLines(batch ->
              PartLoader.entries(batch).filter(BackupState.Entry::holdsApiKey).forEach(keys::add));
    }
    return keys;
  }

  private void add(BackupState.Entry key) {
    (key.value().at("/grant/name").asString().equals(Keys.FIRST_ADMIN) ? firstAdmin : others)
        .add(key);
  }
}
