package io.freshet.sources.support;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.freshet.control.Metadata;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.model.SourceState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one store of the cluster's doubts. Any node may call. Each method blocks until its change is
 * durable, and may be called again if it throws.
 */
public final class SourceGaps {
  private static final Logger LOG = LoggerFactory.getLogger(SourceGaps.class);
  private static final int MAX_KEPT_FOR_A_GROUP = 4;
  private static final int MAX_REASON_CHARS = 500;

  private final Metadata metadata;
  private final Clock clock;

  public SourceGaps(Metadata metadata) {
    this(metadata, Clock.SYSTEM);
  }

  SourceGaps(Metadata metadata, Clock clock) {
    this.clock = clock;
    this.metadata = metadata;
  }

  /**
   * Call it before reading on past the loss, or the source would count as current meanwhile.
   *
   * @param detail tells it from others of its kind, as a partition and an offset do. If that gap is
   *     open, nothing changes
   * @param reason what happened, and what ends it
   */
  public void open(Doubt kind, String source, int group, String detail, String reason)
      throws InterruptedException {
    add(Gap.of(kind, source, group, detail, shortened(reason)).datedAt(clock.wallMillis()));
  }

  /**
   * Returns once every node names the source of this gap, which takes seconds if it is new. A node
   * that has not heard of it has no later proof of the source either, and so takes that for behind.
   */
  public void awaitNamed(String source, Doubt kind) throws InterruptedException {
    for (Gap gap : of(source, kind)) {
      Stored<Long> named =
          new Stored<>(metadata, "sources/named/" + source + "/" + gap.cause(), Long.class);
      if (!Objects.equals(named.get(), gap.openedAtMillis())) {
        clock.sleep(SourceState.PROMISED.plusMillis(250));
        named.update(_ -> gap.openedAtMillis());
      }
    }
  }

  private static String shortened(String reason) {
    return Ascii.truncate(reason, MAX_REASON_CHARS, "...");
  }

  /** Opens a gap as it is given, such as one from a backup. */
  public void add(Gap gap) throws InterruptedException {
    if (edit(gaps -> addTo(gaps, gap))) {
      LOG.warn("source {} has a gap: {}", gap.source(), gap.reason());
    }
  }

  /** Stores the gaps with which the cluster was founded, unless another node has done so. */
  public void beginWith(List<Gap> first) throws InterruptedException {
    long now = clock.wallMillis();
    List<Gap> dated = first.stream().map(gap -> gap.datedAt(now)).toList();
    var _ = Task.await(metadata.compareAndSet(Metadata.GAPS, 0, Gap.encode(dated)));
  }

  private static void addTo(List<Gap> gaps, Gap gap) {
    List<Gap> alike =
        gaps.stream()
            .filter(each -> each.source().equals(gap.source()) && each.group() == gap.group())
            .filter(each -> each.kind() == gap.kind())
            .toList();
    if (alike.stream().anyMatch(each -> each.cause().equals(gap.cause()))) {
      return;
    }
    if (alike.size() < MAX_KEPT_FOR_A_GROUP) {
      gaps.add(gap);
    } else {
      // A reload that ends the new gap begins after the old one too, so one can stand for both.
      gaps.remove(alike.getLast());
      gaps.add(gap.withAccepted(gap.accepted() && alike.getLast().accepted()));
    }
  }

  /** The oldest first. */
  public List<Gap> all() throws InterruptedException {
    return gapsIn(Task.await(metadata.get(Metadata.GAPS)));
  }

  public List<Gap> ofGroup(int group) throws InterruptedException {
    return all().stream().filter(gap -> gap.group() == group).toList();
  }

  public List<Gap> ofSource(String source) throws InterruptedException {
    return all().stream().filter(gap -> gap.source().equals(source)).toList();
  }

  public List<Gap> of(String source, Doubt kind) throws InterruptedException {
    return ofSource(source).stream().filter(gap -> gap.kind() == kind).toList();
  }

  /**
   * Ends those gaps that are of this group, and of a kind that this proof ends.
   *
   * @param seen as they were read before the proof was gathered. Any that were opened since stay
   */
  public void end(Proof proof, int group, Collection<Gap> seen) throws InterruptedException {
    List<Gap> ended = endedAmong(proof, group, seen);
    if (!ended.isEmpty()) {
      var _ = edit(gaps -> removeFrom(gaps, ended));
    }
  }

  /**
   * Takes an operator's word that a recovery has lost nothing of a source, and says whether the
   * name means that.
   *
   * @param name the source's, followed by {@code .recovery}. No source has it, so the word approves
   *     nothing else
   */
  public boolean endRecoveryOf(String name) throws InterruptedException {
    List<Gap> meant =
        all().stream()
            .filter(gap -> gap.kind() == Doubt.RECOVERED && name.equals(gap.source() + ".recovery"))
            .toList();
    for (Gap gap : meant) {
      end(Proof.OPERATORS_WORD, gap.group(), meant);
    }
    return !meant.isEmpty();
  }

  /** Ends gaps of its group likewise, and in the same step opens the lesser one that is left. */
  public void replace(Proof proof, Collection<Gap> seen, Gap left) throws InterruptedException {
    supersede(endedAmong(proof, left.group(), seen), List.of(left));
  }

  /** Hands doubts on to others that cover them, in one step. */
  public void supersede(Collection<Gap> former, List<Gap> heirs) throws InterruptedException {
    checkArgument(!heirs.isEmpty(), "only a proof ends a gap");
    var _ =
        edit(gaps -> {
          removeFrom(gaps, former);
          heirs.forEach(heir -> addTo(gaps, heir));
        });
  }

  /** Says anew what an open gap waits for. */
  public void explain(Gap open, String reason) throws InterruptedException {
    var _ =
        edit(gaps ->
            gaps.replaceAll(gap -> gap.isSameAs(open) ? gap.withReason(shortened(reason)) : gap));
  }

  private static List<Gap> endedAmong(Proof proof, int group, Collection<Gap> seen) {
    return seen.stream()
        .filter(gap -> gap.group() == group && gap.kind().isEndedBy(proof))
        .toList();
  }

  private static void removeFrom(List<Gap> gaps, Collection<Gap> ended) {
    gaps.removeIf(gap -> ended.stream().anyMatch(gap::isSameAs));
  }

  /** Lets viewers be served in spite of these gaps, which stay open. */
  public void accept(Collection<Gap> seen) throws InterruptedException {
    var _ =
        edit(gaps ->
            gaps.replaceAll(
                gap -> seen.stream().anyMatch(gap::isSameAs) ? gap.withAccepted(true) : gap));
  }

  /** Says whether anything changed. */
  private boolean edit(Consumer<List<Gap>> change) throws InterruptedException {
    while (true) {
      Optional<Metadata.Entry> entry = Task.await(metadata.get(Metadata.GAPS));
      List<Gap> gaps = new ArrayList<>(gapsIn(entry));
      change.accept(gaps);
      if (gaps.equals(gapsIn(entry))) {
        return false;
      }
      long revision = entry.map(Metadata.Entry::revision).orElse(0L);
      if (Task.await(metadata.compareAndSet(Metadata.GAPS, revision, Gap.encode(gaps)))) {
        return true;
      }
    }
  }

  private static List<Gap> gapsIn(Optional<Metadata.Entry> entry) {
    return entry.map(found -> Gap.decode(found.value())).orElse(List.of());
  }
}
