package io.freshet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.common.net.InetAddresses;
import io.freshet.model.config.Names;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Keys;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Decides who a request is from. The future fails with a {@link Refusal} if that is nobody. */
public interface Door {
  CompletableFuture<Grant> admit(Route route, HttpServerRequest request);

  /** Asks for an API key. Browsers never attach one by themselves, so no origin check is needed. */
  static Door withKeys(Keys keys) {
    String scheme = "Bearer ";
    return (route, request) -> {
      String given = request.getHeader("Authorization");
      String header = given != null && OpenSearchErrors.areFor(request) ? asBearer(given) : given;
      if (header == null || !header.regionMatches(true, 0, scheme, 0, scheme.length())) {
        return failedFuture(
            new Refusal(
                ErrorCode.UNAUTHENTICATED,
                "send an API key in the header 'Authorization: Bearer KEY'"));
      }
      String key = header.substring(scheme.length()).strip();
      return (route.servesRecovery() ? keys.checkForRecovery(key) : keys.check(key))
          .thenApply(grant ->
              grant.orElseThrow(() ->
                  new Refusal(
                      ErrorCode.UNAUTHENTICATED, "the API key is unknown or has been revoked")));
    };
  }

  /**
   * Admits every program on this machine, but no web page other than the node's own. A foreign page
   * gives itself away by its Origin, or by its Host if it has pointed its name at loopback.
   */
  static Door forLoopback() {
    return (_, request) -> {
      String host = request.getHeader("Host");
      String origin = request.getHeader("Origin");
      if (host != null && !namesLoopback(host)) {
        return failedFuture(
            new Refusal(
                ErrorCode.FORBIDDEN,
                "a node without credentials answers only to localhost or a loopback address, not to "
                    + Names.quote(host)));
      }
      if (origin != null && !origin.equals("http://" + host)) {
        return failedFuture(
            new Refusal(
                ErrorCode.FORBIDDEN,
                "a page from " + Names.quote(origin) + " may not use this node"));
      }
      return completedFuture(Grant.LOOPBACK);
    };
  }

  /**
   * OpenSearch's and Elastic's clients send a key as the password of {@code Basic}, or after {@code
   * ApiKey}, either alone or in base64 behind an id and a colon.
   */
  private static String asBearer(String header) {
    List<String> parts = Splitter.on(' ').omitEmptyStrings().splitToList(header);
    if (parts.size() != 2
        || !List.of("basic", "apikey").contains(Ascii.toLowerCase(parts.getFirst()))) {
      return header;
    }
    BaseEncoding base64 = BaseEncoding.base64();
    String pair =
        base64.canDecode(parts.getLast()) ? new String(base64.decode(parts.getLast()), UTF_8) : "";
    boolean isPair =
        pair.contains(":") && CharMatcher.ascii().matchesAllOf(pair.substring(pair.indexOf(':')));
    return "Bearer " + (isPair ? pair.substring(pair.indexOf(':') + 1) : parts.getLast());
  }

  private static boolean namesLoopback(String authority) {
    HostAndPort parsed = HostAndPort.parseAuthority(authority, -1);
    return parsed != null
        && (parsed.host().equalsIgnoreCase("localhost")
            || (InetAddresses.isUriInetAddress(parsed.host())
                && InetAddresses.forUriString(parsed.host()).isLoopbackAddress()));
  }
}
