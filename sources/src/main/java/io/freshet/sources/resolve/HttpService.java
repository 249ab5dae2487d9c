package io.freshet.sources.resolve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Longs;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import io.freshet.sources.values.ConversionTable;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A user's HTTP service that speaks JSON. No message names its URL, which may hold a key. */
public final class HttpService {
  static final String ID = "{id}";
  private static final int MAX_REPLY_BYTES = 32 << 20;
  private static final Duration REREAD = Duration.ofSeconds(10);
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Set<Integer> ASKING_FOR_A_PAUSE = Set.of(TOO_MANY_REQUESTS, 503);
  private static final PercentEscaper ESCAPER = new PercentEscaper("-_.~", false);
  private static final Set<Integer> ABOUT_THE_CONTENT = Set.of(400, 403, 413, 422, 451, 500);
  private static final Set<String> RESERVED_HEADERS = Set.of("content-length", "transfer-encoding");

  /**
   * Where a service is. The URL and the headers may refer to secrets.
   *
   * @param caFile holds the authorities to trust; if empty, the JVM's are
   */
  public record Address(String url, Map<String, String> headers, String caFile, Duration timeout) {
    /**
     * @param block may hold {@code headers} and {@code ca_file}
     */
    public static Address read(Setting url, Setting block, Duration timeout) {
      Setting headers = block.get("headers");
      Address address =
          new Address(
              url.text(),
              Settings.textMap(headers),
              Settings.text(block.get("ca_file"), ""),
              timeout);
      try {
        if (!Secrets.startsWithReference(address.url)) {
          uri(Secrets.withStandIns(address.url).replace(ID, "a"));
        }
        if (address.url.matches("[^/]*//[^/?]*\\{id}.*")) {
          throw new InvalidInputException("{id} must be in the path or the query");
        }
      } catch (InvalidInputException e) {
        throw url.error(Activity.describe(e));
      }
      try {
        address.headers.forEach(HttpService::checkHeader);
      } catch (InvalidInputException e) {
        throw headers.error(Activity.describe(e));
      }
      return address;
    }

    @Override
    public String toString() {
      return "an HTTP service";
    }
  }

  record Reply(int status, byte[] body) {
    /**
     * @param items how many the request asked about
     */
    JsonNode json(int items) throws IOException, Endpoint.RefusedException {
      if (status != 200) {
        if (ABOUT_THE_CONTENT.contains(status)
            || (items == 1 && !ASKING_FOR_A_PAUSE.contains(status))) {
          throw new Endpoint.RefusedException("HTTP status " + status);
        }
        throw status == TOO_MANY_REQUESTS
            ? new Endpoint.TooManyException("HTTP status " + status)
            : new IOException("HTTP status " + status);
      }
      return Json.readExactTree(body);
    }
  }

  private final Duration timeout;
  private final Supplier<Address> expanded;
  private final Supplier<CloseableHttpClient> client;

  public HttpService(Address address, Secrets secrets) {
    timeout = address.timeout();
    expanded = Suppliers.memoizeWithExpiration(() -> expand(address, secrets), REREAD);
    client =
        Suppliers.memoizeWithExpiration(() -> HttpClientPool.trusting(address.caFile()), REREAD);
  }

  Reply get(ItemId id) throws IOException {
    return send(request("GET", segment(id.toString()), ""));
  }

  /** The JSON at a path below the service's URL. Any status but 200 is a failure. */
  public JsonNode getBelow(String path) throws IOException {
    return requireNonNull(findBelow(path, _ -> false));
  }

  /** The same, but null for a 404 whose body says that there is nothing at a path that is right. */
  public @Nullable JsonNode findBelow(String path, Predicate<JsonNode> saysSo) throws IOException {
    try {
      Reply reply = send(request("GET", "", path));
      boolean isAbsent =
          reply.status() == 404
              && saysSo.test(ConversionTable.tryJson(new String(reply.body(), UTF_8)));
      return isAbsent ? null : reply.json(1);
    } catch (Endpoint.RefusedException e) {
      throw new IOException(e.getMessage());
    }
  }

  /** The text as one segment of a URL's path. */
  public static String segment(String text) {
    String escaped = ESCAPER.escape(text);
    // As they are, "." and ".." would step through the path.
    return escaped.matches("\\.\\.?") ? escaped.replace(".", "%2E") : escaped;
  }

  Reply post(byte[] json) throws IOException {
    HttpUriRequestBase request = request("POST", "", "");
    request.setEntity(new ByteArrayEntity(json, ContentType.APPLICATION_JSON));
    return send(request);
  }

  /** The objects of a batched reply, by the id of each. */
  static Map<ItemId, JsonNode> byId(JsonNode reply, JsonPath items, JsonMapping mapping) {
    JsonNode list = items.require(reply, "list of items");
    if (!list.isArray()) {
      throw new InvalidInputException("expected a list at " + Names.quote(items.text()));
    }
    Map<ItemId, JsonNode> byId = HashMap.newHashMap(list.size());
    list.forEach(item -> byId.put(mapping.idOf(item), item));
    return byId;
  }

  private HttpUriRequestBase request(String method, String escapedId, String below) {
    Address address = expanded.get();
    String url = address.url().replace(ID, escapedId);
    HttpUriRequestBase request =
        new HttpUriRequestBase(
            method, uri(below.isEmpty() ? url : url.replaceFirst("/$", "") + below));
    request.setHeader("Accept", "application/json");
    address.headers().forEach(request::setHeader);
    return request;
  }

  private Reply send(HttpUriRequestBase request) throws IOException {
    // A socket's timeout starts again with each byte, and would let a reply trickle for ever.
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    ended
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionallyAsync(_ -> request.cancel(), Thread::startVirtualThread);
    try {
      return client.get().execute(request, HttpService::read);
    } catch (Endpoint.PauseException e) {
      throw e;
    } catch (ConnectException e) {
      throw new IOException("cannot connect");
    } catch (SSLException e) {
      throw new IOException(request.isCancelled() ? silence() : HttpClientPool.explain(e));
    } catch (IOException | IllegalStateException e) {
      throw new IOException(request.isCancelled() ? silence() : Activity.describe(e));
    } finally {
      ended.complete(true);
    }
  }

  private String silence() {
    return "no answer within " + timeout.toMillis() + " ms";
  }

  private static Reply read(ClassicHttpResponse response) throws IOException {
    Duration pause = ASKING_FOR_A_PAUSE.contains(response.getCode()) ? retryAfter(response) : null;
    if (pause != null) {
      throw new Endpoint.PauseException(response.getCode(), pause);
    }
    InputStream content =
        response.getEntity() == null
            ? InputStream.nullInputStream()
            : response.getEntity().getContent();
    byte[] body = content.readNBytes(MAX_REPLY_BYTES + 1);
    if (body.length > MAX_REPLY_BYTES) {
      throw new InvalidInputException("the reply has more than " + MAX_REPLY_BYTES + " bytes");
    }
    return new Reply(response.getCode(), body);
  }

  /** The header holds seconds or a date. */
  private static @Nullable Duration retryAfter(ClassicHttpResponse response) {
    Header header = response.getFirstHeader("Retry-After");
    if (header == null) {
      return null;
    }
    Long seconds = Longs.tryParse(header.getValue());
    Instant date = seconds == null ? DateUtils.parseStandardDate(header.getValue()) : null;
    if (date != null) {
      seconds = Duration.between(Instant.now(), date).toSeconds() + 1;
    }
    return seconds == null
        ? null
        : Duration.ofSeconds(Math.clamp(seconds.longValue(), 0, LONGEST_PAUSE.toSeconds()));
  }

  private static Address expand(Address address, Secrets secrets) {
    Map<String, String> headers = new LinkedHashMap<>();
    address.headers().forEach((name, value) -> headers.put(name, secrets.expand(value)));
    headers.forEach(HttpService::checkHeader);
    return new Address(secrets.expand(address.url()), headers, address.caFile(), address.timeout());
  }

  private static void checkHeader(String name, String value) {
    if (!name.matches("[\\w-]+")
        || RESERVED_HEADERS.contains(name.toLowerCase(Locale.ROOT))
        || !value.matches("\\p{Print}*")) {
      throw new InvalidInputException(
          "the header " + Names.quote(name) + " cannot be set, or not to this value");
    }
  }

  private static URI uri(String url) {
    String expected = "expected an http:// or https:// URL";
    URI uri;
    try {
      uri = new URI(url);
    } catch (URISyntaxException e) {
      // Its message quotes the URL.
      throw new InvalidInputException(expected);
    }
    if (!(url.startsWith("http://") || url.startsWith("https://"))
        || uri.getRawAuthority() == null) {
      throw new InvalidInputException(expected);
    }
    if (uri.getRawAuthority().contains("@")) {
      throw new InvalidInputException("put credentials in an Authorization header, not the URL");
    }
    return uri;
  }
}
