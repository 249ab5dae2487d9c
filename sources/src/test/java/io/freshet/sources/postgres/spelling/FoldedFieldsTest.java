package io.freshet.sources.postgres.spelling;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.model.CaseFolding;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class FoldedFieldsTest {
  private static final String GROUPS =
      """
      owner: catalog
      groups:
        catalog: {fields: {rating: keyword, tag: keyword}, hide_when: {rating: [Banned]}}
        other: {fields: {tag: keyword}}
      """;
  private static final Configuration WITH_SOURCE =
      Configuration.parse(GROUPS + "sources: {db: {type: postgres, tables: [{group: catalog}]}}");
  private static final FoldedFields.Recorded RATING =
      new FoldedFields.Recorded(Map.of("catalog.rating", CaseFolding.UNICODE));
  private static final String NOT_ADULT = "{'catalog.rating':{'not':'Adult'}}";

  private final ControlGroup control = new ControlGroup();
  private Configuration configuration = WITH_SOURCE;
  private long nanos;
  private final FoldedFields gateway =
      new FoldedFields(
          control,
          new Ticker() {
            @Override
            public long read() {
              return nanos;
            }
          });

  @Test
  void gatewayThatLacksTheSourcesRecordRefusesWhatItCannotSpell() throws Exception {
    gateway.refresh(configuration).join();
    FoldedFields.of(control, "db").update(_ -> RATING);
    loseControlGroup();

    assertThatThrownBy(() -> ofKey(NOT_ADULT)).hasCauseInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> ofSearch(NOT_ADULT)).hasCauseInstanceOf(UnavailableException.class);
    assertThat(ofSearch("{'catalog.rating':'kids','other.tag':'A'}"))
        .isEqualTo("{'catalog.rating':'kids','other.tag':'A'}");
  }

  @Test
  void lastCopyServesThroughAnOutageAndAKeyAllowsForALaterOne() throws Exception {
    FoldedFields.of(control, "db").update(_ -> RATING);
    gateway.refresh(configuration).join();
    loseControlGroup();

    assertThat(ofKey(NOT_ADULT)).isEqualTo("{'catalog.rating':{'not':'adult'}}");
    assertThat(ofKey("{'not':{'catalog.tag':'A'}}")).isEqualTo("{'not':{'catalog.tag':['A','a']}}");
    assertThat(ofKey("{'not':{'catalog.tag':{'not':'A'}}}"))
        .isEqualTo("{'not':{'catalog.tag':{'not':'A'}}}");
  }

  @Test
  void currentCopyLeavesOtherColumnsAloneAndKnowsTheListedSpelling() throws Exception {
    FoldedFields.of(control, "db").update(_ -> RATING);

    assertThat(ofKey("{'not':{'catalog.tag':'A'}}")).isEqualTo("{'not':{'catalog.tag':'A'}}");
    assertThat(ofKey("{'not':{'catalog.rating':'BANNED'}}"))
        .isEqualTo("{'not':{'catalog.rating':['banned','Banned']}}");
  }

  @Test
  void foldedValuesAreRememberedAfterTheirSourceHasGone() throws Exception {
    FoldedFields.of(control, "db").update(_ -> RATING);
    assertThat(gateway.spell(configuration, it -> it.hasEnded("catalog.rating")).join()).isFalse();
    configuration = WITH_SOURCE.next(GROUPS).next();
    FoldedFields.forget(control, "db");

    assertThat(ofSearch(NOT_ADULT)).isEqualTo("{'catalog.rating':{'not':['Adult','adult']}}");
    assertThat(gateway.spell(configuration, it -> it.hasEnded("catalog.rating")).join()).isTrue();
  }

  @Test
  void restoredValuesAreSpelledBeforeTheirSourceHasConnected() throws Exception {
    assertThat(ofKey(NOT_ADULT))
        .as("from a backup of 0.5.0")
        .isEqualTo("{'catalog.rating':{'not':['Adult','adult']}}");

    FoldedFields.remember(control, RATING);
    nanos += Duration.ofMinutes(1).toNanos();
    assertThat(ofSearch(NOT_ADULT)).isEqualTo("{'catalog.rating':{'not':'adult'}}");
  }

  private void loseControlGroup() {
    control.isAway = true;
    nanos += Duration.ofMinutes(1).toNanos();
  }

  private String ofKey(String text) {
    JsonNode filter = Json.MAPPER.readTree(text.replace('\'', '"'));
    return textOf(gateway.spell(configuration, it -> it.ofKey(filter)).join());
  }

  private String ofSearch(String text) {
    JsonNode search = Json.MAPPER.readTree(("{'filter':" + text + "}").replace('\'', '"'));
    return textOf(gateway.spell(configuration, it -> it.ofSearch(search)).join().get("filter"));
  }

  private static String textOf(JsonNode filter) {
    return filter.toString().replace('"', '\'');
  }

  private static final class ControlGroup implements Metadata {
    private final Map<String, Entry> entries = new TreeMap<>();
    boolean isAway;

    @Override
    public CompletableFuture<Optional<Entry>> get(String key) {
      return completedFuture(Optional.ofNullable(entries.get(key)));
    }

    @Override
    public CompletableFuture<List<Entry>> list(String prefix, String after, int limit) {
      return isAway
          ? failedFuture(new UnavailableException("no leader"))
          : completedFuture(List.copyOf(entries.values()));
    }

    @Override
    public CompletableFuture<Long> count(String prefix) {
      return completedFuture((long) entries.size());
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteString value) {
      entries.put(key, new Entry(key, value, 1));
      return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(String key, long revision, ByteString value) {
      return put(key, value).thenApply(_ -> true);
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
      entries.remove(key);
      return CompletableFuture.allOf();
    }
  }
}
