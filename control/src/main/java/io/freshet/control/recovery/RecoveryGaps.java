package io.freshet.control.recovery;

import com.google.protobuf.ByteString;
import io.freshet.control.layout.Layout;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.List;

/** A source may have noted a loss in the control group alone, so each gets a gap. */
final class RecoveryGaps {
  private RecoveryGaps() {}

  /** The layout's open gaps, and then one for each source and each group that it fills. */
  static ByteString addedTo(Layout layout, Configuration configuration, long millis) {
    List<Gap> gaps = new ArrayList<>();
    for (Gap open : Gap.decode(layout.gaps())) {
      // Those of a founding are dated when they enter the metadata, as they do here.
      gaps.add(open.openedAtMillis() == 0 ? open.datedAt(millis) : open);
    }
    for (Configuration index : configuration.indexes()) {
      for (GroupSpec group : index.groups()) {
        for (String source : index.sourcesOf(group)) {
          Gap gap =
              Gap.of(
                      Doubt.RECOVERED,
                      source,
                      group.id(),
                      Long.toString(layout.recovery()),
                      reason(source))
                  .datedAt(millis);
          if (!gaps.contains(gap)) {
            gaps.add(gap);
          }
        }
      }
    }
    return Gap.encode(gaps);
  }

  private static String reason(String source) {
    return ("the control group was recovered, and may have forgotten a loss of this source's changes."
            + " A complete reload ends this gap, and a PostgreSQL source takes one by itself."
            + " If you know that nothing was lost, run `freshet sources resume %s.recovery`")
        .formatted(source);
  }
}
