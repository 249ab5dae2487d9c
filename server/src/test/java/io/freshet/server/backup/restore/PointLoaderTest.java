package io.freshet.server.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.jobs.Tally;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PointLoaderTest implements PointLoader.Carrier {
  private static final Manifest POINT =
      new Manifest(
          Manifest.FORMAT,
          "c",
          1,
          "",
          "",
          "",
          Instant.EPOCH,
          null,
          null,
          null,
          List.of(parts("oldest"), parts("middle", "misfit"), parts("newest")),
          parts("state"));

  private final List<String> sent = new ArrayList<>();
  private final BitSet loaded = new BitSet();

  @Test
  void noOlderRunTakesARefusedCellsPlaceAndTheNextRunSendsOnlyWhatIsMissing() throws Exception {
    assertThatThrownBy(() -> new PointLoader(POINT, this, false, new Tally()).load(loaded))
        .hasMessageContaining("1 changes were refused");
    assertThat(sent).containsExactly("newest", "middle", "misfit");

    sent.clear();
    Tally tally = new Tally();
    new PointLoader(POINT, this, true, tally).load(loaded);
    assertThat(sent).containsExactly("misfit", "oldest", "state");
    assertThat(loaded.cardinality()).isEqualTo(5);
    assertThat(tally.read().rows()).isEqualTo(POINT.lines());
    assertThat(tally.notes()).singleElement().asString().contains("no place");
  }

  private static List<Manifest.Part> parts(String... files) {
    return Stream.of(files).map(file -> new Manifest.Part(file, 10, "", null, null)).toList();
  }

  @Override
  public int partsAtOnce() {
    return 1;
  }

  @Override
  public Refused load(PointLoader.Item item, Movers.Reach lines) throws InterruptedException {
    sent.add(item.part().file());
    lines.accept(item.ofState() ? 0 : item.part().lines());
    return sent.getLast().equals("misfit") ? Refused.of(List.of("no place")) : Refused.NONE;
  }

  @Override
  public void markLoaded(LoadedParts parts) {
    loaded.or(parts.parts());
  }
}
