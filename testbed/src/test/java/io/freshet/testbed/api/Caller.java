package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.freshet.cli.Main;
import io.freshet.client.Tokens;
import io.freshet.model.json.Json;
import io.freshet.server.routes.Api;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Uses a node as a user does, and holds every HTTP reply against the OpenAPI file. */
final class Caller {
  static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text}
        moderation:
          fields: {state: keyword}
          hide_when: {state: [taken_down]}
        quality:
          fields: {score: double}
        engagement:
          versions: staging
          fields: {views: long}
      """;

  private static final int LOAD_TRIES = 5;

  /** A shard's index takes so much at once even when its window is at its smallest. */
  private static final int MOST_SMALL_LINES = 100;

  private static final int MOST_SMALL_BYTES = 64 << 10;
  private static final Duration CATCHING_UP = Duration.ofMinutes(1);
  private static final JsonNode OPEN_API =
      new YAMLMapper().readTree(Api.class.getResourceAsStream("openapi.yaml"));
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Answer(int status, HttpHeaders headers, String body) {
    JsonNode json() {
      return Json.MAPPER.readTree(body);
    }

    List<JsonNode> lines() {
      return body.lines().map(Json.MAPPER::readTree).toList();
    }

    List<String> outcomes() {
      return lines().stream().map(line -> line.get("outcome").asString()).toList();
    }

    String token() {
      return headers.firstValue("Freshet-Token").orElseThrow();
    }
  }

  record Run(int exitCode, String out, String err) {}

  private final String url;

  private final @Nullable String collection;

  Caller(String url) {
    this(url, null);
  }

  private Caller(String url, @Nullable String collection) {
    this.url = url;
    this.collection = collection;
  }

  /** The same node, with every path and command meant for this collection. */
  Caller in(String name) {
    return new Caller(url, name);
  }

  static Run freshet(String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(arguments);
    return new Run(exitCode, out.toString(), err.toString());
  }

  static String put(String id, String group, long version, String fields) {
    return "{'id':'%s','group':'%s','version':%d,'fields':%s}"
        .formatted(id, group, version, fields);
  }

  /** Runs a command against this node. */
  Run command(Object... arguments) {
    return freshet(
        Streams.concat(
                Stream.of(arguments).map(Object::toString),
                Stream.of("--url", url),
                Stream.ofNullable(collection).map("--collection="::concat))
            .toArray(String[]::new));
  }

  Answer get(String target) {
    return send("GET", target, "");
  }

  /**
   * Sends a small request once, so that any refusal shows. Of a large one, the lines that came too
   * fast for the index are sent again for a while, as a sender must.
   */
  Answer write(String... lines) {
    String body = String.join("\n", lines);
    return body.lines().count() <= MOST_SMALL_LINES && body.length() <= MOST_SMALL_BYTES
        ? send("POST", "/v1/changes", body)
        : writeUntil(Instant.now().plus(CATCHING_UP), lines);
  }

  private Answer writeUntil(Instant deadline, String... lines) {
    List<String> sent = String.join("\n", lines).lines().toList();
    Answer first = send("POST", "/v1/changes", String.join("\n", lines));
    List<String> answers = new ArrayList<>(first.body().lines().toList());
    int[] early =
        IntStream.range(0, answers.size())
            .filter(line -> answers.get(line).contains("the index is catching up"))
            .toArray();
    if (answers.size() != sent.size()
        || early.length == 0
        || early.length != first.headers().firstValueAsLong("Freshet-Failed").orElse(0)) {
      return first;
    }
    assertThat(Instant.now()).as("the index has caught up").isBefore(deadline);
    Answer again =
        writeUntil(deadline, IntStream.of(early).mapToObj(sent::get).toArray(String[]::new));
    Iterator<String> later = again.body().lines().iterator();
    IntStream.of(early).forEach(line -> answers.set(line, later.next()));
    return new Answer(again.status(), withBothTokens(first, again), String.join("\n", answers));
  }

  /**
   * Stores a test's items, and returns a token that covers them. As a sender must, it sends them
   * again while some are {@code unavailable}, so every line must bear repeating.
   */
  String load(String... lines) {
    Answer answer = write(lines);
    List<String> stored = List.of("applied");
    for (int tries = 1; tries < LOAD_TRIES && answer.outcomes().contains("unavailable"); tries++) {
      answer = write(lines);
      stored = List.of("applied", "duplicate");
    }
    assertThat(answer.outcomes()).hasSameSizeAs(lines).isSubsetOf(stored);
    return answer.token();
  }

  private static HttpHeaders withBothTokens(Answer first, Answer again) {
    Map<String, List<String>> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    headers.putAll(again.headers().map());
    Stream.of(first, again)
        .flatMap(answer -> answer.headers().firstValue("Freshet-Token").stream())
        .reduce((one, other) -> {
          Tokens both = new Tokens();
          both.add(one);
          both.add(other);
          return both.merged();
        })
        .ifPresent(token -> headers.put("Freshet-Token", List.of(token)));
    return HttpHeaders.of(headers, (_, _) -> true);
  }

  /** Single quotes in the body stand for double ones. */
  Answer send(String method, String target, String body, String... headers) {
    return send(method, target, body.replace('\'', '"').getBytes(UTF_8), headers);
  }

  Answer send(String method, String target, byte[] body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(
                    url
                        + (collection == null
                            ? target
                            : target.replaceFirst("^/v1/", "/v1/collections/" + collection + "/"))))
            .timeout(Duration.ofMinutes(2))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> response =
        HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    Answer answer = new Answer(response.statusCode(), response.headers(), response.body());
    check(
        method,
        response.uri().getRawPath().replaceFirst("^/v1/collections/[^/]+/", "/v1/"),
        answer);
    return answer;
  }

  private static void check(String method, String path, Answer answer) {
    if (path.startsWith("/es/")) {
      return;
    }
    JsonNode responses =
        OPEN_API
            .get("paths")
            .propertyStream()
            .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
            .map(entry -> entry.getValue().path(method.toLowerCase(Locale.ROOT)).path("responses"))
            .findFirst()
            .orElse(Json.MAPPER.missingNode());
    JsonNode response =
        responses.isMissingNode()
            ? OPEN_API.at("/components/responses/Error")
            : responses.path(answer.status() == 200 ? "200" : "default");
    if (response.has("$ref")) {
      response = OPEN_API.at(response.get("$ref").asString().substring(1));
    }
    String type = answer.headers().firstValue("Content-Type").orElseThrow().split(";")[0];
    assertThat(response.get("content").propertyNames()).contains(type);
    if (response.get("content").get(type).get("schema") instanceof ObjectNode shape) {
      var schema =
          SCHEMAS.getSchema(
              shape.deepCopy().set("components", OPEN_API.get("components")).toString());
      answer
          .body()
          .lines()
          .limit(100)
          .forEach(line -> assertThat(schema.validate(line, InputFormat.JSON)).as(line).isEmpty());
    }
  }
}
