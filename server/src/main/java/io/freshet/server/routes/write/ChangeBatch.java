package io.freshet.server.routes.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.RecordWriter;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.security.Grant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The lines of one request to {@code /v1/changes}, from their bytes to their answers. */
final class ChangeBatch {
  static final int MAX_BODY_BYTES = 32 << 20;
  static final int MAX_LINES = 200_000;

  /**
   * What a parsed line and its answer take on the heap: so much, and more for each of its bytes.
   */
  private static final int HEAP_PER_LINE = 128;

  private static final int HEAP_PER_BYTE = 4;

  /** How much of a live request may fall back on the urgent pool. */
  private static final int URGENT_BYTES = 16 << 10;

  private static final Map<Outcome, String> LABELS =
      Maps.toMap(List.of(Outcome.values()), Outcome::label);

  private static final WriteResult BUSY =
      WriteResult.refused(Outcome.THROTTLED, "the cluster is busy; send this line again");

  /** One line that is not blank. It has a change, or else it has its result from the start. */
  static final class Line {
    final int number;
    final int bytes;
    final @Nullable Change change;
    WriteResult result;

    Line(int number, int bytes, @Nullable Change change, WriteResult result) {
      this.number = number;
      this.bytes = bytes;
      this.change = change;
      this.result = result;
    }
  }

  private final Call call;
  private final Configuration configuration;
  private final ChangeReader reader;
  private final boolean bulk;
  private final String tokenPrefix;

  /** For bulk rows, the groups whose versions are places in a log, which no export knows. */
  private final Set<Integer> closedToBulk;

  private final LineSplitter splitter = new LineSplitter(this::add);
  private final List<Line> lines = new ArrayList<>();

  /** The numbers of the lines that came after memory ran out. */
  private final BitSet unread = new BitSet();

  private int lineNumber;
  private int bytesRead;
  private boolean outOfRoom;
  private boolean forbidden;

  ChangeBatch(Call call, Configuration configuration, ChangeReader reader, boolean bulk) {
    this.call = call;
    this.configuration = configuration;
    this.reader = reader;
    this.bulk = bulk;
    closedToBulk =
        configuration.groups().stream()
            .filter(group -> bulk && "postgres".equals(configuration.connectorOf(group)))
            .map(GroupSpec::id)
            .collect(Collectors.toSet());
    tokenPrefix = Fence.prefix(configuration.epoch());
  }

  /** Parses the body as it arrives, and gives the lines that hold a change. */
  CompletableFuture<List<Line>> read() {
    return call.stream(MAX_BODY_BYTES, this::accept)
        .thenApply(_ -> {
          splitter.finish();
          return lines.stream().filter(line -> line.change != null).toList();
        });
  }

  /** Once memory runs out, all later lines are throttled, so one item's changes stay in order. */
  private void accept(byte[] chunk) {
    bytesRead += chunk.length;
    int ended = 0;
    for (byte each : chunk) {
      ended += each == '\n' ? 1 : 0;
    }
    outOfRoom =
        outOfRoom || !tryHold((long) chunk.length * HEAP_PER_BYTE + (long) ended * HEAP_PER_LINE);
    splitter.accept(chunk);
    if (outOfRoom) {
      splitter.dropUnfinished();
    }
  }

  private boolean tryHold(long bytes) {
    if (bulk) {
      return call.memory().tryTake(HeapShare.BULK_WRITES, bytes);
    }
    return call.memory().tryTake(HeapShare.LIVE_WRITES, bytes)
        || (bytesRead <= URGENT_BYTES && call.memory().tryTake(HeapShare.URGENT_WRITES, bytes));
  }

  private void add(byte[] bytes, int offset, int length) {
    if (++lineNumber > MAX_LINES) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "a request may have at most " + MAX_LINES + " lines; nothing was applied");
    }
    if (isBlank(bytes, offset, length)) {
      return;
    }
    if (outOfRoom) {
      unread.set(lineNumber);
      return;
    }
    try {
      Change change = permitted(reader.read(bytes, offset, length));
      lines.add(new Line(lineNumber, length, change, BUSY));
    } catch (InvalidInputException e) {
      lines.add(
          new Line(
              lineNumber,
              length,
              null,
              WriteResult.refused(Outcome.INVALID, String.valueOf(e.getMessage()))));
    }
  }

  private Change permitted(Change change) {
    Grant grant = call.grant();
    if (!grant.isAdmin() && !grant.mayWrite(groupOf(change).name())) {
      forbidden = true;
      throw new InvalidInputException(
          "the key "
              + Names.quote(grant.name())
              + " may not write group "
              + groupOf(change).name());
    }
    if (change instanceof Change.Restore && !(bulk && grant.isAdmin())) {
      throw new InvalidInputException("\"restore\" is for `freshet restore`, with an admin key");
    }
    if (bulk && change instanceof Change.Create) {
      throw new InvalidInputException(
          "a bulk row cannot have \"create\", since an old export would bring deleted items back");
    }
    if (closedToBulk.contains(change.group())) {
      throw new InvalidInputException(
          "group "
              + groupOf(change).name()
              + " is filled from PostgreSQL, and no bulk row can be ordered against its log");
    }
    if (bulk
        && (change instanceof Change.Expect
            || change instanceof Change.Add
            || change instanceof Change.Patch)) {
      throw new InvalidInputException(
          "a bulk row needs a \"version\", or the request an as_of fence");
    }
    return change;
  }

  /**
   * @param tally is told how many lines had each outcome
   */
  Reply reply(Consumer<Map<Outcome, Integer>> tally) {
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    SortedMap<Integer, Long> token = new TreeMap<>();
    int failed = unread.cardinality();
    if (failed > 0) {
      counts.put(Outcome.THROTTLED, failed);
    }
    for (Line line : lines) {
      WriteResult result = line.result;
      counts.merge(result.outcome(), 1, Integer::sum);
      failed += result.outcome().isFailure() ? 1 : 0;
      if (result.sequence() > 0) {
        token.merge(result.shard(), result.sequence(), Math::max);
      }
    }
    tally.accept(counts);
    Map<String, String> headers = new TreeMap<>(Map.of("Freshet-Failed", Integer.toString(failed)));
    if (!token.isEmpty()) {
      headers.put("Freshet-Token", new Fence(token).toString(configuration.epoch()));
    }
    Iterable<Line> throttled =
        () -> unread.stream().mapToObj(number -> new Line(number, 0, null, BUSY)).iterator();
    Iterable<Consumer<JsonGenerator>> answers =
        Iterables.transform(Iterables.concat(lines, throttled), line -> out -> write(out, line));
    return Reply.inSteps("application/x-ndjson", answers)
        .withStatus(status(counts.keySet()))
        .withHeaders(headers);
  }

  private int status(Set<Outcome> seen) {
    if (seen.contains(Outcome.UNAVAILABLE)) {
      return ErrorCode.UNAVAILABLE.status();
    }
    if (seen.contains(Outcome.THROTTLED)) {
      return ErrorCode.THROTTLED.status();
    }
    if (seen.contains(Outcome.INVALID)) {
      return (forbidden ? ErrorCode.FORBIDDEN : ErrorCode.INVALID).status();
    }
    return seen.contains(Outcome.CONFLICT) ? ErrorCode.CONFLICT.status() : 200;
  }

  private void write(JsonGenerator out, Line line) {
    WriteResult result = line.result;
    out.writeStartObject();
    out.writeStringProperty("outcome", LABELS.get(result.outcome()));
    RecordWriter.writeVersion(out, "version", result.version());
    if (result.sequence() > 0) {
      // The text of result.token(), without a map for each line.
      out.writeStringProperty("token", tokenPrefix + result.shard() + "." + result.sequence());
    }
    if (result.current() != null && line.change != null) {
      out.writeName("fields");
      RecordWriter.writeFields(out, groupOf(line.change), result.current());
    }
    if (result.outcome().isFailure()) {
      out.writeNumberProperty("line", line.number);
    }
    if (result.reason() != null) {
      out.writeStringProperty("reason", result.reason());
    }
    out.writeEndObject().writeRaw('\n');
  }

  private GroupSpec groupOf(Change change) {
    return requireNonNull(configuration.group(change.group()));
  }

  private static boolean isBlank(byte[] bytes, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      if (bytes[at] != ' ' && bytes[at] != '\t' && bytes[at] != '\r') {
        return false;
      }
    }
    return true;
  }
}
