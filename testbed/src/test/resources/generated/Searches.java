import java.math.BigDecimal;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.*;

/** Uses a client that was generated from the OpenAPI file, against the items of OutsideClientsTest. */
public class Searches {
  public static void main(String[] arguments) throws Exception {
    ApiClient client = new ApiClient().setHttpClientBuilder(HttpClient.newBuilder().sslContext(trust()));
    client.updateBaseUri(System.getenv("FRESHET_URL"));
    client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + System.getenv("FRESHET_KEY")));
    DefaultApi api = new DefaultApi(client);

    SearchReply page = api.search(new Query()
        .q("breed").match(Query.MatchEnum.BEST).typos(true).suggest(true).count(true)
        .filter(Map.of("catalog.duration", Map.of("gte", 100)))
        .facets(Map.of("catalog.category", Map.of("ignore_own_filter", true)))
        .boost(Map.of("catalog.duration", new QueryBoostValue().half(100)))
        .addBoostWhenItem(new QueryBoostWhenInner().filter(Map.of("catalog.category", "music")).factor(new BigDecimal("0.5")))
        .collapse(new QueryCollapse().field("catalog.category").limit(1))
        .rerank(new QueryRerank().score("catalog.duration"))
        .fields(List.of("catalog.title")).highlight(List.of("catalog.title")));
    check(page.getTotal() == 11 && page.getFacets().get("catalog.category").getBuckets().getFirst().getCount() == 7, page);
    check(page.getHits().getFirst().getHighlights().get("catalog.title").getFirst().getText().equals("Bread"), page);

    SearchReply sums = api.search(new Query()
        .query(new Tree().addAllItem(new Tree().pattern("gui*")).addNoneItem(new Tree().filter(Map.of("catalog.category", "food"))))
        .aggregations(Map.of("length", new Aggregation().stats("catalog.duration"))));
    check(sums.getAggregations().get("length").getSum().intValue() == 750, sums);

    var item = api.getItem("v1", null, null, null);
    check(item.getGroups().get("catalog").getFields().get("title").equals("Guitar number 1"), item);
  }

  private static SSLContext trust() throws Exception {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null);
    try (var file = Files.newInputStream(Path.of(System.getenv("NODE_EXTRA_CA_CERTS")))) {
      authorities.setCertificateEntry("freshet", CertificateFactory.getInstance("X.509").generateCertificate(file));
    }
    TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    managers.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, managers.getTrustManagers(), null);
    return context;
  }

  private static void check(boolean holds, Object reply) {
    if (!holds) {
      throw new AssertionError(reply);
    }
  }
}
