package io.freshet.search.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.freshet.model.config.Configuration;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;

/** Shows a test the records in a stopped node's indexes, with the groups that nothing serves. */
public final class UnpackedIndexes {
  private UnpackedIndexes() {}

  public static String records(Path data, Configuration configuration) {
    StringBuilder text = new StringBuilder();
    try (ShardIndexes indexes = new ShardIndexes(data.resolve(ShardIndexes.FOLDER), 64 << 20)) {
      for (int shard : indexes.stored().keySet()) {
        try (ColumnarIndex index = (ColumnarIndex) indexes.open(shard, configuration)) {
          index.readRecords(records ->
              IntStream.range(0, index.ordinalLimit())
                  .mapToObj(records::latestWhole)
                  .filter(Objects::nonNull)
                  .forEach(record -> text.append(new String(record.row().bytes(), ISO_8859_1))));
        }
      }
    }
    return text.toString();
  }
}
