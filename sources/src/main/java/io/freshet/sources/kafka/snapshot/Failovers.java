package io.freshet.sources.kafka.snapshot;

import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.kafka.position.Gtids;
import io.freshet.sources.kafka.position.Gtids.Gtid;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Follows Debezium from one server of MySQL or MariaDB to another by their {@link Gtids}, since
 * positions in two servers' logs say nothing of a loss. Debezium streams on only from a server that
 * has all its transactions, so a failover closes nothing by itself. But its offsets may have been
 * reset. So replies name the source until Kafka Connect has committed a set of GTIDs on the new
 * server, and there is a gap if that lacks a transaction which was staged.
 */
public record Failovers(KafkaSettings source, Context context, Epochs epochs) {
  /**
   * Call it before a change is staged. It returns once what the change shows is durable.
   *
   * @param own what its partition has brought before it
   * @param ofTopic the same for each partition of its topic
   */
  public void note(Gtid gtid, Change.Place change, Gtids own, Supplier<List<Gtids>> ofTopic)
      throws InterruptedException {
    if (own.goOnWith(gtid, change) || source.tables.size() > 1) {
      return;
    }
    List<Gtids> all = ofTopic.get();
    Gtids last = Collections.max(all, Comparator.comparingLong(Gtids::millis));
    last = own.equals(Gtids.NONE) ? last : own;
    boolean isLower =
        change.sourcePosition() < last.position()
            && change.sourceMillis() > last.millis()
            && last.millis() >= epochs.beganAt();
    boolean isNewServer = all.stream().noneMatch(each -> each.knowsServerOf(gtid));
    if (last.newest().isEmpty() || !(isLower || isNewServer)) {
      return;
    }
    if (last.newest().stream().anyMatch(gtid::isAtOrBefore)) {
      // Its number is used again. Where the log is lower too, staging finds that by itself.
      if (isNewServer && !own.newest().isEmpty()) {
        reportLoss(change.sourceMillis());
      }
      return;
    }
    long copiedAt =
        all.stream()
            .filter(each -> each.newest().isEmpty())
            .mapToLong(Gtids::millis)
            .reduce(epochs.lastCopy().map(SnapshotTime::millis).orElse(0L), Math::max);
    Map<String, Gtid> staged = new TreeMap<>();
    all.stream()
        .filter(each -> each.millis() >= copiedAt)
        .flatMap(each -> each.newest().stream())
        .forEach(each ->
            staged.merge(
                each.series(), each, (one, other) -> one.isAtOrBefore(other) ? other : one));
    if (!staged.isEmpty()) {
      Gtids proof =
          new Gtids(
              Stream.concat(Stream.of(gtid), staged.values().stream()).toList(),
              0,
              change.sourceMillis());
      context
          .gaps()
          .open(
              Doubt.FAILOVER,
              source.name,
              source.group.id(),
              proof.text(),
              "Debezium reads another server, and nothing shows yet that this has every transaction of the last. "
                  + remedyFor(proof));
    }
    if (isLower) {
      epochs.beginAt(change.sourceMillis());
    }
  }

  private String remedyFor(Gtids proof) {
    String resume = "run `freshet sources resume " + source.name + "`";
    if (isBeyondProof(proof)) {
      return "MariaDB's GTIDs cannot show it. Have Debezium take a snapshot or, if the failover lost nothing, "
          + resume;
    }
    return source.connectCheck != null
        ? "That ends when Kafka Connect commits its offset"
        : "Give the source `connect`. Or, if Debezium went on from its offsets, " + resume;
  }

  /** After a failover Debezium reads its last signals again, which is no call for a reload. */
  public static boolean callsFor(Snapshot snapshot, Gap doubt, KafkaSettings source) {
    return (source.connectCheck == null || isBeyondProof(neededBy(doubt)))
        && doubt.openedAtMillis() < snapshot.first().sentAt();
  }

  private static Gtids neededBy(Gap doubt) {
    return Gtids.parse(doubt.cause().substring(doubt.cause().indexOf(':') + 1));
  }

  private static boolean isBeyondProof(Gtids needed) {
    return needed.newest().stream()
        .anyMatch(old -> old.mayBeRenumberedBy(needed.newest().getFirst()));
  }

  /**
   * Ends each doubt that Connect's offsets answer. Its detail has the new GTID, and the old ones.
   */
  public void review(ConnectCheck connect, Secrets secrets)
      throws InterruptedException, IOException {
    for (Gap doubt : context.gaps().of(source.name, Doubt.FAILOVER)) {
      Gtids needed = neededBy(doubt);
      List<String> sets = connect.gtidSetsSince(secrets, source.topics, needed.millis());
      if (!sets.isEmpty()) {
        if (sets.stream()
            .noneMatch(set -> needed.newest().stream().skip(1).allMatch(gtid -> gtid.isIn(set)))) {
          // An offset of the same second may be from before the old server's last transactions.
          if (sets.stream().noneMatch(needed.newest().getFirst()::isIn)
              && connect.gtidSetsSince(secrets, source.topics, needed.millis() + 1000).stream()
                  .noneMatch(sets::contains)) {
            continue;
          }
          reportLoss(needed.millis());
        } else if (isBeyondProof(needed)) {
          continue;
        }
        context.gaps().end(Proof.WHOLE_READ, doubt.group(), List.of(doubt));
      }
    }
  }

  /** The database's other tables may have had no change since, which would show it to them. */
  private void reportLoss(long millis) throws InterruptedException {
    for (Map.Entry<String, Integer> each : source.ofItsDatabase.entrySet()) {
      context
          .gaps()
          .open(
              Doubt.LOSS,
              each.getKey(),
              each.getValue(),
              Epochs.GAP + millis,
              "Debezium reads a server that lacks transactions of the last one. Have Debezium take a snapshot");
    }
  }
}
