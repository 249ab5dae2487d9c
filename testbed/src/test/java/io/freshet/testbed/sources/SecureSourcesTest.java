package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Sources;
import io.freshet.testbed.sources.JsonServer.Reply;
import io.freshet.testbed.sources.JsonServer.Request;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real servers that speak TLS, under an authority that the test makes. */
class SecureSourcesTest {
  @TempDir Path folder;
  private final AtomicInteger requests = new AtomicInteger();
  private Certificates own;
  private Certificates foreign;

  @BeforeEach
  void issue() {
    own = Certificates.issue(folder.resolve("own"), "127.0.0.1");
    foreign = Certificates.issue(folder.resolve("foreign"), "other.example");
  }

  @Test
  void lookupAndDerivationWorkOverHttpsOnceTheAuthorityIsNamed() {
    try (JsonServer service = new JsonServer(this::answer, own);
        Rig rig = new Rig(services(service, ""), folder).start()) {
      makeDebts(rig);
      expectRefusal(rig, "not from a trusted authority; name its authority in ca_file");

      rig.node.apply(services(service, ", ca_file: '" + own.authority() + "'"));

      rig.expect("a", "moderation", "{'state':'ok'}");
      rig.expect("a", "tokens", "{'state':'ok'}");
    }
  }

  @Test
  void serviceWithAnotherHostsCertificateOrAnotherAuthoritysIsToldNothing() {
    try (JsonServer service = new JsonServer(this::answer, foreign);
        Rig rig =
            new Rig(services(service, ", ca_file: '" + foreign.authority() + "'"), folder)
                .start()) {
      makeDebts(rig);
      expectRefusal(rig, "certificate is for another host");

      rig.node.apply(services(service, ", ca_file: '" + own.authority() + "'"));
      expectRefusal(rig, "not from a trusted authority");

      rig.node.apply(services(service, ", ca_file: '" + own.key() + "'"));
      expectRefusal(rig, "holds no PEM certificate");
    }
  }

  @Test
  void kafkaIsReadOverTlsWithScramAndEachMistakeIsNamed() throws Exception {
    try (KafkaBroker broker = new KafkaBroker(own);
        Admin admin = broker.admin();
        KafkaProducer<String, String> producer = broker.producer()) {
      ScramCredentialInfo scram = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
      admin
          .alterUserScramCredentials(
              List.of(new UserScramCredentialUpsertion("reader", scram, broker.password())))
          .all()
          .get();
      broker.createTopic("videos", 1);
      producer.send(new ProducerRecord<>("videos", "a", "{\"version\":1,\"fields\":{}}")).get();
      String yaml =
          """
          owner: catalog
          groups: {catalog: {fields: {title: text}}}
          sources:
            events:
              type: kafka
              brokers: "%s"
              topic: videos
              group: catalog
              properties:
                security.protocol: SASL_SSL
                ssl.truststore.type: PEM
                ssl.truststore.location: "%s"
                sasl.mechanism: SCRAM-SHA-512
                sasl.jaas.config: org.apache.kafka.common.security.scram.ScramLoginModule required
                  username="reader" password="%s";
          """
              .formatted(broker.saslAddress(), own.authority(), broker.password());
      String untrusted = yaml.replace(own.authority().toString(), foreign.authority().toString());

      assertThat(findings(yaml)).isEqualTo("[]");
      assertThat(findings(untrusted)).contains("not from a trusted authority");
      assertThat(findings(yaml.replace(broker.password(), "wrong-secret")))
          .contains("invalid credentials")
          .doesNotContain("wrong-secret");
      try (Rig rig = new Rig(untrusted, folder).start()) {
        rig.expectState("events", "retrying", "not from a trusted authority");
        rig.node.apply(
            yaml.replace(
                broker.saslAddress(), broker.saslAddress().replace("127.0.0.1", "localhost")));
        rig.expectState("events", "retrying", "No name matching localhost");
        assertThat(rig.applied).isEmpty();

        rig.node.apply(yaml);
        rig.expect("a", "catalog", "{}");
      }
    }
  }

  private static String findings(String yaml) {
    return Sources.check(Configuration.parse(yaml)).toString();
  }

  private static String services(JsonServer service, String trust) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text}}
      moderation: {fields: {state: keyword}, lookup: {url: '%1$s/{id}'%2$s}}
      tokens: {fields: {state: keyword}, derive: {from: [catalog.title], url: '%1$s/'%2$s}}
    """
        .formatted(service.url(), trust);
  }

  private static void makeDebts(Rig rig) {
    ItemId id = ItemId.of("a");
    rig.write(
        new Change.Put(id, rig.group("catalog"), Version.of(1), Fields.of(new Object[] {"x"})));
    rig.write(new Change.Announce(id, rig.group("moderation"), Version.of(7)));
  }

  private void expectRefusal(Rig rig, String reason) {
    rig.expectState("moderation", "retrying", reason);
    rig.expectState("tokens", "retrying", reason);
    assertThat(requests).hasValue(0);
  }

  private Reply answer(Request request) {
    requests.incrementAndGet();
    Object item = Map.of("id", "a", "version", 7, "fields", Map.of("state", "ok"));
    return new Reply(200, request.body().has("items") ? Map.of("items", List.of(item)) : item);
  }
}
