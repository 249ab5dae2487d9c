package io.freshet.server.routes.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.RecordWriter;
import io.freshet.runtime.level.Level;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.routes.MapProof;
import io.freshet.server.security.Grant;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The lines of one request to {@code /v1/changes}, from their bytes to their answers. */
final class ChangeBatch implements BulkTurns.Rows {
  static final int MAX_BODY_BYTES = 32 << 20;
  static final int MAX_LINES = 200_000;

  /** A large request goes to staging in slices, so that it does not overflow a shard's queue. */
  static final int SLICE_LINES = 8192;

  static final int SLICE_BYTES = 2 << 20;

  private static final int PARSED_AT_ONCE_BYTES = 512 << 10;

  /**
   * What a parsed line and its answer take on the heap: so much, and more for each of its bytes.
   */
  private static final int HEAP_PER_LINE = 128;

  private static final int HEAP_PER_BYTE = 4;

  /** How much of a live request may fall back on the urgent pool. */
  private static final int URGENT_BYTES = 16 << 10;

  /** The stored values that one request's conflicts send back end after so many bytes. */
  private static final int MOST_STORED_VALUE_BYTES = 4 << 20;

  private static final Map<Outcome, String> LABELS =
      Maps.toMap(List.of(Outcome.values()), Outcome::label);

  private static final WriteResult BUSY =
      WriteResult.refused(Outcome.THROTTLED, "the cluster is busy; send this line again");

  private static final WriteResult NO_MEMORY =
      WriteResult.refused(
          Outcome.THROTTLED, "this node's memory for writes is full; send this line again");

  /** One line that is not blank. It is throttled until staging answers it, or it proves invalid. */
  static final class Line {
    final int number;
    final int bytes;

    /** What holds its text, until that is parsed. A bulk row's is not until it is to be sent. */
    byte @Nullable [] unparsed;

    final int offset;

    @Nullable Change change;
    WriteResult result = BUSY;

    Line(int number, byte @Nullable [] unparsed, int offset, int bytes) {
      this.number = number;
      this.unparsed = unparsed;
      this.offset = offset;
      this.bytes = bytes;
    }
  }

  private final Call call;
  private final Configuration configuration;
  private final ChangeReader reader;
  private final UnaryOperator<Change> meant;
  private final boolean bulk;
  private final int maxBodyBytes;
  private final String tokenPrefix;

  /** For bulk rows, the groups whose versions are places in a log, which no export knows. */
  private final Set<Integer> closedToBulk;

  /** For live writes, the groups in which a row's next change would replace whatever came. */
  private final Set<Integer> closedToLive;

  private final LineSplitter splitter = new LineSplitter(this::add);
  private final List<Line> lines = new ArrayList<>();

  /** The numbers of the lines that came after memory ran out. */
  private final BitSet unread = new BitSet();

  private final Slices slices;
  private int lineNumber;
  private int bytesRead;
  private long storedValueBytes;
  private boolean outOfRoom;
  private boolean forbidden;
  private final List<Line> misread = new ArrayList<>();

  /**
   * @param meant gives the change to send for one that was read
   */
  ChangeBatch(
      Call call,
      Configuration configuration,
      ChangeReader reader,
      UnaryOperator<Change> meant,
      Origin origin,
      Level level) {
    this.meant = meant;
    this.call = call;
    this.configuration = configuration;
    this.reader = reader;
    this.bulk = origin.bulk();
    this.maxBodyBytes = origin.isAtomic() ? SLICE_BYTES : MAX_BODY_BYTES;
    this.slices = new Slices(configuration, lines, bulk);
    closedToBulk =
        configuration.groups().stream()
            .filter(group -> bulk && "postgres".equals(configuration.connectorOf(group)))
            .map(GroupSpec::id)
            .collect(Collectors.toSet());
    closedToLive =
        configuration.groups().stream()
            .filter(group -> !bulk && level.isSince07())
            .filter(group -> !group.many())
            .filter(group ->
                configuration.isOrderedByLog(group)
                    || (configuration.isFilledByTable(group) && configuration.valueCanHide(group)))
            .map(GroupSpec::id)
            .collect(Collectors.toSet());
    tokenPrefix = Fence.prefix(configuration.epoch());
  }

  /** Reads the body, and cuts it into lines. */
  CompletableFuture<Void> read() {
    AtomicLong packed = new AtomicLong();
    return call.stream(maxBodyBytes, more -> tryHold(more, packed.addAndGet(more)), this::accept)
        .thenRun(splitter::finish);
  }

  int bytes() {
    return bytesRead;
  }

  /** Parses every line. Call it on the thread, which other requests get between two pieces. */
  CompletableFuture<Boolean> parseAll(Executor thread) {
    return parseFrom(0, thread);
  }

  private CompletableFuture<Boolean> parseFrom(int first, Executor thread) {
    int next = first;
    for (int bytes = 0; next < lines.size() && bytes < PARSED_AT_ONCE_BYTES; next++) {
      parse(lines.get(next));
      bytes += lines.get(next).bytes;
    }
    CompletableFuture<Integer> reached = CompletableFuture.completedFuture(next);
    return next == lines.size()
        ? CompletableFuture.completedFuture(true)
        : reached.thenComposeAsync(from -> parseFrom(from, thread), thread);
  }

  /** Whether it has lines, and neither this node's memory nor staging had room for any. */
  boolean isAllThrottled() {
    return (outOfRoom || !lines.isEmpty())
        && lines.stream().allMatch(line -> line.result.outcome() == Outcome.THROTTLED);
  }

  List<Line> lines() {
    return lines;
  }

  /** All of a live request's, in their order. */
  List<Change> changes() {
    return lines.stream().filter(line -> line.change != null).map(Slices::changeOf).toList();
  }

  @Override
  public int left() {
    return slices.left();
  }

  @Override
  public List<Change> nextSlice(int rows, int bytes) {
    if (call.hasLostItsKey()) {
      // The other lines are refused when they are sent again.
      slices.stop();
    }
    return slices.take(rows, bytes, this::parse).stream().map(Slices::changeOf).map(meant).toList();
  }

  /** An atomic request's changes. A line that was not read may be of any item, so then none go. */
  List<Change> allOrNone() {
    if (!misread.isEmpty()) {
      Line first = misread.getFirst();
      WriteResult refusal =
          WriteResult.refused(
              Outcome.INVALID,
              "nothing of this atomic write was applied, because line "
                  + first.number
                  + " is invalid");
      lines.stream().filter(line -> line.change != null).forEach(misread::add);
      misread.stream().filter(line -> line.change != null).forEach(line -> line.result = refusal);
    }
    return outOfRoom || !misread.isEmpty()
        ? List.of()
        : nextSlice(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  @Override
  public void settle(List<WriteResult> results) {
    for (int i = 0; i < results.size(); i++) {
      slices.current().get(i).result = bounded(results.get(i));
    }
    slices.settled();
  }

  /** The version goes with the value, so that no client expects one whose value it has not seen. */
  private WriteResult bounded(WriteResult result) {
    Fields current = result.current();
    if (current == null) {
      return result;
    }
    long bytes = storedValueBytes + current.bytes().length;
    if (storedValueBytes < MOST_STORED_VALUE_BYTES && call.memory().tryHoldForReply(bytes)) {
      storedValueBytes = bytes;
      return result;
    }
    return new WriteResult(
        result.outcome(),
        null,
        result.shard(),
        result.sequence(),
        null,
        result.reason()
            + "; the stored value is left out, since this request has no room for more");
  }

  /** Once memory runs out, all later lines are throttled, so one item's changes stay in order. */
  private void accept(byte[] chunk) {
    bytesRead += chunk.length;
    int ended = LineSplitter.lineFeedsIn(chunk);
    outOfRoom =
        outOfRoom || !tryHold((long) chunk.length * HEAP_PER_BYTE + (long) ended * HEAP_PER_LINE);
    splitter.accept(chunk);
    if (outOfRoom) {
      splitter.dropUnfinished();
    }
  }

  private boolean tryHold(long bytes) {
    return tryHold(bytes, bytesRead);
  }

  private boolean tryHold(long bytes, long position) {
    if (bulk) {
      return call.memory().tryTake(HeapShare.BULK_WRITES, bytes);
    }
    return call.memory().tryTake(HeapShare.LIVE_WRITES, bytes)
        || (position <= URGENT_BYTES && call.memory().tryTake(HeapShare.URGENT_WRITES, bytes));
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
    lines.add(new Line(lineNumber, bytes, offset, length));
  }

  private void parse(Line line) {
    byte[] text = line.unparsed;
    if (text == null) {
      return;
    }
    line.unparsed = null;
    try {
      line.change = permitted(reader.read(text, line.offset, line.bytes));
    } catch (InvalidInputException e) {
      misread.add(line);
      line.result = WriteResult.refused(Outcome.INVALID, String.valueOf(e.getMessage()));
    }
  }

  /** Completes once each line that this node found invalid is proved so, or is to be sent again. */
  CompletableFuture<Void> proveRefusals(MapProof proof) {
    return (misread.isEmpty() ? CompletableFuture.completedFuture(true) : proof.isCurrent())
        .thenAcceptAsync(
            current -> {
              if (!current) {
                misread.forEach(line ->
                    line.result =
                        WriteResult.refused(
                            Outcome.UNAVAILABLE, MapProof.inDoubt(line.result.reason())));
              }
            },
            call.eventLoop());
  }

  private Change permitted(Change line) {
    Change change = line.unplaced();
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
    if (closedToLive.contains(change.group()) && !change.deletes()) {
      throw closedToLive(groupOf(change));
    }
    if (bulk
        && (change instanceof Change.Expect
            || change instanceof Change.Add
            || change instanceof Change.Patch)) {
      throw new InvalidInputException(
          "a bulk row needs a \"version\", or the request an as_of fence");
    }
    return line;
  }

  private InvalidInputException closedToLive(GroupSpec group) {
    String text =
        configuration.isFilledByTable(group)
            ? "group %s is filled from PostgreSQL and can hide items, so the row's next change"
                + " would lift a takedown that came this way. Change the row in the database, or"
                + " write to a group of your own"
            : "group %s is filled by Debezium with no version, so the row's next change would replace"
                + " this value. Change the row in the database, write to a group of your own, or"
                + " name a version that both writers share with the source's paths.version";
    return new InvalidInputException(text.formatted(group.name()));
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
    Iterable<Line> throttled = () -> unread.stream().mapToObj(ChangeBatch::unreadLine).iterator();
    Iterable<Consumer<JsonGenerator>> answers =
        Iterables.transform(Iterables.concat(lines, throttled), line -> out -> write(out, line));
    return Reply.inSteps("application/x-ndjson", answers)
        .withStatus(status(counts.keySet()))
        .withHeaders(headers);
  }

  private static Line unreadLine(int number) {
    Line line = new Line(number, null, 0, 0);
    line.result = NO_MEMORY;
    return line;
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
