package io.freshet.sources.kafka;

import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.compare.Comparisons;
import io.freshet.sources.kafka.rows.ReuseOfIds;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.kafka.sweep.Questions;
import io.freshet.sources.kafka.sweep.UnendedSnapshot;
import io.freshet.sources.kafka.watch.ConnectWatch;
import io.freshet.sources.kafka.watch.SentByConnect;
import io.freshet.sources.rows.SecondRows;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import java.util.List;

/** Gives an operator's {@code sources resume} to the first of a source's questions that waits. */
final class Resumption {
  private Resumption() {}

  /**
   * Approves the sweeps that dead letters have asked about, and vouches for a first read. If
   * neither waits, it gives up a snapshot that has not ended.
   */
  static void resume(KafkaSettings source, GroupSpec filled, Context context)
      throws InterruptedException {
    String name = source.name;
    if (SecondRows.vouch(context, name) || new ConnectWatch(source, context).vouch()) {
      return;
    }
    FirstReads reads = new FirstReads(context);
    List<Gap> unproven = reads.gapsOf(name, filled);
    boolean isUnproven = !unproven.isEmpty();
    boolean isAsking = Questions.approval(context, name).get() != null;
    if (!isUnproven && !isAsking && SentByConnect.vouch(context, name)) {
      return;
    }
    UnendedSnapshot unended =
        new UnendedSnapshot(source, context, new SnapshotLog(source, context, () -> {}));
    if (!isUnproven && !isAsking && unended.isOpen()) {
      unended.giveUp();
      return;
    }
    if (!isUnproven && !isAsking && ReuseOfIds.keepLifelessValues(context, source)) {
      return;
    }
    if (!isUnproven && !isAsking && Comparisons.resume(context, name)) {
      return;
    }
    if (!isUnproven && !isAsking && new ConnectWatch(source, context).vouchAhead()) {
      return;
    }
    if (!isAsking
        && FirstReadGaps.canHide(context.configuration(), filled)
        && reads.isOnlyBelieved(name, filled)) {
      reads.note(name, filled);
      return;
    }
    if (isUnproven) {
      reads.say(FirstReads.Word.IS_WHOLE, unproven);
    }
    if (!isUnproven || isAsking) {
      Questions.approve(context, name);
    }
  }
}
