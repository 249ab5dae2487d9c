package io.freshet.cli.bulk;

import io.freshet.cli.files.Row;
import io.freshet.client.Tokens;
import io.freshet.client.WriteResult;
import io.freshet.client.WriteResult.Outcome;
import io.freshet.model.json.ChangeReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Some rows as lines, one for each of the job's groups. An item's lines follow each other, which
 * lets the cluster store and index it once.
 */
final class RowLines {
  /** A row's outcome is the first of these that one of its lines has. */
  private static final List<Outcome> WORST_FIRST =
      List.of(
          Outcome.UNAVAILABLE,
          Outcome.THROTTLED,
          Outcome.INVALID,
          Outcome.CONFLICT,
          Outcome.DELETED,
          Outcome.SUPERSEDED,
          Outcome.APPLIED,
          Outcome.DUPLICATE);

  private final int linesARow;
  private final List<byte[]> lines = new ArrayList<>();

  /** For each row, why it is not sent; null if it is. */
  private final List<@Nullable String> problems = new ArrayList<>();

  RowLines(Target target, List<Row> rows) {
    linesARow = target.parts().size();
    for (Row row : rows) {
      String problem = row.problem();
      List<byte[]> own = problem == null ? target.toLines(row) : List.of();
      if (own.stream().anyMatch(line -> line.length > ChangeReader.MAX_LINE_BYTES)) {
        problem = "the row is larger than " + (ChangeReader.MAX_LINE_BYTES >> 20) + " MiB";
      } else {
        lines.addAll(own);
      }
      problems.add(problem);
    }
  }

  /** Gives one result for each row. */
  List<WriteResult> send(Function<List<byte[]>, List<WriteResult>> writer) {
    List<WriteResult> answers = writer.apply(lines);
    List<WriteResult> results = new ArrayList<>(problems.size());
    int next = 0;
    for (String problem : problems) {
      if (problem == null) {
        results.add(resultOf(answers.subList(next, next + linesARow)));
        next += linesARow;
      } else {
        results.add(new WriteResult(Outcome.INVALID, null, null, null, problem));
      }
    }
    return results;
  }

  private static WriteResult resultOf(List<WriteResult> ofLines) {
    if (ofLines.size() == 1) {
      return ofLines.getFirst();
    }
    WriteResult worst =
        Collections.min(
            ofLines, Comparator.comparingInt(one -> WORST_FIRST.indexOf(one.outcome())));
    Tokens tokens = new Tokens();
    ofLines.forEach(one -> tokens.add(one.token()));
    return new WriteResult(worst.outcome(), worst.version(), tokens.merged(), null, worst.reason());
  }
}
