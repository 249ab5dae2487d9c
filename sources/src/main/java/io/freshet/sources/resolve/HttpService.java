package io.freshet.sources.resolve;

import com.google.common.base.Suppliers;
import com.google.common.net.PercentEscaper;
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
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** A user's HTTP service that speaks JSON. No message names its URL, which may hold a key. */
final class HttpService {
  static final String ID = "{id}";
  private static final int MAX_REPLY_BYTES = 32 << 20;
  private static final PercentEscaper ESCAPER = new PercentEscaper("-_.~", false);
  private static final Set<Integer> ABOUT_THE_CONTENT = Set.of(400, 413, 422, 500);
  private static final Supplier<HttpClient> CLIENT =
      Suppliers.memoize(() ->
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .executor(Thread::startVirtualThread)
              .build());

  /** Where a service is. The URL and the headers may refer to secrets. */
  record Address(String url, Map<String, String> headers, Duration timeout) {
    static Address read(Setting url, Setting headers, Duration timeout) {
      Address address = new Address(url.text(), Settings.textMap(headers), timeout);
      try {
        if (!Secrets.startsWithReference(address.url)) {
          request(Secrets.withStandIns(address.url).replace(ID, "a"), Map.of());
        }
        if (address.url.matches("[^/]*//[^/?]*\\{id}.*")) {
          throw new InvalidInputException("{id} must be in the path or the query");
        }
      } catch (InvalidInputException e) {
        throw url.error(Activity.describe(e));
      }
      try {
        request("http://localhost", address.headers);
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
    JsonNode json() throws IOException, Endpoint.RefusedException {
      if (ABOUT_THE_CONTENT.contains(status)) {
        throw new Endpoint.RefusedException("HTTP status " + status);
      }
      if (status != 200) {
        throw new IOException("HTTP status " + status);
      }
      return Json.readTree(body);
    }
  }

  private final Duration timeout;
  private final Supplier<Address> expanded;

  HttpService(Address address, Secrets secrets) {
    timeout = address.timeout();
    expanded =
        Suppliers.memoizeWithExpiration(() -> expand(address, secrets), Duration.ofSeconds(10));
  }

  Reply get(ItemId id) throws IOException, InterruptedException {
    String escaped = ESCAPER.escape(id.toString());
    // As they are, "." and ".." would step through the path.
    String segment = escaped.matches("\\.\\.?") ? escaped.replace(".", "%2E") : escaped;
    Address address = expanded.get();
    return send(request(address.url().replace(ID, segment), address.headers()));
  }

  Reply post(byte[] json) throws IOException, InterruptedException {
    Address address = expanded.get();
    return send(
        request(address.url(), address.headers())
            .setHeader("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(json)));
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

  private Reply send(HttpRequest.Builder request) throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<byte[]>> exchange =
        CLIENT
            .get()
            .sendAsync(
                request.build(),
                HttpResponse.BodyHandlers.limiting(
                    HttpResponse.BodyHandlers.ofByteArray(), MAX_REPLY_BYTES));
    try {
      // The client's own timeout ends with the headers, and would let a body trickle for ever.
      HttpResponse<byte[]> response = exchange.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return new Reply(response.statusCode(), response.body());
    } catch (TimeoutException e) {
      throw new IOException("no answer within " + timeout.toMillis() + " ms");
    } catch (ExecutionException e) {
      throw new IOException(
          e.getCause() instanceof ConnectException ? "cannot connect" : Activity.describe(e));
    } finally {
      exchange.cancel(true);
    }
  }

  private static Address expand(Address address, Secrets secrets) {
    Map<String, String> headers = new LinkedHashMap<>();
    address.headers().forEach((name, value) -> headers.put(name, secrets.expand(value)));
    return new Address(secrets.expand(address.url()), headers, address.timeout());
  }

  // The library's messages quote the URL or the header's value, so they are not passed on.
  private static HttpRequest.Builder request(String url, Map<String, String> headers) {
    HttpRequest.Builder request;
    try {
      URI uri = URI.create(url);
      if (uri.getRawUserInfo() != null) {
        throw new InvalidInputException("put credentials in an Authorization header, not the URL");
      }
      request = HttpRequest.newBuilder(uri).header("Accept", "application/json");
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("expected an http:// or https:// URL");
    }
    headers.forEach((name, value) -> {
      try {
        request.setHeader(name, value);
      } catch (IllegalArgumentException e) {
        throw new InvalidInputException(
            "the header " + Names.quote(name) + " cannot be set, or not to this value");
      }
    });
    return request;
  }
}
