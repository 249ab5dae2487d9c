package io.freshet.client;

import io.freshet.client.rotation.Urgency;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A connection to a cluster.
 *
 * {@snippet :
 * try (FreshetClient freshet = FreshetClient.builder("http://127.0.0.1:7400").build()) {
 *   WriteResult written = freshet.write(Change.put("a", "catalog", Version.of(7), Map.of("title", "Rye")));
 *   SearchReply found = freshet.search(Map.of("q", "rye", "wait_for", written.token()));
 * }
 * }
 */
public final class FreshetClient implements AutoCloseable {
  private static final int MOST_REVISIONS = 20;
  private static final Duration PROMPT = Duration.ofSeconds(1);
  private static final Request CHANGES = Request.of("POST", "/v1/changes");
  private static final int FEED_WAIT_MILLIS = 5000;

  private final Gateways gateways;
  private final Deque<Identity> idleIdentities = new ConcurrentLinkedDeque<>();

  FreshetClient(Gateways gateways) {
    this.gateways = gateways;
  }

  /** Give the URLs of several gateways, and a failed one is passed over. */
  public static ClientBuilder builder(String... urls) {
    return new ClientBuilder(List.of(urls));
  }

  /**
   * A client for one collection, which shares this one's connections. Closing either closes both. A
   * client that the builder gives is that of {@code default}.
   */
  public FreshetClient collection(String name) {
    return new FreshetClient(gateways.in(name));
  }

  /** Sends one change and waits for its answer. For many, a {@link #newWriter writer} is faster. */
  public WriteResult write(Change change) {
    return write(CHANGES, List.of(change)).getFirst();
  }

  /**
   * Sends changes of which each item's become visible together. If one of an item's is a conflict
   * or invalid, none of them applies.
   *
   * @return their answers, in order
   */
  public List<WriteResult> writeAtomically(List<Change> changes) {
    return write(CHANGES.with("atomic", true), changes);
  }

  private List<WriteResult> write(Request request, List<Change> changes) {
    // Staging remembers a window of each writer's seqs, which a stalled call must not fall out of.
    Identity identity = Objects.requireNonNullElseGet(idleIdentities.pollFirst(), Identity::new);
    try {
      return identity.send(changes, lines -> gateways.write(request, Urgency.WRITE, lines));
    } finally {
      idleIdentities.addFirst(identity);
    }
  }

  /**
   * @param source the name under which these changes get their fair share of a busy cluster
   */
  public ChangeWriter newWriter(String source) {
    return new ChangeWriter(gateways, source);
  }

  /**
   * Sends bulk rows, which wait behind live changes, and answers each in order.
   *
   * @param asOf the job's fence, for a group that staging numbers
   * @param lines each a JSON object on one line, as {@code /v1/changes} takes it
   */
  public List<WriteResult> writeBulk(String job, @Nullable String asOf, List<byte[]> lines) {
    return gateways.write(CHANGES.with("bulk", job).with("as_of", asOf), Urgency.PATIENT, lines);
  }

  /**
   * As {@link #writeBulk}, for rows that also replace what bulk rows wrote before a fence.
   *
   * @param replaces the version of the wrong values, as JSON; null for each row's own
   */
  public List<WriteResult> correctBulk(
      String job, String fence, @Nullable String replaces, List<byte[]> lines) {
    return gateways.write(
        CHANGES.with("bulk", job).with("correct", fence).with("replaces", replaces),
        Urgency.PATIENT,
        lines);
  }

  /**
   * Sends bulk rows with any of the parameters that {@code /v1/changes} takes for them.
   *
   * @param parameters such as {@code reload}, for the rows of a complete import; null ones are left
   *     out
   */
  public List<WriteResult> writeBulkWith(
      String job, Map<String, @Nullable String> parameters, List<byte[]> lines) {
    Request request = CHANGES.with("bulk", job);
    for (Map.Entry<String, @Nullable String> parameter : parameters.entrySet()) {
      request = request.with(parameter.getKey(), parameter.getValue());
    }
    return gateways.write(request, Urgency.PATIENT, lines);
  }

  /**
   * Reads, changes and writes a group that staging numbers, again if another writer came between.
   *
   * @param modify takes the stored fields (empty if there are none), and may be called many times
   */
  public WriteResult update(String id, String group, Function<ObjectNode, Object> modify) {
    Item.Group stored =
        stagingRow(id)
            .map(row -> row.groups().get(group))
            .orElse(new Item.Group(null, null, null, false));
    Version version = stored.version();
    JsonNode fields = stored.fields();
    Patience patience = gateways.newPatience();
    for (int attempt = 1; ; attempt++) {
      ObjectNode current =
          fields instanceof ObjectNode object ? object : Wire.PLAIN.createObjectNode();
      WriteResult result = write(Change.expect(id, group, version, modify.apply(current)));
      if (result.outcome() != WriteResult.Outcome.CONFLICT) {
        return result;
      }
      // A conflict brings the stored value. It is worth most at once, so only every third waits.
      if (attempt % 3 == 0 && !patience.waitForNextAttempt()) {
        return result;
      }
      version = result.version();
      fields = result.fields();
    }
  }

  /**
   * @param query anything that Jackson writes as the body of {@code /v1/search}
   */
  public SearchReply search(Object query) {
    return Wire.REPLIES.readValue(
        gateways.call(
            Request.of("POST", "/v1/search").withJson(query).safeToRepeat(), Urgency.READ),
        SearchReply.class);
  }

  /**
   * Answers several searches at one cut, in order. Each reply has the whole request's time and id.
   *
   * @param queries each as for {@link #search}. One may name another {@code collection}, and is
   *     then answered at that one's cut
   */
  public List<SearchReply> searchAll(List<?> queries) {
    Request request = Request.of("POST", "/v1/searches").withJson(Map.of("searches", queries));
    ObjectNode reply =
        (ObjectNode) Wire.REPLIES.readTree(gateways.call(request.safeToRepeat(), Urgency.READ));
    return reply
        .remove("results")
        .valueStream()
        .map(one -> Wire.REPLIES.treeToValue(((ObjectNode) one).setAll(reply), SearchReply.class))
        .toList();
  }

  /**
   * Merges the hits of several searches into one list, and gives a page of that.
   *
   * @param queries as for {@link #searchAll}, but without a {@code limit}, an {@code offset} or
   *     {@code after}
   */
  public MergedReply searchMerged(List<?> queries, MergedReply.By by, int offset, int limit) {
    Map<String, ?> merge =
        Map.of("by", by.name().toLowerCase(Locale.ROOT), "offset", offset, "limit", limit);
    Request request =
        Request.of("POST", "/v1/searches").withJson(Map.of("searches", queries, "merge", merge));
    return Wire.REPLIES.readValue(
        gateways.call(request.safeToRepeat(), Urgency.READ), MergedReply.class);
  }

  /** The served record; empty if the item is absent, deleted or hidden. */
  public Optional<Item> item(String id) {
    return readItem(Request.of("GET", "/v1/items/%s", id));
  }

  /** As {@link #item}, but it gives a hidden item too. The key needs the role {@code hidden}. */
  public Optional<Item> itemEvenIfHidden(String id) {
    return readItem(Request.of("GET", "/v1/items/%s", id).with("include_hidden", "true"));
  }

  /** As {@link #item}, but it also says whether the answer may be stale. */
  public ItemReply get(String id) {
    JsonNode reply;
    try {
      reply =
          Wire.REPLIES.readTree(gateways.call(Request.of("GET", "/v1/items/%s", id), Urgency.READ));
    } catch (FreshetException e) {
      if (!e.code().equals("not_found")) {
        throw e;
      }
      reply = e.reply();
    }
    return new ItemReply(
        reply.has("error") ? null : Wire.REPLIES.treeToValue(reply, Item.class),
        reply.has("lagging"),
        reply.path("stale_sources").valueStream().map(JsonNode::asString).toList());
  }

  /** The acknowledged row, which search may not show yet; empty if nothing was ever written. */
  public Optional<Item> stagingRow(String id) {
    return readItem(Request.of("GET", "/v1/staging/%s", id));
  }

  /** A fence past every write acknowledged so far. Take it before an export begins. */
  public String fence() {
    return call(Request.of("GET", "/v1/fence")).required("fence").asString();
  }

  /** Returns once every query, on any node, reflects the writes that the token covers. */
  public void awaitSearchable(String token) {
    call(Request.of("GET", "/v1/cut").with("wait_for", token));
  }

  /**
   * The notices after a cursor. If there are none, it waits some seconds for the next.
   *
   * @param cursor from the last page, or a {@link #fence}; null to start with every existing item
   */
  public FeedPage<FeedPage.Notice> notices(@Nullable String cursor) {
    return feed("notices", cursor, FeedPage.Notice.class);
  }

  /** As {@link #notices}, but with each changed item's complete record. */
  public FeedPage<Item> records(@Nullable String cursor) {
    return feed("records", cursor, Item.class);
  }

  /** Any other operation of the API. */
  public JsonNode call(Request request) {
    return Wire.REPLIES.readTree(gateways.call(request));
  }

  /**
   * As {@link #call}, for an operator's command or a job's report. It names the cluster's revision,
   * so that a copy which is held up on its way cannot undo a later command.
   */
  public JsonNode command(Request request) {
    return command(request, UnaryOperator.identity());
  }

  /**
   * @param decide may look at the cluster, and gives the request to send. It is called again if the
   *     cluster refuses that as outdated within a second
   */
  public JsonNode command(Request request, UnaryOperator<Request> decide) {
    boolean isReport = request.method().equals("PUT") && request.target().startsWith("/v1/jobs/");
    for (int attempt = 1; ; attempt++) {
      String revision = revisionOf(request);
      Request decided = decide.apply(request);
      long sentAt = System.nanoTime();
      try {
        return Wire.REPLIES.readTree(gateways.callAt(revision, decided));
      } catch (FreshetException e) {
        // After a longer wait, the cluster may no longer be the one that the operator meant.
        boolean stillStands = isReport || System.nanoTime() - sentAt < PROMPT.toNanos();
        if (!e.code().equals("outdated") || !stillStands || attempt == MOST_REVISIONS) {
          throw e;
        }
      }
    }
  }

  /** Null from a release before 0.6.0, and for a key that the command itself will refuse. */
  private @Nullable String revisionOf(Request request) {
    Request read = Request.of("GET", "/v1/revision").with("of", request.target().split("\\?")[0]);
    try {
      return (request.isOfCluster() ? collection("default") : this)
          .call(read)
          .required("revision")
          .asString();
    } catch (FreshetException e) {
      if (e.code().equals("not_found") || e.code().equals("forbidden")) {
        return null;
      }
      throw e;
    }
  }

  /** As {@link #call}, but empty if the answer is {@code not_found}. */
  public Optional<JsonNode> find(Request request) {
    return unlessAbsent(() -> call(request));
  }

  /** Close the client's writers first. */
  @Override
  public void close() {
    gateways.close();
  }

  private Optional<Item> readItem(Request request) {
    return unlessAbsent(
        () -> Wire.REPLIES.readValue(gateways.call(request, Urgency.READ), Item.class));
  }

  private static <T> Optional<T> unlessAbsent(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (FreshetException e) {
      if (e.code().equals("not_found")) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private <T> FeedPage<T> feed(String kind, @Nullable String cursor, Class<T> type) {
    byte[] page =
        gateways.call(
            Request.of("GET", "/v1/feed/%s", kind)
                .with("cursor", cursor)
                .with("wait_ms", FEED_WAIT_MILLIS));
    return Wire.REPLIES.readValue(
        page, Wire.REPLIES.getTypeFactory().constructParametricType(FeedPage.class, type));
  }
}
