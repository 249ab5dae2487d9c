package io.freshet.sources.kafka.position;

import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.math.BigInteger;
import java.util.Collection;

/**
 * What a partition's events were read into. A set of fields has a bit for each one's id.
 *
 * @param lost the fields that left the group last, which a rollback may bring back
 * @param lostAt the offset from which events were read without them
 */
public record Filling(int group, BigInteger fields, BigInteger lost, long lostAt) {
  /** An earlier release's, or that of another cluster, whose groups and fields have other ids. */
  static final Filling UNKNOWN = new Filling(-1, BigInteger.ZERO, BigInteger.ZERO, 0);

  public static Filling of(GroupSpec group) {
    BigInteger fields = BigInteger.ZERO;
    for (FieldSpec field : group.fields()) {
      fields = fields.setBit(field.id());
    }
    return new Filling(group.id(), fields, BigInteger.ZERO, 0);
  }

  boolean isOfAnotherGroup(GroupSpec now) {
    return group != UNKNOWN.group && group != now.id();
  }

  /** The first offset whose event the group lacks, in whole or in part, if reading stood here. */
  public long firstLacking(GroupSpec now, long next) {
    if (isOfAnotherGroup(now)) {
      return 0;
    }
    return lost.and(of(now).fields).signum() == 0 ? next : Math.min(next, lostAt);
  }

  /** Whether one of these fields is back in the group, after events were read without it. */
  public boolean hasLostAny(GroupSpec now, Collection<Integer> ids) {
    return group == now.id() && ids.stream().anyMatch(lost::testBit);
  }

  /** The filling once the events from this offset on go to the group as it is now. */
  public Filling from(long offset, GroupSpec now) {
    Filling next = of(now);
    if (group != now.id()) {
      return next;
    }
    BigInteger left = fields.andNot(next.fields);
    return left.signum() != 0
        ? new Filling(group, next.fields, left, offset)
        : new Filling(group, next.fields, lost.andNot(next.fields), lostAt);
  }
}
