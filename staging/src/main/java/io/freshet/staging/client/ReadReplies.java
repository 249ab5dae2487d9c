package io.freshet.staging.client;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.runtime.NodeId;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.ChangeAge;
import io.freshet.staging.wire.DebtList;
import io.freshet.staging.wire.NoticeList;
import io.freshet.staging.wire.OversizedValue;
import io.freshet.staging.wire.RowPage;
import io.freshet.staging.wire.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decodes what a shard's leader answers to the reads of {@link Staging}. */
public final class ReadReplies {
  private ReadReplies() {}

  public static Staging.Page toPage(RowPage reply) {
    List<Staging.Item> items = new ArrayList<>();
    for (ByteReader in = new ByteReader(reply.getRows()); in.hasMore(); ) {
      items.add(new Staging.Item(ItemId.fromUtf8(in.sized()), Row.wrap(in.sized())));
    }
    return new Staging.Page(items, reply.getAsOf(), optionalId(reply.getNext()));
  }

  static List<Staging.Debt> toDebts(DebtList reply) {
    return reply.getDebtsList().stream()
        .map(debt ->
            new Staging.Debt(
                ItemId.fromUtf8(debt.getId().toByteArray()),
                new LifeVersion(
                    debt.hasLife()
                        ? new Life(Version.readFrom(new ByteReader(debt.getLife())))
                        : null,
                    Version.readFrom(new ByteReader(debt.getVersion()))),
                debt.hasInputs() ? Fields.wrap(debt.getInputs().toByteArray()) : null))
        .toList();
  }

  static Optional<List<Notice>> toNotices(NoticeList reply) {
    List<Notice> notices = new ArrayList<>();
    for (ByteReader in = new ByteReader(reply.getNotices()); in.hasMore(); ) {
      notices.add(
          new Notice(
              in.varint(), ItemId.fromUtf8(in.sized()), in.varint32(), Version.readFrom(in)));
    }
    return reply.getTooOld() ? Optional.empty() : Optional.of(notices);
  }

  static Optional<Duration> toAge(ChangeAge age) {
    return age.hasNanos() ? Optional.of(Duration.ofNanos(age.getNanos())) : Optional.empty();
  }

  static Staging.ShardStatus toStatus(int shard, Standing standing) {
    return new Staging.ShardStatus(
        shard,
        new NodeId(standing.getLeader()),
        standing.getSequence(),
        standing.getReleased(),
        standing.getItems(),
        standing.getConfiguration(),
        durations(standing.getUnservedNanosMap()),
        standing.getUndated(),
        standing.getOwedMap(),
        durations(standing.getOwedNanosMap()),
        standing.getNoRoom(),
        standing.getOversizedList().stream().map(ReadReplies::toOversized).toList(),
        standing.hasLeftoverItems() ? standing.getLeftoverItems() : null);
  }

  private static Staging.Oversized toOversized(OversizedValue value) {
    ItemId id = ItemId.fromUtf8(value.getId().toByteArray());
    return new Staging.Oversized(
        Parents.isParent(id) ? Parents.nameOf(id) : id, value.getGroup(), value.getBytes());
  }

  private static Map<Integer, Duration> durations(Map<Integer, Long> nanos) {
    return new TreeMap<>(Maps.transformValues(nanos, Duration::ofNanos));
  }

  /** An empty id on the wire means that there is none. */
  public static @Nullable ItemId optionalId(ByteString id) {
    return id.isEmpty() ? null : ItemId.fromUtf8(id.toByteArray());
  }
}
