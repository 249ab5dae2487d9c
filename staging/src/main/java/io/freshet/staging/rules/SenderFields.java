package io.freshet.staging.rules;

import io.freshet.model.KnownFields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.SentFields;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A batch says which fields its sender knew, for its shard may have a later configuration. A value
 * that lacks a newer field has not left it empty.
 */
public final class SenderFields {
  private SenderFields() {}

  public static void note(Batch.Builder batch, Configuration configuration, int groupId) {
    GroupSpec group = batch.containsSentFields(groupId) ? null : configuration.group(groupId);
    if (group != null && !group.numberedByStaging() && group.derive() == null) {
      KnownFields known = group.knownFields();
      batch.putSentFields(
          groupId,
          SentFields.newBuilder()
              .setWidth(known.width())
              .addAllGaps(known.gaps())
              .setByTable(configuration.isFilledByTable(group))
              .build());
    }
  }

  /** The ids of the groups that a PostgreSQL source filled, as far as the batch's sender knew. */
  public static BitSet byTables(Batch batch) {
    BitSet groups = new BitSet();
    batch.getSentFieldsMap().forEach((group, fields) -> groups.set(group, fields.getByTable()));
    return groups;
  }

  /** What the batch says, at each group's id. */
  public static @Nullable KnownFields[] byGroup(Batch batch) {
    Map<Integer, SentFields> sent = batch.getSentFieldsMap();
    @Nullable KnownFields[] known =
        new KnownFields[sent.isEmpty() ? 0 : Collections.max(sent.keySet()) + 1];
    sent.forEach(
        (group, fields) -> known[group] = new KnownFields(fields.getWidth(), fields.getGapsList()));
    return known;
  }
}
