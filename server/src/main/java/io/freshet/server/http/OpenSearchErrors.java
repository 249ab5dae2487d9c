package io.freshet.server.http;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.freshet.model.config.Names;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;

/** Errors in the form that OpenSearch's clients read, for the paths under {@code /es}. */
public final class OpenSearchErrors {
  public static final String ROOT = "/es";

  /** Elastic's clients take no reply without it. */
  public static final Map<String, String> HEADERS = Map.of("X-Elastic-Product", "Elasticsearch");

  private OpenSearchErrors() {}

  static boolean areFor(HttpServerRequest request) {
    String path = String.valueOf(request.path());
    return path.equals(ROOT) || path.startsWith(ROOT + "/");
  }

  static Reply unsupported(HttpServerRequest request) {
    return reply(
        new Refusal(
            ErrorCode.INVALID,
            "Freshet does not support %s %s. Under /es it only reads, by _search, _msearch, _count, _doc, _mget and _mapping"
                .formatted(request.method(), Names.quote(String.valueOf(request.path())))));
  }

  static Reply reply(Refusal refusal) {
    return Reply.object(out -> write(out, refusal))
        .withStatus(refusal.code().status())
        .withHeaders(HEADERS);
  }

  /** Writes the properties {@code error} and {@code status}. */
  public static void write(JsonGenerator out, Refusal refusal) {
    String type =
        switch (refusal.code()) {
          case UNKNOWN_COLLECTION -> "index_not_found_exception";
          case UNAUTHENTICATED, FORBIDDEN -> "security_exception";
          case THROTTLED -> "rejected_execution_exception";
          case INVALID, TOO_LARGE, METHOD_NOT_ALLOWED -> "illegal_argument_exception";
          default -> Ascii.toLowerCase(refusal.code().name()) + "_exception";
        };
    Map<String, String> cause =
        ImmutableMap.of("type", type, "reason", String.valueOf(refusal.getMessage()));
    out.writeObjectPropertyStart("error").writePOJOProperty("root_cause", List.of(cause));
    cause.forEach(out::writeStringProperty);
    out.writeEndObject().writeNumberProperty("status", refusal.code().status());
  }
}
