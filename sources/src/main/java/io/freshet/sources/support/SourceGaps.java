package io.freshet.sources.support;

import com.google.common.base.Ascii;
import io.freshet.control.Metadata;
import io.freshet.model.Gap;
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
 * The cluster's open gaps. Any node may call. Each method blocks until its change is durable, and
 * may be called again if it throws.
 */
public final class SourceGaps {
  private static final Logger LOG = LoggerFactory.getLogger(SourceGaps.class);
  private static final int MAX_KEPT_FOR_A_GROUP = 4;
  private static final int MAX_REASON_CHARS = 500;

  private final Metadata metadata;

  public SourceGaps(Metadata metadata) {
    this.metadata = metadata;
  }

  /**
   * Call it before reading on past the loss, or the source would count as current meanwhile.
   *
   * @param cause names this loss, as a partition and an offset do. If it is open, nothing changes
   */
  public void open(String source, int group, String cause, String reason)
      throws InterruptedException {
    add(new Gap(source, group, cause, shortened(reason), System.currentTimeMillis(), false));
  }

  /** Opens a gap that replies name, but that closes nothing. */
  public void openAccepted(String source, int group, String cause, String reason)
      throws InterruptedException {
    add(new Gap(source, group, cause, shortened(reason), System.currentTimeMillis(), true));
  }

  /**
   * Returns once every node names the source of this gap, which takes seconds if it is new. A node
   * that has not heard of it has no later proof of the source either, and so takes that for behind.
   */
  public void awaitNamed(String source, String cause) throws InterruptedException {
    Stored<Long> named =
        new Stored<>(metadata, "sources/named/" + source + "/" + cause, Long.class);
    for (Gap gap : ofSource(source)) {
      if (gap.cause().equals(cause) && !Objects.equals(named.get(), gap.openedAtMillis())) {
        Thread.sleep(SourceState.PROMISED.plusMillis(250));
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

  private static void addTo(List<Gap> gaps, Gap gap) {
    List<Gap> alike =
        gaps.stream()
            .filter(each -> each.source().equals(gap.source()) && each.group() == gap.group())
            .filter(each -> each.endsWithAReload() == gap.endsWithAReload())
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

  /**
   * Ends gaps after a complete reload and its sweep.
   *
   * @param mended as they were read before the reload began. Any that were opened since stay
   */
  public void end(Collection<Gap> mended) throws InterruptedException {
    var _ = edit(gaps -> removeFrom(gaps, mended));
  }

  /** Ends gaps, and in the same step opens the lesser one that their reload has left. */
  public void replace(Collection<Gap> mended, Gap left) throws InterruptedException {
    var _ =
        edit(gaps -> {
          removeFrom(gaps, mended);
          addTo(gaps, left);
        });
  }

  private static void removeFrom(List<Gap> gaps, Collection<Gap> mended) {
    List<Gap> ended = mended.stream().map(gap -> gap.withAccepted(true)).toList();
    gaps.removeIf(gap -> ended.contains(gap.withAccepted(true)));
  }

  /** Lets viewers be served in spite of the source's present gaps, which stay open. */
  public void accept(String source) throws InterruptedException {
    var _ =
        edit(gaps ->
            gaps.replaceAll(gap -> gap.source().equals(source) ? gap.withAccepted(true) : gap));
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
