package io.freshet.server.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import io.freshet.model.config.Names;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The files that the server carries: the console, and the API's description. They hold no data. */
final class BundledFiles {
  private static final Map<String, String> TYPES =
      Map.of(
          "html",
          "text/html",
          "css",
          "text/css",
          "js",
          "text/javascript",
          "svg",
          "image/svg+xml",
          "yaml",
          "application/yaml");

  /** Only the console's own scripts run, and no other page may frame it. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
          "Cache-Control",
          "no-cache");

  private BundledFiles() {}

  static List<Route> routes() {
    return List.of(
        Route.get("/", _ -> serve("console/", "index.html")).allowEveryone().taking("collection"),
        Route.get("/console/{name}", call -> serve("console/", call.path("name"))).allowEveryone(),
        Route.get("/v1/openapi.yaml", _ -> serve("", "openapi.yaml")).allowEveryone());
  }

  private static CompletableFuture<Reply> serve(String folder, String name) {
    URL file =
        name.matches("[a-z]+\\.[a-z]+") ? BundledFiles.class.getResource(folder + name) : null;
    if (file == null) {
      throw new Refusal(ErrorCode.NOT_FOUND, "the console has no file " + Names.quote(name));
    }
    String type = TYPES.get(Files.getFileExtension(name)) + "; charset=utf-8";
    return completedFuture(Reply.of(type, () -> read(file)).withHeaders(HEADERS));
  }

  private static byte[] read(URL file) {
    try {
      return Resources.toByteArray(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
