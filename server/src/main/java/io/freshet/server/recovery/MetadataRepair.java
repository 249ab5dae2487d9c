package io.freshet.server.recovery;

import io.freshet.control.CollectionId;
import io.freshet.control.layout.Layout;
import io.freshet.control.recovery.Inherited;
import io.freshet.control.recovery.Recovery;
import io.freshet.model.Cut;
import io.freshet.model.config.Configuration;
import io.freshet.search.query.RankingChanges;
import io.freshet.search.query.statistics.WordTables;
import io.freshet.server.backup.job.JobBoard;
import io.freshet.server.erasure.Erasure;
import io.freshet.sources.postgres.slot.LostEpochs;

/**
 * Mends the values, other than API keys, for which an old state would be wrong. All others stay as
 * they are. An old checkpoint, for example, is behind what is staged, and only repeats work.
 */
public final class MetadataRepair implements Recovery.Repair {
  @Override
  public void apply(CollectionId collection, Inherited metadata, Layout layout, long millis) {
    Cut heads =
        Cut.of(layout.epochs().stream().flatMap(epoch -> epoch.getFloorList().stream()).toList());
    Erasure.recover(metadata, heads.toFence(), millis);
    JobBoard.recover(metadata);
    LostEpochs.recover(metadata, millis);
    WordTables.recover(metadata);
    if (!layout.configuration().isEmpty()) {
      RankingChanges.recover(metadata, Configuration.decode(layout.configuration()));
    }
  }
}
