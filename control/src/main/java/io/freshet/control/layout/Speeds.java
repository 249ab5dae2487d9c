package io.freshet.control.layout;

import io.freshet.control.wire.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.ToIntFunction;

/**
 * How the machines' speeds compare. A published speed, and the mark of a slow machine, both change
 * only by a wide margin, so noise in the measurements moves nothing.
 */
public final class Speeds {
  private static final double NOISE = 1.3;
  private static final double SLOW_BELOW = 0.65;
  private static final double SLOW_UNTIL = 0.8;

  private final int median;
  private final int medianCores;

  public Speeds(Collection<Member> members) {
    median = medianOf(members, Member::getSpeed);
    medianCores = medianOf(members, Member::getCores);
  }

  private static int medianOf(Collection<Member> members, ToIntFunction<Member> figure) {
    int[] known = members.stream().mapToInt(figure).filter(value -> value > 0).sorted().toArray();
    return known.length == 0 ? 1 : known[known.length / 2];
  }

  /** The speed to publish after a new measurement. */
  public static int settle(int published, int measured) {
    return measured > published * NOISE || measured * NOISE < published ? measured : published;
  }

  /** A node whose speed is not known counts as typical. */
  public double relative(Member member) {
    return member.getSpeed() == 0 ? 1 : (double) member.getSpeed() / median;
  }

  /** Its cores against a typical machine's. A node that has not told them counts as typical. */
  double size(Member member) {
    return member.getCores() == 0 ? 1 : (double) member.getCores() / medianCores;
  }

  /** How much all its cores do together, against a typical machine. */
  double power(Member member) {
    return relative(member) * size(member);
  }

  Comparator<Member> fastestFirst() {
    return Comparator.comparingDouble(this::relative).reversed();
  }

  /** Whether its cores are reason enough to mark a node as slow, or to keep its mark. */
  public boolean hasSlowCores(Member member, boolean isMarked) {
    return relative(member) < (isMarked ? SLOW_UNTIL : SLOW_BELOW);
  }

  /** Data moves only for this. What a host or a neighbour takes may end before a copy is made. */
  boolean isSlowForGood(Member member) {
    return member.getSlow() && hasSlowCores(member, true);
  }
}
