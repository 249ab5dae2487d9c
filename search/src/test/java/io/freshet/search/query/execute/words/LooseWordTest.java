package io.freshet.search.query.execute.words;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.SearchMemory;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.spelling.Spellings;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.wire.Clause;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LooseWordTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("{owner: core, groups: {core: {fields: {title: text}}}}");
  private static final long HEAP_BYTES = 1 << 20;

  @Test
  void aPrefixKeepsOnlyAsManyCompletionsAsHaveRoom(@TempDir Path folder) {
    String title =
        IntStream.range(0, 50_000).mapToObj(n -> "s" + n).collect(Collectors.joining(" "));
    Row row = Row.EMPTY.with(new Cell(0, 1, Version.of(1), null, false, 0, Fields.of(title)));
    try (ShardIndexes indexes = new ShardIndexes(folder, 1 << 30);
        ShardIndex index = indexes.open(0, CONFIGURATION);
        SearchMemory.Claim memory =
            new SearchMemory(new MemoryBudget(HEAP_BYTES, System::nanoTime)).open()) {
      index.apply(
          CONFIGURATION,
          List.of(new ItemRecord(ItemId.of("a"), ItemRecord.Visibility.VISIBLE, row)),
          new Progress(1, 1));
      ShardSet shards =
          new ShardSet(
              new TreeMap<>(Map.of(0, (SearchView) index.openView())),
              memory,
              new Deadline(() -> 0, Duration.ofMinutes(1)));
      WordQuery query =
          new WordQuery(
              RequestParser.parse(Json.MAPPER.createObjectNode(), CONFIGURATION).search(),
              shards,
              new SegmentCache(HEAP_BYTES));

      Spellings found =
          new LooseWord(Clause.newBuilder().addTerms("s").setPrefix(true).build())
              .in(new Occurrences.Reader(query, shards.segments().getLast()));

      assertThat(found.docs.size()).isEqualTo(1);
      assertThat(found.bytes()).isLessThan(HEAP_BYTES / 16);
    }
  }
}
