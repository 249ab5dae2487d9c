package io.freshet.server.warm;

import io.freshet.staging.Staging;
import io.freshet.server.routes.Backend;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Some real rows, which give made-up traffic the fields, words and sizes of the real one. A group
 * that none of them has gets {@link MadeUpValues}.
 */
record Sample(Configuration configuration, List<Row> rows) {
  private static final int ROWS = 400;

  /** Larger values would only slow a rehearsal down. */
  private static final int MAX_VALUE_BYTES = 32 << 10;

  private static final String USUAL_GROUPS =
      """
      owner: item
      groups:
        item:
          fields: {title: text, kind: keyword, maker: keyword, size: long, added: timestamp}
        counts: {versions: staging, fields: {views: long}}
        rating: {fields: {score: double, listed: boolean}}
        review: {fields: {state: keyword}, hide_when: {state: [hidden]}, lookup: {url: stand-in}}
        maker: {link: item.maker, fields: {name: text}}
        words: {derive: {from: [item.title], builtin: tokens}, fields: {words: keyword}}
        meaning: {fields: {vector: {type: vector, dimensions: 64}}}
      """;

  /** It has no rows if the shard does not answer. It blocks. */
  static Sample of(Backend backend, int shard) {
    List<Row> rows =
        backend
            .staging()
            .scan(shard, 0, null, ROWS)
            .thenApply(Staging.Page::items)
            .exceptionally(_ -> List.of())
            .join()
            .stream()
            .map(Staging.Item::row)
            .filter(row -> !row.isDeleted())
            .toList();
    return new Sample(backend.configuration(), rows);
  }

  /** For a cluster that has no configuration yet. */
  static Sample usual() {
    return new Sample(Configuration.parse(USUAL_GROUPS), List.of());
  }

  /** Never none. */
  List<Fields> valuesOf(GroupSpec group) {
    List<Fields> real =
        rows.stream()
            .map(row -> row.cell(group.id()).fields())
            .filter(Objects::nonNull)
            .flatMap(fields -> group.many() ? childrenIn(fields) : Stream.of(fields))
            .filter(fields -> fields.bytes().length <= MAX_VALUE_BYTES)
            .map(fields ->
                configuration.isReshaped(group) ? Conversions.convert(group, fields) : fields)
            .toList();
    return real.isEmpty() ? MadeUpValues.of(group) : real;
  }

  private static Stream<Fields> childrenIn(Fields value) {
    return ChildList.read(value).stream()
        .filter(child -> child.state() == Child.State.LIVE)
        .map(Child::fields)
        .limit(3);
  }
}
