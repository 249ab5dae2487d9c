package io.freshet.staging.rules;

import io.freshet.model.KnownFields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.SentFields;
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
          SentFields.newBuilder().setWidth(known.width()).addAllGaps(known.gaps()).build());
    }
  }

  public static @Nullable KnownFields of(Batch batch, int group) {
    SentFields sent = batch.getSentFieldsMap().get(group);
    return sent == null ? null : new KnownFields(sent.getWidth(), sent.getGapsList());
  }
}
